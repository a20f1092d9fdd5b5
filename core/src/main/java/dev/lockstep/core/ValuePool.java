package dev.lockstep.core;

import java.util.Arrays;

/**
 * Interns the values that do not fit an inline word. One thread owns a pool, and handles never leave it.
 *
 * <p>State calls {@link #retain} and {@link #release} for the words that it stores. A handle with no references stays
 * valid until the next {@link #sweep}.
 */
public final class ValuePool {
    private static final int INITIAL_CAPACITY = 16;
    private static final int ENTRY_OVERHEAD_BYTES = 44;
    private static final byte[] FREE = new byte[0];

    private byte[][] contents = new byte[INITIAL_CAPACITY][];
    private long[] hashes = new long[INITIAL_CAPACITY];
    private long[] referenceCounts = new long[INITIAL_CAPACITY];
    private int entryLimit;
    private int entryCount;
    private long contentBytes;

    /** Linear probing; a slot is the top 32 hash bits and the entry index plus 1, or 0 if empty. */
    private long[] slots = new long[2 * INITIAL_CAPACITY];

    private final IntStack freeEntries = new IntStack();
    private final IntStack sweepCandidates = new IntStack();

    public long intern(byte[] bytes) {
        return intern(bytes, 0, bytes.length);
    }

    /** Returns the handle of these bytes, copying them if they are new. */
    public long intern(byte[] bytes, int offset, int length) {
        long hash = Hashing.hashBytes(bytes, offset, length);
        int mask = slots.length - 1;
        int slotIndex = (int) (hash >>> 32) & mask;
        for (long slot; (slot = slots[slotIndex]) != 0; slotIndex = (slotIndex + 1) & mask) {
            if ((slot ^ hash) >>> 32 == 0) {
                byte[] content = contents[(int) slot - 1];
                if (Arrays.equals(content, 0, content.length, bytes, offset, offset + length)) {
                    return Words.FIRST_HANDLE + (int) slot - 1;
                }
            }
        }
        int entry = addEntry(Arrays.copyOfRange(bytes, offset, offset + length), hash);
        slots[slotIndex] = (hash & 0xFFFF_FFFF_0000_0000L) | (entry + 1);
        if (entryCount > slots.length / 4 * 3) {
            growSlots();
        }
        return Words.FIRST_HANDLE + entry;
    }

    /** Returns a handle's bytes, which the caller must not modify. */
    public byte[] getBytes(long handle) {
        return contents[(int) handle];
    }

    /** Returns a pool-independent input for {@link Hashing#combine}: the word itself, or a handle's content hash. */
    public long hash(long word) {
        return Words.isHandle(word) ? hashes[(int) word] : word;
    }

    /** Returns this pool's word for a word of sourcePool. */
    public long importWord(long word, ValuePool sourcePool) {
        return Words.isHandle(word) ? intern(sourcePool.getBytes(word)) : word;
    }

    /** Adds a reference if word is a handle. */
    public void retain(long word) {
        if (Words.isHandle(word)) {
            referenceCounts[(int) word]++;
        }
    }

    /** Removes a reference if word is a handle. */
    public void release(long word) {
        if (Words.isHandle(word)) {
            long referenceCount = --referenceCounts[(int) word];
            if (referenceCount == 0) {
                sweepCandidates.push((int) word);
            } else if (referenceCount < 0) {
                throw new IllegalStateException("released handle has no references: entry=" + (int) word);
            }
        }
    }

    /** Frees every value without references, in time proportional to the candidates since the last sweep. */
    public void sweep() {
        while (!sweepCandidates.isEmpty()) {
            int entry = sweepCandidates.pop();
            if (referenceCounts[entry] == 0 && contents[entry] != FREE) {
                removeEntry(entry);
            }
        }
    }

    public int getValueCount() {
        return entryCount;
    }

    public long getSizeBytes() {
        return contentBytes + (long) entryCount * ENTRY_OVERHEAD_BYTES;
    }

    private int addEntry(byte[] content, long hash) {
        int entry = freeEntries.isEmpty() ? entryLimit++ : freeEntries.pop();
        if (entry == contents.length) {
            int capacity = entry + entry / 2;
            contents = Arrays.copyOf(contents, capacity);
            hashes = Arrays.copyOf(hashes, capacity);
            referenceCounts = Arrays.copyOf(referenceCounts, capacity);
        }
        contents[entry] = content;
        hashes[entry] = hash;
        entryCount++;
        contentBytes += content.length;
        sweepCandidates.push(entry);
        return entry;
    }

    private void removeEntry(int entry) {
        int mask = slots.length - 1;
        int emptyIndex = (int) (hashes[entry] >>> 32) & mask;
        while ((int) slots[emptyIndex] != entry + 1) {
            emptyIndex = (emptyIndex + 1) & mask;
        }
        // Backward-shift deletion keeps probe sequences contiguous.
        for (int index = (emptyIndex + 1) & mask; slots[index] != 0; index = (index + 1) & mask) {
            int homeIndex = (int) (slots[index] >>> 32) & mask;
            if (((index - homeIndex) & mask) >= ((index - emptyIndex) & mask)) {
                slots[emptyIndex] = slots[index];
                emptyIndex = index;
            }
        }
        slots[emptyIndex] = 0;
        entryCount--;
        contentBytes -= contents[entry].length;
        contents[entry] = FREE;
        freeEntries.push(entry);
    }

    private void growSlots() {
        long[] oldSlots = slots;
        slots = new long[2 * oldSlots.length];
        int mask = slots.length - 1;
        for (long slot : oldSlots) {
            if (slot != 0) {
                int index = (int) (slot >>> 32) & mask;
                while (slots[index] != 0) {
                    index = (index + 1) & mask;
                }
                slots[index] = slot;
            }
        }
    }

    private static final class IntStack {
        private int[] elements = new int[INITIAL_CAPACITY];
        private int size;

        boolean isEmpty() {
            return size == 0;
        }

        void push(int element) {
            if (size == elements.length) {
                elements = Arrays.copyOf(elements, 2 * size);
            }
            elements[size++] = element;
        }

        int pop() {
            return elements[--size];
        }
    }
}
