package dev.lockstep.dataflow.recursion;

import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.state.RowTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Decides where a recursion ends. The <em>cutoff</em> is the first iteration that exceeds one of the limits, whether or not it has
 * rows. Its rows are stored, but the step does not get them.
 */
final class IterationSizes {
    /** Later iterations count several times, so that a cycle reaches the limit long before a wide hierarchy does. */
    private static final int LAST_SHALLOW_ITERATION = 100;

    private static final int DEEP_SIZE_FACTOR = 8;

    private final long maxCutoff;
    private final long maxSizeBytes;

    /** By iteration, the size of its rows if it has any. */
    private final RowTable sizes;

    /** One row with {@link #cutoff} and {@link #totalBytes}, unless the recursion has never had input. */
    private final RowTable totals;

    private final long[] iterationKey = new long[1];
    private long cutoff;

    /** The size of the iterations before the cutoff. */
    private long totalBytes;

    IterationSizes(OperatorContext context, Operator.Recursion recursion) {
        maxCutoff = recursion.maxIterationCount() + 1L;
        maxSizeBytes = recursion.maxSizeBytes();
        sizes = context.openTable("sizes", context.getInputShape(0).createLayout(new int[1], 1));
        totals = context.openTable("totals", context.getInputShape(0).createLayout(new int[0], 2));
    }

    /** Must precede the other calls of a timestamp. */
    void loadTotals() {
        int row = totals.find(new long[0]);
        cutoff = row == RowTable.ABSENT ? maxCutoff : totals.get(row, 0);
        totalBytes = row == RowTable.ABSENT ? 0 : totals.get(row, 1);
    }

    void storeTotals() {
        int row = totals.findOrInsert(new long[0]);
        totals.set(row, 0, cutoff);
        totals.set(row, 1, totalBytes);
    }

    long getCutoff() {
        return cutoff;
    }

    void addBytes(long iteration, long sizeBytes) {
        long countedBytes = Math.multiplyExact(sizeBytes, iteration > LAST_SHALLOW_ITERATION ? DEEP_SIZE_FACTOR : 1);
        iterationKey[0] = iteration;
        CountedRows.addToValue(sizes, iterationKey, countedBytes);
        if (iteration < cutoff) {
            totalBytes = Math.addExact(totalBytes, countedBytes);
        }
    }

    boolean isLimitExceeded() {
        return getSizeBytes(cutoff) > 0;
    }

    long getTotalBytes() {
        return totalBytes;
    }

    boolean exceedsLimitBy(long toleratedBytes) {
        return totalBytes - toleratedBytes > maxSizeBytes;
    }

    boolean canRaiseCutoff() {
        return cutoff < maxCutoff && getSizeBytes(cutoff) <= maxSizeBytes - totalBytes;
    }

    void recomputeCutoff() {
        LongArrayList iterations = new LongArrayList();
        for (int row = sizes.getNextRow(0); row != RowTable.ABSENT; row = sizes.getNextRow(row + 1)) {
            iterations.add(sizes.get(row, 0));
        }
        iterations.unstableSort(null);
        cutoff = maxCutoff;
        totalBytes = 0;
        for (int index = 0; index < iterations.size() && iterations.getLong(index) < cutoff; index++) {
            long sizeBytes = getSizeBytes(iterations.getLong(index));
            if (sizeBytes > maxSizeBytes - totalBytes) {
                cutoff = iterations.getLong(index);
            } else {
                totalBytes += sizeBytes;
            }
        }
    }

    private long getSizeBytes(long iteration) {
        iterationKey[0] = iteration;
        int row = sizes.find(iterationKey);
        return row == RowTable.ABSENT ? 0 : sizes.get(row, 1);
    }
}
