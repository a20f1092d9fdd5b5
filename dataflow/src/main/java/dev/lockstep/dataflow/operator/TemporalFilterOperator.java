package dev.lockstep.dataflow.operator;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.runtime.Arrangement;
import dev.lockstep.dataflow.runtime.ColumnEvaluator;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.runtime.StreamShape;
import dev.lockstep.expression.function.ClockBounds;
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
 *
 * <p>Rows that may be on any shard and cross soon, as in a sliding window over events, wait in a {@link CrossingLog},
 * which is far smaller and faster. The others are indexed one by one, so that their updates do not pile up.
 *
 * <p>A bound that is a handle has several crossings; see {@link ClockBounds}. Its row is stored once for each, with
 * alternating signs.
 */
public final class TemporalFilterOperator extends StreamOperator {
    private static final long MICROS_PER_MILLI = 1000;

    private static final long MAX_LOG_WAIT_MILLIS = 3_600_000;

    private final ColumnEvaluator bound;
    private final Operator.Comparison comparison;
    private final boolean holdsBeforeCrossing;
    private final int valueCount;
    /** The input's columns followed by the crossing. */
    private final Arrangement pendingRows;

    private final CrossingLog log;
    private final long logWaitMillis;
    private final Batch crossedRows;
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
        log = new CrossingLog(context);
        logWaitMillis = context.getInput(0).distribution().hashed() ? 0 : MAX_LOG_WAIT_MILLIS;
        crossedRows = new Batch(valueCount);
        for (RowTable table : List.of(pendingRows.getTable(), log.getTable())) {
            for (int row = table.getNextRow(0); row != RowTable.ABSENT; row = table.getNextRow(row + 1)) {
                crossings.add(table.get(row, 0));
            }
        }
    }

    @Override
    protected void accept(int inputIndex, Batch rows) {
        long[] bounds = bound.evaluate(rows)[0];
        long[] rowCrossings = scratch.allocateColumn();
        int[] qualifying = scratch.allocateIndexes();
        int qualifyingCount = 0;
        long timestamp = getTimestamp();
        for (int row = 0; row < rows.getRowCount(); row++) {
            rowCrossings[row] = Words.isInline(bounds[row]) ? getCrossing(bounds[row]) : timestamp;
            if (Words.isError(bounds[row])) {
                qualifying[qualifyingCount++] = row;
            } else if (Words.isHandle(bounds[row])) {
                if (storeCrossings(
                        rows,
                        row,
                        ClockBounds.getCrossings(
                                bounds[row], context.getShard().store().getPool()))) {
                    qualifying[qualifyingCount++] = row;
                }
            } else if (bounds[row] != Words.NULL && (rowCrossings[row] > timestamp) == holdsBeforeCrossing) {
                qualifying[qualifyingCount++] = row;
            }
        }
        storePendingRows(rows, rowCrossings);
        emit(scratch.selectRows(rows, qualifying, qualifyingCount));
    }

    @Override
    protected void flush() {
        log.storeStep();
        while (hasDueCrossing()) {
            long mark = scratch.getMark();
            long[] dueCrossings = scratch.allocateColumn();
            int count = 0;
            while (count < Scratch.CHUNK_ROWS && hasDueCrossing()) {
                long crossing = crossings.firstLong();
                crossings.remove(crossing);
                dueCrossings[count++] = crossing;
                while (pendingRows.getTable().getRowCount() > 0 && takeIndexedRows(crossing)) {
                    emitCrossedRowsIfFull();
                }
            }
            log.takeRows(dueCrossings, count, crossedRows, this::emitCrossedRowsIfFull);
            scratch.release(mark);
        }
        emitCrossedRows();
    }

    private boolean hasDueCrossing() {
        return !crossings.isEmpty() && crossings.firstLong() <= getTimestamp();
    }

    private void emitCrossedRowsIfFull() {
        if (crossedRows.getRowCount() >= Scratch.CHUNK_ROWS / 2) {
            emitCrossedRows();
        }
    }

    /** Stores a row for each of its future crossings, and returns whether it qualifies now. */
    private boolean storeCrossings(Batch rows, int row, long[] crossingMicros) {
        Batch pending = new Batch(valueCount + 1);
        long[] words = Arrays.copyOf(rows.copyRow(row), valueCount + 1);
        boolean qualifies = holdsBeforeCrossing;
        for (int index = 0; index < crossingMicros.length; index++) {
            words[valueCount] = getCrossing(crossingMicros[index]);
            if (words[valueCount] <= getTimestamp()) {
                qualifies = !qualifies;
            } else {
                crossings.add(words[valueCount]);
                pending.appendRow(words, index % 2 == 0 ? rows.getWeight(row) : -rows.getWeight(row));
            }
        }
        pendingRows.addRows(pending);
        return qualifies;
    }

    private void storePendingRows(Batch rows, long[] rowCrossings) {
        int[] indexed = scratch.allocateIndexes();
        int indexedCount = 0;
        for (int from = 0, to = 0; from < rows.getRowCount(); from = to) {
            long crossing = rowCrossings[from];
            while (to < rows.getRowCount() && rowCrossings[to] == crossing) {
                to++;
            }
            if (crossing <= getTimestamp()) {
                continue;
            }
            crossings.add(crossing);
            if (crossing <= getTimestamp() + logWaitMillis) {
                log.addRows(crossing, rows, from, to - from);
            } else {
                for (int row = from; row < to; row++) {
                    indexed[indexedCount++] = row;
                }
            }
        }
        if (indexedCount > 0) {
            long[][] columns = Arrays.copyOf(rows.getColumns(), valueCount + 1);
            columns[valueCount] = rowCrossings;
            pendingRows.addRows(scratch.selectRows(
                    new Batch(columns, rows.getWeights(), rows.getRowCount()), indexed, indexedCount));
        }
    }

    /** Moves up to a chunk of the indexed rows with this crossing to the crossed rows; false if there were none. */
    private boolean takeIndexedRows(long crossing) {
        RowTable table = pendingRows.getTable();
        long mark = scratch.getMark();
        int[] rows = scratch.allocateIndexes();
        long[] words = new long[valueCount + 1];
        int count = 0;
        for (int row = table.findGroup(new long[] {crossing});
                row != RowTable.ABSENT && count < rows.length;
                row = table.getNextInGroup(row)) {
            crossedRows.appendRow(pendingRows.readValues(row, words), pendingRows.getWeight(row));
            rows[count++] = row;
        }
        table.removeAll(rows, count);
        scratch.release(mark);
        return count > 0;
    }

    private void emitCrossedRows() {
        if (holdsBeforeCrossing) {
            long[] weights = crossedRows.getWeights();
            for (int row = 0; row < crossedRows.getRowCount(); row++) {
                weights[row] = -weights[row];
            }
        }
        scratch.forEachChunk(crossedRows, this::emit);
        crossedRows.clear();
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
