package dev.lockstep.state;

import dev.lockstep.core.Batch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * A versioned table as of an earlier timestamp: its current rows with the later undo entries applied in reverse. It is
 * used between steps, and stays correct across steps for as long as the timestamp is readable or pinned.
 */
public final class RowSnapshot {
    private static final int MAX_CATCH_UP_ENTRY_COUNT = 1 << 17;

    private static final int ROW_BITS = Integer.SIZE - 1;

    private final StateStore store;
    private final RowTable table;
    private final UndoLog undoLog;
    private final long timestamp;

    private final UndoIndex undoIndex = new UndoIndex();

    /** {@code position << ROW_BITS | row} of each removal since the timestamp. */
    private final LongSortedSet removals = new LongAVLTreeSet();

    private long indexedTimestamp;

    public RowSnapshot(StateStore store, RowTable table, long timestamp) {
        this.store = store;
        this.table = table;
        this.undoLog = Objects.requireNonNull(table.getUndoLog(), "the table is not versioned");
        this.timestamp = timestamp;
        this.indexedTimestamp = timestamp;
    }

    /**
     * Appends the key and value columns of the rows, as of {@code timestamp}, whose key starts with one of {@code
     * prefixes}. These are all whole keys or all a group's columns, and there is at least one.
     */
    public static void lookUp(StateStore store, RowTable table, long timestamp, List<long[]> prefixes, Batch result) {
        RowSnapshot snapshot = new RowSnapshot(store, table, timestamp);
        int length = prefixes.getFirst().length;
        NavigableSet<long[]> selected =
                new TreeSet<>((left, right) -> Arrays.compare(left, 0, length, right, 0, length));
        selected.addAll(prefixes);
        IntSet candidates = snapshot.findCandidates(selected);
        snapshot.undoLog.visitRowEntriesAfter(timestamp, candidates, snapshot::indexEntry);
        snapshot.appendRows(candidates.toIntArray(), selected::contains, result);
    }

    /** Indexes a bounded number of new undo entries, and returns whether {@link #readRange} may now be called. */
    public boolean catchUp() {
        long visitedTimestamp = undoLog.visitEntriesAfter(indexedTimestamp, MAX_CATCH_UP_ENTRY_COUNT, this::indexEntry);
        indexedTimestamp = Math.min(visitedTimestamp, store.getTimestamp());
        return indexedTimestamp == store.getTimestamp();
    }

    /** Returns the number of merged undo entries that this snapshot holds on the heap. */
    public int getEntryCount() {
        return undoIndex.getLinkCount();
    }

    /**
     * Appends the key and value columns of about {@code rowCount} rows, from {@code fromPosition} on.
     *
     * @return the position at which the next range starts
     */
    public long readRange(long fromPosition, int rowCount, Batch result) {
        long width = RowTable.POSITION_LIMIT / (1L + table.getRowCount() + removals.size()) * rowCount;
        long toPosition = Math.min(RowTable.POSITION_LIMIT, fromPosition + 1 + width);
        IntArrayList rows = new IntArrayList();
        table.scanRange(fromPosition, toPosition, rows);
        LongSortedSet removed = removals.subSet(fromPosition << ROW_BITS, (toPosition << ROW_BITS) - 1);
        if (!removed.isEmpty()) {
            IntSet distinctRows = new IntOpenHashSet(rows);
            removed.forEach((long removal) -> distinctRows.add((int) removal & Integer.MAX_VALUE));
            rows = new IntArrayList(distinctRows);
        }
        appendRows(
                rows.toIntArray(),
                row -> table.getPosition(row) >= fromPosition && table.getPosition(row) < toPosition,
                result);
        return toPosition;
    }

    private IntSet findCandidates(NavigableSet<long[]> prefixes) {
        IntSet candidates = new IntOpenHashSet();
        for (long[] prefix : prefixes) {
            if (prefix.length == table.getLayout().keyWidth()) {
                candidates.add(table.find(prefix));
            } else {
                for (int row = table.findGroup(prefix); row != RowTable.ABSENT; row = table.getNextInGroup(row)) {
                    candidates.add(row);
                }
            }
        }
        candidates.remove(RowTable.ABSENT);
        undoLog.visitRemovalsAfter(timestamp, entry -> {
            if (prefixes.contains(UndoLog.readRemovedWords(entry, new long[prefixes.getFirst().length]))) {
                candidates.add(UndoLog.getRow(entry));
            }
        });
        return candidates;
    }

    private void indexEntry(long entry) {
        int row = UndoLog.getRow(entry);
        undoIndex.addEntry(entry);
        if (UndoLog.getCode(entry) == UndoLog.REMOVED) {
            long[] key =
                    UndoLog.readRemovedWords(entry, new long[table.getLayout().keyWidth()]);
            removals.add(table.getPosition(key) << ROW_BITS | row);
        }
    }

    /** A row id may have belonged to another key at the timestamp, so {@code isSelected} checks changed rows again. */
    private void appendRows(int[] rows, Predicate<long[]> isSelected, Batch result) {
        int rowLimit = undoLog.getRowLimitAt(timestamp);
        int unchangedCount = 0;
        long[] words = new long[table.getLayout().getWidth()];
        for (int row : rows) {
            if (row >= rowLimit) {
                continue;
            }
            if (!undoIndex.hasChanged(row)) {
                rows[unchangedCount++] = row;
            } else if (restoreRow(row, words) && isSelected.test(words)) {
                result.appendRow(words, 1);
            }
        }
        table.readRows(rows, unchangedCount, result);
    }

    /** Sets {@code words} to the row at the timestamp, and returns whether it existed then. */
    private boolean restoreRow(int row, long[] words) {
        for (int column = 0; column < words.length; column++) {
            words[column] = table.get(row, column);
        }
        return undoIndex.restoreRow(row, words);
    }
}
