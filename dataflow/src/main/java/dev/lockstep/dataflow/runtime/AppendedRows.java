package dev.lockstep.dataflow.runtime;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.codegen.ConsolidationLoop;
import dev.lockstep.state.DeltaTable;
import dev.lockstep.state.TableLayout;
import dev.lockstep.state.memory.Memory;
import java.util.Arrays;

/**
 * The integral of a stream in a {@link DeltaTable}, which is cheap to write and yields unconsolidated rows. A stored row is
 * the group key, the other values, the measures and the weight.
 */
public final class AppendedRows {
    private final DeltaTable table;
    private final Scratch scratch;
    /** For each stored column but the weight, the stream's column. */
    private final int[] storedColumns;

    private final int streamWidth;

    public AppendedRows(OperatorContext context, String role, StreamShape shape, int[] groupColumns) {
        scratch = context.getShard().scratch();
        streamWidth = shape.valueCount() + shape.measureCount();
        int[] valueColumns = shape.extendToAllColumns(groupColumns);
        storedColumns = Ints.concat(valueColumns, Batches.listRange(shape.valueCount(), streamWidth));
        TableLayout layout = shape.createLayout(valueColumns, shape.measureCount() + 1);
        table = context.openDeltaTable(role, layout.withGroupWidth(groupColumns.length));
        ValuePool pool = context.getShard().getPool();
        table.setConsolidator((words, from, to) -> {
            int slotCount = 4 * Integer.highestOneBit((to - from) / layout.getWidth() + 1);
            int[] slots = scratch.getSlotArrays().takeArray(slotCount);
            Arrays.fill(slots, 0);
            pool.prefetchHandles(words, from, to);
            int end = ConsolidationLoop.forShape(valueColumns.length, shape.measureCount())
                    .consolidateRows(words, from, to, slots, pool);
            scratch.getSlotArrays().returnArray(slots, slotCount);
            return end;
        });
    }

    public DeltaTable getTable() {
        return table;
    }

    public void addRows(Batch delta) {
        long[][] columns =
                Arrays.copyOf(Batches.projectColumns(delta, storedColumns).getColumns(), storedColumns.length + 1);
        columns[storedColumns.length] = delta.getWeights();
        table.appendRows(columns, delta.getRowCount());
    }

    /** Returns the stored rows {@code rowIds[0..count)} as a scratch chunk of the stream. */
    public Batch readRows(int[] rowIds, int count) {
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
