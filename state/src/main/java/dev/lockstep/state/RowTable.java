package dev.lockstep.state;

import com.google.common.primitives.Longs;
import dev.lockstep.core.Batch;
import dev.lockstep.core.Handles;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.state.index.GroupIndex;
import dev.lockstep.state.index.KeyIndex;
import dev.lockstep.state.index.ProbeBuffers;
import dev.lockstep.state.index.RowStorage;
import dev.lockstep.state.memory.Memory;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An off-heap map from keys to values, both fixed numbers of words, which can also be a multimap by key prefix.
 *
 * <p>A row is named by an id that is stable until the row is removed; {@link #ABSENT} means no row. Ids are physical:
 * they differ between replicas and after a restore. The table retains the handles of its keys and values. Batched
 * calls overlap cache misses and are several times faster than single-key calls on a large table. They take keys from
 * the leading arrays of {@code keyColumns} and ignore any others. One thread owns a table.
 */
public final class RowTable {
    public static final int ABSENT = -1;

    /** The exclusive upper bound of {@linkplain #getPosition positions}. */
    public static final long POSITION_LIMIT = 1L << Integer.SIZE;

    static final int FREE_SLICE_ROW_COUNT = 1 << 17;

    private final String name;

    private final ValuePool pool;
    private final ProbeBuffers buffers;
    private final RowStorage storage;
    private final KeyIndex index;
    private final ChangeTracker tracker;
    private final @Nullable GroupIndex groups;

    /** The words that {@link #addColumns} has given the last columns, for the rows that were removed before. */
    private long[] addedWords = {};

    private TableLayout layout;
    private @Nullable UndoLog undoLog;
    private int releasedRowLimit;

    /** Whether every key of the last block was new, so that searching for the next block's keys is probably futile. */
    private boolean isLoading;

    RowTable(StateStore store, String name, TableLayout layout) {
        this.name = name;
        this.layout = layout;
        this.pool = store.getPool();
        this.buffers = store.getProbeBuffers();
        byte[] nameBytes = name.getBytes(StandardCharsets.UTF_8);
        long seed = Hashing.hashBytes(nameBytes, 0, nameBytes.length);
        int linkColumn = layout.getWidth() + layout.scratchWidth();
        storage = new RowStorage(store.getAllocator(), linkColumn + (layout.hasGroups() ? 1 : 0));
        index = new KeyIndex(store.getAllocator(), pool, buffers, storage, layout.keyWidth(), seed);
        groups = layout.hasGroups()
                ? new GroupIndex(
                        new KeyIndex(store.getAllocator(), pool, buffers, storage, layout.groupWidth(), ~seed),
                        storage,
                        buffers,
                        linkColumn)
                : null;
        tracker = new ChangeTracker(storage, store, layout.keyWidth());
        index.cacheSmallKeys();
    }

    public String getName() {
        return name;
    }

    /** Appends value columns to a versioned table. They hold {@code words} in every row, also at earlier timestamps. Later steps move the rows. */
    public void addColumns(long[] words) {
        storage.widenRows(layout.getWidth(), words);
        layout = layout.withValueWidth(layout.valueWidth() + words.length);
        addedWords = Longs.concat(addedWords, words);
        if (groups != null) {
            groups.moveLinkColumn(words.length);
        }
        for (long word : words) {
            pool.retain(word, getRowCount() + 1);
            tracker.countValue(word, getRowCount());
        }
    }

    public TableLayout getLayout() {
        return layout;
    }

    public int getRowCount() {
        return storage.getRowCount();
    }

    /** Returns the native memory of the rows, indexes and undo log. */
    public long getSizeBytes() {
        return getRowAndIndexBytes() + (undoLog == null ? 0 : undoLog.getSizeBytes());
    }

    /** Prepares a table that is still empty for {@code rowCount} rows. */
    public void reserveRows(int rowCount) {
        if (storage.getRowLimit() == 0) {
            index.getSlots().reserveEntries(rowCount);
            storage.reserveRows(rowCount);
        }
    }

    /**
     * Lets checkpoints store only the columns that updates have changed. Either replica may write the next checkpoint,
     * so both must hold exactly the same keys and values.
     */
    public void allowPatches() {
        tracker.allowPatches();
    }

    /** Inserts whole rows, whose keys must be distinct and absent, before the first step and the first checkpoint mark. */
    public void loadRows(long[][] columns, int count) {
        int[] rows = buffers.insertedRows;
        for (int from = 0; from < count; from += KeyIndex.BLOCK_SIZE) {
            int blockSize = Math.min(KeyIndex.BLOCK_SIZE, count - from);
            int[] hashes = index.prefetchSlots(columns, from, from + blockSize);
            storage.appendRows(blockSize, rows, buffers.addresses);
            for (int column = 0; column < layout.getWidth(); column++) {
                buffers.handles.retainAll(columns[column], from, from + blockSize, pool);
                tracker.countValues(columns[column], from, from + blockSize);
                Memory.scatterWords(buffers.addresses, blockSize, column, columns[column], from);
            }
            index.insertAll(hashes, rows, blockSize);
            if (groups != null) {
                groups.linkAll(rows, blockSize);
            }
        }
    }

    /** Returns whether a row with this id exists. */
    public boolean contains(int row) {
        return row < storage.getRowLimit() && storage.getLiveRows().contains(row);
    }

    public int find(long[] key) {
        return index.find(index.hashKey(key), key);
    }

    /** Returns the row of {@code key}, inserting one whose value and scratch words are 0 if there is none. */
    public int findOrInsert(long[] key) {
        int row = index.insertIfAbsent(index.hashKey(key), key, storage.peekFreeRow());
        if (row == ABSENT) {
            row = createRow(key);
            if (groups != null) {
                groups.link(row, groups.getHeads().hashKey(key));
            }
        }
        return row;
    }

    /** Sets the first {@code count} of {@code rows} to the rows of the keys, or {@link #ABSENT}. */
    public void findAll(long[][] keyColumns, int count, int[] rows) {
        index.findAll(keyColumns, count, rows);
    }

    /**
     * Like {@link #findAll}, and copies each row's word of {@code columns[i]} to {@code targets[i]} while the row is cached.
     * An absent key gets arbitrary words.
     *
     * @return the number of absent keys
     */
    public int findAndRead(long[][] keyColumns, int count, int[] rows, int[] columns, long[][] targets) {
        int absentCount = 0;
        for (int from = 0; from < count; from += KeyIndex.BLOCK_SIZE) {
            int to = Math.min(count, from + KeyIndex.BLOCK_SIZE);
            absentCount += index.findBlock(keyColumns, from, to, rows);
            for (int target = 0; target < columns.length; target++) {
                Memory.gatherWords(buffers.addresses, to - from, columns[target], targets[target], from);
            }
        }
        return absentCount;
    }

    /** Like {@link #findAll}, for rows that the caller is about to change. */
    public void findAllForUpdate(long[][] keyColumns, int count, int[] rows) {
        for (int from = 0; from < count; from += KeyIndex.BLOCK_SIZE) {
            int to = Math.min(count, from + KeyIndex.BLOCK_SIZE);
            index.findBlock(keyColumns, from, to, rows);
            tracker.prefetchFlags(rows, from, to, buffers);
        }
    }

    /** The batched form of {@link #findOrInsert}. Keys may repeat. */
    public void findOrInsertAll(long[][] keyColumns, int count, int[] rows) {
        for (int from = 0; from < count; from += KeyIndex.BLOCK_SIZE) {
            int to = Math.min(count, from + KeyIndex.BLOCK_SIZE);
            int oldRowCount = getRowCount();
            if (isLoading) {
                index.prefetchSlots(keyColumns, from, to);
                Arrays.fill(rows, from, to, ABSENT);
            }
            if (isLoading || index.findBlock(keyColumns, from, to, rows) > 0) {
                insertAbsent(keyColumns, from, to, buffers.hashes, rows);
            }

            isLoading = getRowCount() - oldRowCount == KeyIndex.BLOCK_SIZE;
            tracker.prefetchFlags(rows, from, to, buffers);
        }
    }

    /** Returns a key, value or scratch word. */
    public long get(int row, int column) {
        return Memory.getWord(storage.getAddress(row), column);
    }

    /** Sets a value word; {@code column} counts the key columns too. */
    public void set(int row, int column, long word) {
        long address = storage.getAddress(row);
        long oldWord = Memory.getWord(address, column);
        if (oldWord == word) {
            return;
        }
        tracker.markUpdated(row, 1L << column);
        if (undoLog != null) {
            undoLog.logUpdate(row, column, oldWord, word);
        }
        if (!Words.isInline(Math.min(oldWord, word))) {
            retainWord(word);
            releaseWord(oldWord);
        }
        Memory.putWord(address, column, word);
    }

    /** The batched form of {@link #getAddress}. */
    public void getAddresses(int[] rows, int count, long[] addresses) {
        for (int index = 0; index < count; index++) {
            addresses[index] = storage.getAddress(rows[index]);
        }
    }

    /**
     * The batched form of {@link #set}, for distinct rows and their {@linkplain #getAddresses addresses}.
     *
     * @param oldWords the words that the cells have now
     */
    public void setAll(int[] rows, long[] addresses, int count, int column, long[] oldWords, long[] newWords) {
        if (!Handles.areInline(oldWords, 0, count) || !Handles.areInline(newWords, 0, count)) {
            for (int index = 0; index < count; index++) {
                set(rows[index], column, newWords[index]);
            }
            return;
        }
        for (int index = 0; index < count; index++) {
            tracker.markUpdated(rows[index], 1L << column);
        }
        Memory.scatterWords(addresses, count, column, newWords, 0);
        for (int from = 0; undoLog != null && from < count; from += KeyIndex.BLOCK_SIZE) {
            undoLog.logInlineUpdates(
                    rows, from, Math.min(count, from + KeyIndex.BLOCK_SIZE), column, oldWords, newWords);
        }
    }

    /**
     * Returns the row's address, for {@link Memory} to read any word or write scratch words, until an insertion or a
     * batched lookup in this table, or the end of the step.
     */
    public long getAddress(int row) {
        return storage.getAddress(row);
    }

    /**
     * Returns the row's address for direct writes of value words, for as long as {@link #getAddress} does. The
     * caller retains and releases handles. Direct writes bypass the undo log, so the table must not be versioned.
     */
    public long beginUpdate(int row) {
        if (undoLog != null) {
            throw new IllegalStateException("table=" + name + " is versioned and must be written with set");
        }
        tracker.markUpdated(row, -1);
        return storage.getAddress(row);
    }

    /** Removes a row. Its id may be given to the next inserted row. */
    public void remove(int row) {
        if (groups != null) {
            groups.unlink(row, groups.getHeads().hashRow(row));
        }
        destroyRow(row, index.hashRow(row));
    }

    /** The batched form of {@link #remove}, for the first {@code count} of {@code rows}, which must be distinct. */
    public void removeAll(int[] rows, int count) {
        for (int from = 0; from < count; from += KeyIndex.BLOCK_SIZE) {
            int to = Math.min(count, from + KeyIndex.BLOCK_SIZE);
            if (groups != null) {
                groups.unlinkAll(rows, from, to);
            }
            int[] hashes = index.hashRows(rows, from, to);
            index.getSlots().prefetchSlots(hashes, to - from, buffers);
            storage.getLiveRows().prefetch(rows, from, to, buffers);
            tracker.prefetchFlags(rows, from, to, buffers);
            for (int rowIndex = from; rowIndex < to; rowIndex++) {
                destroyRow(rows[rowIndex], hashes[rowIndex - from]);
            }
        }
    }

    /** Returns the first row of the group with this key prefix, or {@link #ABSENT}. */
    public int findGroup(long[] prefix) {
        KeyIndex heads = getGroups().getHeads();
        return heads.find(heads.hashKey(prefix), prefix);
    }

    /** The batched form of {@link #findGroup}. */
    public void findGroups(long[][] prefixColumns, int count, int[] firstRows) {
        getGroups().getHeads().findAll(prefixColumns, count, firstRows);
    }

    /** Returns the next row of the same group, in no particular order, or {@link #ABSENT}. */
    public int getNextInGroup(int row) {
        return getGroups().getNext(row);
    }

    public int getGroupSize(int firstRow) {
        return getGroups().getSize(firstRow);
    }

    /** Returns the lowest row id that is at least {@code fromRow}, or {@link #ABSENT}: the fastest full scan. */
    public int getNextRow(int fromRow) {
        return storage.getLiveRows().findNext(fromRow);
    }

    /** Fills {@code rows} with the next row ids from {@code fromRow} on, copies their words of {@code columns[i]} to {@code targets[i]}, and returns their number. */
    public int scanColumns(int fromRow, int[] rows, int[] columns, long[][] targets) {
        int count = storage.getLiveRows().listRows(fromRow, rows);
        for (int from = 0; from < count; from += KeyIndex.BLOCK_SIZE) {
            int to = Math.min(count, from + KeyIndex.BLOCK_SIZE);
            prefetchRows(rows, from, to);
            for (int target = 0; target < columns.length; target++) {
                Memory.gatherWords(buffers.addresses, to - from, columns[target], targets[target], from);
            }
        }
        return count;
    }

    /** Returns a hash of the key that depends only on its content and the table's name, so replicas agree on it. */
    public long getPosition(long[] key) {
        return Integer.toUnsignedLong(index.hashKey(key));
    }

    /** Returns the end of a range that starts at {@code fromPosition} and holds about {@code rowCount} rows. */
    public long getRangeEnd(long fromPosition, int rowCount) {
        return Math.min(POSITION_LIMIT, fromPosition + 1 + POSITION_LIMIT / Math.max(1, getRowCount()) * rowCount);
    }

    /** Appends the rows whose position is at least {@code fromPosition} and below {@code toPosition}. */
    public void scanRange(long fromPosition, long toPosition, IntArrayList rows) {
        index.getSlots().scanRange(fromPosition, toPosition, rows::add);
    }

    /** Appends the leading columns of {@code rows[0..count)} to {@code batch}, each with weight 1. */
    public void readRows(int[] rows, int count, Batch batch) {
        int offset = batch.getRowCount();
        batch.ensureCapacity(offset + count);
        for (int from = 0; from < count; from += KeyIndex.BLOCK_SIZE) {
            int to = Math.min(count, from + KeyIndex.BLOCK_SIZE);
            prefetchRows(rows, from, to);
            for (int column = 0; column < batch.getColumnCount(); column++) {
                Memory.gatherWords(buffers.addresses, to - from, column, batch.getColumn(column), offset + from);
            }
        }
        Arrays.fill(batch.getWeights(), offset, offset + count, 1);
        batch.setRowCount(offset + count);
    }

    void prefetchRows(int[] rows, int from, int to) {
        storage.prefetchRows(rows, from, to, buffers);
    }

    TableSummary getSummary() {
        return new TableSummary(
                name, layout, false, getRowCount(), tracker.getSharedValueBytes(), tracker.getBaseSharedValueBytes());
    }

    long[] getAddedWords() {
        return addedWords;
    }

    RowStorage getStorage() {
        return storage;
    }

    ChangeTracker getTracker() {
        return tracker;
    }

    @Nullable
    UndoLog getUndoLog() {
        return undoLog;
    }

    void setUndoLog(@Nullable UndoLog newUndoLog) {
        undoLog = newUndoLog;
    }

    /** Returns the share of the rows' and indexes' memory that removed rows have left to later ones. */
    long getReusableBytes() {
        int rowLimit = storage.getRowLimit();
        return rowLimit == 0 ? 0 : (long) ((double) (rowLimit - getRowCount()) / rowLimit * getRowAndIndexBytes());
    }

    /** Frees the memory of a large table that has lost all rows, once no read or capture needs their ids. It must precede a step. */
    void shrinkIfEmpty() {
        if (getRowCount() == 0
                && storage.getRowLimit() > 0
                && storage.isLarge()
                && (undoLog == null || undoLog.isEmpty())
                && !tracker.isCapturing()) {
            tracker.freeRowBits();
            storage.reset();
            index.getSlots().reserveEntries(0);
            if (groups != null) {
                groups.getHeads().getSlots().reserveEntries(0);
            }
        }
    }

    /** Releases the handles of a bounded number of rows of a dropped table, and returns whether it was then freed. */
    boolean freeSlice() {
        int limit = (int) Math.min(storage.getRowLimit(), (long) releasedRowLimit + FREE_SLICE_ROW_COUNT);
        for (; releasedRowLimit < limit; releasedRowLimit++) {
            if (contains(releasedRowLimit)) {
                releaseHandles(releasedRowLimit);
            }
        }
        if (limit < storage.getRowLimit()) {
            return false;
        }
        tracker.releaseRemovedKeys();
        Arrays.stream(addedWords).forEach(pool::release);
        freeMemory();
        return true;
    }

    /** Frees the memory, after which any access throws instead of reading it. */
    void freeMemory() {
        if (undoLog != null) {
            undoLog.free();
        }
        if (groups != null) {
            groups.getHeads().getSlots().free();
        }
        index.free();
        tracker.freeRowBits();
        storage.free();
    }

    private long getRowAndIndexBytes() {
        return storage.getSizeBytes()
                + index.getSlots().getSizeBytes()
                + (groups == null ? 0 : groups.getHeads().getSlots().getSizeBytes());
    }

    private void insertAbsent(long[][] keyColumns, int from, int to, int[] hashes, int[] rows) {
        int insertedCount = 0;
        for (int rowIndex = from; rowIndex < to; rowIndex++) {
            if (rows[rowIndex] == ABSENT) {
                long[] key = index.gatherKey(keyColumns, rowIndex);
                int row = index.insertIfAbsent(hashes[rowIndex - from], key, storage.peekFreeRow());
                if (row == ABSENT) {
                    row = createRow(key);
                    buffers.insertedRows[insertedCount++] = row;
                }
                rows[rowIndex] = row;
            }
        }
        if (groups != null) {
            groups.linkAll(buffers.insertedRows, insertedCount);
        }
    }

    private int createRow(long[] key) {
        int row = storage.allocateRow();
        long address = storage.getAddress(row);
        for (int column = 0; column < layout.keyWidth(); column++) {
            Memory.putWord(address, column, key[column]);
            retainWord(key[column]);
        }
        tracker.markInserted(row);
        if (undoLog != null) {
            undoLog.logInsert(row);
        }
        return row;
    }

    private void destroyRow(int row, int hash) {
        index.remove(hash, row);
        tracker.markRemoved(row);
        if (undoLog != null) {
            undoLog.logRemove(row, storage.getAddress(row), layout.getWidth());
        }
        releaseHandles(row);
        storage.freeRow(row);
    }

    private void releaseHandles(int row) {
        long address = storage.getAddress(row);
        for (int column = 0; column < layout.getWidth(); column++) {
            releaseWord(Memory.getWord(address, column));
        }
    }

    private void retainWord(long word) {
        pool.retain(word);
        tracker.countValue(word, 1);
    }

    private void releaseWord(long word) {
        pool.release(word);
        tracker.countValue(word, -1);
    }

    private GroupIndex getGroups() {
        return Objects.requireNonNull(groups, "the table's layout has no groupWidth");
    }
}
