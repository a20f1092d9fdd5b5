package dev.lockstep.state;

import dev.lockstep.core.Batch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * A versioned table as of an earlier timestamp: its current rows with the later undo entries applied in reverse. It is
 * used between steps, and stays correct across steps for as long as the timestamp is readable or pinned. Its
 * indexes are in native memory until it is closed.
 */
public final class RowSnapshot implements AutoCloseable {
    private static final int MIN_SLICE_ENTRY_COUNT = 1 << 17;

    /** A slice grows up to this size while the snapshot is behind, so that it overtakes large steps. */
    private static final int MAX_SLICE_ENTRY_COUNT = 1 << 20;

    /** A lookup of groups gives up if more of their rows than this have been removed. */
    private static final int MAX_REMOVED_CANDIDATE_COUNT = 1 << 16;

    private final RowTable table;
    private final UndoLog undoLog;
    private final long timestamp;
    private final UndoLog.Cursor cursor;
    private final UndoIndex undoIndex;
    private final RemovedRows removals;
    private int sliceEntryCount = MIN_SLICE_ENTRY_COUNT;

    public RowSnapshot(StateStore store, RowTable table, long timestamp) {
        this.table = table;
        this.undoLog = Objects.requireNonNull(table.getUndoLog(), "the table is not versioned");
        this.timestamp = timestamp;
        this.cursor = undoLog.openCursor(timestamp);
        this.undoIndex = new UndoIndex(store);
        this.removals = new RemovedRows(store, table.getStorage().getRowLimit());
    }

    /**
     * Appends the key and value columns of the rows, as of {@code timestamp}, whose key starts with one of {@code
     * prefixes}. These are all whole keys or all a group's columns, and there is at least one.
     *
     * @return false, with no rows appended, if the groups were too large for a lookup; always true for whole keys
     */
    public static boolean lookUp(
            StateStore store, RowTable table, long timestamp, List<long[]> prefixes, Batch result) {
        int length = prefixes.getFirst().length;
        NavigableSet<long[]> selected =
                new TreeSet<>((left, right) -> Arrays.compare(left, 0, length, right, 0, length));
        selected.addAll(prefixes);
        try (RowSnapshot snapshot = new RowSnapshot(store, table, timestamp)) {
            IntSet candidates = snapshot.findCandidates(selected);
            long candidateLimit = length == table.getLayout().keyWidth()
                    ? Long.MAX_VALUE
                    : (long) candidates.size() + MAX_REMOVED_CANDIDATE_COUNT;
            snapshot.addRemovedCandidates(selected, candidateLimit, candidates);
            if (candidates.size() == candidateLimit) {
                return false;
            }
            snapshot.undoLog.visitRowEntriesAfter(timestamp, candidates, snapshot.undoIndex::addEntry);
            snapshot.appendRows(candidates.toIntArray(), selected::contains, result);
            return true;
        }
    }

    /** Appends the key and value columns of the rows that had the ids {@code rows} at {@code timestamp}. Each must exist now, or have changed since. */
    public static void readRows(StateStore store, RowTable table, long timestamp, IntSet rows, Batch result) {
        try (RowSnapshot snapshot = new RowSnapshot(store, table, timestamp)) {
            snapshot.undoLog.visitRowEntriesAfter(timestamp, rows, snapshot.undoIndex::addEntry);
            snapshot.appendRows(rows.toIntArray(), _ -> true, result);
        }
    }

    /** Indexes a bounded number of new undo entries, and returns whether {@link #readRange} may now be called. */
    public boolean catchUp() {
        boolean isCaughtUp = cursor.visitEntries(sliceEntryCount, this::indexEntry);
        sliceEntryCount = isCaughtUp ? MIN_SLICE_ENTRY_COUNT : Math.min(MAX_SLICE_ENTRY_COUNT, 2 * sliceEntryCount);
        return isCaughtUp;
    }

    /** Returns the number of merged undo entries that this snapshot holds. */
    public int getEntryCount() {
        return undoIndex.getLinkCount();
    }

    @Override
    public void close() {
        undoIndex.free();
        removals.free();
    }

    /**
     * Appends the key and value columns of about {@code rowCount} rows, from {@code fromPosition} on.
     *
     * @return the position at which the next range starts
     */
    public long readRange(long fromPosition, int rowCount, Batch result) {
        long width = RowTable.POSITION_LIMIT / (1L + table.getRowCount() + removals.getSize()) * rowCount;
        long toPosition = Math.min(RowTable.POSITION_LIMIT, fromPosition + 1 + width);
        IntArrayList rows = new IntArrayList();
        table.scanRange(fromPosition, toPosition, rows);
        if (removals.getSize() > 0) {
            IntSet distinctRows = new IntOpenHashSet(rows);
            removals.scanRange(fromPosition, toPosition, distinctRows::add);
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
        return candidates;
    }

    private void addRemovedCandidates(NavigableSet<long[]> prefixes, long candidateLimit, IntSet candidates) {
        if (!undoLog.hasRemovalAfter(timestamp)) {
            return;
        }
        long[] prefix = new long[prefixes.getFirst().length];
        cursor.visitEntries(Long.MAX_VALUE, entry -> {
            if (UndoLog.getCode(entry) == UndoLog.REMOVED
                    && candidates.size() < candidateLimit
                    && prefixes.contains(UndoLog.readRemovedWords(entry, prefix))) {
                candidates.add(UndoLog.getRow(entry));
            }
        });
    }

    private void indexEntry(long entry) {
        if (undoIndex.addEntry(entry)) {
            long[] key =
                    UndoLog.readRemovedWords(entry, new long[table.getLayout().keyWidth()]);
            removals.addRow(table.getPosition(key), UndoLog.getRow(entry));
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
        return undoIndex.restoreRow(row, words, table.getAddedWords());
    }
}
