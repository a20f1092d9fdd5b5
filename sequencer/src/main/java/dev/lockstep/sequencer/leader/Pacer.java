package dev.lockstep.sequencer.leader;

import dev.lockstep.sequencer.protocol.SequencerProtocol.Progress;
import dev.lockstep.transport.Clock;
import java.time.Duration;
import java.util.function.IntSupplier;

/**
 * Decides when the next timestamp is due, from the work that waits and the workers' progress.
 *
 * <p>While the workers keep up, timestamps follow at the configured interval. When a step takes longer, they follow as
 * the {@link WorkerPipeline} can take them, so input collects into larger timestamps and not into a queue.
 * While the workers stall, input is still saved, up to a bounded backlog or the {@link OutageAllowance}; after that it waits, and the clients
 * refuse new submissions.
 *
 * <p>The interval lets streams of input collect. Clients that wait for each commit send nothing in the meantime, so if
 * only such input waits, a fraction of the interval suffices.
 */
final class Pacer {
    /** No timestamp is due until work arrives or the workers advance. */
    static final long NEVER = Long.MAX_VALUE;

    private static final int MAX_BACKLOG_COUNT = 64;
    private static final long TIMESTAMP_BYTES_PER_NODE = 256 << 10;
    private static final long MIN_TIMESTAMP_LIMIT_BYTES = 4 << 20;
    private static final long MAX_TIMESTAMP_LIMIT_BYTES = 64 << 20;
    private static final long MIN_IDLE_INTERVAL_MILLIS = 100;
    private static final long MAX_IDLE_INTERVAL_MILLIS = 400;
    private static final int IDLE_SERVICE_TIME_FACTOR = 5;

    /** A backfill or an expiry runs in the timestamps after the last work, so those keep the shortest interval. */
    private static final int MIN_IDLE_TIMESTAMP_COUNT = 100;

    private static final long STALL_MILLIS = 1_000;
    private static final long STALLED_DELAY_MILLIS = 200;
    private static final long MIN_CATCH_UP_STEP_MILLIS = 5_000;
    private static final long MAX_CATCH_UP_STEP_MILLIS = 60_000;
    private static final int CATCH_UP_DIVISOR = 16;
    private static final int SLACK_INTERVAL_FACTOR = 3;
    private static final int SYNCHRONOUS_INTERVAL_DIVISOR = 20;
    private static final long MAX_SLACK_MILLIS = 100;

    private final Clock clock;
    private final long intervalMillis;
    private final IntSupplier nodeCount;
    private final WorkerPipeline workers;
    private long lastStartMillis;
    private long lastIssueMillis;
    private long idleTimestampCount;
    private long replayStepMillis;

    Pacer(Clock clock, Duration interval, IntSupplier nodeCount) {
        this.nodeCount = nodeCount;
        this.clock = clock;
        this.intervalMillis = interval.toMillis();
        this.lastIssueMillis = clock.getMonotonicMillis() - intervalMillis;
        this.lastStartMillis = lastIssueMillis;
        this.workers = new WorkerPipeline(lastIssueMillis);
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

    /** Notes that a timestamp has become due. The interval counts from here, so collecting its input does not add to it. */
    void recordStart() {
        lastStartMillis = clock.getMonotonicMillis();
    }

    void recordIssue(boolean hasWork) {
        idleTimestampCount = hasWork ? 0 : idleTimestampCount + 1;
        lastIssueMillis = clock.getMonotonicMillis();
    }

    void recordCommit(long timestamp, long inputBytes) {
        workers.addTimestamp(timestamp, lastStartMillis, inputBytes);
    }

    long getWorkerBusyMillis() {
        return workers.getBusyMillis();
    }

    void recordOutage() {
        workers.recordOutage();
    }

    void recordProgress(Progress progress) {
        workers.recordReport(progress.startedTimestamp(), progress.timing(), clock.getMonotonicMillis());
        if (progress.completedTimestamp() == progress.startedTimestamp()) {
            workers.recordStepEnd(clock.getMonotonicMillis());
        }
    }

    /** Returns the input at which a timestamp is closed: a fraction of a second of work for a cluster of this size. */
    long getMaxTimestampBytes() {
        return Math.clamp(
                TIMESTAMP_BYTES_PER_NODE * nodeCount.getAsInt(), MIN_TIMESTAMP_LIMIT_BYTES, MAX_TIMESTAMP_LIMIT_BYTES);
    }

    boolean isIdleTimestampDue() {
        return workers.getBacklogCount() == 0
                && clock.getMonotonicMillis() >= lastIssueMillis + getIdleIntervalMillis();
    }

    boolean isBacklogFull() {
        return (workers.getBacklogCount() >= MAX_BACKLOG_COUNT
                        || workers.getBacklogBytes() >= 2 * getMaxTimestampBytes())
                && !workers.isWithinAllowance(clock.getMonotonicMillis());
    }

    /** Returns the monotonic time at which the next timestamp is due, or {@link #NEVER}. */
    long getDueMillis(boolean hasWork, boolean isSynchronous, boolean isCatchingUp) {
        long inputIntervalMillis =
                isSynchronous ? Math.ceilDiv(intervalMillis, SYNCHRONOUS_INTERVAL_DIVISOR) : intervalMillis;
        long minIntervalMillis =
                Math.max(inputIntervalMillis, isCatchingUp ? 0 : getSlackIntervalMillis(inputIntervalMillis));
        long dueMillis = Math.max(
                lastStartMillis + minIntervalMillis,
                lastIssueMillis + (hasWork || isCatchingUp ? 0 : getIdleIntervalMillis()));
        if (!hasWork && workers.getBacklogCount() > 0) {
            return NEVER;
        }
        long startMillis = workers.getStartMillis(intervalMillis);
        if (startMillis == NEVER && workers.isWithinAllowance(clock.getMonotonicMillis())) {
            return dueMillis + STALLED_DELAY_MILLIS;
        }
        return startMillis == NEVER
                ? Math.max(dueMillis + STALLED_DELAY_MILLIS, workers.getWaitStartMillis() + STALL_MILLIS)
                : Math.max(dueMillis, Math.min(startMillis, lastStartMillis + STALL_MILLIS));
    }

    /** On many machines even an empty step is long, and such steps would otherwise follow each other without a gap. */
    private long getIdleIntervalMillis() {
        if (idleTimestampCount < MIN_IDLE_TIMESTAMP_COUNT) {
            return MIN_IDLE_INTERVAL_MILLIS;
        }
        return Math.clamp(
                IDLE_SERVICE_TIME_FACTOR * workers.getServiceMillis(),
                MIN_IDLE_INTERVAL_MILLIS,
                MAX_IDLE_INTERVAL_MILLIS);
    }

    private long getSlackIntervalMillis(long inputIntervalMillis) {
        long stepMillis = workers.getServiceMillis();
        long slackMillis = Math.max(SLACK_INTERVAL_FACTOR * inputIntervalMillis, stepMillis + stepMillis / 2);
        long neededMillis = Math.min(slackMillis, replayStepMillis + replayStepMillis / 2);
        return Math.min(neededMillis, Math.max(intervalMillis, stepMillis) + MAX_SLACK_MILLIS);
    }
}
