package dev.lockstep.sequencer.state;

import dev.lockstep.log.BlobId;
import dev.lockstep.storage.LeaseTable;
import java.util.List;
import java.util.Set;

/**
 * Replays the commands of Raft files before format version 8, which listed every live blob, with their original outcome. The
 * list becomes the lease {@link LeaseTable#LEGACY_LEASE_NAME}.
 *
 * @param releasedBlobs the blobs that such a command may not add
 */
record LegacyBlobList(Set<BlobId> releasedBlobs) {
    /** Applies the lists of {@code update}, unless it adds a blob that was released or is older than {@code fenceMillis}. */
    boolean applyUpdate(Command.UpdateWorkerState update, long fenceMillis, LeaseTable leases) {
        if (update.addedBlobs().stream()
                .anyMatch(blob -> blob.getCreatedUptimeMillis() < fenceMillis || releasedBlobs.contains(blob))) {
            return false;
        }
        leases.updateLegacyLease(update.addedBlobs(), update.removedBlobs());
        releasedBlobs.addAll(update.removedBlobs());
        releasedBlobs.removeIf(blob -> blob.getCreatedUptimeMillis() < fenceMillis);
        return true;
    }

    /** Releases those of {@code blobs} that are not listed. */
    boolean releaseBlobs(List<BlobId> blobs, LeaseTable leases) {
        blobs.stream().filter(blob -> !leases.getLegacyBlobs().contains(blob)).forEach(releasedBlobs::add);
        return true;
    }
}
