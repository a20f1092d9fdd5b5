package dev.lockstep.dataflow.table;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.runtime.Scratch;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;

/**
 * A chunk of one base table's delta, in the table's column order. An update is its old row with weight -1, directly
 * followed by its new row with weight 1. While a consumer has the chunk, the table equals the sum of all chunks so far,
 * except for those of a {@link DeferredDelta}.
 * The table reuses the object afterward.
 */
public final class TableDelta {
    /** The most rows in a chunk. */
    public static final int MAX_ROW_COUNT = Scratch.CHUNK_ROWS;

    private final int tableId;
    private final Batch rows;
    private final boolean[] changedColumns;
    private final IntToLongFunction positionByRow;
    private boolean hasInsertOrDelete;

    TableDelta(int tableId, Batch rows, IntToLongFunction positionByRow) {
        this.tableId = tableId;
        this.rows = rows;
        this.changedColumns = new boolean[rows.getColumnCount()];
        this.positionByRow = positionByRow;
    }

    public int getTableId() {
        return tableId;
    }

    public Batch getRows() {
        return rows;
    }

    /** Returns false if the chunk's projection on these columns is known to sum to nothing. */
    public boolean affects(int[] columns) {
        for (int column : columns) {
            if (changedColumns[column]) {
                return true;
            }
        }
        return hasInsertOrDelete;
    }

    /** Returns whether the chunk's updates, if any, change no columns but these. */
    public boolean updatesOnly(int[] columns) {
        for (int column = 0; column < changedColumns.length; column++) {
            if (changedColumns[column] && !Ints.contains(columns, column)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the position at which {@link BaseTable#scanRange} finds, or would have found, a row of this chunk. */
    public long getPosition(int row) {
        return positionByRow.applyAsLong(row);
    }

    void markColumnChanged(int column) {
        changedColumns[column] = true;
    }

    void markInsertOrDelete() {
        hasInsertOrDelete = true;
    }

    /** Passes the chunk on, unless it is empty, and starts the next. */
    void flush(Consumer<TableDelta> consumer) {
        if (!rows.isEmpty()) {
            consumer.accept(this);
        }
        rows.clear();
        Arrays.fill(changedColumns, false);
        hasInsertOrDelete = false;
    }
}
