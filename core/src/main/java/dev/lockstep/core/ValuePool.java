package dev.lockstep.core;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Interns the values that do not fit an inline word. One thread owns a pool, and handles never leave it.
 *
 * <p>State calls {@link #retain} and {@link #release} for the words that it stores. A handle with no references stays
 * valid until the next {@link #sweep}.
 */
public final class ValuePool {
    private static final int INITIAL_CAPACITY = 16;
    private static final int PAGE_SHIFT = 14;
    private static final int PAGE_CAPACITY = 1 << PAGE_SHIFT;
    private static final int PARTITION_BITS = 6;
    private static final int ENTRY_OVERHEAD_BYTES = 48;
    private static final byte[] FREE = new byte[0];

    /** Entries are in pages and the index is in partitions, so that growth never copies much at once. */
    private byte[][][] contentPages = {new byte[INITIAL_CAPACITY][]};

    /** Each entry's hash, followed by its reference count. */
    private long[][] statePages = {new long[2 * INITIAL_CAPACITY]};

    private final @Nullable PoolIndex[] partitions = new PoolIndex[1 << PARTITION_BITS];
    private final IntStack freeEntries = new IntStack();
    private final IntStack sweepCandidates = new IntStack();
    private int entryLimit;
    private int entryCount;
    private long contentBytes;

    public long intern(byte[] bytes) {
        return intern(bytes, 0, bytes.length);
    }

    /** Returns the handle of these bytes, copying them if they are new. */
    public long intern(byte[] bytes, int offset, int length) {
        long hash = Hashing.hashBytes(bytes, offset, length);
        PoolIndex partition = getPartition(hash);
        int entry = partition.find(hash, bytes, offset, length, this);
        if (entry < 0) {
            entry = addEntry(Arrays.copyOfRange(bytes, offset, offset + length), hash);
            partition.add(hash, entry);
        }
        return Words.FIRST_HANDLE + entry;
    }

    /** Returns a handle's bytes, which the caller must not modify. */
    public byte[] getBytes(long handle) {
        return contentPages[getPage(handle)][getOffset(handle)];
    }

    /** Returns a pool-independent input for {@link Hashing#combine}: the word itself, or a handle's content hash. */
    public long hash(long word) {
        return Words.isHandle(word) ? statePages[getPage(word)][2 * getOffset(word)] : word;
    }

    /** Returns this pool's word for a word of sourcePool. */
    public long importWord(long word, ValuePool sourcePool) {
        return Words.isHandle(word) ? intern(sourcePool.getBytes(word)) : word;
    }

    /** Adds a reference if word is a handle. */
    public void retain(long word) {
        if (Words.isHandle(word)) {
            statePages[getPage(word)][2 * getOffset(word) + 1]++;
        }
    }

    /** Removes a reference if word is a handle. */
    public void release(long word) {
        if (Words.isHandle(word)) {
            long referenceCount = --statePages[getPage(word)][2 * getOffset(word) + 1];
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
            if (statePages[getPage(entry)][2 * getOffset(entry) + 1] == 0 && getBytes(entry) != FREE) {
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

    private PoolIndex getPartition(long hash) {
        int index = (int) (hash >>> (Long.SIZE - PARTITION_BITS));
        PoolIndex partition = partitions[index];
        if (partition == null) {
            // Partitions fill at the same rate, so different load limits keep them from growing at the same time.
            partition = new PoolIndex(0.5 + 0.25 * index / partitions.length);
            partitions[index] = partition;
        }
        return partition;
    }

    private int addEntry(byte[] content, long hash) {
        int entry = freeEntries.isEmpty() ? entryLimit++ : freeEntries.pop();
        int page = getPage(entry);
        if (page == contentPages.length) {
            contentPages = Arrays.copyOf(contentPages, page + 1);
            statePages = Arrays.copyOf(statePages, page + 1);
            contentPages[page] = new byte[PAGE_CAPACITY][];
            statePages[page] = new long[2 * PAGE_CAPACITY];
        } else if (getOffset(entry) == contentPages[page].length) {
            contentPages[page] = Arrays.copyOf(contentPages[page], 2 * contentPages[page].length);
            statePages[page] = Arrays.copyOf(statePages[page], 2 * statePages[page].length);
        }
        contentPages[page][getOffset(entry)] = content;
        statePages[page][2 * getOffset(entry)] = hash;
        entryCount++;
        contentBytes += content.length;
        sweepCandidates.push(entry);
        return entry;
    }

    private void removeEntry(int entry) {
        long hash = hash(Words.FIRST_HANDLE + entry);
        getPartition(hash).remove(hash, entry);
        entryCount--;
        contentBytes -= getBytes(entry).length;
        contentPages[getPage(entry)][getOffset(entry)] = FREE;
        freeEntries.push(entry);
    }

    private static int getPage(long handleOrEntry) {
        return (int) handleOrEntry >>> PAGE_SHIFT;
    }

    private static int getOffset(long handleOrEntry) {
        return (int) handleOrEntry & (PAGE_CAPACITY - 1);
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
