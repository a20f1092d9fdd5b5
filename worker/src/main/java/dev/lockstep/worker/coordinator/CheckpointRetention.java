package dev.lockstep.worker.coordinator;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.log.BlobId;
import dev.lockstep.state.StateStore;
import dev.lockstep.worker.coordinator.CheckpointScheduler.CompleteCheckpoint;
import dev.lockstep.worker.topology.Checkpoint;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps the older checkpoints from which tables are rebuilt for {@code AS OF} reads after a restore. These replay bases
 * are about {@link StateStore#HISTORY_MILLIS} apart, and the oldest precedes the readable window.
 *
 * <p>Which checkpoints list a blob is known only in memory. A new leader assumes that all did, and so releases the
 * blobs up to two windows later.
 */
final class CheckpointRetention {
    /** For each retained blob, the timestamps of the first and the last checkpoint that may list it. */
    private final Map<BlobId, Range<Long>> lifetimes = new LinkedHashMap<>();

    private long checkpointTimestamp = -1;

    /** Returns the replay bases, oldest first, once {@code added} is the newest checkpoint. */
    static List<Checkpoint> advanceBases(List<Checkpoint> bases, Checkpoint added) {
        long windowStart = added.timestamp() - StateStore.HISTORY_MILLIS;
        Checkpoint newest = bases.getLast();
        return newest.timestamp() <= windowStart ? List.of(newest, added) : bases;
    }

    /** Returns whether {@code bases} has a checkpoint before {@code newest}, and no replica or {@code AS OF} read needs one. */
    static boolean hasUnusedBases(List<Checkpoint> bases, Checkpoint newest, ReplicaLeases leases) {
        return bases.getFirst().timestamp() < newest.timestamp()
                && leases.inputTimestamp() != Long.MAX_VALUE
                && newest.timestamp() <= leases.inputTimestamp() - StateStore.HISTORY_MILLIS
                && !leases.checkpointTimestamps().intersects(Range.lessThan(newest.timestamp()));
    }

    /** Returns the newest of {@code bases} that is not after {@code timestamp}, or throws TIMESTAMP_COMPACTED. */
    static Checkpoint findBase(List<Checkpoint> bases, long timestamp) {
        return bases.reversed().stream()
                .filter(base -> base.timestamp() <= timestamp)
                .findFirst()
                .orElseThrow(() -> LockstepException.format(
                        ErrorCode.TIMESTAMP_COMPACTED,
                        "timestamp=%d is older than the oldest checkpoint, %d",
                        timestamp,
                        bases.getFirst().timestamp()));
    }

    /**
     * Returns the blobs that {@code added}, {@code bases} and the checkpoints at {@code leasedTimestamps} need.
     *
     * @param liveBlobs the blobs that are retained while {@code previous} is the newest checkpoint
     */
    Set<BlobId> selectBlobs(
            Checkpoint previous,
            List<BlobId> liveBlobs,
            CompleteCheckpoint added,
            List<Checkpoint> bases,
            RangeSet<Long> leasedTimestamps) {
        if (previous.timestamp() != checkpointTimestamp) {
            lifetimes.clear();
        }
        lifetimes.keySet().retainAll(new HashSet<>(liveBlobs));
        liveBlobs.forEach(blob -> lifetimes.putIfAbsent(blob, Range.closed(0L, previous.timestamp())));
        checkpointTimestamp = added.checkpoint().timestamp();
        added.blobs().forEach(blob -> lifetimes.merge(blob, Range.singleton(checkpointTimestamp), Range::span));
        Set<BlobId> selected = new LinkedHashSet<>(added.blobs());
        lifetimes.forEach((blob, lifetime) -> {
            if (leasedTimestamps.intersects(lifetime)
                    || bases.stream().anyMatch(base -> lifetime.contains(base.timestamp()))) {
                selected.add(blob);
            }
        });
        return selected;
    }
}
