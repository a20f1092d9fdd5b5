package dev.lockstep.state;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.Handles;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.WordArray;
import dev.lockstep.core.Words;
import dev.lockstep.state.index.HashIndex;
import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * The long values of a sequence of {@link RowBlock}s: those of one kind and one table in one checkpoint. Each is stored in the first
 * block that has it, and later ones refer to it by number, so the blocks must be read in the order written. An instance either writes or
 * reads. It retains the values, and its memory is native.
 *
 * <p>A block's columns have NULL in place of these values. They are followed, up to the block's end, by one entry for each such cell:
 * its column, its row, the value's number and, if that number is new, the value.
 */
public final class SharedValues {
    private static final int MIN_BYTE_COUNT = 128;
    private static final int MAX_RELEASE_COUNT = 1_024;

    private final StateStore store;
    private final ValuePool pool;
    private final WordArray handles;

    /** The values' numbers, under a bijective hash of their handles. */
    private @Nullable HashIndex numbers;

    private int valueCount;

    /** Receives an entry of a block. If {@code number} is new, it must read the value, which follows. */
    public interface EntryVisitor {
        void visitEntry(int column, int row, int number);
    }

    public SharedValues(StateStore store) {
        this.store = store;
        this.pool = store.getPool();
        this.handles = store.createWordArray();
    }

    /** Returns the size of {@code word}'s value if it is long enough to be shared, and otherwise 0. */
    public static int getSharedByteCount(long word, ValuePool pool) {
        int byteCount = Words.isHandle(word) ? pool.getByteCount(word) : 0;
        return byteCount >= MIN_BYTE_COUNT ? byteCount : 0;
    }

    /** Replaces the long values among {@code words[from..to)} by NULL, and writes their entries. */
    void extractValues(long[] words, int from, int to, int column, ByteWriter entries) {
        if (Handles.areInline(words, from, to)) {
            return;
        }
        for (int index = from; index < to; index++) {
            if (getSharedByteCount(words[index], pool) > 0) {
                writeReference(words[index], entries.writeVarint(column).writeVarint(index - from));
                words[index] = Words.NULL;
            }
        }
    }

    /** Sets the cells of the entries that remain in {@code reader}. */
    public void restoreValues(ByteReader reader, long[][] columns) {
        readEntries(reader, valueCount, (column, row, number) -> {
            if (number == valueCount) {
                addValue(ColumnCodec.readWord(reader, pool));
            }
            columns[column][row] = handles.getWord(number);
        });
    }

    /** Visits the entries that remain in {@code reader}, for a block that follows {@code earlierValueCount} values. */
    public static void readEntries(ByteReader reader, int earlierValueCount, EntryVisitor visitor) {
        for (int nextNumber = earlierValueCount; reader.hasRemaining(); ) {
            int column = reader.readVarintAsInt();
            int row = reader.readVarintAsInt();
            int number = reader.readVarintAsInt();
            if (number > nextNumber) {
                throw reader.createMalformedError("value number", number);
            }
            nextNumber = Math.max(nextNumber, number + 1);
            visitor.visitEntry(column, row, number);
        }
    }

    /** After the last block, releases a bounded number of values. Returns whether none remains. */
    public boolean releaseValues() {
        for (int count = 0; count < MAX_RELEASE_COUNT && valueCount > 0; count++) {
            pool.release(handles.getWord(--valueCount));
        }
        return valueCount == 0;
    }

    /** Releases all values, after which another sequence may begin. */
    public void clear() {
        while (valueCount > 0) {
            releaseValues();
        }
        handles.free();
        if (numbers != null) {
            numbers.free();
            numbers = null;
        }
    }

    /** Returns the number of a value that is being written. A new value gets the next number. */
    public int findOrAddValue(long handle) {
        if (numbers == null) {
            numbers = new HashIndex(store.getAllocator());
        }
        int number = numbers.insertIfAbsent(HashCommon.murmurHash3((int) handle), valueCount, _ -> true);
        if (number < 0) {
            addValue(handle);
        }
        return number < 0 ? valueCount - 1 : number;
    }

    private void writeReference(long handle, ByteWriter entries) {
        int oldCount = valueCount;
        entries.writeVarint(findOrAddValue(handle));
        if (valueCount > oldCount) {
            ColumnCodec.writeWord(handle, pool, entries);
        }
    }

    private void addValue(long handle) {
        pool.retain(handle);
        handles.ensureCapacity(valueCount + 1L);
        handles.setWord(valueCount++, handle);
    }
}
