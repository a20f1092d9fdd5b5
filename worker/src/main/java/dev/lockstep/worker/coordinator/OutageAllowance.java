package dev.lockstep.worker.coordinator;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The state that the gateways together may still admit while the workers' accounts lack the input in the log. It is stored
 * with the topology, so it holds for a new gateway and under a new leader.
 */
final class OutageAllowance {
    /** Buffered input may use one part in this many of the headroom. The rest is for views' state, which is not predicted. */
    private static final long HEADROOM_DIVISOR = 2;

    /** In an outage, a new leader grants at most one part in this many of the stored allowance again. */
    private static final long COMMIT_DIVISOR = 32;

    private long remainingBytes = Long.MAX_VALUE;
    private long storedBytes = Long.MAX_VALUE;
    private long proposedBytes = Long.MAX_VALUE;
    private boolean isInUse;

    /** Renews the allowance from {@code measured}, or in an outage charges {@code admittedBytes} and adds one gateway's share to the result. */
    WriteCapacity updateCapacity(WriteCapacity measured, boolean isOutage, long admittedBytes, int gatewayCount) {
        isInUse = isOutage || measured.worker() == null;
        long limitBytes = measured.getHeadroomBytes() / HEADROOM_DIVISOR;
        remainingBytes = isInUse ? Math.clamp(remainingBytes - admittedBytes, 0, limitBytes) : limitBytes;
        return isInUse ? measured.withOutageShare(remainingBytes / Math.max(1, gatewayCount)) : measured;
    }

    boolean isCommitDue() {
        return isInUse && storedBytes - remainingBytes > storedBytes / COMMIT_DIVISOR;
    }

    /** Returns the value to store. */
    long prepareCommit() {
        proposedBytes = remainingBytes;
        return proposedBytes;
    }

    /** Takes over a committed value, unless this coordinator has proposed it and may have a newer one. */
    void handleStoredBytes(@Nullable Long bytes) {
        storedBytes = Objects.requireNonNullElse(bytes, Long.MAX_VALUE);
        remainingBytes = storedBytes == proposedBytes ? remainingBytes : storedBytes;
    }
}
