package dev.lockstep.core;

/** The memory of a {@link ValuePool}: blocks that are named by addresses, to which an offset within the block can be added. */
public interface PoolMemory {
    /** Returns a zeroed block for entries or index slots, which are accessed by words. */
    long allocateTable(int sizeBytes);

    void freeTable(long address, int sizeBytes);

    /** Returns word number {@code index} of a table. */
    long getWord(long address, int index);

    /** Copies word number {@code index} of each of the first {@code count} tables or values, in a loop whose cache misses overlap. */
    void gatherWords(long[] addresses, int count, int index, long[] words);

    /** Sets word number {@code index} of a table. */
    void putWord(long address, int index, long value);

    /** Copies at least one byte into a new block, and returns its address. */
    long storeValue(byte[] bytes, int offset, int length);

    void freeValue(long address, int length);

    /** Returns a whole value, which the caller must not modify. */
    byte[] getValue(long address, int length);

    /** Returns word number {@code index} of a value, little-endian; the bytes beyond the value's length are arbitrary. */
    long getValueWord(long address, int index);

    void copyValue(long address, byte[] target, int offset, int length);

    /** Returns whether the value at {@code address}, which has this {@code length}, equals the bytes. */
    boolean hasValue(long address, byte[] bytes, int offset, int length);

    /** Counts lookups, by which memory that can spill decides what to keep. */
    default void recordAccesses(int count) {}
}
