package dev.lockstep.core;

import java.util.Arrays;

/**
 * Values that wait to be interned together. A lookup misses the cache in the index and then in the entry, and each pass over
 * the batch overlaps the misses of one kind.
 */
final class InternBatch {
    private static final int CAPACITY = 256;

    private long[] hashes = new long[0];
    private long[] addresses = new long[0];
    private long[] slots = new long[0];
    private int[] candidates = new int[0];
    private int[] displacedIndexes = new int[0];
    private int[] offsets = new int[0];
    private int[] lengths = new int[0];
    private int[] wordIndexes = new int[0];
    private int count;

    /** Adds the value that belongs at {@code wordIndex}, and returns whether the batch is now full. */
    boolean addValue(int offset, int length, int wordIndex) {
        if (hashes.length == 0) {
            hashes = new long[CAPACITY];
            addresses = new long[CAPACITY];
            slots = new long[CAPACITY];
            candidates = new int[CAPACITY];
            displacedIndexes = new int[CAPACITY];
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
        findCandidates(pool);
        for (int index = 0; index < count; index++) {
            int entry = candidates[index];
            words[wordIndexes[index]] = entry >= 0 && pool.hasBytes(entry, bytes, offsets[index], lengths[index])
                    ? Words.FIRST_HANDLE + entry
                    : pool.intern(hashes[index], bytes, offsets[index], lengths[index]);
        }
        clear();
    }

    /** Sets {@link #candidates} to the likely entry of each hash, or -1, and loads those entries and their values. */
    private void findCandidates(ValuePool pool) {
        if (!pool.isCanonical()) {
            Arrays.fill(candidates, 0, count, -1);
            return;
        }
        PoolMemory memory = pool.getMemory();
        memory.recordAccesses(count);
        for (int index = 0; index < count; index++) {
            addresses[index] = pool.getPartition(hashes[index]).getHomeAddress(hashes[index]);
        }
        memory.gatherWords(addresses, count, 0, slots);
        int displacedCount = 0;
        for (int index = 0; index < count; index++) {
            candidates[index] = PoolIndex.matchSlot(slots[index], hashes[index]);
            displacedIndexes[displacedCount] = index;
            displacedCount += candidates[index] >>> (Integer.SIZE - 1);
        }
        for (int position = 0; position < displacedCount; position++) {
            int index = displacedIndexes[position];
            candidates[index] = pool.getPartition(hashes[index]).findCandidate(hashes[index]);
        }
        int foundCount = 0;
        for (int index = 0; index < count; index++) {
            addresses[foundCount] = pool.getEntryAddress(Math.max(0, candidates[index]));
            foundCount += ~candidates[index] >>> (Integer.SIZE - 1);
        }
        PoolPage.prefetchValues(memory, addresses, foundCount, slots);
    }

    void clear() {
        count = 0;
    }
}
