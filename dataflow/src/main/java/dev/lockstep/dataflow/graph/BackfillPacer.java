package dev.lockstep.dataflow.graph;

import com.google.common.math.LongMath;
import java.math.RoundingMode;

/**
 * Chooses how many rows a backfill reads at a timestamp, so that it takes about {@link #TARGET_NANOS} on this shard however
 * much work a row causes. Time that fewer rows do not reduce, as for the live changes, raises the target instead.
 *
 * <p>A measurement comes too late for the first rows, and for rows that cost more than the previous ones. A backfill with
 * {@link ExpensiveCalls} therefore starts with one row, and limits its steps as if every row needed all calls.
 */
final class BackfillPacer {
    private static final int INITIAL_ROW_COUNT = 1024;

    /** About half a second of numeric powers. */
    private static final int MAX_CALLS_PER_STEP = 8192;

    private static final long TARGET_NANOS = 25_000_000;
    private static final long MAX_TARGET_NANOS = 250_000_000;
    private static final int MAX_GROWTH_FACTOR = 4;

    /** A pool that skips timestamps takes steps of this multiple of the time and the rows. */
    private static final int COALESCING_FACTOR = 8;

    private final long minTargetNanos;
    private final long maxTargetNanos;
    private final int initialRowCount;
    private final int maxRowCount;
    private long targetNanos;
    private long rowCount;

    /** The first of the latest measurements above the target; 0 rows if there is none. */
    private long slowRowCount;

    private long slowNanos;

    /**
     * @param readsInsertionOrder whether a source is not read in hash order, so that its earlier rows are no sample of its later ones
     * @param isCoalescing whether the pool skips timestamps. The live changes of its steps may take any time, so the target has no bound.
     */
    BackfillPacer(int maxRowCount, ExpensiveCalls calls, boolean readsInsertionOrder, boolean isCoalescing) {
        int factor = isCoalescing ? COALESCING_FACTOR : 1;
        this.minTargetNanos = factor * TARGET_NANOS;
        this.maxTargetNanos = isCoalescing ? Long.MAX_VALUE : MAX_TARGET_NANOS;
        this.targetNanos = minTargetNanos;

        // A text function is cheap for most values, so all of them together count as one call.
        int expensiveCallCount = calls.numericCount() + Integer.signum(calls.totalCount() - calls.numericCount());
        this.initialRowCount = expensiveCallCount > 0 ? 1 : INITIAL_ROW_COUNT;
        this.maxRowCount = expensiveCallCount > 0 && readsInsertionOrder
                ? Math.min(maxRowCount, Math.max(INITIAL_ROW_COUNT, MAX_CALLS_PER_STEP / expensiveCallCount))
                : factor * maxRowCount;
        this.rowCount = initialRowCount;
    }

    int getInitialRowCount() {
        return initialRowCount;
    }

    int getRowCount() {
        return Math.clamp(rowCount, 1, maxRowCount);
    }

    void addMeasurement(long measuredRowCount, long nanos) {
        boolean isWithinTarget = nanos <= targetNanos;
        if (isWithinTarget) {
            slowRowCount = 0;
            targetNanos = Math.max(minTargetNanos, targetNanos - targetNanos / 64);
        } else if (slowRowCount == 0 || 2 * measuredRowCount <= slowRowCount || measuredRowCount == 1) {
            if (slowRowCount > 0 && 4 * nanos > 3 * slowNanos) {
                targetNanos = Math.min(maxTargetNanos, 2 * Math.min(nanos, slowNanos));
            }
            slowRowCount = measuredRowCount;
            slowNanos = nanos;
        }
        // Rounding down would keep a small row count for good if most of its time is live work.
        RoundingMode rounding = isWithinTarget ? RoundingMode.UP : RoundingMode.DOWN;
        rowCount = Math.min(
                LongMath.divide(measuredRowCount * targetNanos, Math.max(1, nanos), rounding),
                Math.max(initialRowCount, MAX_GROWTH_FACTOR * measuredRowCount));
    }
}
