package dev.lockstep.sequencer.state;

/**
 * For how long gateways collect strict reads: a third of the recent spacing of the timestamps with input, and no time on
 * an idle cluster. Such reads mostly wait for a timestamp anyway, so more frequent quorum reads would only cost messages.
 * The interval adds to the latency, so it grows beyond a few milliseconds only as far as the leader needs to receive at
 * most a thousand reads a second.
 */
final class BatchInterval {
    private static final int BATCHES_PER_TIMESTAMP = 3;
    private static final long MAX_SPACING_MILLIS = 120;
    private static final long MIN_LIMIT_MILLIS = 7;
    private static final long LIMIT_MILLIS_PER_GATEWAY = 1;
    private static final double SMOOTHING_FACTOR = 1.0 / 8;

    private double spacingMillis;

    void recordTimestamp(long elapsedMillis, boolean hasInput) {
        long sampleMillis = hasInput ? Math.min(elapsedMillis, MAX_SPACING_MILLIS) : 0;
        spacingMillis += SMOOTHING_FACTOR * (sampleMillis - spacingMillis);
    }

    long getMillis(long gatewayCount) {
        long limitMillis = Math.max(MIN_LIMIT_MILLIS, LIMIT_MILLIS_PER_GATEWAY * gatewayCount);
        return Math.min(Math.round(spacingMillis / BATCHES_PER_TIMESTAMP), limitMillis);
    }
}
