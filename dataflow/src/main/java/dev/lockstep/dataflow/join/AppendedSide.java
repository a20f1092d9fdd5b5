package dev.lockstep.dataflow.join;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.codegen.ConsolidationLoop;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.StreamShape;
import dev.lockstep.state.DeltaTable;
import dev.lockstep.state.TableLayout;
import dev.lockstep.state.memory.Memory;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * A side of a join in a {@link DeltaTable}, which is cheap to write and yields unconsolidated rows. A stored row is the
 * join key, the other values, the measures and the weight.
 */
final class AppendedSide implements StoredSide {
    private final DeltaTable table;
    private final Scratch scratch;
    /** For each stored column but the weight, the stream's column. */
    private final int[] storedColumns;

    private final int streamWidth;

    AppendedSide(OperatorContext context, String role, StreamShape shape, int[] keyColumns) {
        scratch = context.getShard().scratch();
        streamWidth = shape.valueCount() + shape.measureCount();
        int[] valueColumns = shape.extendToAllColumns(keyColumns);
        storedColumns = Ints.concat(valueColumns, Batches.listRange(shape.valueCount(), streamWidth));
        TableLayout layout = shape.createLayout(valueColumns, shape.measureCount() + 1);
        table = context.openDeltaTable(role, layout.withGroupWidth(keyColumns.length));
        ValuePool pool = context.getShard().getPool();
        table.setConsolidator((words, from, to) -> ConsolidationLoop.forShape(valueColumns.length, shape.measureCount())
                .consolidateRows(words, from, to, pool));
    }

    @Override
    public void addRows(Batch delta) {
        long[][] columns =
                Arrays.copyOf(Batches.projectColumns(delta, storedColumns).getColumns(), storedColumns.length + 1);
        columns[storedColumns.length] = delta.getWeights();
        table.appendRows(columns, delta.getRowCount());
    }

    @Override
    public void forEachPair(Batch probeKeys, PairConsumer consumer) {
        if (table.getRowCount() == 0) {
            return;
        }
        Batch chunk = scratch.allocateBatch(streamWidth);
        int[] rowIds = scratch.allocateIndexes();
        int[] probeIndexes = scratch.allocateIndexes();
        long mark = scratch.getMark();
        IntArrayList rows = new IntArrayList();
        for (int from = 0, to = 0; from < probeKeys.getRowCount(); from = to) {
            long[] key = probeKeys.copyRow(from);
            while (to < probeKeys.getRowCount() && Arrays.equals(key, probeKeys.copyRow(to))) {
                to++;
            }
            rows.clear();
            table.findRows(key, rows);
            for (int index = 0; index < rows.size(); index++) {
                if (chunk.getRowCount() + to - from > Scratch.CHUNK_ROWS) {
                    consumer.acceptPairs(chunk, rowIds, probeIndexes);
                    scratch.release(mark);
                    chunk.clear();
                }
                for (int probe = from; probe < to; probe++) {
                    rowIds[chunk.getRowCount()] = rows.getInt(index);
                    probeIndexes[chunk.getRowCount()] = probe;
                    appendRow(table.getAddress(rows.getInt(index)), chunk);
                }
            }
        }
        if (!chunk.isEmpty()) {
            consumer.acceptPairs(chunk, rowIds, probeIndexes);
        }
    }

    private void appendRow(long address, Batch chunk) {
        int index = chunk.addRow(Memory.getWord(address, storedColumns.length));
        for (int column = 0; column < storedColumns.length; column++) {
            chunk.getColumn(storedColumns[column])[index] = Memory.getWord(address, column);
        }
    }
}
