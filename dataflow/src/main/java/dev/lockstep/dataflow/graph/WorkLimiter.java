package dev.lockstep.dataflow.graph;

import com.google.common.collect.Iterables;
import dev.lockstep.dataflow.control.ShardSupervisor;
import dev.lockstep.dataflow.runtime.OperatorTimer;
import dev.lockstep.dataflow.runtime.OperatorUsage;
import dev.lockstep.dataflow.runtime.ShardContext;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.sink.SinkOperator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Suggests suspending the views that hold back a timestamp. It counts only the thread's CPU time, and allows time in proportion
 * to the rows involved, so that a pause, a busy machine or a large transaction suspends nothing. Neither does reading runs.
 *
 * <ul>
 *   <li>An operator is suspended within a timestamp if its work is not linear in its input, output and state.
 *   <li>Linear work, such as the fan-out of a dimension row, may take any time, and may repeat as long as the cluster keeps up.
 *   <li>A view that a later record drops may take almost no time.
 * </ul>
 */
public final class WorkLimiter {
    private static final long MILLI_NANOS = 1_000_000;
    private static final long CHECK_INTERVAL_NANOS = 20 * MILLI_NANOS;
    private static final long MAX_EXCESS_NANOS = 400 * MILLI_NANOS;
    private static final long MAX_DROPPED_NANOS = 50 * MILLI_NANOS;

    /** About a hundred times the usual cost. Stored rows count too, because a cold JVM may have to sort them after a restore. */
    private static final long NANOS_PER_ROW = 10_000;

    /**
     * Several times the cost of the most expensive arithmetic, a numeric power. Without any bound, one function of large texts would hold
     * back every view for minutes.
     */
    private static final long MAX_NANOS_PER_HANDLED_ROW = 500_000;

    /** What one of the numeric {@link ExpensiveCalls} may take before the JVM has compiled it. */
    private static final long NANOS_PER_COLD_CALL = 2 * MILLI_NANOS;

    /** The bound on that allowance in one timestamp. The JVM compiles the calls within this time. */
    private static final long MAX_COLD_CALL_NANOS = 3_000 * MILLI_NANOS;

    /** The allowance for wide rows, as a multiple of the time that applying them to the tables has taken. */
    private static final int TABLE_TIME_FACTOR = 4;

    /** The share of the time that a view's slow timestamps may take. It is below 1, so that a backlog or a catch-up ends. */
    private static final double MAX_TIME_SHARE = 0.75;

    private static final String POOL_HINT =
            " (a pool has no such limit: CREATE MATERIALIZED VIEW ... WITH (pool = 'NAME'), or ALTER MATERIALIZED VIEW ... SET (pool = 'NAME'))";

    private static final long MAX_DEBT_MILLIS = 1_500;
    private static final int MIN_SLOW_STEP_COUNT = 3;

    /**
     * The last of {@code count} slow timestamps, between which the debt never reached 0.
     *
     * @param debtMillis how much longer the earlier ones took than their share of the time until this one
     */
    private record SlowStep(long timestamp, long durationMillis, long debtMillis, int count) {
        SlowStep createNext(long nextTimestamp, long nextDurationMillis) {
            return nextTimestamp == timestamp
                    ? new SlowStep(timestamp, nextDurationMillis, debtMillis, count)
                    : new SlowStep(nextTimestamp, nextDurationMillis, getDebtMillis(nextTimestamp), count + 1);
        }

        long getDebtMillis(long laterTimestamp) {
            return debtMillis + durationMillis - (long) (MAX_TIME_SHARE * (double) (laterTimestamp - timestamp));
        }
    }

    private final ShardContext shard;
    private final OperatorTimer timer;
    private final ShardSupervisor supervisor;
    private final FailureProposer proposer;
    private final boolean suspendsSlowViews;

    /** By the state name of a sink, its last slow timestamp. */
    private final Map<String, SlowStep> slowSteps = new HashMap<>();

    private long startNanos;
    private long startCpuNanos;
    private long nextCheckNanos;
    private long previousTimestamp;
    private long catchUpAllowanceNanos;
    private long tableRowCount;
    private long backfilledTableRowCount;

