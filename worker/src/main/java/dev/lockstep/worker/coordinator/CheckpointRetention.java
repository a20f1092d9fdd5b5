package dev.lockstep.worker.coordinator;

import com.google.common.collect.Range;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.state.StateStore;
import dev.lockstep.worker.topology.Checkpoint;
import java.util.List;

/**
 * Selects the older checkpoints from which tables are rebuilt for {@code AS OF} reads after a restore. These replay bases
 * are about {@link StateStore#HISTORY_MILLIS} apart, and the oldest precedes the readable window.
 */
final class CheckpointRetention {
    private CheckpointRetention() {}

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
}
