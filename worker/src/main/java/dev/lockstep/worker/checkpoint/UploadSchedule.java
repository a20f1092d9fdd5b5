package dev.lockstep.worker.checkpoint;

import java.time.Duration;

/**
 * When one group starts to upload its part of a checkpoint, and how fast. All groups at once and at their full rate would
 * delay the input on the log nodes, so they start one after another and share a total rate.
 *
 * @param throttleDuration how long the upload has a reduced rate. It then continues at the full one, to keep up with any input.
 */
public record UploadSchedule(Duration startDelay, long bytesPerSecond, Duration throttleDuration) {
    private static final int THROTTLE_DIVISOR = 4;

    /** The copies of an upload at the full rate can fill the link that the exchanges of several groups use. */
    private static final Duration THROTTLE_DURATION = Duration.ofSeconds(3);

    private static final Duration LONG_THROTTLE_DURATION = Duration.ofSeconds(10);

    private static final long MAX_SPREAD_MILLIS = 8_000;
    private static final long MAX_GROUP_SPACING_MILLIS = 400;
    private static final int MIN_FULL_RATE_GROUP_COUNT = 4;
    private static final int LOG_NODES_PER_FULL_RATE_GROUP = 2;

    /** Returns the time within which all groups start. */
    public static long getSpreadMillis(int groupCount) {
        return Math.min(MAX_SPREAD_MILLIS, MAX_GROUP_SPACING_MILLIS * groupCount);
    }

    /** Returns the schedule of a checkpoint that a replica waits for. */
    public UploadSchedule asUrgent() {
        return new UploadSchedule(Duration.ZERO, bytesPerSecond, Duration.ZERO);
    }

    /** Returns the schedule for when no peer masks the steps that the upload slows. */
    public UploadSchedule withLongThrottle() {
        return new UploadSchedule(startDelay, bytesPerSecond, LONG_THROTTLE_DURATION);
    }

    UploadSchedule withRate(long newBytesPerSecond) {
        return new UploadSchedule(startDelay, newBytesPerSecond, throttleDuration);
    }

    /** Returns the rate of an upload that has run for {@code elapsedNanos}. */
    long getBytesPerSecond(long elapsedNanos) {
        return elapsedNanos < throttleDuration.toNanos()
                ? Math.ceilDiv(bytesPerSecond, THROTTLE_DIVISOR)
                : bytesPerSecond;
    }

    /** Returns the schedule of a group that alone could upload {@code maxBytesPerSecond}. */
    public static UploadSchedule forGroup(int groupIndex, int groupCount, int logNodeCount, long maxBytesPerSecond) {
        long spreadMillis = getSpreadMillis(groupCount);
        int fullRateGroupCount = Math.max(MIN_FULL_RATE_GROUP_COUNT, logNodeCount / LOG_NODES_PER_FULL_RATE_GROUP);
        return new UploadSchedule(
                Duration.ofMillis(spreadMillis * groupIndex / groupCount),
                Math.ceilDiv(maxBytesPerSecond * Math.min(fullRateGroupCount, groupCount), groupCount),
                groupCount > 1 && groupCount <= fullRateGroupCount ? THROTTLE_DURATION : Duration.ZERO);
    }
}
