package dev.lockstep.state;

import dev.lockstep.core.ValuePool;
import dev.lockstep.core.WordArray;
import dev.lockstep.state.index.RowBits;

/** What happened to a {@link RowTable} between two checkpoint marks. It may name rows that no longer exist. */
final class RowChanges {
    /** The rows that were inserted or updated. */
    final RowBits dirtyRows;

    final RowBits insertedRows;

    /** The keys, back to back, of the removed rows that existed at a mark. Their handles are retained. */
    final WordArray removedKeys;

    long removedWordCount;

    /** The columns that were updated in rows that existed at a mark, as bits numbered modulo 64. */
    long columnMask;

    /** Whether the changes are incomplete, so that only a full capture can express them. */
    boolean needsFullCapture;

    RowChanges(StateStore store) {
        dirtyRows = new RowBits(store.getAllocator());
        insertedRows = new RowBits(store.getAllocator());
        removedKeys = store.createWordArray();
    }

    void addRemovedWord(long word) {
        removedKeys.ensureCapacity(removedWordCount + 1);
        removedKeys.setWord(removedWordCount++, word);
    }

    void ensureCapacity(int rowLimit) {
        dirtyRows.ensureCapacity(rowLimit);
        insertedRows.ensureCapacity(rowLimit);
    }

    /** Takes over the changes of the next interval, which is left empty. */
    void absorb(RowChanges next, int rowLimit, ValuePool pool) {
        dirtyRows.addAll(next.dirtyRows, rowLimit);
        insertedRows.addAll(next.insertedRows, rowLimit);
        for (long index = 0; index < next.removedWordCount; index++) {
            addRemovedWord(next.removedKeys.getWord(index));
        }
        next.removedWordCount = 0;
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

    void freeRowBits() {
        dirtyRows.free();
        insertedRows.free();
    }

    void releaseRemovedKeys(ValuePool pool) {
        for (long index = 0; index < removedWordCount; index++) {
            pool.release(removedKeys.getWord(index));
        }
        removedWordCount = 0;
        removedKeys.free();
    }
}