    /** @param suspendsSlowViews false in a pool that skips timestamps instead; only dropped views are interrupted there */
    public WorkLimiter(
            ShardContext shard, ShardSupervisor supervisor, FailureProposer proposer, boolean suspendsSlowViews) {
        this.suspendsSlowViews = suspendsSlowViews;
        this.shard = shard;
        this.timer = shard.timer();
        this.supervisor = supervisor;
        this.proposer = proposer;
    }

    /** @param isCatchingUp whether the timestamp skips part of an outage, and so admits and expires the rows of seconds at once */
    public void beginStep(boolean isCatchingUp) {
        long intervalNanos = TimeUnit.MILLISECONDS.toNanos(getTimestamp() - previousTimestamp);
        catchUpAllowanceNanos = isCatchingUp ? (long) (MAX_TIME_SHARE * (double) intervalNanos) : 0;
        previousTimestamp = getTimestamp();
        startNanos = supervisor.getNanos();
        startCpuNanos = supervisor.getThreadCpuNanos();
        nextCheckNanos = MAX_DROPPED_NANOS;
        tableRowCount = 0;
        backfilledTableRowCount = 0;
        slowSteps.values().removeIf(slow -> slow.getDebtMillis(getTimestamp()) <= 0);
    }

    public void countTableRows(int rowCount, boolean isBackfilled) {
        backfilledTableRowCount += isBackfilled ? rowCount : 0;
        tableRowCount += rowCount;
    }

    /** Counts the stored rows that a backfill reads on each shard. Its pacer cannot foresee that they cost more than the previous ones. */
    public void countScannedRows(int rowCount) {
        backfilledTableRowCount += rowCount;
    }

    /** Checks the limits if that is due. No decision may be outstanding. */
    public void checkLimits() {
        timer.chargeInterval();
        if (timer.getStepNanos() < nextCheckNanos || supervisor.isPublished(getTimestamp())) {
            return;
        }
        nextCheckNanos = timer.getStepNanos() + CHECK_INTERVAL_NANOS;
        double cpuShare = Math.min(1, (double) (supervisor.getThreadCpuNanos() - startCpuNanos) / timer.getStepNanos());
        Map<StreamOperator, Long> nanosBySink = new LinkedHashMap<>();
        Map<StreamOperator, Long> computeNanosBySink = new LinkedHashMap<>();
        for (StreamOperator operator : timer.getStepOperators()) {
            long nanos = operator.getUsage().getStepNanos();
            if (operator.hasFailed() || Math.max(nanos, operator.getUsage().getAmplifiedNanos()) < MILLI_NANOS) {
                continue;
            }
            if (suspendsSlowViews && suspendIfSuperlinear(operator, cpuShare)) {
                return;
            }
            Iterables.filter(ViewErrors.listDependents(List.of(operator)), SinkOperator.class)
                    .forEach(sink -> {
                        nanosBySink.merge(sink, nanos, Long::sum);
                        computeNanosBySink.merge(sink, operator.getUsage().getStepComputeNanos(), Long::sum);
                    });
        }
        nanosBySink.keySet().removeIf(StreamOperator::hasFailed);
        computeNanosBySink.keySet().retainAll(nanosBySink.keySet());
        suspendDroppedViews(nanosBySink);
        if (suspendsSlowViews) {
            suspendSlowViews(computeNanosBySink, cpuShare);
        }
    }

    /** Records how long the timestamp took, waits included, if it was slow. */
    public void finishStep() {
        slowSteps.replaceAll((_, slow) -> slow.timestamp == getTimestamp()
                ? slow.createNext(slow.timestamp, (supervisor.getNanos() - startNanos) / MILLI_NANOS)
                : slow);
    }

