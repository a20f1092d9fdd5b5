package dev.lockstep.worker.coordinator;

import dev.lockstep.sequencer.SequencerNode;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.LeaseUpdate;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.checkpoint.GroupManifest;
import dev.lockstep.worker.topology.Checkpoint;
import dev.lockstep.worker.topology.Topology;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the changes of {@link WorkerLeases} that need no change of the topology. One that fails only delays a deletion. */
record LeaseCleaner(Environment environment, SequencerNode sequencer, String pool) {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaseCleaner.class);

    WorkerLeases getLeases() {
        return new WorkerLeases(sequencer.getLeases(), pool);
    }

    void releaseRemovedReplicas(Topology topology) {
        commitUpdate(LeaseUpdate.forRemoval(getLeases().findRemovedReplicas(topology)));
    }

    void releaseBlobs(BlobRanges blobs) {
        if (!blobs.isEmpty()) {
            commitUpdate(getLeases().releaseBlobs(blobs));
        }
    }

    /** Reduces the lease that all legacy checkpoints share to {@code checkpoint}, which must be the only one in use. */
    void trimLegacyLease(Checkpoint checkpoint) {
        environment.whenComplete(
                GroupManifest.readLegacyBlobs(
                        new ObjectClient(environment, sequencer.getClient().getLogClient()), checkpoint),
                blobs -> releaseBlobs(sequencer.getLeases().getLegacyBlobs().withoutBlobs(blobs)),
                failure -> LOGGER.warn(
                        "Cannot list the blobs of checkpoint timestamp={}: {}",
                        checkpoint.timestamp(),
                        failure.getMessage()));
    }

    private void commitUpdate(LeaseUpdate update) {
        if (!update.equals(LeaseUpdate.NONE)) {
            var _ = sequencer.updateLeases(update);
        }
    }
}
