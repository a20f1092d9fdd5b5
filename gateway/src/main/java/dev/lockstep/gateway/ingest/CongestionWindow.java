package dev.lockstep.gateway.ingest;

/**
 * The input that a gateway lets wait at the sequencers. They issue a timestamp when the workers are ready for it, so under overload
 * the windows of all gateways together are one step, and their size decides everybody's latency.
 *
 * <p>A round is the time until an entry that was submitted in it is acknowledged, which is one step. The window is sized for rounds of
 * {@link #MIN_TARGET_MILLIS}. Steps may also be slow whatever their input, and a smaller window would then only lose throughput.
 * So a few rounds in each cycle probe that fixed cost with a small window, and raise the target to a multiple of it.
 *
 * <p>While the cluster sustains the input in short rounds, the window instead holds {@link #BURST_MILLIS} of it. A large transaction
 * or a short stall then does not count as overload, whose probes would prolong the backlog (journal/fair-admission.md).
 */
final class CongestionWindow {
    private static final long MIN_BYTES = 64 << 10;
    private static final long INITIAL_BYTES = 512 << 10;
    private static final long MAX_BYTES = 64 << 20;
    private static final long MIN_TARGET_MILLIS = 150;
    private static final long MAX_TARGET_MILLIS = 3_000;
    private static final long BURST_MILLIS = 1_000;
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
    private long periodStartMillis;
    private long periodStartRound;
    private long periodBytes;

    /** The period's rounds that met the target with a window that was not full throughout. */
    private long shortRoundCount;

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
        if (submissionRound == roundNumber) {
            long roundMillis = Math.max(1, nowMillis - roundStartMillis);
            if (wasRoundSaturated()) {
                finishSaturatedRound(roundMillis);
            } else if (roundMillis <= targetMillis) {
                shortRoundCount++;
            }
            if (nowMillis - periodStartMillis >= BURST_MILLIS) {
                finishPeriod(nowMillis);
            }
            roundNumber++;
            roundStartMillis = nowMillis;
            roundBytes = 0;
        }
        roundBytes += acknowledgedBytes;
        periodBytes += acknowledgedBytes;
    }

    /** Long rounds shrink a window that is not full too, since clients that wait for their acknowledgments may never fill it. */
    private void finishPeriod(long nowMillis) {
        long periodMillis = nowMillis - periodStartMillis;
        if (shortRoundCount * 2 > roundNumber - periodStartRound) {
            long burstBytes = periodBytes * Math.max(BURST_MILLIS, targetMillis) / periodMillis;
            sizeBytes = Math.clamp(Math.max(burstBytes, sizeBytes / 2), INITIAL_BYTES, MAX_BYTES);
        } else if (shortRoundCount == 0 && !wasRoundSaturated()) {
            sizeBytes = Math.max(sizeBytes / 2, INITIAL_BYTES);
        }
        periodStartMillis = nowMillis;
        periodStartRound = roundNumber;
        periodBytes = 0;
        shortRoundCount = 0;
    }

    /** A round measures the step of the input that the previous round submitted. */
    private void finishSaturatedRound(long roundMillis) {
        if (isProbe(roundNumber - 1)) {
            minProbeMillis = isProbe(roundNumber - 2) ? Math.min(minProbeMillis, roundMillis) : roundMillis;
            if (!isProbe(roundNumber)) {
                targetMillis = Math.clamp(FIXED_COST_FACTOR * minProbeMillis, MIN_TARGET_MILLIS, MAX_TARGET_MILLIS);
            }
        } else {
            long scaledBytes = Math.clamp(roundBytes * targetMillis / roundMillis, sizeBytes / 2, 2 * sizeBytes);
            sizeBytes = Math.clamp(scaledBytes, MIN_BYTES, MAX_BYTES);
        }
    }

    private boolean wasRoundSaturated() {
        return isSaturated && roundNumber > firstSaturatedRound;
    }

    private boolean isProbe(long round) {
        long probeIndex = (round - firstSaturatedRound) % CYCLE_ROUND_COUNT - FIRST_PROBE_ROUND;
        return isSaturated && probeIndex >= 0 && probeIndex < PROBE_ROUND_COUNT;
    }
}
