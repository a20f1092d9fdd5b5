package dev.lockstep.core;

import java.util.Arrays;

/** A growable array of words in {@link PoolMemory}. It is made of pages, so growing copies at most one of them. */
public final class WordArray {
    private static final int PAGE_SHIFT = 13;
    private static final int PAGE_WORDS = 1 << PAGE_SHIFT;
    private static final int INITIAL_WORDS = 32;

    private final PoolMemory memory;
    private long[] pageAddresses = new long[1];
    private long capacity;

    public WordArray(PoolMemory memory) {
        this.memory = memory;
    }

    public long getWord(long index) {
        return memory.getWord(pageAddresses[(int) (index >>> PAGE_SHIFT)], (int) index & (PAGE_WORDS - 1));
    }

    public void setWord(long index, long word) {
        memory.putWord(pageAddresses[(int) (index >>> PAGE_SHIFT)], (int) index & (PAGE_WORDS - 1), word);
    }

    public long getSizeBytes() {
        return capacity * Long.BYTES;
    }

    /** Makes the indexes below {@code wordCount} valid. New words are 0. */
    public void ensureCapacity(long wordCount) {
        while (capacity < wordCount) {
            if (capacity < PAGE_WORDS) {
                growFirstPage();
                continue;
            }
            int pageIndex = (int) (capacity >>> PAGE_SHIFT);
            pageAddresses =
                    pageIndex < pageAddresses.length ? pageAddresses : Arrays.copyOf(pageAddresses, 2 * pageIndex);
            pageAddresses[pageIndex] = memory.allocateTable(PAGE_WORDS * Long.BYTES);
            capacity += PAGE_WORDS;
        }
    }

    /** Frees the memory, which leaves a capacity of 0. */
    public void free() {
        for (long index = 0; index < capacity; index += PAGE_WORDS) {
            memory.freeTable(
                    pageAddresses[(int) (index >>> PAGE_SHIFT)], (int) Math.min(capacity, PAGE_WORDS) * Long.BYTES);
        }
        capacity = 0;
    }

    private void growFirstPage() {
        int newCapacity = (int) Math.max(INITIAL_WORDS, 4 * capacity);
        long address = memory.allocateTable(newCapacity * Long.BYTES);
        for (int index = 0; index < capacity; index++) {
            memory.putWord(address, index, getWord(index));
        }
        free();
        pageAddresses[0] = address;
        capacity = newCapacity;
    }
}
