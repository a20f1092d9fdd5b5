package dev.lockstep.dataflow.operator;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.runtime.Arrangement;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.ColumnEvaluator;
import dev.lockstep.dataflow.runtime.HeapLedger;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.runtime.StreamShape;
import dev.lockstep.expression.function.ClockBounds;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.state.RowTable;
import java.util.Arrays;
import java.util.List;

/**
 * The rows for which a comparison of now() with a bound holds. A row's result changes at one timestamp, its crossing.
 * dOut = the rows of dIn that qualify now, plus or minus the stored rows whose crossing is reached. Only rows with a
 * future crossing are stored, grouped by it; a sorted set of the crossings is rebuilt from them after a restore.
 *
 * <p>Rows of a keyless table that cross soon, as in a sliding window over events, wait in a {@link CrossingLog},
 * which is far smaller and faster. The others are indexed one by one, so that their updates do not pile up. So are
 * all rows of a step that is too large to be buffered for the log.
 *
 * <p>A bound that is a handle has several crossings; see {@link ClockBounds}. Its row is stored once for each, with
 * alternating signs.
 */
public final class TemporalFilterOperator extends StreamOperator {
    private static final long MICROS_PER_MILLI = 1000;

    private static final long MAX_LOG_WAIT_MILLIS = 3_600_000;

    private static final long MAX_LOG_STEP_BYTES = 8 << 20;

    private final ColumnEvaluator bound;
    private final Operator.Comparison comparison;
    private final boolean holdsBeforeCrossing;
    private final int valueCount;
    /** The input's columns followed by the crossing. */
    private final Arrangement pendingRows;

    private final CrossingLog log;
    private final long logWaitMillis;
    private final CrossingQueue crossings;
    private final HeapLedger.Charge logCharge = scratch.getHeap().openCharge(this::discardLogRows);

    /** This step's rows for the log, with the columns of {@link #pendingRows}. */
    private Batch logRows;

    /** The size of this step's rows that cross soon, values included. */
    private long logStepBytes;

    private int expectedLogRowCount;

