package dev.lockstep.sequencer.leader;

import dev.lockstep.core.CatchUpSteps;
import dev.lockstep.sequencer.InputEntry;
import dev.lockstep.sequencer.TimestampRecord;
import dev.lockstep.transport.Clock;
import java.time.Duration;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * Decides when the next timestamp is due, from the work that waits and the workers' progress.
 *
 * <p>While the workers keep up, timestamps follow at the configured interval. When a step takes longer, the next
 * timestamp waits until they are ready for it, so input collects into larger timestamps and not into a queue.
 * While the workers stall, input is still saved, up to a bounded {@link Backlog}; after that it waits, and the clients
 * refuse new submissions.
 *
 * <p>The interval lets streams of input collect. Clients that wait for each commit send nothing in the meantime, so if
 * only such input waits, a fraction of the interval suffices.
 *
 * <p>Larger steps cost less for each transaction, so the interval grows, by up to a half, while steps would otherwise
 * take more than half of the time. A replica on a slower machine then keeps up too (journal/business-day.md).
 *
 * <p>The catch-up steps after an outage have no input and no catalog change, so they follow each other as fast as the workers
 * apply them, and do not count as backlog.
 */
final class Pacer {
    /** No timestamp is due until work arrives or the workers advance. */
    static final long NEVER = Long.MAX_VALUE;

    private static final long TIMESTAMP_BYTES_PER_NODE = 256 << 10;
    private static final long MIN_TIMESTAMP_LIMIT_BYTES = 4 << 20;
    private static final long MAX_TIMESTAMP_LIMIT_BYTES = 64 << 20;
    private static final long IDLE_INTERVAL_MILLIS = 100;
    private static final long STALL_MILLIS = 1_000;
    private static final long STALLED_DELAY_MILLIS = 200;
    private static final long MIN_CATCH_UP_STEP_MILLIS = 2_000;
    private static final long MAX_CATCH_UP_STEP_MILLIS = 60_000;
    private static final int CATCH_UP_DIVISOR = 16;
    private static final int SLACK_INTERVAL_FACTOR = 3;

    /** A recovering worker should replay at this multiple of real time, as far as {@link #FAST_REPLAY_INTERVAL_FACTOR} intervals allow. */
    private static final int FAST_REPLAY_SPEED = 5;

    private static final int FAST_REPLAY_INTERVAL_FACTOR = 2;
    private static final int SYNCHRONOUS_INTERVAL_DIVISOR = 10;
    private static final long MAX_SLACK_MILLIS = 100;
    private static final int INTERVAL_PER_STEP_TIME = 2;

    private final Clock clock;
    private final long intervalMillis;
    private final IntSupplier nodeCount;
    private final Backlog backlog = new Backlog(this::getMaxTimestampBytes);
    private long lastIssueMillis;
    private long intervalStartMillis;
    private long lastCommitDurationMillis;
    private long stepStartMillis;
    private long stepMillis;
    private long replayStepMillis;
    private long meanStepMicros;

    Pacer(Clock clock, Duration interval, IntSupplier nodeCount) {
        this.nodeCount = nodeCount;
        this.clock = clock;
        this.intervalMillis = interval.toMillis();
        this.lastIssueMillis = clock.getMonotonicMillis() - intervalMillis;
        this.intervalStartMillis = lastIssueMillis;
    }

    /**
     * Returns the timestamp that follows {@code latestTimestamp}. It approaches the clock in bounded steps after an
     * outage, and advances at half speed while the clock is behind it. A step may be twice as long as a commit or the interval
     * takes, since it would otherwise never reach the clock.
     */
    long chooseTimestamp(long latestTimestamp, long wallMillis, long elapsedMillis) {
        if (latestTimestamp == 0) {
            return wallMillis;
        }
        long gapMillis = wallMillis - latestTimestamp;
        long periodMillis = Math.max(lastCommitDurationMillis, intervalMillis);
        long maxStepMillis = Math.clamp(
                Math.max(gapMillis / CATCH_UP_DIVISOR, 2 * periodMillis),
                MIN_CATCH_UP_STEP_MILLIS,
                MAX_CATCH_UP_STEP_MILLIS);
        return latestTimestamp + Math.clamp(Math.max(gapMillis, elapsedMillis / 2), 1, maxStepMillis);
    }

    static boolean isCatchingUp(long latestTimestamp, long wallMillis) {
        return wallMillis - latestTimestamp > MIN_CATCH_UP_STEP_MILLIS;
    }

    /** Returns whether {@code timestamp} only crosses an outage: it trails {@code wallMillis}, or another epoch may issue it too. */
    static boolean isCatchUpStep(long timestamp, long wallMillis) {
        return isCatchingUp(timestamp, wallMillis) || timestamp % CatchUpSteps.STEP_MODULUS == 0;
    }

    long getLastIssueMillis() {
        return lastIssueMillis;
    }

    /**
     * A worker that is behind repeats the same steps at the same speed, so it gains nothing while they follow each other
     * without a gap. With slack, steps are larger, which makes them cheaper for each transaction, and have gaps.
     *
     * @param millis how long such a worker takes for a step at most, or 0 if there is none
     */
    void setReplayStepMillis(int millis) {
        replayStepMillis = millis;
    }

    /** See {@link Backlog#recordOutage}. */
    void recordOutage(long logFreeBytes) {
        backlog.recordOutage(logFreeBytes);
    }

