package dev.lockstep.worker.checkpoint;

import java.time.Duration;

/**
 * When one group starts to upload its part of a checkpoint, and how fast. All groups at once and at their full rate would
 * delay the input on the log nodes, so they start one after another and share a total rate.
 *
 * @param isThrottled whether the upload starts at a reduced rate, because no peer masks the steps that it slows
 */
public record UploadSchedule(Duration startDelay, long bytesPerSecond, boolean isThrottled) {
    private static final int THROTTLE_DIVISOR = 4;

    /** A checkpoint that takes longer continues at the full rate, so that checkpoints keep up with any input. */
    private static final Duration THROTTLE_DURATION = Duration.ofSeconds(10);

    private static final long MAX_SPREAD_MILLIS = 8_000;
    private static final long MAX_GROUP_SPACING_MILLIS = 400;
    private static final int MIN_FULL_RATE_GROUP_COUNT = 4;
    private static final int LOG_NODES_PER_FULL_RATE_GROUP = 2;

    /** Returns the time within which all groups start. */
    public static long getSpreadMillis(int groupCount) {
        return Math.min(MAX_SPREAD_MILLIS, MAX_GROUP_SPACING_MILLIS * groupCount);
    }

    public UploadSchedule withoutDelay() {
        return new UploadSchedule(Duration.ZERO, bytesPerSecond, isThrottled);
    }

    public UploadSchedule withThrottle(boolean throttled) {
        return new UploadSchedule(startDelay, bytesPerSecond, throttled);
    }

    UploadSchedule withRate(long newBytesPerSecond) {
        return new UploadSchedule(startDelay, newBytesPerSecond, isThrottled);
    }

    /** Returns the rate of an upload that has run for {@code elapsedNanos}. */
    long getBytesPerSecond(long elapsedNanos) {
        return isThrottled && elapsedNanos < THROTTLE_DURATION.toNanos()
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
                false);
    }
}
