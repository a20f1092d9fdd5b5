package dev.lockstep.dataflow.join;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.runtime.Arrangement;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.ResourceLimitException;
import dev.lockstep.dataflow.runtime.ResourceLimits;
import dev.lockstep.dataflow.runtime.RowAccumulator;
import dev.lockstep.plan.physical.Operator;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A join that stores both inputs, and consolidates their deltas first, so that stored weights are never negative. It counts the pairs
 * that it examines, because their number can be quadratic.
 */
abstract class ConsolidatingJoin extends JoinOperator {
    private static final int MIN_FORECAST_PAIR_COUNT = 1 << 16;

    protected final Arrangement left;
    protected final Arrangement right;
    protected final RowAccumulator leftDelta;
    protected final RowAccumulator rightDelta;
    private final int linearPairsPerRow;
    private long pairCount;
    private long matchCount;
    private long initialRowCount;

    /** Returns the pairs that the current chunk will have examined at its end; null once that has been computed. */
    private @Nullable LongSupplier pairForecast;

    private long chunkStartPairCount;

    /** @param linearPairsPerRow up to this many pairs for each stored row count as linear work */
    ConsolidatingJoin(OperatorContext context, Operator.Join join, boolean hasLeftCounter, int linearPairsPerRow) {
        super(context, join);
        this.linearPairsPerRow = linearPairsPerRow;
        left = new Arrangement(context, "left", context.getInputShape(0).withoutUniqueKey(), leftKeys, hasLeftCounter);
        right = new Arrangement(context, "right", context.getInputShape(1).withoutUniqueKey(), rightKeys, false);
        leftDelta = context.createAccumulator(leftCount, measureCount);
        rightDelta = context.createAccumulator(rightCount, 0);
    }

    @Override
    protected final void accept(int inputIndex, Batch rows) {
        if (inputIndex == LEFT_INPUT) {
            leftDelta.addRows(passErrorKeys(rows));
        } else {
            rightDelta.addRows(context.removeErrorRows(rows, rightKeys));
        }
    }

    /** Drains both deltas, of which at least one is nonempty. */
    abstract void joinDeltas();

    @Override
    protected final void flush() {
        if (!leftDelta.isEmpty() || !rightDelta.isEmpty()) {
            pairCount = 0;
            matchCount = 0;
            initialRowCount = countStoredRows();
            joinDeltas();
        }
    }

    /** Counts a chunk of a delta; {@code forecast}, if there is one, returns the pairs that it will examine. */
    final void beginChunk(Batch rows, @Nullable LongSupplier forecast) {
        context.getShard().timer().countAmplifiedRows(rows.getRowCount());
        chunkStartPairCount = pairCount;
        pairForecast = forecast;
    }

    final void countWork(int examinedCount, int emittedCount) {
        ResourceLimits limits = context.getShard().getLimits();
        pairCount += examinedCount;
        matchCount += emittedCount;
        long expectedCount = pairCount;
        if (pairForecast != null && pairCount - chunkStartPairCount > MIN_FORECAST_PAIR_COUNT) {
            expectedCount = chunkStartPairCount + pairForecast.getAsLong();
            pairForecast = null;
        }
        if (expectedCount > linearPairsPerRow * Math.max(initialRowCount, countStoredRows())) {
            context.getShard().timer().beginAmplification();
        }
        if (pairCount > limits.maxJoinPairsPerStep()) {
            throw new ResourceLimitException("max_join_pairs", limits.maxJoinPairsPerStep(), pairCount);
        }
        if (matchCount > limits.maxJoinRowsPerStep()) {
            throw new ResourceLimitException("max_join_rows", limits.maxJoinRowsPerStep(), matchCount);
        }
    }

    private long countStoredRows() {
        return (long) left.getTable().getRowCount() + right.getTable().getRowCount();
    }
}
