package dev.lockstep.state;

/**
 * Limits the chain rewrites of one store after a checkpoint with rewrites was abandoned, since they may be what did not fit on the
 * disks. Only smaller ones are tried for a number of checkpoints that grows with each such failure.
 */
public final class RewriteBackoff {
    private static final int DELAY_FACTOR = 4;
    private static final int MAX_DELAY_COUNT = 64;

    private long attemptTimestamp;
    private long attemptBytes;
    private long limitBytes = Long.MAX_VALUE;
    private int delayCount;
    private int remainingCount;
    private boolean isDeferred;

    /** Makes the next checkpoint extend all chains. */
    public void deferRewrites() {
        isDeferred = true;
    }

    /** Returns how many live bytes the checkpoint after the complete one at {@code baseTimestamp} may rewrite. */
    public long takeLimitBytes(long baseTimestamp) {
        if (attemptBytes > 0 && baseTimestamp < attemptTimestamp) {
            limitBytes = attemptBytes - attemptBytes / 8;
            delayCount = Math.clamp((long) DELAY_FACTOR * delayCount, 1, MAX_DELAY_COUNT);
            remainingCount = delayCount;
        } else if (attemptBytes > limitBytes) {
            delayCount = 0;
        }
        attemptBytes = 0;
        if (isDeferred) {
            isDeferred = false;
            return 0;
        }
        if (remainingCount == 0) {
            return Long.MAX_VALUE;
        }
        remainingCount--;
        return limitBytes;
    }

    /** Notes that the checkpoint at {@code timestamp} rewrites chains with {@code liveBytes}. */
    public void recordAttempt(long timestamp, long liveBytes) {
        attemptTimestamp = timestamp;
        attemptBytes = liveBytes;
    }
}