    void recordIssue() {
        lastIssueMillis = clock.getMonotonicMillis();
        intervalStartMillis = lastIssueMillis;
    }

    /** Counts the interval after the last timestamp from the request for its input, so that the collection does not lengthen it. */
    void setIntervalStartMillis(long startMillis) {
        intervalStartMillis = startMillis;
    }

    void setMeanStepMicros(long micros) {
        meanStepMicros = micros;
    }

    /** Returns the interval between timestamps for streams of input. */
    long getIntervalMillis() {
        return Math.clamp(
                INTERVAL_PER_STEP_TIME * meanStepMicros / 1_000, intervalMillis, intervalMillis + intervalMillis / 2);
    }

    void recordCommit(long timestamp, long inputBytes, boolean isCatchUpStep) {
        lastCommitDurationMillis = clock.getMonotonicMillis() - lastIssueMillis;
        stepStartMillis = backlog.isEmpty() ? lastIssueMillis : stepStartMillis;
        backlog.addTimestamp(timestamp, inputBytes, isCatchUpStep);
    }

    /** Removes the timestamps whose successors the workers are ready for from the backlog. */
    void recordProgress(long readyTimestamp) {
        int completedCount = backlog.removeThrough(readyTimestamp);
        if (completedCount > 0) {
            long nowMillis = clock.getMonotonicMillis();
            stepMillis = (stepMillis + Math.min(nowMillis - stepStartMillis, STALL_MILLIS) / completedCount) / 2;
            stepStartMillis = nowMillis;
        }
    }

    /** Returns the input at which a timestamp is closed: a fraction of a second of work for a cluster of this size. */
    long getMaxTimestampBytes() {
        return Math.clamp(
                TIMESTAMP_BYTES_PER_NODE * nodeCount.getAsInt(), MIN_TIMESTAMP_LIMIT_BYTES, MAX_TIMESTAMP_LIMIT_BYTES);
    }

    /** See {@link Backlog#advanceCheckpointInterval}. */
    boolean advanceCheckpointInterval(long inputBytes, boolean hasCheckpoint) {
        return backlog.advanceCheckpointInterval(inputBytes, hasCheckpoint);
    }

    /** Returns whether {@code records} have more input than is admitted without an outage. */
    boolean exceedsOrdinaryBacklog(List<TimestampRecord> records) {
        Backlog ordinary = new Backlog(this::getMaxTimestampBytes);
        for (TimestampRecord record : records) {
            long inputBytes = record.entries().stream()
                    .mapToLong(InputEntry::getSizeBytes)
                    .sum();
            if (inputBytes > 0) {
                if (ordinary.isFull()) {
                    return true;
                }
                ordinary.addTimestamp(record.timestamp(), inputBytes, false);
            }
        }
        return false;
    }

    boolean hasLongReplay() {
        return backlog.hasLongReplay();
    }

    boolean isBufferingInput() {
        return backlog.isBuffering();
    }

    boolean isBacklogFull() {
        return backlog.isFull();
    }

    /** Returns the monotonic time at which the next timestamp is due, or {@link #NEVER}. */
    long getDueMillis(boolean hasWork, boolean isSynchronous, boolean isCatchingUp) {
        long inputIntervalMillis =
                isSynchronous ? Math.ceilDiv(intervalMillis, SYNCHRONOUS_INTERVAL_DIVISOR) : getIntervalMillis();
        long minIntervalMillis =
                Math.max(inputIntervalMillis, isCatchingUp ? 0 : getSlackIntervalMillis(inputIntervalMillis));
        long dueMillis =
                intervalStartMillis + Math.max(minIntervalMillis, hasWork || isCatchingUp ? 0 : IDLE_INTERVAL_MILLIS);
        if (backlog.isEmpty()) {
            return dueMillis;
        }
        return hasWork ? Math.max(dueMillis + STALLED_DELAY_MILLIS, getStallMillis()) : NEVER;
    }

    /**
     * Returns the monotonic time at which the next catch-up step is due, or {@link #NEVER}. Work waits for the last step, so
     * stalled workers do not delay the steps then. Slow ones do not delay a catalog change, which may drop the slow view.
     */
    long getCatchUpDueMillis(boolean hasWork, boolean hasCatalogChange) {
        long dueMillis = lastIssueMillis + CatchUpSteps.REAL_STEP_MILLIS;
        if (backlog.isEmpty() || hasCatalogChange) {
            return dueMillis;
        }
        return hasWork ? Math.max(dueMillis, getStallMillis()) : NEVER;
    }

    /** Returns the monotonic time from which work no longer waits for the workers. */
    private long getStallMillis() {
        return backlog.isBuffering() ? lastIssueMillis : stepStartMillis + STALL_MILLIS;
    }

    private long getSlackIntervalMillis(long inputIntervalMillis) {
        long slackMillis = Math.max(SLACK_INTERVAL_FACTOR * inputIntervalMillis, stepMillis + stepMillis / 2);
        long neededMillis = Math.max(
                Math.min(slackMillis, replayStepMillis + replayStepMillis / 2),
                Math.min(FAST_REPLAY_INTERVAL_FACTOR * inputIntervalMillis, FAST_REPLAY_SPEED * replayStepMillis));
        return Math.min(neededMillis, Math.max(intervalMillis, stepMillis) + MAX_SLACK_MILLIS);
    }
}
