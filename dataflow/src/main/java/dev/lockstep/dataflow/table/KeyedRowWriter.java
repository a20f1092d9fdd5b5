package dev.lockstep.dataflow.table;

import dev.lockstep.core.Batch;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.memory.Memory;
import java.util.Arrays;

/** Changes the rows of a {@link KeyedTable} and records each change in its delta. Columns are in stored order. */
final class KeyedRowWriter {
    private final KeyedTable table;
    private final RowTable rows;
    private final int keyWidth;
    private final TableDelta delta;
    private final Batch deltaRows;

    /** The arrays of {@link #deltaRows}, which never grow, in stored order. */
    private final long[][] deltaColumns;

    private final long[] positionKey;

    KeyedRowWriter(KeyedTable table) {
        this.table = table;
        rows = table.getRows();
        keyWidth = rows.getLayout().keyWidth();
        deltaRows = new Batch(rows.getLayout().getWidth(), TableDelta.MAX_ROW_COUNT);
        deltaColumns = new long[deltaRows.getColumnCount()][];
        Arrays.setAll(deltaColumns, column -> deltaRows.getColumn(table.getTableColumn(column)));
        delta = new TableDelta(table.getDefinition().id(), deltaRows, this::computePosition);
        positionKey = new long[keyWidth];
    }

    /** Fills a row that was just created from the columns of an insert, which are in table order. */
    void fillNewRow(int row, long[][] columns, int sourceRow) {
        int index = addDeltaRow(1);
        for (int column = 0; column < deltaColumns.length; column++) {
            long word = columns[table.getTableColumn(column)][sourceRow];
            deltaColumns[column][index] = word;
            if (column >= keyWidth) {
                rows.set(row, column, word);
            }
        }
        if (table.getRetentionColumn() >= 0) {
            table.scheduleExpiry(columns[table.getRetentionColumn()][sourceRow], row);
        }
        delta.markInsertOrDelete();
    }

    /** Records an update that changes nothing until {@link #setCell} is called. */
    void beginUpdate(int row) {
        int index = addDeltaRow(-1);
        addDeltaRow(1);
        long address = rows.getAddress(row);
        for (int column = 0; column < deltaColumns.length; column++) {
            long word = Memory.getWord(address, column);
            long[] words = deltaColumns[column];
            words[index] = word;
            words[index + 1] = word;
        }
    }

    /** Returns a cell of the row that is being updated. */
    long getCell(int column) {
        return deltaColumns[column][deltaRows.getRowCount() - 1];
    }

    /** Sets a cell, outside the key, of the row that is being updated. */
    void setCell(int row, int column, long word) {
        if (word != getCell(column)) {
            deltaColumns[column][deltaRows.getRowCount() - 1] = word;
            rows.set(row, column, word);
            int tableColumn = table.getTableColumn(column);
            delta.markColumnChanged(tableColumn);
            if (tableColumn == table.getRetentionColumn()) {
                table.scheduleExpiry(word, row);
            }
        }
    }

    void deleteRow(int row) {
        int index = addDeltaRow(-1);
        for (int column = 0; column < deltaColumns.length; column++) {
            deltaColumns[column][index] = rows.get(row, column);
        }
        rows.remove(row);
        delta.markInsertOrDelete();
    }

    /** Passes the delta on if another update might not fit. */
    void flushIfFull(ApplyContext context) {
        if (deltaRows.getRowCount() + 2 > TableDelta.MAX_ROW_COUNT) {
            flush(context);
        }
    }

    void flush(ApplyContext context) {
        delta.flush(context.consumer());
    }

    private int addDeltaRow(long weight) {
        int index = deltaRows.getRowCount();
        deltaRows.getWeights()[index] = weight;
        deltaRows.setRowCount(index + 1);
        return index;
    }

    private long computePosition(int deltaRow) {
        for (int column = 0; column < keyWidth; column++) {
            positionKey[column] = deltaColumns[column][deltaRow];
        }
        return rows.getPosition(positionKey);
    }
}
