package dev.lockstep.state;

import dev.lockstep.core.ValuePool;
import dev.lockstep.state.memory.Memory;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Records how a table differs from its last checkpoint mark, and lets a {@link TableCapture} copy a row before its
 * first change after the mark. Invariant: a dirty row is live, and no capture still needs it.
 */
final class ChangeTracker {
    private final RowStorage storage;
    private final ValuePool pool;
    private final int keyWidth;
    private BitSet dirtyRows = new BitSet();
    private BitSet insertedRows = new BitSet();

    /** The keys, back to back, of the rows that existed at the mark and were removed. Their handles are retained. */
    private LongArrayList removedKeys = new LongArrayList(0);

    private boolean needsFullCapture = true;
    private @Nullable TableCapture capture;

    ChangeTracker(RowStorage storage, ValuePool pool, int keyWidth) {
        this.storage = storage;
        this.pool = pool;
        this.keyWidth = keyWidth;
    }

    void markInserted(int row) {
        dirtyRows.set(row);
        insertedRows.set(row);
    }

    /** Must precede the write. */
    void markUpdated(int row) {
        if (!dirtyRows.get(row)) {
            dirtyRows.set(row);
            if (capture != null) {
                capture.preserveRow(row);
            }
        }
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
            rows.and(dirtyRows);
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
            capture = null;
        }
        releaseRemovedKeys();
        dirtyRows = new BitSet();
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
