package dev.lockstep.dataflow.table;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.WordArray;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * The sum of one table's deltas over several timestamps, outside the heap. For a table with a key it has each key's first old row
 * and last new row, so a row that changes many times costs the operators one update.
 *
 * <pre>
 * with a key:     key hash | flags  | old row | new row
 * without a key:  position | weight | row
 * </pre>
 */
public final class DeferredDelta {
    private static final int HEADER_WORD_COUNT = 2;
    private static final long HAS_OLD_ROW = 1;
    private static final long HAS_NEW_ROW = 2;
    private static final int INITIAL_SLOT_COUNT = 32;

    private final BaseTable table;
    private final ValuePool pool;
    private final int[] keyColumns;
    private final int columnCount;
    private final int entryWordCount;
    private final WordArray entries;

    /** A hash index with linear probing. A slot has an entry's offset plus 1, or 0. */
    private final WordArray slots;

    private long slotCount;
    private long entryCount;

    public DeferredDelta(BaseTable table) {
        this.table = table;
        this.pool = table.store.getPool();
        this.keyColumns = Ints.toArray(table.getDefinition().primaryKey());
        this.columnCount = table.getDefinition().columns().size();
        this.entryWordCount = HEADER_WORD_COUNT + (hasKey() ? 2 : 1) * columnCount;
        this.entries = table.store.createWordArray();
        this.slots = table.store.createWordArray();
    }

