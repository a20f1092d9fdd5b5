package dev.lockstep.sequencer;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import org.jspecify.annotations.Nullable;

/**
 * The mode of a cluster that imports its timestamps from an archive instead of issuing them.
 *
 * @param isServing false during a restore, which serves no client until it is complete
 * @param closedIncarnationId if the cluster was a primary, its incarnation, whose archive it must complete and close
 */
public record Standby(boolean isServing, @Nullable Long closedIncarnationId) {
    public static final Standby RESTORING = new Standby(false, null);
    public static final Standby FOLLOWING = new Standby(true, null);

    public static LockstepException createWriteRefusal() {
        return new LockstepException(
                ErrorCode.READ_ONLY_TRANSACTION,
                "this cluster is a standby; write to the primary, or run 'lockstep cluster promote'");
    }

    public static LockstepException createLagError(long timestamp, long latestTimestamp) {
        return LockstepException.format(
                ErrorCode.UNAVAILABLE,
                "this standby has not imported timestamp=%d yet; its newest is %d",
                timestamp,
                latestTimestamp);
    }
}
