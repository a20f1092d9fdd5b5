package dev.lockstep.state;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.core.WordArray;
import dev.lockstep.core.Words;
import dev.lockstep.state.index.OrderedEntries;
import dev.lockstep.state.memory.BlockHeap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongComparator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An ordered secondary index of a versioned {@link RowTable}. It follows the table's undo log, so writers know nothing of it, and no
 * checkpoint holds it. It has one version: at any readable timestamp, each row has its indexed key or is among the {@link #findStaleRows}.
 */
public final class RowIndex {
    private static final long MAX_UNDO_ENTRY_COUNT = 1 << 23;

    private final StateStore store;
    private final RowTable table;
    private final KeyReader keyReader;
    private final IntPredicate columnFilter;
    private final OrderedEntries entries;

    /** By row id, the words of its entry, whose handles are retained. A row without an entry has NULLs, which every order accepts. */
    private final WordArray keysByRow;

    private final int keyWidth;
    private final long[] entry;

    /** The rows below this id are indexed as of {@link #timestamp}. */
    private int rowLimit;

    private long timestamp;

    /** Derives the keys of a table's rows. */
    public interface KeyReader {
        /** Returns the test of whether the keys depend on a stored column. */
        IntPredicate getColumnFilter();

        /** Returns the keys of those of the existing {@code rows} that have one. Each weight is the row id plus 1. */
        Batch readKeys(int[] rows);
    }

    RowIndex(StateStore store, BlockHeap heap, RowTable table, List<LongComparator> orders, KeyReader keyReader) {
        this.store = store;
        this.table = table;
        this.keyReader = keyReader;
        this.columnFilter = keyReader.getColumnFilter();
        this.entries = new OrderedEntries(heap, store.getPool(), orders);
        this.keysByRow = store.createWordArray();
        this.keyWidth = orders.size();
        this.entry = new long[keyWidth + 1];
        this.timestamp = store.getTimestamp();
    }

    /** Returns the ids that were freed, reused, or updated in one of {@code columns} after {@code timestamp}, or null if they exceed {@code maxCount}. */
    public static @Nullable IntSet findChangedRows(RowTable table, long timestamp, IntPredicate columns, int maxCount) {
        IntSet rows = new IntOpenHashSet();
        boolean isComplete = visitChangedRows(table, timestamp, columns, MAX_UNDO_ENTRY_COUNT, row -> {
            if (rows.size() <= maxCount) {
                rows.add(row);
            }
        });
        return isComplete && rows.size() <= maxCount ? rows : null;
    }

    public RowTable getTable() {
        return table;
    }

    /** Returns the entries, which the caller must not modify. */
    public OrderedEntries getEntries() {
        return entries;
    }

    public long getSizeBytes() {
        return entries.getSizeBytes() + keysByRow.getSizeBytes();
    }

    public boolean isComplete() {
        return getUnindexedRowCount() <= 0;
    }

    public int getUnindexedRowCount() {
        return table.getStorage().getRowLimit() - rowLimit;
    }

    /** Returns the ids whose entries may not reflect {@code readTimestamp}, or null if they exceed {@code maxCount}. A step may be in progress. */
    public @Nullable IntSet findStaleRows(long readTimestamp, int maxCount) {
        int validLimit = getValidRowLimit();
        int unindexedCount = table.getStorage().getRowLimit() - validLimit;
        IntSet rows = unindexedCount > maxCount
                ? null
                : findChangedRows(table, Math.min(readTimestamp, timestamp), columnFilter, maxCount - unindexedCount);
        if (rows != null) {
            IntStream.range(validLimit, validLimit + unindexedCount)
                    .filter(table::contains)
                    .forEach(rows::add);
        }
        return rows;
    }

    /** Applies the changes of the indexed rows, {@code batchRowCount} at a time. It must follow each step. */
    public void applyChanges(int batchRowCount) {
        rowLimit = getValidRowLimit();
        IntSet rows = new IntOpenHashSet();
        visitChangedRows(table, timestamp, columnFilter, Long.MAX_VALUE, row -> {
            if (row < rowLimit && rows.add(row) && rows.size() == batchRowCount) {
                replaceEntries(rows);
            }
        });
        replaceEntries(rows);
        timestamp = store.getTimestamp();
    }

    /** Indexes up to {@code rowCount} further rows. No change may have followed {@link #applyChanges}. */
    public void extendIndex(int rowCount) {
        int newLimit = (int) Math.min(table.getStorage().getRowLimit(), (long) rowLimit + rowCount);
        keysByRow.ensureCapacity((long) newLimit * keyWidth);
        for (long index = (long) rowLimit * keyWidth; index < (long) newLimit * keyWidth; index++) {
            keysByRow.setWord(index, Words.NULL);
        }
        addEntries(IntStream.range(rowLimit, newLimit));
        rowLimit = newLimit;
    }

    /** Releases the handles of a bounded number of rows, and returns whether the index was then freed. */
    boolean freeSlice() {
        for (int endRow = Math.max(0, rowLimit - RowTable.FREE_SLICE_ROW_COUNT); rowLimit > endRow; ) {
            takeKey(--rowLimit);
        }
        if (rowLimit == 0) {
            entries.freeMemory();
            keysByRow.free();
        }
        return rowLimit == 0;
    }

    /** A table that has lost all its rows assigns its ids again, without undo entries. */
    private int getValidRowLimit() {
        return Ints.min(
                rowLimit,
                table.getStorage().getRowLimit(),
                requireNonNull(table.getUndoLog()).getRowLimitAt(timestamp));
    }

    private static boolean visitChangedRows(
            RowTable table, long timestamp, IntPredicate columns, long maxEntryCount, IntConsumer visitor) {
        return requireNonNull(table.getUndoLog()).openCursor(timestamp).visitEntries(maxEntryCount, change -> {
            int code = UndoLog.getCode(change);
            if (code >= UndoLog.MAX_WIDTH || columns.test(code)) {
                visitor.accept(UndoLog.getRow(change));
            }
        });
    }

    private void replaceEntries(IntSet rows) {
        rows.forEach((int row) -> entries.removeEntry(takeKey(row)));
        addEntries(rows.intStream());
        rows.clear();
    }

    /** Releases the handles of a row's key, and returns its entry, which is valid until the pool is swept. */
    private long[] takeKey(int row) {
        for (int column = 0; column < keyWidth; column++) {
            entry[column] = keysByRow.getWord((long) row * keyWidth + column);
            keysByRow.setWord((long) row * keyWidth + column, Words.NULL);
            store.getPool().release(entry[column]);
        }
        entry[keyWidth] = row;
        return entry;
    }

    /** A key with an error in any column gets it in its first, where every lookup finds it. */
    private void addEntries(IntStream rows) {
        int[] existingRows = rows.filter(table::contains).toArray();
        if (existingRows.length == 0) {
            return;
        }
        Batch keys = keyReader.readKeys(existingRows);
        for (int index = 0; index < keys.getRowCount(); index++) {
            long row = keys.getWeight(index) - 1;
            for (int column = 0; column < keyWidth; column++) {
                entry[column] = keys.getWord(column, index);
                entry[0] = Words.isError(entry[column]) ? entry[column] : entry[0];
            }
            for (int column = 0; column < keyWidth; column++) {
                store.getPool().retain(entry[column]);
                keysByRow.setWord(row * keyWidth + column, entry[column]);
            }
            entry[keyWidth] = row;
            entries.addEntry(entry);
        }
    }
}
