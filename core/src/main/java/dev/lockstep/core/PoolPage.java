package dev.lockstep.core;

import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Up to {@link #CAPACITY} entries of a {@link ValuePool}. An entry is four adjacent words, so that one cache miss finds all of
 * a short value, such as a text key or a UUID:
 *
 * <pre>
 * | hash | reference count, then the length in a byte | bytes 0 to 7        | bytes 8 to 15 |
 * | hash | reference count, then SEPARATE             | address             | length        |
 * |      | FREE                                       | the next free index |               |
 * </pre>
 */
final class PoolPage {
    static final int INDEX_BITS = 14;
    static final int CAPACITY = 1 << INDEX_BITS;

    private static final int INITIAL_CAPACITY = 16;
    private static final int ENTRY_WORDS = 4;
    static final int ENTRY_BYTES = ENTRY_WORDS * Long.BYTES;
    private static final int HASH = 0;
    private static final int STATE = 1;
    private static final int FIRST_BYTES = 2;
    private static final int LAST_BYTES = 3;
    static final int MAX_INLINE_LENGTH = 2 * Long.BYTES;
    private static final int MAX_CACHED_LENGTH = 64;
    private static final int SEPARATE = 0xFE;
    private static final int FREE = 0xFF;
    private static final int WORDS_PER_SUMMARY_BIT = CAPACITY / Long.SIZE / Long.SIZE;

    private final PoolMemory memory;
    private final boolean cachesArrays;
    private long address;
    private int capacity = INITIAL_CAPACITY;
    private int indexLimit;
    private int entryCount;
    private int firstFreeIndex = -1;
    private byte[] @Nullable [] arrays = new byte[0][];

    /** A bit for each entry that may be without references. */
    private long[] candidateWords = new long[WORDS_PER_SUMMARY_BIT];

    /** A bit for each group of {@link #candidateWords} that has a bit set. */
    private long candidateSummary;

    /** @param cachesArrays whether {@link #getBytes} keeps the copy that it makes of a short value */
    PoolPage(PoolMemory memory, boolean cachesArrays) {
        this.memory = memory;
        this.cachesArrays = cachesArrays;
        this.address = memory.allocateTable(capacity * ENTRY_BYTES);
    }

    boolean isEmpty() {
        return entryCount == 0;
    }

    boolean isFull() {
        return entryCount == CAPACITY;
    }

    /** Returns the address of the entries, which {@link #addEntry} may change. */
    long getAddress() {
        return address;
    }

    static long getHash(PoolMemory memory, long entryAddress) {
        return memory.getWord(entryAddress, HASH);
    }

    /** Copies the hashes of the entries at the first {@code count} addresses. */
    static void gatherHashes(PoolMemory memory, long[] entryAddresses, int count, long[] hashes) {
        memory.gatherWords(entryAddresses, count, HASH, hashes);
    }

    /** Loads the first bytes of those entries' separate values. Overwrites both arrays. */
    static void prefetchValues(PoolMemory memory, long[] entryAddresses, int count, long[] scratchWords) {
        memory.gatherWords(entryAddresses, count, STATE, scratchWords);
        int separateCount = 0;
        for (int index = 0; index < count; index++) {
            entryAddresses[separateCount] = entryAddresses[index];
            separateCount += (scratchWords[index] & 0xFF) == SEPARATE ? 1 : 0;
        }
        memory.gatherWords(entryAddresses, separateCount, FIRST_BYTES, scratchWords);
        memory.gatherWords(scratchWords, separateCount, 0, entryAddresses);
    }

    static int getByteCount(PoolMemory memory, long entryAddress) {
        int lengthCode = (int) memory.getWord(entryAddress, STATE) & 0xFF;
        return lengthCode == SEPARATE ? (int) memory.getWord(entryAddress, LAST_BYTES) : lengthCode;
    }

    static boolean hasBytes(PoolMemory memory, long entryAddress, byte[] bytes, int offset, int length) {
        if (getByteCount(memory, entryAddress) != length) {
            return false;
        }
        long firstWord = memory.getWord(entryAddress, FIRST_BYTES);
        return length > MAX_INLINE_LENGTH
                ? memory.hasValue(firstWord, bytes, offset, length)
                : firstWord == readFirstBytes(bytes, offset, length)
                        && memory.getWord(entryAddress, LAST_BYTES) == readLastBytes(bytes, offset, length);
    }

    /** Copies a value of {@code length} bytes. The target must have room for {@link #MAX_INLINE_LENGTH} bytes as well. */
    static void copyBytes(PoolMemory memory, long entryAddress, byte[] target, int offset, int length) {
        long firstWord = memory.getWord(entryAddress, FIRST_BYTES);
        if (length <= MAX_INLINE_LENGTH) {
            LittleEndian.setLong(target, offset, firstWord);
            LittleEndian.setLong(target, offset + Long.BYTES, memory.getWord(entryAddress, LAST_BYTES));
        } else {
            memory.copyValue(firstWord, target, offset, length);
        }
    }

    /** Changes an entry's reference count and returns the new one. */
    static long addReferences(PoolMemory memory, long entryAddress, int count) {
        long state = memory.getWord(entryAddress, STATE) + ((long) count << Byte.SIZE);
        memory.putWord(entryAddress, STATE, state);
        return state >> Byte.SIZE;
    }

    boolean isUnreferenced(int index) {
        long state = getWord(index, STATE);
        return state != FREE && state >> Byte.SIZE == 0;
    }

    /** Marks an entry for the next sweep, and returns whether it is the page's first such entry. */
    boolean addSweepCandidate(int index) {
        boolean isFirst = candidateSummary == 0;
        candidateWords[index / Long.SIZE] |= 1L << index;
        candidateSummary |= 1L << (index / Long.SIZE / WORDS_PER_SUMMARY_BIT);
        return isFirst;
    }

    void removeSweepCandidate(int index) {
        candidateWords[index / Long.SIZE] &= ~(1L << index);
    }

    /** Unmarks the marked entries, and passes their indexes to {@code consumer}. */
    void drainSweepCandidates(IntConsumer consumer) {
        for (; candidateSummary != 0; candidateSummary &= candidateSummary - 1) {
            int firstWord = Long.numberOfTrailingZeros(candidateSummary) * WORDS_PER_SUMMARY_BIT;
            for (int word = firstWord; word < firstWord + WORDS_PER_SUMMARY_BIT; word++) {
                for (long bits = candidateWords[word]; bits != 0; bits &= bits - 1) {
                    consumer.accept(word * Long.SIZE + Long.numberOfTrailingZeros(bits));
                }
                candidateWords[word] = 0;
            }
        }
    }

    byte[] getBytes(int index) {
        byte[] bytes = index < arrays.length ? arrays[index] : null;
        if (bytes != null) {
            return bytes;
        }
        int length = getByteCount(index);
        bytes = length > MAX_INLINE_LENGTH
                ? memory.getValue(getWord(index, FIRST_BYTES), length)
                : copyInlineBytes(index, length);
        if (cachesArrays && length <= MAX_CACHED_LENGTH) {
            arrays = index < arrays.length ? arrays : Arrays.copyOf(arrays, capacity);
            arrays[index] = bytes;
        }
        return bytes;
    }

    private int getByteCount(int index) {
        return getByteCount(memory, address + (long) index * ENTRY_BYTES);
    }

    /** Returns the 8 bytes of a value from {@code 8 * wordIndex} on, little-endian; those beyond its length are arbitrary. */
    long getValueWord(int index, int wordIndex) {
        return getByteCount(index) <= MAX_INLINE_LENGTH
                ? getWord(index, FIRST_BYTES + wordIndex)
                : memory.getValueWord(getWord(index, FIRST_BYTES), wordIndex);
    }

    /** Stores a copy of the bytes in a page that is not full, and returns the entry's index. */
    int addEntry(long hash, byte[] bytes, int offset, int length) {
        int index = allocateIndex();
        boolean isInline = length <= MAX_INLINE_LENGTH;
        putWord(index, HASH, hash);
        putWord(index, STATE, isInline ? length : SEPARATE);
        putWord(
                index,
                FIRST_BYTES,
                isInline ? readFirstBytes(bytes, offset, length) : memory.storeValue(bytes, offset, length));
        putWord(index, LAST_BYTES, isInline ? readLastBytes(bytes, offset, length) : length);
        entryCount++;
        return index;
    }

    void removeEntry(int index) {
        if (index < arrays.length && arrays[index] != null) {
            arrays[index] = null;
        }
        int length = getByteCount(index);
        if (length > MAX_INLINE_LENGTH) {
            memory.freeValue(getWord(index, FIRST_BYTES), length);
        }
        putWord(index, STATE, FREE);
        putWord(index, FIRST_BYTES, firstFreeIndex);
        firstFreeIndex = index;
        if (--entryCount == 0) {
            firstFreeIndex = -1;
            indexLimit = 0;
        }
    }

    /** Removes all entries of a page from which none has been removed. */
    void removeAllEntries() {
        for (int index = indexLimit - 1; index >= 0; index--) {
            removeEntry(index);
        }
    }

    /** Frees the memory of an empty page. */
    void free() {
        memory.freeTable(address, capacity * ENTRY_BYTES);
    }

    private int allocateIndex() {
        int index = firstFreeIndex;
        if (index >= 0) {
            firstFreeIndex = (int) getWord(index, FIRST_BYTES);
            return index;
        }
        if (indexLimit == capacity) {
            grow();
        }
        return indexLimit++;
    }

    private void grow() {
        int newCapacity = 4 * capacity;
        long newAddress = memory.allocateTable(newCapacity * ENTRY_BYTES);
        for (int word = 0; word < capacity * ENTRY_WORDS; word++) {
            memory.putWord(newAddress, word, memory.getWord(address, word));
        }
        free();
        address = newAddress;
        capacity = newCapacity;
        candidateWords = Arrays.copyOf(candidateWords, Math.max(WORDS_PER_SUMMARY_BIT, capacity / Long.SIZE));
    }

    private byte[] copyInlineBytes(int index, int length) {
        byte[] bytes = new byte[MAX_INLINE_LENGTH];
        copyBytes(memory, address + (long) index * ENTRY_BYTES, bytes, 0, length);
        return length == MAX_INLINE_LENGTH ? bytes : Arrays.copyOf(bytes, length);
    }

    private long getWord(int index, int field) {
        return memory.getWord(address, ENTRY_WORDS * index + field);
    }

    private void putWord(int index, int field, long value) {
        memory.putWord(address, ENTRY_WORDS * index + field, value);
    }

    private static long readFirstBytes(byte[] bytes, int offset, int length) {
        return LittleEndian.getUnsigned(bytes, offset, Math.min(length, Long.BYTES));
    }

    private static long readLastBytes(byte[] bytes, int offset, int length) {
        return LittleEndian.getUnsigned(bytes, offset + Long.BYTES, Math.max(0, length - Long.BYTES));
    }
}