    /**
     * @param allowsLog whether the input may be on any shard, and has the same unconsolidated rows on all replicas. They must agree on
     *     which steps are too large for the log, because either may write the next incremental checkpoint.
     */
    public TemporalFilterOperator(OperatorContext context, Operator.TemporalFilter filter, boolean allowsLog) {
        super(context);
        bound = new ColumnEvaluator(List.of(filter.bound()), context);
        comparison = filter.comparison();
        holdsBeforeCrossing = comparison == Operator.Comparison.LESS || comparison == Operator.Comparison.LESS_OR_EQUAL;
        valueCount = context.getNode().valueTypes().size();
        StreamShape shape =
                context.getInputShape(0).withValueCount(valueCount + 1).withoutUniqueKey();
        pendingRows = new Arrangement(context, "pending", shape, new int[] {valueCount}, false);
        log = new CrossingLog(context);
        logWaitMillis = allowsLog ? MAX_LOG_WAIT_MILLIS : 0;
        logRows = new Batch(valueCount + 1);
        crossings = new CrossingQueue(context.getShard().store());
        context.addStateCleanup(crossings::free);
        for (RowTable table : List.of(pendingRows.getTable(), log.getTable())) {
            for (int row = table.getNextRow(0); row != RowTable.ABSENT; row = table.getNextRow(row + 1)) {
                crossings.addCrossing(table.get(row, 0));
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
        if (hasDueCrossing()) {
            emitDueRows();
        }
        if (!logRows.isEmpty()) {
            expectedLogRowCount = logRows.getRowCount() * 9 / 8;
            log.storeStep(logRows);
            discardLogRows();
        }
        logStepBytes = 0;
    }

    private void discardLogRows() {
        logRows = new Batch(valueCount + 1);
        logCharge.releaseAll();
    }

    private void emitDueRows() {
        Batch takenRows = new Batch(valueCount + 1);
        while (hasDueCrossing()) {
            long mark = scratch.getMark();
            long[] dueCrossings = scratch.allocateColumn();
            int count = 0;
            while (count < Scratch.CHUNK_ROWS && hasDueCrossing()) {
                long crossing = crossings.removeFirst();
                dueCrossings[count++] = crossing;
                while (pendingRows.getTable().getRowCount() > 0 && takeIndexedRows(crossing, takenRows)) {
                    emitTakenRowsIfFull(takenRows);
                }
            }
            log.takeRows(dueCrossings, count, takenRows, () -> emitTakenRowsIfFull(takenRows));
            scratch.release(mark);
        }
        emitTakenRows(takenRows);
    }

    private boolean hasDueCrossing() {
        return crossings.hasDueCrossing(getTimestamp());
    }

    private void emitTakenRowsIfFull(Batch takenRows) {
        if (takenRows.getRowCount() >= Scratch.CHUNK_ROWS / 2) {
            emitTakenRows(takenRows);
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
                crossings.addCrossing(words[valueCount]);
                pending.appendRow(words, index % 2 == 0 ? rows.getWeight(row) : -rows.getWeight(row));
            }
        }
        pendingRows.addRows(pending);
        return qualifies;
    }

    private void storePendingRows(Batch rows, long[] rowCrossings) {
        int[] logged = scratch.allocateIndexes();
        int[] indexed = scratch.allocateIndexes();
        int loggedCount = 0;
        int indexedCount = 0;
        long timestamp = getTimestamp();
        for (int row = 0; row < rows.getRowCount(); row++) {
            long crossing = rowCrossings[row];
            if (crossing <= timestamp) {
                continue;
            }
            if (row == 0 || crossing != rowCrossings[row - 1]) {
                crossings.addCrossing(crossing);
            }
            if (crossing <= timestamp + logWaitMillis) {
                logged[loggedCount++] = row;
            } else {
                indexed[indexedCount++] = row;
            }
        }
        long[][] columns = Arrays.copyOf(rows.getColumns(), valueCount + 1);
        columns[valueCount] = rowCrossings;
        Batch pending = new Batch(columns, rows.getWeights(), rows.getRowCount());
        if (loggedCount > 0) {
            addLogRows(scratch.selectRows(pending, logged, loggedCount));
        }
        if (indexedCount > 0) {
            pendingRows.addRows(scratch.selectRows(pending, indexed, indexedCount));
        }
    }

    private void addLogRows(Batch rows) {
        logStepBytes += rows.getSizeBytes(pool);
        if (logStepBytes <= MAX_LOG_STEP_BYTES) {
            long oldCapacityBytes = logRows.getCapacityBytes();
            logRows.ensureCapacity(expectedLogRowCount);
            logRows.appendAll(rows);
            logCharge.addBytes(logRows.getCapacityBytes() - oldCapacityBytes);
        } else {
            scratch.forEachChunk(logRows, pendingRows::addRows);
            discardLogRows();
            pendingRows.addRows(rows);
        }
    }

    /** Moves up to a chunk of the indexed rows with this crossing to the taken rows; false if there were none. */
    private boolean takeIndexedRows(long crossing, Batch takenRows) {
        RowTable table = pendingRows.getTable();
        long mark = scratch.getMark();
        int[] rows = scratch.allocateIndexes();
        long[] words = new long[valueCount + 1];
        int count = 0;
        for (int row = table.findGroup(new long[] {crossing});
                row != RowTable.ABSENT && count < rows.length;
                row = table.getNextInGroup(row)) {
            takenRows.appendRow(pendingRows.readValues(row, words), pendingRows.getWeight(row));
            rows[count++] = row;
        }
        table.removeAll(rows, count);
        scratch.release(mark);
        return count > 0;
    }

    private void emitTakenRows(Batch takenRows) {
        scratch.forEachChunk(takenRows, this::emitOrStoreRows);
        takenRows.clear();
    }

    /** Emits the rows whose crossing, the last column, is due. The others shared a log entry with those, and are stored again. */
    private void emitOrStoreRows(Batch rowsWithCrossings) {
        long mark = scratch.getMark();
        Batch rows = Batches.projectColumns(rowsWithCrossings, Batches.listRange(0, valueCount));
        long[] rowCrossings = rowsWithCrossings.getColumn(valueCount);
        storePendingRows(rows, rowCrossings);
        long[] weights = scratch.allocateColumn();
        long timestamp = getTimestamp();
        int sign = holdsBeforeCrossing ? -1 : 1;
        for (int row = 0; row < rows.getRowCount(); row++) {
            weights[row] = rowCrossings[row] <= timestamp ? sign * rows.getWeight(row) : 0;
        }
        emit(scratch.selectNonzeroRows(new Batch(rows.getColumns(), weights, rows.getRowCount()), weights));
        scratch.release(mark);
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
