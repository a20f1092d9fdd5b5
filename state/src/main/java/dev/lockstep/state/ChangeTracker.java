package dev.lockstep.state;

import dev.lockstep.core.Handles;
import dev.lockstep.core.ValuePool;
import dev.lockstep.state.index.ProbeBuffers;
import dev.lockstep.state.index.RowBits;
import dev.lockstep.state.index.RowStorage;
import dev.lockstep.state.memory.Memory;
import org.jspecify.annotations.Nullable;

/**
 * Records how a table differs from the last complete checkpoint, and lets a {@link TableCapture} copy a row before its
 * first change after a mark. Nothing is recorded before the first mark, because the first capture is full anyway.
 *
 * <pre>
 * base -- unconfirmed: the intervals of checkpoints that are not known to be complete -- last mark -- recent -- now
 * </pre>
 */
final class ChangeTracker {
    private final RowStorage storage;
    private final ValuePool pool;
    private final int keyWidth;
    private RowChanges unconfirmed;
    private RowChanges recent;

    /** The rows that the capture has yet to copy, all of them unchanged since the mark. */
    private final RowBits pendingRows;

    /** See {@link TableSummary#sharedValueBytes}. It misses the sums that {@link RowTable#beginUpdate} lets a caller write. */
    private long sharedValueBytes;

    private long markedSharedValueBytes;
    private long baseSharedValueBytes;
    private boolean isTracking;
    private boolean isMarkConfirmed = true;
    private boolean allowsPatches;
    private @Nullable TableCapture capture;

    ChangeTracker(RowStorage storage, StateStore store, int keyWidth) {
        this.storage = storage;
        this.pendingRows = new RowBits(store.getAllocator());
        this.pool = store.getPool();
        this.unconfirmed = new RowChanges(store);
        this.recent = new RowChanges(store);
        this.keyWidth = keyWidth;
        recent.needsFullCapture = true;
    }

    /** See {@link RowTable#allowPatches}. */
    void allowPatches() {
        allowsPatches = true;
    }

    /** Counts a word that a cell gains, with {@code weight} 1, or loses, with -1. */
    void countValue(long word, int weight) {
        sharedValueBytes += (long) weight * SharedValues.getSharedByteCount(word, pool);
    }

    void countValues(long[] words, int from, int to) {
        if (!Handles.areInline(words, from, to)) {
            for (int index = from; index < to; index++) {
                countValue(words[index], 1);
            }
        }
    }

    long getSharedValueBytes() {
        return Math.max(0, sharedValueBytes);
    }

    long getBaseSharedValueBytes() {
        return baseSharedValueBytes;
    }

    void markInserted(int row) {
        if (isTracking) {
            recent.ensureCapacity(storage.getRowLimit());
            pendingRows.ensureCapacity(storage.getRowLimit());
            recent.dirtyRows.add(row);
            recent.insertedRows.add(row);
        }
    }

    /** Must precede the write. {@code columnMask} has the bits, modulo 64, of the columns that may change. */
    void markUpdated(int row, long columnMask) {
        if (isTracking) {
            recent.dirtyRows.add(row);
            if ((columnMask & ~recent.columnMask) != 0 && !recent.insertedRows.contains(row)) {
                recent.columnMask |= columnMask;
            }
            if (capture != null && pendingRows.contains(row)) {
                capture.copyRow(row);
            }
        }
    }

    void markRemoved(int row) {
        if (isTracking) {
            markUpdated(row, 0);
            if (!recent.needsFullCapture && !recent.insertedRows.contains(row)) {
                recordRemovedKey(row);
            }
        }
    }

    /** Loads what {@link #markUpdated} touches for a block of rows. */
    void prefetchFlags(int[] rows, int from, int to, ProbeBuffers buffers) {
        recent.dirtyRows.prefetch(rows, from, to, buffers);
        if (capture != null) {
            pendingRows.prefetch(rows, from, to, buffers);
        }
    }

    boolean isCapturing() {
        return capture != null;
    }

    /** Sets a mark, and returns the changes since the base, or all rows if {@code isFull}. */
    TableCapture beginCapture(RowTable table, BlockBuffer.Encoder encoder, boolean isFull) {
        mark();
        boolean capturesAll = isFull || unconfirmed.needsFullCapture;
        RowBits liveRows = storage.getLiveRows();
        pendingRows.setToIntersection(liveRows, capturesAll ? liveRows : unconfirmed.dirtyRows, storage.getRowLimit());
        capture = new TableCapture(table, encoder, pendingRows, capturesAll ? null : unconfirmed, allowsPatches);
        return capture;
    }

    /** Stops copying rows on write for a capture that is closed. */
    void endCapture(TableCapture closedCapture) {
        capture = capture == closedCapture ? null : capture;
    }

    /** Ends the recent interval. */
    void mark() {
        if (capture != null) {
            capture.close();
        }
        int rowLimit = storage.getRowLimit();
        recent.ensureCapacity(rowLimit);
        unconfirmed.ensureCapacity(rowLimit);
        pendingRows.ensureCapacity(rowLimit);
        if (isMarkConfirmed) {
            RowChanges empty = unconfirmed;
            unconfirmed = recent;
            recent = empty;
        } else {
            unconfirmed.absorb(recent, rowLimit, pool);
        }
        isMarkConfirmed = false;
        markedSharedValueBytes = getSharedValueBytes();
        if (exceedsRemovedKeyLimit(unconfirmed)) {
            requireFullCapture(unconfirmed);
        }
        isTracking = true;
    }

    /** Makes the last mark the base. An open capture still reads the changes, and keeping too many is harmless. */
    void confirmMark() {
        baseSharedValueBytes = markedSharedValueBytes;
        if (capture == null) {
            unconfirmed.clear(pool);
            isMarkConfirmed = true;
        }
    }

    /** Forgets all row ids, when the storage does. No capture may be open. */
    void freeRowBits() {
        pendingRows.free();
        recent.freeRowBits();
        unconfirmed.freeRowBits();
    }

    void releaseRemovedKeys() {
        recent.releaseRemovedKeys(pool);
        unconfirmed.releaseRemovedKeys(pool);
    }

    private void recordRemovedKey(int row) {
        for (int column = 0; column < keyWidth; column++) {
            long word = Memory.getWord(storage.getAddress(row), column);
            pool.retain(word);
            recent.addRemovedWord(word);
        }
        if (keyWidth == 0 || exceedsRemovedKeyLimit(recent)) {
            requireFullCapture(recent);
        }
    }

    /** Returns whether writing the remaining rows is cheaper than writing the removals. */
    private boolean exceedsRemovedKeyLimit(RowChanges changes) {
        return changes.removedWordCount > (long) storage.getRowCount() * keyWidth;
    }

    private void requireFullCapture(RowChanges changes) {
        changes.needsFullCapture = true;
        changes.releaseRemovedKeys(pool);
    }
}
