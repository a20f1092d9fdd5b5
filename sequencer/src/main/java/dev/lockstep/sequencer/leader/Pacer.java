package dev.lockstep.sequencer.leader;

import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Decides when the next timestamp is due, from the work that waits and the workers' progress.
 *
 * <p>While the workers keep up, timestamps follow at the configured interval. While they lag, input collects into
 * fewer and larger timestamps, up to a bounded backlog; after that it waits, and the clients refuse new submissions.
 */
final class Pacer {
    /** No timestamp is due until work arrives or the workers advance. */
    static final long NEVER = Long.MAX_VALUE;

    static final long MAX_TIMESTAMP_BYTES = 16 << 20;

    private static final int PIPELINE_DEPTH = 2;
    private static final int MAX_BACKLOG_COUNT = 64;
    private static final long MAX_BACKLOG_BYTES = 2 * MAX_TIMESTAMP_BYTES;
    private static final long IDLE_INTERVAL_MILLIS = 100;
    private static final long LAGGING_INTERVAL_MILLIS = 200;
    private static final long MIN_CATCH_UP_STEP_MILLIS = 2_000;
    private static final long MAX_CATCH_UP_STEP_MILLIS = 60_000;
    private static final int CATCH_UP_DIVISOR = 16;

    private final long intervalMillis;
    private final NavigableMap<Long, Long> backlogBytesByTimestamp = new TreeMap<>();

    Pacer(Duration interval) {
        this.intervalMillis = interval.toMillis();
    }

    /**
     * Returns the timestamp that follows {@code latestTimestamp}. It approaches the clock in bounded steps after an
     * outage, and advances at half speed while the clock is behind it.
     */
    static long chooseTimestamp(long latestTimestamp, long wallMillis, long elapsedMillis) {
        if (latestTimestamp == 0) {
            return wallMillis;
        }
        long gapMillis = wallMillis - latestTimestamp;
        long maxStepMillis =
                Math.clamp(gapMillis / CATCH_UP_DIVISOR, MIN_CATCH_UP_STEP_MILLIS, MAX_CATCH_UP_STEP_MILLIS);
        return latestTimestamp + Math.clamp(Math.max(gapMillis, elapsedMillis / 2), 1, maxStepMillis);
    }

    static boolean isCatchingUp(long latestTimestamp, long wallMillis) {
        return wallMillis - latestTimestamp > MIN_CATCH_UP_STEP_MILLIS;
    }

    void addTimestamp(long timestamp, long inputBytes) {
        backlogBytesByTimestamp.put(timestamp, inputBytes);
    }

    void recordProgress(long completedTimestamp) {
        backlogBytesByTimestamp.headMap(completedTimestamp, true).clear();
    }

    boolean isBacklogFull() {
        return backlogBytesByTimestamp.size() >= MAX_BACKLOG_COUNT
                || backlogBytesByTimestamp.values().stream()
                                .mapToLong(Long::longValue)
                                .sum()
                        >= MAX_BACKLOG_BYTES;
    }

    /** Returns the time from the previous timestamp to the next, or {@link #NEVER}. */
    long getIntervalMillis(boolean hasWork, boolean isCatchingUp) {
        if (backlogBytesByTimestamp.size() >= PIPELINE_DEPTH) {
            return hasWork ? Math.max(intervalMillis, LAGGING_INTERVAL_MILLIS) : NEVER;
        }
        return hasWork || isCatchingUp ? intervalMillis : Math.max(intervalMillis, IDLE_INTERVAL_MILLIS);
    }
}
