package dev.lockstep.client.connection;

import dev.lockstep.client.protocol.Ticker;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Decides when a connection gives up on its gateway. The timeouts start short, for a fast failover, and adapt to a
 * cluster that is merely slow: they cover the longest recent gap between messages, and double with each failure until
 * a connection has lasted for a while. Time is counted in ticks.
 */
final class FailureDetector {
    /** Above the longest gap between a gateway's heartbeats. */
    private static final long MIN_SILENCE_TIMEOUT_MILLIS = 550;

    /** The same for a feed of every timestamp, which has more frequent heartbeats. */
    private static final long UNMERGED_FEED_TIMEOUT_MILLIS = 350;

    private static final int MAX_DOUBLING_COUNT = 5;
    private static final long BASE_BACKOFF_MILLIS = 25;
    private static final long STABLE_MILLIS = 5000;
    /** A long gap is forgotten at this fraction of the passing time. */
    private static final int GAP_DECAY_DIVISOR = 50;

    private final long minTimeoutMillis;
    private int failureCount;
    private long connectedMillis;
    private long silenceMillis;
    private long longestGapMillis;

    FailureDetector(boolean isUnmergedFeed) {
        minTimeoutMillis = isUnmergedFeed ? UNMERGED_FEED_TIMEOUT_MILLIS : MIN_SILENCE_TIMEOUT_MILLIS;
    }

    long getSilenceMillis() {
        return silenceMillis;
    }

    void recordInput() {
        longestGapMillis = Math.max(longestGapMillis, silenceMillis);
        silenceMillis = 0;
    }

    void recordTick(boolean isExpectingInput) {
        connectedMillis += Ticker.TICK_MILLIS;
        silenceMillis = isExpectingInput ? silenceMillis + Ticker.TICK_MILLIS : 0;
        longestGapMillis = Math.max(0, longestGapMillis - Ticker.TICK_MILLIS / GAP_DECAY_DIVISOR);
    }

    /** Notes that the gateway has done useful work. */
    void recordProgress() {
        failureCount = connectedMillis >= STABLE_MILLIS ? 0 : failureCount;
    }

    void recordFailure() {
        failureCount++;
        connectedMillis = 0;
        silenceMillis = 0;
    }

    /** With nowhere better to go, only the longest timeout applies. */
    boolean isSilent(boolean canFailOver) {
        return silenceMillis
                > (canFailOver
                        ? Math.max(
                                scaleByFailures(
                                        connectedMillis < STABLE_MILLIS
                                                ? MIN_SILENCE_TIMEOUT_MILLIS
                                                : minTimeoutMillis),
                                longestGapMillis * 3 / 2)
                        : MIN_SILENCE_TIMEOUT_MILLIS << MAX_DOUBLING_COUNT);
    }

    long scaleByFailures(long millis) {
        return millis << Math.min(failureCount, MAX_DOUBLING_COUNT);
    }

    /** Each gateway is tried once without delay. */
    long drawBackoffMillis(int gatewayCount) {
        return failureCount < gatewayCount
                ? 0
                : ThreadLocalRandom.current().nextLong(scaleByFailures(BASE_BACKOFF_MILLIS));
    }
}
