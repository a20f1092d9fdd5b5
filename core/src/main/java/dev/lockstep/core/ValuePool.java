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
    private static final int PARTITION_BITS = 6;
    private static final int ENTRY_OVERHEAD_BYTES = 40;

    /** The first values are likely to be the most used, so they are kept where reading them needs no copy. */
    private static final int UNPACKED_PAGE_COUNT = 4;

    /** Entries are in pages and the index is in partitions, so that growth never copies much at once. */
    private PoolPage[] pages = {new PoolPage(false)};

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
            entry = addEntry(hash, bytes, offset, length);
            partition.add(hash, entry);
        }
        return Words.FIRST_HANDLE + entry;
    }

    /** Returns a handle's bytes, which the caller must not modify. */
    public byte[] getBytes(long handle) {
        return getPage(handle).getBytes(getIndex(handle));
    }

    /** Returns the length of a handle's bytes. */
    public int getByteCount(long handle) {
        return getPage(handle).getByteCount(getIndex(handle));
    }

    /** Returns a pool-independent input for {@link Hashing#combine}: the word itself, or a handle's content hash. */
    public long hash(long word) {
        return Words.isHandle(word) ? getPage(word).getHash(getIndex(word)) : word;
    }

    /** Returns this pool's word for a word of sourcePool. */
    public long importWord(long word, ValuePool sourcePool) {
        return Words.isHandle(word) ? intern(sourcePool.getBytes(word)) : word;
    }

    /** Adds a reference if word is a handle. */
    public void retain(long word) {
        if (Words.isHandle(word)) {
            getPage(word).addReferences(getIndex(word), 1);
        }
    }

    /** Removes a reference if word is a handle. */
    public void release(long word) {
        if (Words.isHandle(word)) {
            long referenceCount = getPage(word).addReferences(getIndex(word), -1);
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
            if (getPage(entry).isUnreferenced(getIndex(entry))) {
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

    boolean hasBytes(int entry, byte[] bytes, int offset, int length) {
        return getPage(entry).hasBytes(getIndex(entry), bytes, offset, length);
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

    private int addEntry(long hash, byte[] bytes, int offset, int length) {
        int entry = freeEntries.isEmpty() ? entryLimit++ : freeEntries.pop();
        int pageIndex = entry >>> PoolPage.INDEX_BITS;
        if (pageIndex == pages.length) {
            pages = Arrays.copyOf(pages, pageIndex + 1);
            pages[pageIndex] = new PoolPage(pageIndex >= UNPACKED_PAGE_COUNT);
        }
        pages[pageIndex].store(getIndex(entry), hash, bytes, offset, length);
        entryCount++;
        contentBytes += length;
        sweepCandidates.push(entry);
        return entry;
    }

    private void removeEntry(int entry) {
        long hash = getPage(entry).getHash(getIndex(entry));
        getPartition(hash).remove(hash, entry);
        entryCount--;
        contentBytes -= getByteCount(entry);
        getPage(entry).free(getIndex(entry));
        freeEntries.push(entry);
    }

    private PoolPage getPage(long handleOrEntry) {
        return pages[(int) handleOrEntry >>> PoolPage.INDEX_BITS];
    }

    private static int getIndex(long handleOrEntry) {
        return (int) handleOrEntry & (PoolPage.CAPACITY - 1);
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
