package dev.lockstep.state;

import dev.lockstep.core.ValuePool;
import dev.lockstep.state.index.RowBits;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** What happened to a {@link RowTable} between two checkpoint marks. It may name rows that no longer exist. */
final class RowChanges {
    /** The rows that were inserted or updated. */
    final RowBits dirtyRows = new RowBits();

    final RowBits insertedRows = new RowBits();

    /** The keys, back to back, of the removed rows that existed at a mark. Their handles are retained. */
    LongArrayList removedKeys = new LongArrayList(0);

    /** The columns that were updated in rows that existed at a mark, as bits numbered modulo 64. */
    long columnMask;

    /** Whether the changes are incomplete, so that only a full capture can express them. */
    boolean needsFullCapture;

    void ensureCapacity(int rowLimit) {
        dirtyRows.ensureCapacity(rowLimit);
        insertedRows.ensureCapacity(rowLimit);
    }

    /** Takes over the changes of the next interval, which is left empty. */
    void mergeChanges(RowChanges next, int rowLimit, ValuePool pool) {
        dirtyRows.addAll(next.dirtyRows, rowLimit);
        insertedRows.addAll(next.insertedRows, rowLimit);
        removedKeys.addAll(next.removedKeys);
        next.removedKeys.clear();
        columnMask |= next.columnMask;
        needsFullCapture |= next.needsFullCapture;
        next.clear(pool);
    }

    void clear(ValuePool pool) {
        dirtyRows.clear();
        insertedRows.clear();
        releaseRemovedKeys(pool);
        columnMask = 0;
        needsFullCapture = false;
    }

    void releaseRemovedKeys(ValuePool pool) {
        removedKeys.forEach((long word) -> pool.release(word));
        removedKeys = new LongArrayList(0);
    }
}
