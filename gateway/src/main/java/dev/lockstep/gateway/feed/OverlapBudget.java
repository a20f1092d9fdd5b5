package dev.lockstep.gateway.feed;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;

/**
 * A token bucket, in logical time, for the work of routing a row to more than {@link #FREE_TOPIC_COUNT} topics. Any number
 * of keys may overlap as long as few rows have them, as with the thresholds of alerts.
 */
final class OverlapBudget {
    static final int FREE_TOPIC_COUNT = 32;

    /** About a tenth of a thread's time, including the encoding. */
    private static final long MATCHES_PER_MILLISECOND = 500;

    private static final long BURST_MILLIS = 1_000;

    /** Ends the shared subscription of a feed that exceeds the budget; see {@link EvictableFeed}. */
    static final class EvictionException extends LockstepException {
        private static final long serialVersionUID = 1L;

        EvictionException() {
            super(ErrorCode.OVERLOADED, "too many distinct filters select the same rows");
        }
    }

    private long availableCount = MATCHES_PER_MILLISECOND * BURST_MILLIS;
    private long lastTimestamp;

    /** Charges a row at timestamp that has the keys of topicCount topics, and returns whether that is within the budget. */
    boolean tryChargeRow(long timestamp, int topicCount) {
        if (topicCount <= FREE_TOPIC_COUNT) {
            return true;
        }
        long elapsedMillis = Math.clamp(timestamp - lastTimestamp, 0, BURST_MILLIS);
        lastTimestamp = Math.max(lastTimestamp, timestamp);
        availableCount = Math.min(
                MATCHES_PER_MILLISECOND * BURST_MILLIS, availableCount + MATCHES_PER_MILLISECOND * elapsedMillis);
        if (topicCount - FREE_TOPIC_COUNT > availableCount) {
            return false;
        }
        availableCount -= topicCount - FREE_TOPIC_COUNT;
        return true;
    }
}
