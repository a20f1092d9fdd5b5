package dev.lockstep.sequencer.leader;

/**
 * The backlog of input that is accepted because the workers are down, as opposed to overloaded.
 *
 * <p>During an outage it grows a little faster than the rate that they have recently sustained. Steady producers thus
 * continue, and a bulk load cannot queue more than the workers compute in a time like that of the outage. Afterwards it shrinks by a
 * part of what they compute, so the backlog ends at any offered rate.
 */
final class OutageAllowance {

    private static final long MAX_OUTAGE_MILLIS = 300_000;
    private static final double RATE_TIME_CONSTANT_MILLIS = 10_000;
    private static final double RATE_FACTOR = 1.25;
    private static final int SHRINK_DIVISOR = 2;

    private double bytesPerMilli;
    private long remainingBytes;
    private boolean isOutage;

    /** Notes that a replica group is down. The outage lasts until the next report, and so includes the replay. */
    void recordOutage() {
        isOutage = true;
    }

    /** Returns the allowance once the workers have been silent for {@code waitMillis}. */
    long getAllowedBytes(long waitMillis) {
        return !isOutage
                ? remainingBytes
                : remainingBytes + (long) (RATE_FACTOR * bytesPerMilli * Math.min(waitMillis, MAX_OUTAGE_MILLIS));
    }

    /**
     * Records a report that comes {@code elapsedMillis} after the previous one.
     *
     * @param backlogBytes the input that is still unreported, without {@code reportedBytes}
     */
    void recordReport(long reportedBytes, long backlogBytes, long elapsedMillis) {
        remainingBytes = Math.clamp(
                getAllowedBytes(elapsedMillis) - reportedBytes / SHRINK_DIVISOR,
                0,
                backlogBytes + reportedBytes / SHRINK_DIVISOR);
        isOutage = false;
        double weight = -Math.expm1(-Math.max(1, elapsedMillis) / RATE_TIME_CONSTANT_MILLIS);
        bytesPerMilli += weight * ((double) reportedBytes / Math.max(1, elapsedMillis) - bytesPerMilli);
    }
}
