package dev.lockstep.core;

/**
 * Values that wait to be interned together. A lookup misses the cache in the index and then in the entry, and each pass over
 * the batch overlaps the misses of one kind.
 */
final class InternBatch {
    private static final int CAPACITY = 256;

    private long[] hashes = new long[0];
    private long[] candidates = new long[0];
    private int[] offsets = new int[0];
    private int[] lengths = new int[0];
    private int[] wordIndexes = new int[0];
    private int count;

    /** Adds the value that belongs at {@code wordIndex}, and returns whether the batch is now full. */
    boolean addValue(int offset, int length, int wordIndex) {
        if (hashes.length == 0) {
            hashes = new long[CAPACITY];
            candidates = new long[CAPACITY];
            offsets = new int[CAPACITY];
            lengths = new int[CAPACITY];
            wordIndexes = new int[CAPACITY];
        }
        offsets[count] = offset;
        lengths[count] = length;
        wordIndexes[count++] = wordIndex;
        return count == CAPACITY;
    }

    /** Stores the handles of the values, which are ranges of {@code bytes}, in {@code words}, and empties the batch. */
    void internValues(byte[] bytes, long[] words, ValuePool pool) {
        for (int index = 0; index < count; index++) {
            hashes[index] = Hashing.hashBytes(bytes, offsets[index], lengths[index]);
        }
        pool.findCandidates(hashes, count, candidates);
        for (int index = 0; index < count; index++) {
            long candidate = candidates[index];
            words[wordIndexes[index]] =
                    candidate != 0 && pool.hasBytes((int) candidate, bytes, offsets[index], lengths[index])
                            ? candidate
                            : pool.intern(hashes[index], bytes, offsets[index], lengths[index]);
        }
        clear();
    }

    void clear() {
        count = 0;
    }
}
