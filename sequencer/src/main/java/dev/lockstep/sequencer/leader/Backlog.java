package dev.lockstep.sequencer.leader;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * The timestamps of this term that the workers have not reached, and the limits at which input waits for them.
 *
 * <p>Workers that are merely slow get a small backlog, so overload becomes backpressure and results stay fresh. While a
 * replica group is down, results are stale anyway, and the log buffers input up to a limit of disk. That backlog then becomes an
 * allowance on top of the small limit, which shrinks by a part of what the workers compute. It therefore ends at any offered rate.
 */
final class Backlog {
    private static final int MAX_COUNT = 64;
    private static final int MAX_FULL_TIMESTAMP_COUNT = 2;

    /** About an hour. */
    private static final int MAX_OUTAGE_COUNT = 16_384;

    private static final int MAX_OUTAGE_FULL_TIMESTAMP_COUNT = 2_048;

    /** Computing the input writes feed history and checkpoints of a few times its size, before it can be deleted. */
    private static final int FREE_BYTES_PER_BUFFERED_BYTE = 4;

    private static final double ALLOWANCE_SHRINK_FRACTION = 0.25;

    /** Buffered input gets a checkpoint after this many timestamps, about a minute, or after the bytes of this many full ones. */
    private static final int CHECKPOINT_COUNT = 256;

    private static final int CHECKPOINT_FULL_TIMESTAMP_COUNT = 64;

    private static final int LONG_REPLAY_FULL_TIMESTAMP_COUNT = 8;

    private final LongSupplier maxTimestampBytes;
    private final NavigableMap<Long, Long> bytesByTimestamp = new TreeMap<>();
    private long sizeBytes;
    private long lastCatchUpTimestamp;
    private boolean isOutage;
    private long logFreeBytes;
    private double allowedCount;
    private double allowedBytes;
    private int countSinceCheckpoint;
    private long bytesSinceCheckpoint;

    /** The input since the last checkpoint, buffered or not. */
    private long replayBytes;

    Backlog(LongSupplier maxTimestampBytes) {
        this.maxTimestampBytes = maxTimestampBytes;
    }

    boolean isEmpty() {
        return bytesByTimestamp.isEmpty();
    }

    /** Returns whether the workers are down, or are computing what was buffered meanwhile. */
    boolean isBuffering() {
        return isOutage || allowedCount > 0;
    }

    /** Returns whether the input since the last checkpoint is seconds of work. */
    boolean hasLongReplay() {
        return replayBytes >= LONG_REPLAY_FULL_TIMESTAMP_COUNT * maxTimestampBytes.getAsLong();
    }

    boolean isFull() {
        int count = bytesByTimestamp.size() - (bytesByTimestamp.containsKey(lastCatchUpTimestamp) ? 1 : 0);
        long timestampBytes = maxTimestampBytes.getAsLong();
        boolean fitsOutageBuffer = isOutage
                && count < MAX_OUTAGE_COUNT
                && sizeBytes < MAX_OUTAGE_FULL_TIMESTAMP_COUNT * timestampBytes
                && sizeBytes < logFreeBytes / FREE_BYTES_PER_BUFFERED_BYTE;
        return !fitsOutageBuffer
                && (count >= MAX_COUNT + allowedCount
                        || sizeBytes >= MAX_FULL_TIMESTAMP_COUNT * timestampBytes + allowedBytes);
    }

    /** Notes that a replica group is down. The outage lasts until the workers reach a new timestamp, so it includes the replay. */
    void recordOutage(long newLogFreeBytes) {
        isOutage = true;
        logFreeBytes = newLogFreeBytes;
    }

    /** Of consecutive catch-up steps, only the last is kept. */
    void addTimestamp(long timestamp, long inputBytes, boolean isCatchUpStep) {
        Long replacedBytes = bytesByTimestamp.remove(lastCatchUpTimestamp);
        lastCatchUpTimestamp = isCatchUpStep ? timestamp : 0;
        bytesByTimestamp.put(timestamp, inputBytes);
        sizeBytes += inputBytes - (replacedBytes == null ? 0 : replacedBytes);
    }

    /**
     * Counts a committed timestamp, and returns whether the next needs a checkpoint. The coordinator requests one only when the workers
     * have reached the last, so a second failure would otherwise repeat all buffered input.
     */
    boolean advanceCheckpointInterval(long inputBytes, boolean hasCheckpoint) {
        boolean continues = isBuffering() && !hasCheckpoint;
        countSinceCheckpoint = continues ? countSinceCheckpoint + Long.signum(inputBytes) : 0;
        bytesSinceCheckpoint = continues ? bytesSinceCheckpoint + inputBytes : 0;
        replayBytes = hasCheckpoint ? 0 : replayBytes + inputBytes;
        return countSinceCheckpoint >= CHECKPOINT_COUNT
                || bytesSinceCheckpoint >= CHECKPOINT_FULL_TIMESTAMP_COUNT * maxTimestampBytes.getAsLong();
    }

    /** Removes the timestamps up to {@code readyTimestamp}, and returns their count. */
    int removeThrough(long readyTimestamp) {
        int removedCount = 0;
        while (!isEmpty() && bytesByTimestamp.firstKey() <= readyTimestamp) {
            if (isOutage) {
                isOutage = false;
                allowedCount = bytesByTimestamp.size();
                allowedBytes = (double) sizeBytes;
            }
            long inputBytes = bytesByTimestamp.pollFirstEntry().getValue();
            sizeBytes -= inputBytes;
            removedCount++;
            allowedCount = Math.clamp(allowedCount - ALLOWANCE_SHRINK_FRACTION, 0, bytesByTimestamp.size());
            allowedBytes = allowedCount == 0 ? 0 : Math.max(0, allowedBytes - ALLOWANCE_SHRINK_FRACTION * inputBytes);
        }
        return removedCount;
    }
}
