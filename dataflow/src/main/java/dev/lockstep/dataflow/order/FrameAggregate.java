package dev.lockstep.dataflow.order;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.value.Measures;
import dev.lockstep.expression.value.WordComparator;
import dev.lockstep.plan.logical.WindowCall;
import dev.lockstep.plan.logical.WindowFunction;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * COUNT, SUM, MIN or MAX over a frame that slides forward, in amortized constant time per row. A sum adds and subtracts
 * measures. An extremum keeps the indexes of the rows that no later row of the frame beats.
 */
final class FrameAggregate {
    private final WindowCall call;
    private final int argumentColumn;
    private final SortedPartition rows;
    private final ValuePool pool;
    private final boolean isExtremum;
    private final Deque<Integer> candidates = new ArrayDeque<>();
    private int start;
    private int end;
    /** The measure of a sum, or for an extremum the index of the best row. */
    private long value;
    /** The number of arguments that are not NULL. */
    private long count;

    /** @param argumentColumn the stored column of the argument, or -1 for {@code count(*)} */
    FrameAggregate(WindowCall call, int argumentColumn, SortedPartition rows, ValuePool pool) {
        this.call = call;
        this.argumentColumn = argumentColumn;
        this.rows = rows;
        this.pool = pool;
        this.isExtremum = call.function() == WindowFunction.MIN || call.function() == WindowFunction.MAX;
    }

    /** Continues from a prefix; the frame must start at the first row from then on. */
    void restorePrefix(SortedPartition.Prefix prefix) {
        end = prefix.length();
        value = prefix.value();
        count = prefix.count();
        if (isExtremum && count > 0) {
            candidates.add((int) value);
        }
    }

    /** Returns the state of a frame that starts at the first row, or null if it holds a handle. */
    SortedPartition.@Nullable Prefix savePrefix() {
        long saved = isExtremum && count > 0 ? candidates.getFirst() : value;
        return Words.isInline(saved) ? new SortedPartition.Prefix(end, saved, count) : null;
    }

    /** Moves the frame to the rows from {@code newStart} up to {@code newEnd}, and returns the aggregate. */
    long slideTo(int newStart, int newEnd) {
        for (; start < Math.min(newStart, end); start++) {
            removeRow(start);
        }
        start = newStart;
        for (end = Math.max(end, start); end < newEnd; end++) {
            addRow(end);
        }
        if (call.function() == WindowFunction.COUNT) {
            return Measures.finishSum(value, DataType.BIGINT, pool);
        }
        if (count == 0) {
            return Words.NULL;
        }
        return isExtremum ? getArgument(candidates.getFirst()) : Measures.finishSum(value, call.type(), pool);
    }

    private void addRow(int row) {
        long argument = getArgument(row);
        if (argument == Words.NULL) {
            return;
        }
        count++;
        if (!isExtremum) {
            value = Measures.add(value, toMeasure(argument), pool);
            return;
        }
        while (!candidates.isEmpty() && isBetter(argument, getArgument(candidates.getLast()))) {
            candidates.removeLast();
        }
        candidates.addLast(row);
    }

    private void removeRow(int row) {
        long argument = getArgument(row);
        if (argument == Words.NULL) {
            return;
        }
        count--;
        if (!isExtremum) {
            value = Measures.add(value, Measures.negate(toMeasure(argument), pool), pool);
        } else if (candidates.getFirst() == row) {
            candidates.removeFirst();
        }
    }

    /** An error beats every value, so that it becomes the result. */
    private boolean isBetter(long word, long other) {
        int order = WordComparator.forType(call.type()).compareTotal(word, other, pool);
        boolean isAscending = call.function() == WindowFunction.MIN || Words.isError(word) || Words.isError(other);
        return isAscending ? order < 0 : order > 0;
    }

    private long toMeasure(long argument) {
        if (call.function() == WindowFunction.COUNT) {
            return Words.isError(argument) ? Measures.fromFixedPoint(argument, pool) : 1;
        }
        return Measures.fromValue(argument, call.arguments().getFirst().type(), pool);
    }

    private long getArgument(int row) {
        return argumentColumn < 0 ? 1 : rows.getRow(row)[argumentColumn];
    }
}
