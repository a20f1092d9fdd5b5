package dev.lockstep.worker.coordinator;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * The settings of the workers' coordinator; all sequencers should agree on them.
 *
 * @param replicaCount the workers in each group. 1 halves the cost, but any slow worker then stalls every view, and a
 *     lost one until its successor has replayed the log; see journal/worker-recovery.md
 * @param initialWorkerCount a new cluster waits for this many workers, spares aside; if 0, it starts with those that
 *     have joined when none has for {@code settleTime}
 * @param settleTime how long the set of workers must be unchanged before the number of groups is chosen
 * @param failureTimeout the silence after which a worker is replaced
 * @param stragglerTimeout how long a worker may keep falling behind its peers before it is replaced
 */
public record CoordinatorConfiguration(
        int replicaCount,
        int initialWorkerCount,
        Duration checkpointInterval,
        Duration settleTime,
        Duration failureTimeout,
        Duration stragglerTimeout) {
    public static final CoordinatorConfiguration DEFAULT = new CoordinatorConfiguration(
            2, 0, Duration.ofSeconds(10), Duration.ofSeconds(3), Duration.ofSeconds(10), Duration.ofSeconds(30));

    private static final int QUARANTINE_FACTOR = 20;
    private static final int RESCALING_TIMEOUT_FACTOR = 10;

    public CoordinatorConfiguration {
        checkArgument(replicaCount >= 1, "replicaCount=%s must be positive", replicaCount);
        checkArgument(initialWorkerCount >= 0, "initialWorkerCount=%s must not be negative", initialWorkerCount);
    }

    /** Returns for how long a straggler that has been replaced gets no shards. */
    public Duration getQuarantineTime() {
        return stragglerTimeout.multipliedBy(QUARANTINE_FACTOR);
    }

    /** Returns for how long a pending layout may make no progress. */
    public Duration getRescalingTimeout() {
        return stragglerTimeout.multipliedBy(RESCALING_TIMEOUT_FACTOR);
    }

    public CoordinatorConfiguration withReplicaCount(int count) {
        return new CoordinatorConfiguration(
                count, initialWorkerCount, checkpointInterval, settleTime, failureTimeout, stragglerTimeout);
    }

    public CoordinatorConfiguration withInitialWorkerCount(int count) {
        return new CoordinatorConfiguration(
                replicaCount, count, checkpointInterval, settleTime, failureTimeout, stragglerTimeout);
    }

    public CoordinatorConfiguration withCheckpointInterval(Duration interval) {
        return new CoordinatorConfiguration(
                replicaCount, initialWorkerCount, interval, settleTime, failureTimeout, stragglerTimeout);
    }
}
