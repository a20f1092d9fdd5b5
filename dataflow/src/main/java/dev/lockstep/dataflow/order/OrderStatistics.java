package dev.lockstep.dataflow.order;

import dev.lockstep.core.Words;
import dev.lockstep.plan.logical.AggregateFunction;
import java.util.List;

/** Selects a mode or a percentile from rows that are sorted by its value, with errors first and NULLs last. */
final class OrderStatistics {
    private OrderStatistics() {}

    /** @param arguments the columns of the value and, for a percentile, of the fraction, whose range the plan checks */
    static long selectValue(AggregateFunction function, List<Integer> arguments, SortedPartition rows) {
        int column = arguments.getFirst();
        long[] firstRow = rows.getRow(0);
        if (Words.isNullOrError(firstRow[column])) {
            return firstRow[column];
        } else if (Words.isNullOrError(firstRow[arguments.getLast()])) {
            return firstRow[arguments.getLast()];
        }
        int count = rows.findFirstIndex(index -> rows.getRow(index)[column] == Words.NULL);
        double fraction = Words.toDouble(firstRow[arguments.getLast()]);
        double index = switch (function) {
            case MODE -> findLongestRun(rows, count);
            case PERCENTILE_DISCRETE -> Math.ceil(fraction * count) - 1;
            case PERCENTILE_LOWER -> Math.floor(fraction * (count - 1));
            case PERCENTILE_UPPER -> Math.ceil(fraction * (count - 1));
            default -> throw new IllegalArgumentException("function=" + function + " is not an order statistic");
        };
        return rows.getRow(Math.clamp((long) index, 0, count - 1))[column];
    }

    /** Returns the start of the first longest run of equal values among the first {@code count} rows. */
    private static int findLongestRun(SortedPartition rows, int count) {
        int bestStart = 0;
        int bestLength = 0;
        for (int start = 0, end; start < count; start = end) {
            end = rows.findPeerEnd(start);
            if (end - start > bestLength) {
                bestStart = start;
                bestLength = end - start;
            }
        }
        return bestStart;
    }
}
