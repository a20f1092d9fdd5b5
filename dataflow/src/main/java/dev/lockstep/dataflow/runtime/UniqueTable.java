package dev.lockstep.dataflow.runtime;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.TableLayout;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** The integral of a stream that has at most one row, of weight 1, per key. A stored row is the key, then the rest. */
public final class UniqueTable {
    private final RowTable table;
    private final Scratch scratch;
    private final int[] keyColumns;
    private final int[] storedColumns;
    private final int valueCount;

    /** @param layoutOptions adds a group index or versioning to the table's layout */
    public UniqueTable(
            OperatorContext context,
            String role,
            StreamShape shape,
            int[] keyColumns,
            UnaryOperator<TableLayout> layoutOptions) {
        this.scratch = context.getShard().scratch();
        this.keyColumns = keyColumns;
        this.storedColumns = shape.extendToAllColumns(keyColumns);
        this.valueCount = shape.valueCount();
        this.table = context.openTable(
                role, layoutOptions.apply(shape.createLayout(keyColumns, storedColumns.length - keyColumns.length)));
    }

    public RowTable getTable() {
        return table;
    }

    /** Returns, for each column of the stream, the table's column that holds it. */
    public int[] listTableColumns() {
        return IntStream.range(0, valueCount)
                .map(column -> Ints.indexOf(storedColumns, column))
                .toArray();
    }

    /** Applies a chunk of a consolidated delta, in which a key's new row may precede the retraction of its old row. */
    public void addRows(Batch delta) {
        int count = delta.getRowCount();
        long[][] columns = Batches.projectColumns(delta, storedColumns).getColumns();
        long[] weights = delta.getWeights();
        int[] rows = scratch.allocateIndexes();
        table.findOrInsertAll(columns, count, rows);
        for (int index = 0; index < count; index++) {
            for (int column = keyColumns.length; column < columns.length && weights[index] > 0; column++) {
                table.set(rows[index], column, columns[column][index]);
            }
        }
        for (int index = 0; index < count; index++) {
            if (weights[index] < 0 && hasValues(rows[index], columns, index)) {
                table.remove(rows[index]);
            }
        }
    }

    private boolean hasValues(int row, long[][] columns, int index) {
        for (int column = keyColumns.length; column < columns.length; column++) {
            if (table.get(row, column) != columns[column][index]) {
                return false;
            }
        }
        return true;
    }
}