    private boolean suspendIfSuperlinear(StreamOperator operator, double cpuShare) {
        OperatorUsage usage = operator.getUsage();
        long ownAllowance = MAX_NANOS_PER_HANDLED_ROW * countUnavoidableRows(operator)
                + NANOS_PER_ROW
                        * (usage.getStepRowCount() + operator.getContext().getRowCount());
        long ownExcessNanos = getExcessNanos(usage.getStepComputeNanos(), cpuShare, ownAllowance);
        long excessNanos = Math.max(
                ownExcessNanos > MAX_EXCESS_NANOS ? ownExcessNanos - getColdCallNanos(operator) : ownExcessNanos,
                getExcessNanos(usage.getAmplifiedNanos(), cpuShare, NANOS_PER_ROW * usage.getAmplifiedRowCount()));
        if (excessNanos > MAX_EXCESS_NANOS) {
            proposer.suggestFailure(
                    List.of(operator),
                    "at one timestamp its %s operator took %d ms more CPU time than its input and its state allow, above max_excess_cpu=%d ms%s"
                            .formatted(
                                    operator.getContext()
                                            .getNode()
                                            .operator()
                                            .getClass()
                                            .getSimpleName(),
                                    excessNanos / MILLI_NANOS,
                                    MAX_EXCESS_NANOS / MILLI_NANOS,
                                    POOL_HINT));
        }
        return excessNanos > MAX_EXCESS_NANOS;
    }

    private static long getColdCallNanos(StreamOperator operator) {
        double callCount = (double) operator.getUsage().getStepRowCount()
                * ExpensiveCalls.countCalls(List.of(operator)).numericCount();
        return (long) Math.min(MAX_COLD_CALL_NANOS, callCount * NANOS_PER_COLD_CALL);
    }

    /** A backfill must handle only its step and the live changes of its tables at once. Any other rows are a fan-out or a large constant. */
    private long countUnavoidableRows(StreamOperator operator) {
        long rowCount = operator.getUsage().getStepRowCount();
        return ViewErrors.findDependentViews(operator, SinkOperator::isPublishing)
                        .isEmpty()
                ? Math.min(rowCount, backfilledTableRowCount * shard.shardCount())
                : rowCount;
    }

    private void suspendDroppedViews(Map<StreamOperator, Long> nanosBySink) {
        List<StreamOperator> dropped = new ArrayList<>();
        nanosBySink.forEach((sink, nanos) -> {
            if (nanos > MAX_DROPPED_NANOS
                    && ViewErrors.listViewIds(sink.getContext().getNode()).stream()
                            .allMatch(supervisor::isDropped)) {
                dropped.add(sink);
            }
        });
        if (!dropped.isEmpty()) {
            proposer.suggestFailure(dropped, "it is being dropped");
        }
    }

    private void suspendSlowViews(Map<StreamOperator, Long> nanosBySink, double cpuShare) {
        // The changes of all shards may meet on this one.
        long allowanceNanos =
                Math.max(NANOS_PER_ROW * tableRowCount * shard.shardCount(), catchUpAllowanceNanos - MAX_EXCESS_NANOS);
        List<StreamOperator> suspended = new ArrayList<>();
        int slowCount = 0;
        for (Map.Entry<StreamOperator, Long> sink : nanosBySink.entrySet()) {
            if (getExcessNanos(sink.getValue(), cpuShare, allowanceNanos) > MAX_EXCESS_NANOS) {
                SlowStep slow = slowSteps.merge(
                        sink.getKey().getContext().getStateName(),
                        new SlowStep(getTimestamp(), 0, 0, 1),
                        (last, _) -> last.createNext(getTimestamp(), 0));
                if (slow.debtMillis > MAX_DEBT_MILLIS && slow.count >= MIN_SLOW_STEP_COUNT) {
                    suspended.add(sink.getKey());
                    slowCount = slow.count;
                }
            }
        }
        if (!suspended.isEmpty()) {
            proposer.suggestFailure(
                    suspended,
                    "it cannot keep up: at %d recent timestamps its CPU time exceeded what their changes allow by max_excess_cpu=%d ms%s"
                            .formatted(slowCount, MAX_EXCESS_NANOS / MILLI_NANOS, POOL_HINT));
        }
    }

    private long getExcessNanos(long nanos, double cpuShare, long allowanceNanos) {
        return (long) (cpuShare
                        * (double) (nanos
                                - timer.getLongestIntervalNanos()
                                - TABLE_TIME_FACTOR * timer.getUnattributedNanos()))
                - allowanceNanos;
    }

    private long getTimestamp() {
        return shard.store().getTimestamp();
    }
}
