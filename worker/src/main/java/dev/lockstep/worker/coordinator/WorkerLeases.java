package dev.lockstep.worker.coordinator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import dev.lockstep.core.Pools;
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
 * One pool's entries in the {@link LeaseTable}: a write lease for each replica, and a lease for each retained checkpoint, with
 * its group manifests as roots and its feed history as ranges. Except in the default pool, the names start with {@code pool/NAME/}, and one more
 * lease retains the input.
 */
public record WorkerLeases(LeaseTable table, String pool) {
    /** Starts the names of the leases of all pools but the default one. */
    public static final String POOL_PREFIX = "pool/";

    private static final String INPUT_NAME = "input";

    /** Precedes the timestamp in the name of a checkpoint's lease. */
    public static final String CHECKPOINT_PREFIX = "checkpoint/";

    private static final String REPLICA_PREFIX = "replica/";

    public static String formatReplicaName(String pool, long generation, Address worker) {
        return getPrefix(pool) + REPLICA_PREFIX + generation + "/" + worker;
    }

    private static String getPrefix(String pool) {
        return Pools.isDefault(pool) ? "" : POOL_PREFIX + pool + "/";
    }

    private String qualifyName(String name) {
        return getPrefix(pool) + name;
    }

    /** Returns the timestamp after which a pool other than the default one retains the input, or {@link Long#MAX_VALUE}. */
    long getInputTimestamp() {
        Lease lease = table.findLeases(qualifyName(INPUT_NAME)).get(qualifyName(INPUT_NAME));
        return lease == null ? Long.MAX_VALUE : requireNonNull(lease.inputTimestamp());
    }

    /** Returns {@code update} with the lease of the input after {@code timestamp}. */
    LeaseUpdate addInputLease(LeaseUpdate update, long timestamp) {
        Map<String, Lease> added = new TreeMap<>(update.addedLeases());
        added.put(qualifyName(INPUT_NAME), new Lease(List.of(), BlobRanges.EMPTY, timestamp));
        return new LeaseUpdate(added, update.removedNames(), update.releasedBlobs(), update.requiredBlobs());
    }

    /** Returns the update that leases the default pool's checkpoint {@code seed}, without its feed history. */
    LeaseUpdate leaseSeed(Checkpoint seed) {
        return LeaseUpdate.forAddition(
                qualifyName(CHECKPOINT_PREFIX) + seed.timestamp(),
                new Lease(seed.manifests(), BlobRanges.EMPTY),
                BlobRanges.EMPTY);
    }

    /** Returns the update that removes all leases of a pool other than the default one. */
    public LeaseUpdate removeAllLeases() {
        return LeaseUpdate.forRemoval(
                List.copyOf(table.findLeases(POOL_PREFIX + pool + "/").keySet()));
    }

    /** Returns the update that leases {@code complete}, except for {@code deletedHistory}. */
    LeaseUpdate leaseCheckpoint(CheckpointScheduler.CompleteCheckpoint complete, BlobRanges deletedHistory) {
        return LeaseUpdate.forAddition(
                qualifyName(CHECKPOINT_PREFIX) + complete.checkpoint().timestamp(),
                new Lease(
                        complete.checkpoint().manifests(),
                        complete.historyBlobs().withoutBlobs(deletedHistory)),
                complete.writtenBlobs());
    }

    boolean hasCheckpoint(long timestamp) {
        String name = qualifyName(CHECKPOINT_PREFIX) + timestamp;
        return table.findLeases(name).containsKey(name);
    }

    /** Returns the leases of the checkpoints before {@code newest} that are neither among {@code bases} nor at {@code usedTimestamps}. */
    List<String> findUnusedCheckpoints(Checkpoint newest, List<Checkpoint> bases, RangeSet<Long> usedTimestamps) {
        List<String> names = new ArrayList<>();
        long oldestTimestamp = newest.timestamp();
        for (String name : table.findLeases(qualifyName(CHECKPOINT_PREFIX)).keySet()) {
            long timestamp =
                    Long.parseLong(name.substring(qualifyName(CHECKPOINT_PREFIX).length()));
            oldestTimestamp = Math.min(oldestTimestamp, timestamp);
            if (timestamp < newest.timestamp()
                    && !usedTimestamps.contains(timestamp)
                    && bases.stream().noneMatch(base -> base.timestamp() == timestamp)) {
                names.add(name);
            }
        }
        if (Pools.isDefault(pool)
                && !newest.isLegacy()
                && bases.stream().noneMatch(Checkpoint::isLegacy)
                && !usedTimestamps.intersects(Range.lessThan(oldestTimestamp))) {
            names.add(LeaseTable.LEGACY_LEASE_NAME);
        }
        return names;
    }

    /** Returns the write leases of the replicas that are not in a layout of {@code topology}. */
    List<String> findRemovedReplicas(Topology topology) {
        Set<String> names = new LinkedHashSet<>(
                table.findLeases(qualifyName(REPLICA_PREFIX)).keySet());
        for (Layout layout : topology.getLayouts()) {
            layout.getWorkers().forEach(worker -> names.remove(formatReplicaName(pool, layout.generation(), worker)));
        }
        return List.copyOf(names);
    }

    /** Returns the write leases of the replicas of {@code worker}. */
    List<String> findReplicas(Address worker) {
        return table.findLeases(qualifyName(REPLICA_PREFIX)).keySet().stream()
                .filter(name -> name.endsWith("/" + worker))
                .toList();
    }

    /** Returns the update after which none of the workers' leases retains {@code blobs} directly. */
    LeaseUpdate releaseBlobs(BlobRanges blobs) {
        Map<String, BlobRanges> blobsByName = new TreeMap<>();
        for (String prefix : List.of(CHECKPOINT_PREFIX, REPLICA_PREFIX, LeaseTable.LEGACY_LEASE_NAME)) {
            table.findLeases(qualifyName(prefix))
                    .forEach(
                            (name, lease) -> blobsByName.put(name, lease.blobs().getIntersection(blobs)));
        }
        blobsByName.values().removeIf(BlobRanges::isEmpty);
        return LeaseUpdate.forRelease(blobsByName);
    }
}
