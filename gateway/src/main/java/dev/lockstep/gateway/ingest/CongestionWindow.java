package dev.lockstep.gateway.ingest;

/**
 * The input that a gateway lets wait at the sequencers. They issue a timestamp when the workers are ready for it, so under overload
 * the windows of all gateways together are one step, and their size decides everybody's latency.
 *
 * <p>A round is the time until an entry that was submitted in it is acknowledged, which is one step. The window is sized for rounds of
 * {@link #MIN_TARGET_MILLIS}. Steps may also be slow whatever their input, and a smaller window would then only lose throughput.
 * So a few rounds in each cycle probe that fixed cost with a small window, and raise the target to a multiple of it.
 */
final class CongestionWindow {
    private static final long MIN_BYTES = 64 << 10;
    private static final long INITIAL_BYTES = 512 << 10;
    private static final long MAX_BYTES = 64 << 20;
    private static final long MIN_TARGET_MILLIS = 150;
    private static final long MAX_TARGET_MILLIS = 3_000;
    private static final int FIXED_COST_FACTOR = 3;
    private static final int PROBE_DIVISOR = 8;
    private static final int CYCLE_ROUND_COUNT = 32;
    private static final int FIRST_PROBE_ROUND = 3;

    /** The first few also wait for the timestamps that the sequencers have issued ahead of slow workers. */
    private static final int PROBE_ROUND_COUNT = 8;

    private long sizeBytes = INITIAL_BYTES;
    private long targetMillis = MIN_TARGET_MILLIS;
    private long minProbeMillis;
    private boolean isSaturated;
    private long roundNumber;
    private long firstSaturatedRound;
    private long roundStartMillis;
    private long roundBytes;

    long getLimitBytes() {
        return isProbe(roundNumber) ? sizeBytes / PROBE_DIVISOR : sizeBytes;
    }

    long getRoundNumber() {
        return roundNumber;
    }

    /** Notes whether the window is full. Rounds say nothing about the cluster's capacity otherwise. */
    void setSaturated(boolean isNowSaturated) {
        if (isSaturated != isNowSaturated) {
            isSaturated = isNowSaturated;
            firstSaturatedRound = roundNumber;
            sizeBytes = Math.max(sizeBytes, INITIAL_BYTES);
        }
    }

    void recordAcknowledgment(long acknowledgedBytes, long submissionRound, long nowMillis) {
        if (isSaturated && submissionRound == roundNumber) {
            finishRound(Math.max(1, nowMillis - roundStartMillis));
            roundNumber++;
            roundStartMillis = nowMillis;
            roundBytes = 0;
        }
        roundBytes += acknowledgedBytes;
    }

    /** A round measures the step of the input that the previous round submitted. */
    private void finishRound(long roundMillis) {
        if (isProbe(roundNumber - 1)) {
            minProbeMillis = isProbe(roundNumber - 2) ? Math.min(minProbeMillis, roundMillis) : roundMillis;
            if (!isProbe(roundNumber)) {
                targetMillis = Math.clamp(FIXED_COST_FACTOR * minProbeMillis, MIN_TARGET_MILLIS, MAX_TARGET_MILLIS);
            }
        } else if (roundNumber > firstSaturatedRound) {
            long scaledBytes = Math.clamp(roundBytes * targetMillis / roundMillis, sizeBytes / 2, 2 * sizeBytes);
            sizeBytes = Math.clamp(scaledBytes, MIN_BYTES, MAX_BYTES);
        }
    }

    private boolean isProbe(long round) {
        long probeIndex = (round - firstSaturatedRound) % CYCLE_ROUND_COUNT - FIRST_PROBE_ROUND;
        return probeIndex >= 0 && probeIndex < PROBE_ROUND_COUNT;
    }
}