    public void addDelta(TableDelta delta) {
        Batch rows = delta.getRows();
        checkState(
                rows.getColumnCount() == columnCount,
                "tableId=%s has changed its columns between two steps of a pool",
                delta.getTableId());
        entries.ensureCapacity((entryCount + rows.getRowCount()) * entryWordCount);
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (hasKey()) {
                addKeyedRow(rows, row);
            } else {
                appendEntry(delta.getPosition(row), rows.getWeight(row), rows, row);
            }
        }
    }

    /** Passes on the sum in chunks, in the order of each key's first change. The table already has all of them. */
    public void forEachChunk(Consumer<TableDelta> consumer) {
        Batch rows = new Batch(columnCount, TableDelta.MAX_ROW_COUNT);
        long[] positions = new long[hasKey() ? 0 : TableDelta.MAX_ROW_COUNT];
        TableDelta chunk = new TableDelta(
                table.getDefinition().id(), rows, row -> hasKey() ? computePosition(rows, row) : positions[row]);
        for (long offset = 0; offset < entryCount * entryWordCount; offset += entryWordCount) {
            if (rows.getRowCount() + 2 > TableDelta.MAX_ROW_COUNT) {
                chunk.flush(consumer);
            }
            if (hasKey()) {
                appendKeyedRows(offset, chunk);
            } else {
                positions[readRow(offset + HEADER_WORD_COUNT, entries.getWord(offset + 1), rows)] =
                        entries.getWord(offset);
                chunk.markInsertOrDelete();
            }
        }
        chunk.flush(consumer);
    }

    /** Frees the memory and the values, which stay valid until the pool's next sweep. */
    public void freeMemory() {
        for (long offset = 0; offset < entryCount * entryWordCount; offset += entryWordCount) {
            for (int index = HEADER_WORD_COUNT; index < entryWordCount; index++) {
                pool.release(entries.getWord(offset + index));
            }
        }
        entries.free();
        slots.free();
    }

    private boolean hasKey() {
        return keyColumns.length > 0;
    }

    /** A key's first row always takes the position of the old row, where lookups find the key. */
    private void addKeyedRow(Batch rows, int row) {
        if (2 * entryCount >= slotCount) {
            growIndex();
        }
        long hash = Hashing.SEED;
        for (int column : keyColumns) {
            hash = Hashing.combine(hash, rows.getWord(column, row));
        }
        long slot = getHomeSlot(hash);
        long offset;
        while ((offset = slots.getWord(slot) - 1) >= 0
                && !(entries.getWord(offset) == hash && matchesKey(offset, rows, row))) {
            slot = (slot + 1) & (slotCount - 1);
        }
        boolean isRetraction = rows.getWeight(row) < 0;
        if (offset < 0) {
            offset = appendEntry(hash, isRetraction ? HAS_OLD_ROW : 0, rows, row);
            slots.setWord(slot, offset + 1);
        }
        entries.setWord(offset + 1, (entries.getWord(offset + 1) & HAS_OLD_ROW) | (isRetraction ? 0 : HAS_NEW_ROW));
        if (!isRetraction) {
            writeRow(offset + HEADER_WORD_COUNT + columnCount, rows, row);
        }
    }

    private long getHomeSlot(long hash) {
        return hash >>> (Long.numberOfLeadingZeros(slotCount) + 1);
    }

    private boolean matchesKey(long offset, Batch rows, int row) {
        for (int column : keyColumns) {
            if (entries.getWord(offset + HEADER_WORD_COUNT + column) != rows.getWord(column, row)) {
                return false;
            }
        }
        return true;
    }

    private void growIndex() {
        slotCount = Math.max(INITIAL_SLOT_COUNT, 4 * slotCount);
        slots.free();
        slots.ensureCapacity(slotCount);
        for (long offset = 0; offset < entryCount * entryWordCount; offset += entryWordCount) {
            long slot = getHomeSlot(entries.getWord(offset));
            while (slots.getWord(slot) != 0) {
                slot = (slot + 1) & (slotCount - 1);
            }
            slots.setWord(slot, offset + 1);
        }
    }

    /** Returns the new entry's offset. */
    private long appendEntry(long firstWord, long secondWord, Batch rows, int row) {
        long offset = entryCount++ * entryWordCount;
        entries.setWord(offset, firstWord);
        entries.setWord(offset + 1, secondWord);
        writeRow(offset + HEADER_WORD_COUNT, rows, row);
        return offset;
    }

    private void writeRow(long offset, Batch rows, int row) {
        for (int column = 0; column < columnCount; column++) {
            long word = rows.getWord(column, row);
            pool.retain(word);
            pool.release(entries.getWord(offset + column));
            entries.setWord(offset + column, word);
        }
    }

    /** Appends the row at {@code offset} to {@code rows}, and returns its index. */
    private int readRow(long offset, long weight, Batch rows) {
        int row = rows.addRow(weight);
        for (int column = 0; column < columnCount; column++) {
            rows.getColumn(column)[row] = entries.getWord(offset + column);
        }
        return row;
    }

    private void appendKeyedRows(long offset, TableDelta chunk) {
        Batch rows = chunk.getRows();
        int firstRow = rows.getRowCount();
        long flags = entries.getWord(offset + 1);
        if ((flags & HAS_OLD_ROW) != 0) {
            readRow(offset + HEADER_WORD_COUNT, -1, rows);
        }
        if ((flags & HAS_NEW_ROW) != 0) {
            readRow(offset + HEADER_WORD_COUNT + columnCount, 1, rows);
        }
        if (rows.getRowCount() == firstRow + 1) {
            chunk.markInsertOrDelete();
        } else if (rows.getRowCount() == firstRow + 2 && !markChangedColumns(chunk, firstRow)) {
            rows.setRowCount(firstRow);
        }
    }

    /** Returns whether the update at {@code oldRow} changes any column. */
    private boolean markChangedColumns(TableDelta chunk, int oldRow) {
        boolean isChanged = false;
        for (int column = 0; column < columnCount; column++) {
            if (chunk.getRows().getWord(column, oldRow) != chunk.getRows().getWord(column, oldRow + 1)) {
                chunk.markColumnChanged(column);
                isChanged = true;
            }
        }
        return isChanged;
    }

    private long computePosition(Batch rows, int row) {
        long[] key = new long[keyColumns.length];
        Arrays.setAll(key, index -> rows.getWord(keyColumns[index], row));
        return ((KeyedTable) table).getRows().getPosition(key);
    }
}
