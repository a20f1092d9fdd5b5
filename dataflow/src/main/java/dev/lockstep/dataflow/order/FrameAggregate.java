package dev.lockstep.dataflow.order;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.expression.value.Measures;
import dev.lockstep.expression.value.WordComparator;
import dev.lockstep.plan.logical.WindowCall;
import dev.lockstep.plan.logical.WindowFunction;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;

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
    private final IntArrayFIFOQueue candidates = new IntArrayFIFOQueue();
    private final int functionIndex;
    private final int lastStart;
    private int start;
    private int end;
    /** The measure of a sum or count. */
    private long value;
    /** The number of arguments that are not NULL; for an extremum a whole block counts as one. */
    private long count;

    /**
     * @param argumentColumn the stored column of the argument, or -1 for {@code count(*)}
     * @param lastStart the start of the last frame. Later rows never leave, so whole blocks of them enter at once
     */
    FrameAggregate(
            WindowCall call,
            int functionIndex,
            int argumentColumn,
            int lastStart,
            SortedPartition rows,
            ValuePool pool) {
        this.functionIndex = functionIndex;
        this.lastStart = lastStart;
        this.call = call;
        this.argumentColumn = argumentColumn;
        this.rows = rows;
        this.pool = pool;
        this.isExtremum = call.function() == WindowFunction.MIN || call.function() == WindowFunction.MAX;
    }

    /** Moves the frame to the rows from {@code newStart} up to {@code newEnd}, and returns the aggregate. */
    long slideTo(int newStart, int newEnd) {
        for (; start < Math.min(newStart, end); start++) {
            removeRow(start);
        }
        start = newStart;
        for (end = Math.max(end, start); end < newEnd; ) {
            int blockEnd = end >= lastStart ? rows.findBlockEnd(end) : -1;
            if (blockEnd >= 0 && blockEnd <= newEnd) {
                addBlock(end, blockEnd);
                end = blockEnd;
            } else {
                addRow(end++);
            }
        }
        if (call.function() == WindowFunction.COUNT) {
            return Measures.finishSum(value, DataType.BIGINT, pool);
        }
        if (count == 0) {
            return Words.NULL;
        }
        return isExtremum ? getArgument(candidates.firstInt()) : Measures.finishSum(value, call.type(), pool);
    }

    private void addBlock(int from, int to) {
        SortedPartition.BlockAggregate block =
                rows.getBlockAggregate(from, functionIndex, () -> aggregateBlock(from, to));
        if (isExtremum && block.count() > 0) {
            addRow(from + (int) block.value());
        } else {
            value = Measures.add(value, block.value(), pool);
            count += block.count();
        }
    }

    /** The value of an extremum's aggregate is the index of the best row in the block. */
    private SortedPartition.BlockAggregate aggregateBlock(int from, int to) {
        WorkBudget.chargeCurrent((to - from) * WorkBudget.UNITS_PER_ROW);
        FrameAggregate block = new FrameAggregate(call, functionIndex, argumentColumn, from, rows, pool);
        for (int row = from; row < to; row++) {
            block.addRow(row);
        }
        return new SortedPartition.BlockAggregate(
                isExtremum && block.count > 0 ? block.candidates.firstInt() - from : block.value, block.count);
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
        while (!candidates.isEmpty() && isBetter(argument, getArgument(candidates.lastInt()))) {
            candidates.dequeueLastInt();
        }
        if (candidates.isEmpty() || candidates.lastInt() < lastStart) {
            candidates.enqueue(row);
        }
    }

    private void removeRow(int row) {
        long argument = getArgument(row);
        if (argument == Words.NULL) {
            return;
        }
        count--;
        if (!isExtremum) {
            value = Measures.add(value, Measures.negate(toMeasure(argument), pool), pool);
        } else if (candidates.firstInt() == row) {
            candidates.dequeueInt();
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
        return argumentColumn < 0 ? 1 : rows.getWord(row, argumentColumn);
    }
}
