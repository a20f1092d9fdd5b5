package dev.lockstep.dataflow.operator;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.runtime.Arrangement;
import dev.lockstep.dataflow.runtime.ColumnEvaluator;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.runtime.StreamShape;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.state.RowTable;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.Arrays;
import java.util.List;

/**
 * The rows for which a comparison of now() with a bound holds. A row's result changes at one timestamp, its crossing.
 * dOut = the rows of dIn that qualify now, plus or minus the stored rows whose crossing is reached. Only rows with a
 * future crossing are stored, grouped by it; a sorted set of the crossings is rebuilt from them after a restore.
 */
public final class TemporalFilterOperator extends StreamOperator {
    private static final long MICROS_PER_MILLI = 1000;

    private final ColumnEvaluator bound;
    private final Operator.Comparison comparison;
    private final boolean holdsBeforeCrossing;
    private final int valueCount;
    /** The input's columns followed by the crossing. */
    private final Arrangement pendingRows;

    private final LongSortedSet crossings = new LongAVLTreeSet();

    public TemporalFilterOperator(OperatorContext context, Operator.TemporalFilter filter) {
        super(context);
        bound = new ColumnEvaluator(List.of(filter.bound()), context);
        comparison = filter.comparison();
        holdsBeforeCrossing = comparison == Operator.Comparison.LESS || comparison == Operator.Comparison.LESS_OR_EQUAL;
        valueCount = context.getNode().valueTypes().size();
        StreamShape shape =
                context.getInputShape(0).withValueCount(valueCount + 1).withoutUniqueKey();
        pendingRows = new Arrangement(context, "pending", shape, new int[] {valueCount}, false);
        RowTable table = pendingRows.getTable();
        for (int row = table.getNextRow(0); row != RowTable.ABSENT; row = table.getNextRow(row + 1)) {
            crossings.add(table.get(row, 0));
        }
    }

    @Override
    protected void accept(int inputIndex, Batch rows) {
        long[] bounds = bound.evaluate(rows)[0];
        long[] rowCrossings = scratch.allocateColumn();
        int[] qualifying = scratch.allocateIndexes();
        int[] pending = scratch.allocateIndexes();
        int qualifyingCount = 0;
        int pendingCount = 0;
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (Words.isError(bounds[row])) {
                context.addError(bounds[row], rows.getWeight(row));
            } else if (bounds[row] != Words.NULL) {
                rowCrossings[row] = getCrossing(bounds[row]);
                boolean isPending = rowCrossings[row] > getTimestamp();
                if (isPending) {
                    pending[pendingCount++] = row;
                }
                if (isPending == holdsBeforeCrossing) {
                    qualifying[qualifyingCount++] = row;
                }
            }
        }
        long[][] columns = Arrays.copyOf(rows.getColumns(), valueCount + 1);
        columns[valueCount] = rowCrossings;
        storeRows(scratch.selectRows(new Batch(columns, rows.getWeights(), rows.getRowCount()), pending, pendingCount));
        emit(scratch.selectRows(rows, qualifying, qualifyingCount));
    }

    @Override
    protected void flush() {
        if (crossings.isEmpty() || crossings.firstLong() > getTimestamp()) {
            return;
        }
        RowTable table = pendingRows.getTable();
        Batch output = scratch.allocateBatch(valueCount);
        long[] words = new long[valueCount + 1];
        while (!crossings.isEmpty() && crossings.firstLong() <= getTimestamp()) {
            long crossing = crossings.firstLong();
            crossings.remove(crossing);
            for (int row = table.findGroup(new long[] {crossing}); row != RowTable.ABSENT; ) {
                int nextRow = table.getNextInGroup(row);
                long weight = pendingRows.getWeight(row);
                emitRow(output, pendingRows.readValues(row, words), holdsBeforeCrossing ? -weight : weight);
                table.remove(row);
                row = nextRow;
            }
        }
        emit(output);
    }

    private void storeRows(Batch rows) {
        pendingRows.addRows(rows);
        long[] rowCrossings = rows.getColumn(valueCount);
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (row == 0 || rowCrossings[row] != rowCrossings[row - 1]) {
                crossings.add(rowCrossings[row]);
            }
        }
    }

    /** Returns the first timestamp at which the comparison's result differs from its result in the distant past. */
    private long getCrossing(long boundMicros) {
        return switch (comparison) {
            case LESS, GREATER_OR_EQUAL -> Math.ceilDiv(boundMicros, MICROS_PER_MILLI);
            case LESS_OR_EQUAL, GREATER -> Math.floorDiv(boundMicros, MICROS_PER_MILLI) + 1;
        };
    }

    private long getTimestamp() {
        return context.getShard().store().getTimestamp();
    }
}
