package dev.lockstep.dataflow.table;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.runtime.Updates;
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
    private final long[] addresses = new long[TableDelta.MAX_ROW_COUNT / 2];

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
        table.recordInsertion(row);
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

    /**
     * The batched form of {@link #beginUpdate}, for {@link #replaceCell}.
     *
     * @return the delta's row of the first retraction
     */
    int beginUpdates(int[] updatedRows, int count) {
        int offset = deltaRows.getRowCount();
        rows.getAddresses(updatedRows, count, addresses);
        for (int column = 0; column < deltaColumns.length; column++) {
            long[] words = deltaColumns[column];
            for (int index = 0; index < count; index++) {
                long word = Memory.getWord(addresses[index], column);
                words[offset + 2 * index] = word;
                words[offset + 2 * index + 1] = word;
            }
        }
        System.arraycopy(
                Updates.createBatch(deltaColumns, count).getWeights(), 0, deltaRows.getWeights(), offset, 2 * count);
        deltaRows.setRowCount(offset + 2 * count);
        return offset;
    }

    /** Sets a cell, outside the key, of the row that {@link #beginUpdate} was last called for. */
    void setCell(int row, int column, long word) {
        int deltaRow = deltaRows.getRowCount() - 2;
        replaceCell(row, column, deltaRow, deltaColumns[column][deltaRow], word);
    }

    /** Replaces a cell outside the key, and records that in the update whose retraction is {@code deltaRow}. */
    void replaceCell(int row, int column, int deltaRow, long oldWord, long word) {
        deltaColumns[column][deltaRow] = oldWord;
        deltaColumns[column][deltaRow + 1] = word;
        if (word != oldWord) {
            releaseCell(row, column, oldWord);

            rows.set(row, column, word);
            int tableColumn = table.getTableColumn(column);
            delta.markColumnChanged(tableColumn);
            for (Prescan scan : table.prescans.scans) {
                scan.recordUpdate(row, tableColumn);
            }
            if (tableColumn == table.getRetentionColumn()) {
                table.scheduleExpiry(word, row);
            }
        }
    }

    void deleteRow(int row) {
        int index = addDeltaRow(-1);
        for (int column = 0; column < deltaColumns.length; column++) {
            deltaColumns[column][index] = rows.get(row, column);
            releaseCell(row, column, deltaColumns[column][index]);
        }
        table.recordDeletion(row);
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

    private void releaseCell(int row, int column, long oldWord) {
        if (oldWord == OverflowSums.OVERFLOW) {
            table.getOverflowSums().removeSum(row, column);
        }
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
