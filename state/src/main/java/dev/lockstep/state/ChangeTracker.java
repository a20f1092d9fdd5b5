package dev.lockstep.state;

import dev.lockstep.core.ValuePool;
import dev.lockstep.state.memory.Memory;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Records how a table differs from its last checkpoint mark, and lets a {@link TableCapture} copy a row before its
 * first change after the mark. Invariant: no capture still needs a dirty row.
 */
final class ChangeTracker {
    private static final int WORD_SHIFT = 6;
    private static final int MIN_PREFETCH_WORD_COUNT = 2048;

    private final RowStorage storage;
    private final ValuePool pool;
    private final int keyWidth;

    /** A bit for each row; a plain array, because every write tests it. */
    private long[] dirtyWords = new long[0];

    private BitSet insertedRows = new BitSet();

    /** The keys, back to back, of the rows that existed at the mark and were removed. Their handles are retained. */
    private LongArrayList removedKeys = new LongArrayList(0);

    /** False until the first mark, because the first capture is full anyway. */
    private boolean isTracking;

    private boolean needsFullCapture = true;
    private @Nullable TableCapture capture;

    ChangeTracker(RowStorage storage, ValuePool pool, int keyWidth) {
        this.storage = storage;
        this.pool = pool;
        this.keyWidth = keyWidth;
    }

    void markInserted(int row) {
        if (isTracking) {
            if (row >>> WORD_SHIFT >= dirtyWords.length) {
                dirtyWords = Arrays.copyOf(dirtyWords, 2 * dirtyWords.length);
            }
            dirtyWords[row >>> WORD_SHIFT] |= 1L << row;
            insertedRows.set(row);
        }
    }

    /** Must precede the write. */
    void markUpdated(int row) {
        if (isTracking) {
            long word = dirtyWords[row >>> WORD_SHIFT];
            dirtyWords[row >>> WORD_SHIFT] = word | (1L << row);
            if (capture != null && (word & (1L << row)) == 0) {
                capture.preserveRow(row);
            }
        }
    }

    /** Loads the flags of a block of rows into the cache; a negative id is ignored. */
    void prefetchFlags(int[] rows, int from, int to, ProbeBuffers buffers) {
        long[] words = dirtyWords;
        if (words.length < MIN_PREFETCH_WORD_COUNT) {
            return;
        }
        long checksum = 0;
        for (int index = from; index < to; index++) {
            checksum += words[Math.max(0, rows[index] >> WORD_SHIFT)];
        }
        buffers.prefetchChecksum += checksum;
        if (capture != null) {
            buffers.prefetchChecksum += capture.prefetchFlags(rows, from, to);
        }
    }

    /** Stops copying rows on write for a capture that is closed. */
    void endCapture(TableCapture closedCapture) {
        capture = capture == closedCapture ? null : capture;
    }

    void markRemoved(int row) {
        markUpdated(row);
        if (!needsFullCapture && !insertedRows.get(row)) {
            recordRemovedKey(row);
        }
    }

    /** Starts a new interval, and returns the changes of the last one, or all rows if {@code isFull}. */
    TableCapture beginCapture(RowTable table, boolean isFull) {
        boolean capturesAll = isFull || needsFullCapture;
        BitSet rows = (BitSet) storage.getLiveRows().clone();
        LongArrayList keys = new LongArrayList(0);
        if (!capturesAll) {
            rows.and(BitSet.valueOf(dirtyWords));
            keys = removedKeys;
            removedKeys = new LongArrayList(0);
        }
        mark();
        capture = new TableCapture(table, pool, capturesAll, rows, keys);
        return capture;
    }

    /** Starts a new interval, and forgets the changes of the last one. */
    void mark() {
        if (capture != null) {
            capture.close();
        }
        releaseRemovedKeys();
        dirtyWords = new long[1 + (storage.getRowLimit() >>> WORD_SHIFT)];
        isTracking = true;
        insertedRows = new BitSet();
        needsFullCapture = false;
    }

    /** Lets an open capture copy what it still needs, because the table is being dropped. */
    void free() {
        if (capture != null) {
            capture.preserveAllRows();
        }
        releaseRemovedKeys();
    }

    private void recordRemovedKey(int row) {
        if (removedKeys.size() >= (long) storage.getRowCount() * keyWidth) {
            // Writing the remaining rows is now cheaper than writing the removals.
            needsFullCapture = true;
            releaseRemovedKeys();
            return;
        }
        for (int column = 0; column < keyWidth; column++) {
            long word = Memory.getWord(storage.getAddress(row), column);
            pool.retain(word);
            removedKeys.add(word);
        }
    }

    private void releaseRemovedKeys() {
        removedKeys.forEach((long word) -> pool.release(word));
        removedKeys = new LongArrayList(0);
    }
}
