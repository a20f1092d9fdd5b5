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
import org.jspecify.annotations.Nullable;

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
    public void addRows(Batch delta, long @Nullable [] counters) {
        long[][] columns =
                Arrays.copyOf(Batches.projectColumns(delta, storedColumns).getColumns(), storedColumns.length + 1);
        columns[storedColumns.length] = delta.getWeights();
        table.appendRows(columns, delta.getRowCount());
    }

    @Override
    public void forEachPair(Batch probes, int[] probeKeys, PairConsumer consumer) {
        if (table.getRowCount() == 0) {
            return;
        }
        Batch keys = Batches.projectColumns(probes, probeKeys);
        PairBuffer pairs = new PairBuffer(this::readRows, consumer, scratch);
        IntArrayList rows = new IntArrayList();
        for (int from = 0, to = 0; from < keys.getRowCount(); from = to) {
            long[] key = keys.copyRow(from);
            while (to < keys.getRowCount() && Arrays.equals(key, keys.copyRow(to))) {
                to++;
            }
            if (table.isSplitDue(key)) {
                // A split moves rows, so the buffered ids are read first.
                pairs.flush();
                table.splitBucket(key);
            }
            rows.clear();
            table.findRows(key, rows);
            for (int index = 0; index < rows.size(); index++) {
                pairs.addPairs(rows.getInt(index), from, to);
            }
        }
        pairs.flush();
    }

    private Batch readRows(int[] rowIds, int count) {
        long[] addresses = scratch.allocateColumn();
        for (int row = 0; row < count; row++) {
            addresses[row] = table.getAddress(rowIds[row]);
        }
        Batch chunk = scratch.allocateBatch(streamWidth);
        for (int column = 0; column <= storedColumns.length; column++) {
            long[] words = column == storedColumns.length ? chunk.getWeights() : chunk.getColumn(storedColumns[column]);
            for (int row = 0; row < count; row++) {
                words[row] = Memory.getWord(addresses[row], column);
            }
        }
        chunk.setRowCount(count);
        return chunk;
    }
}
