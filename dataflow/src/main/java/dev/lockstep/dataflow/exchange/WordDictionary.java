package dev.lockstep.dataflow.exchange;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;

/** Numbers the words of the low-cardinality columns of one payload, so that all its exchanges share one copy of each. */
final class WordDictionary {
    private static final int MAX_ENTRY_COUNT = 512;
    private static final int MAX_ADDED_COUNT = 64;

    /** Every route gets the whole dictionary, so long values stay out of it. */
    private static final int MAX_VALUE_BYTES = 64;

    private static final int SLOT_BITS = 12;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final ValuePool pool;
    private final long[] entries = new long[MAX_ENTRY_COUNT];
    private final short[] slotByCode = new short[MAX_ENTRY_COUNT];

    /** The code plus 1, or 0 for an empty slot. */
    private final short[] slots = new short[1 << SLOT_BITS];

    private int entryCount;

    WordDictionary(ValuePool pool) {
        this.pool = pool;
    }

    /** Sets the first {@code count} of {@code codes}, or returns false and adds no entry if {@code words} are too diverse. */
    boolean tryEncodeWords(long[] words, int count, long[] codes) {
        int oldEntryCount = entryCount;
        int entryLimit = Math.min(MAX_ENTRY_COUNT, entryCount + MAX_ADDED_COUNT);
        for (int row = 0; row < count; row++) {
            long word = words[row];
            int slot = (int) (((word ^ (word >>> 29)) * MULTIPLIER) >>> (Long.SIZE - SLOT_BITS));
            int code = slots[slot] - 1;
            if (code < 0 || entries[code] != word) {
                code = findOrAddEntry(word, slot, entryLimit);
                if (code < 0) {
                    truncateEntries(oldEntryCount);
                    return false;
                }
            }
            codes[row] = code;
        }
        return true;
    }

    /** Removes the entries from {@code newEntryCount} on. */
    void truncateEntries(int newEntryCount) {
        while (entryCount > newEntryCount) {
            slots[slotByCode[--entryCount]] = 0;
        }
    }

    /** Writes each word in 8 bytes, and after a handle its value. The pool must not have been swept since they were added. */
    void writeEntries(ByteWriter writer) {
        writer.writeVarint(entryCount);
        for (int code = 0; code < entryCount; code++) {
            writer.writeLong(entries[code]);
            if (Words.isHandle(entries[code])) {
                ColumnCodec.writeWord(entries[code], pool, writer);
            }
        }
    }

    /** Returns the words by code, with handles of {@code pool}. */
    static long[] readEntries(ByteReader reader, ValuePool pool) {
        long[] words = new long[reader.readCount()];
        for (int code = 0; code < words.length; code++) {
            long word = reader.readLong();
            words[code] = Words.isHandle(word) ? ColumnCodec.readWord(reader, pool) : word;
        }
        return words;
    }

    /** Returns the code of {@code word}, or -1 if it cannot be added. */
    private int findOrAddEntry(long word, int firstSlot, int entryLimit) {
        int slot = firstSlot;
        for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
            if (entries[slots[slot] - 1] == word) {
                return slots[slot] - 1;
            }
        }
        if (entryCount == entryLimit || (Words.isHandle(word) && pool.getByteCount(word) > MAX_VALUE_BYTES)) {
            return -1;
        }
        entries[entryCount] = word;
        slotByCode[entryCount] = (short) slot;
        slots[slot] = (short) (entryCount + 1);
        return entryCount++;
    }
}
