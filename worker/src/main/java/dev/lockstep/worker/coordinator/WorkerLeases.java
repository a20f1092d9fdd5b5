package dev.lockstep.worker.coordinator;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.Lease;
import dev.lockstep.storage.LeaseTable;
import dev.lockstep.storage.LeaseUpdate;
import dev.lockstep.transport.Address;
import dev.lockstep.worker.topology.Checkpoint;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.Topology;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The workers' entries in the {@link LeaseTable}: a write lease for each replica, and a lease for each retained checkpoint, with
 * its group manifests as roots and its feed history as ranges.
 */
public record WorkerLeases(LeaseTable table) {
    private static final String CHECKPOINT_PREFIX = "checkpoint/";
    private static final String REPLICA_PREFIX = "replica/";

    public static String formatReplicaName(long generation, Address worker) {
        return REPLICA_PREFIX + generation + "/" + worker;
    }

    /** Returns the update that leases {@code complete}, except for {@code deletedHistory}. */
    static LeaseUpdate leaseCheckpoint(CheckpointScheduler.CompleteCheckpoint complete, BlobRanges deletedHistory) {
        return LeaseUpdate.forAddition(
                CHECKPOINT_PREFIX + complete.checkpoint().timestamp(),
                new Lease(
                        complete.checkpoint().manifests(),
                        complete.historyBlobs().withoutBlobs(deletedHistory)),
                complete.writtenBlobs());
    }

    /** Returns the leases of the checkpoints before {@code newest} that are neither among {@code bases} nor at {@code usedTimestamps}. */
    List<String> findUnusedCheckpoints(Checkpoint newest, List<Checkpoint> bases, RangeSet<Long> usedTimestamps) {
        List<String> names = new ArrayList<>();
        long oldestTimestamp = newest.timestamp();
        for (String name : table.findLeases(CHECKPOINT_PREFIX).keySet()) {
            long timestamp = Long.parseLong(name.substring(CHECKPOINT_PREFIX.length()));
            oldestTimestamp = Math.min(oldestTimestamp, timestamp);
            if (timestamp < newest.timestamp()
                    && !usedTimestamps.contains(timestamp)
                    && bases.stream().noneMatch(base -> base.timestamp() == timestamp)) {
                names.add(name);
            }
        }
        if (!newest.isLegacy()
                && bases.stream().noneMatch(Checkpoint::isLegacy)
                && !usedTimestamps.intersects(Range.lessThan(oldestTimestamp))) {
            names.add(LeaseTable.LEGACY_LEASE_NAME);
        }
        return names;
    }

    /** Returns the write leases of the replicas that are not in a layout of {@code topology}. */
    List<String> findRemovedReplicas(Topology topology) {
        Set<String> names = new LinkedHashSet<>(table.findLeases(REPLICA_PREFIX).keySet());
        for (Layout layout : topology.getLayouts()) {
            layout.getWorkers().forEach(worker -> names.remove(formatReplicaName(layout.generation(), worker)));
        }
        return List.copyOf(names);
    }

    /** Returns the write leases of the replicas of {@code worker}. */
    List<String> findReplicas(Address worker) {
        return table.findLeases(REPLICA_PREFIX).keySet().stream()
                .filter(name -> name.endsWith("/" + worker))
                .toList();
    }

    /** Returns the update after which none of the workers' leases retains {@code blobs} directly. */
    LeaseUpdate releaseBlobs(BlobRanges blobs) {
        Map<String, BlobRanges> blobsByName = new TreeMap<>();
        for (String prefix : List.of(CHECKPOINT_PREFIX, REPLICA_PREFIX, LeaseTable.LEGACY_LEASE_NAME)) {
            table.findLeases(prefix)
                    .forEach(
                            (name, lease) -> blobsByName.put(name, lease.blobs().getIntersection(blobs)));
        }
        blobsByName.values().removeIf(BlobRanges::isEmpty);
        return LeaseUpdate.forRelease(blobsByName);
    }
}
