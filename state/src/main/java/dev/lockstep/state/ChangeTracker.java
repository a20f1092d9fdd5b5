package dev.lockstep.state;

import dev.lockstep.core.ValuePool;
import dev.lockstep.state.index.ProbeBuffers;
import dev.lockstep.state.index.RowBits;
import dev.lockstep.state.index.RowStorage;
import dev.lockstep.state.memory.Memory;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Records how a table differs from its last checkpoint mark, and lets a {@link TableCapture} copy a row before its
 * first change after the mark. Nothing is recorded before the first mark, because the first capture is full anyway.
 */
final class ChangeTracker {
    private final RowStorage storage;
    private final ValuePool pool;
    private final int keyWidth;

    /** The live rows that were inserted or updated since the mark. */
    private final RowBits dirtyRows = new RowBits();

    private final RowBits insertedRows = new RowBits();

    /** The rows that the capture has yet to copy, all of them unchanged since the mark. */
    private final RowBits pendingRows = new RowBits();

    /** The keys, back to back, of the rows that existed at the mark and were removed. Their handles are retained. */
    private LongArrayList removedKeys = new LongArrayList(0);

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
            ensureCapacity();
            dirtyRows.add(row);
            insertedRows.add(row);
        }
    }

    /** Must precede the write. */
    void markUpdated(int row) {
        if (isTracking) {
            dirtyRows.add(row);
            if (capture != null && pendingRows.contains(row)) {
                capture.copyRow(row);
            }
        }
    }

    void markRemoved(int row) {
        if (isTracking) {
            markUpdated(row);
            dirtyRows.remove(row);
            if (!needsFullCapture && !insertedRows.contains(row)) {
                recordRemovedKey(row);
            }
        }
    }

    /** Loads what {@link #markUpdated} touches for a block of rows. */
    void prefetchFlags(int[] rows, int from, int to, ProbeBuffers buffers) {
        dirtyRows.prefetch(rows, from, to, buffers);
        if (capture != null) {
            pendingRows.prefetch(rows, from, to, buffers);
        }
    }

    boolean isCapturing() {
        return capture != null;
    }

    /** Starts a new interval, and returns the changes of the last one, or all rows if {@code isFull}. */
    TableCapture beginCapture(RowTable table, boolean isFull) {
        boolean capturesAll = isFull || needsFullCapture;
        ensureCapacity();
        pendingRows.clear();
        pendingRows.addAll(capturesAll ? storage.getLiveRows() : dirtyRows, storage.getRowLimit());
        LongArrayList keys = new LongArrayList(0);
        if (!capturesAll) {
            keys = removedKeys;
            removedKeys = new LongArrayList(0);
        }
        mark();
        capture = new TableCapture(table, pool, capturesAll, pendingRows, keys);
        return capture;
    }

    /** Stops copying rows on write for a capture that is closed. */
    void endCapture(TableCapture closedCapture) {
        capture = capture == closedCapture ? null : capture;
    }

    /** Starts a new interval, and forgets the changes of the last one. */
    void mark() {
        if (capture != null) {
            capture.close();
        }
        releaseRemovedKeys();
        ensureCapacity();
        dirtyRows.clear();
        insertedRows.clear();
        isTracking = true;
        needsFullCapture = false;
    }

    void releaseRemovedKeys() {
        removedKeys.forEach((long word) -> pool.release(word));
        removedKeys = new LongArrayList(0);
    }

    private void ensureCapacity() {
        dirtyRows.ensureCapacity(storage.getRowLimit());
        insertedRows.ensureCapacity(storage.getRowLimit());
        pendingRows.ensureCapacity(storage.getRowLimit());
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
}
