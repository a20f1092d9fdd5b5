package dev.lockstep.benchmarks.compute;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.optimizer.relation.Rule;
import java.time.Duration;
import java.util.Set;

/**
 * The settings of a compute-only run.
 *
 * @param threadCount the number of shards, each with a thread
 * @param maxDuration ends the measurement before {@code measuredTransactionCount}; half of it ends the warm-up
 * @param checkDuration how long to compare further views with their queries, after the workload's principal views
 * @param disabledRules optimizer rules to turn off, to measure their gain
 * @param printsProfile whether to print the time and the state size of each operator
 */
public record ComputeOptions(
        int threadCount,
        int transactionsPerTimestamp,
        long warmUpTransactionCount,
        long measuredTransactionCount,
        Duration maxDuration,
        Duration checkDuration,
        Set<Rule> disabledRules,
        boolean printsProfile) {
    public ComputeOptions {
        if (threadCount < 1 || transactionsPerTimestamp < 1 || measuredTransactionCount < transactionsPerTimestamp) {
            throw LockstepException.format(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "threadCount=%d and transactionsPerTimestamp=%d must be positive, and measuredTransactionCount=%d must fill a timestamp",
                    threadCount,
                    transactionsPerTimestamp,
                    measuredTransactionCount);
        }
    }

    int getWarmUpStepCount() {
        return Math.toIntExact(warmUpTransactionCount / transactionsPerTimestamp);
    }

    int getMeasuredStepCount() {
        return Math.toIntExact(measuredTransactionCount / transactionsPerTimestamp);
    }
}
