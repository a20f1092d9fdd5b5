package dev.lockstep.core;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Interns the values that do not fit an inline word. One thread owns a pool, and handles never leave it.
 *
 * <p>State calls {@link #retain} and {@link #release} for the words that it stores. A handle with no references stays
 * valid until the next {@link #sweep}.
 */
public final class ValuePool {

    private static final int PARTITION_BITS = 6;
    private static final int ENTRY_OVERHEAD_BYTES = 40;

    /** The first values are likely to be the most used, so reading them makes a copy only once. */
    private static final int CACHING_PAGE_COUNT = 4;

    /** A smaller pool is in the processor's cache. */
    private static final int MIN_PREFETCHED_ENTRY_COUNT = 8192;

    private static final int PREFETCH_BLOCK_SIZE = 256;

    /** A shorter value takes about as much as its row, and waits for the sweep. */
    private static final int MIN_TEMPORARY_LENGTH = 64;

    /** Entries are in pages and the index is in partitions, so that growth never copies much at once. */
    private @Nullable PoolPage[] pages = new PoolPage[1];

    private final @Nullable PoolIndex[] partitions = new PoolIndex[1 << PARTITION_BITS];

    /** The pages' addresses, so that a loop over handles is short enough to overlap many misses. A freed page has the first one's. */
    private long[] pageAddresses = new long[1];

    private final PoolMemory memory;
    /** The long values that were added since {@link #beginTemporaryValues}. */
    private final IntStack temporaryEntries = new IntStack();

    private boolean listsTemporaryEntries;
    private final BitSet fullPages = new BitSet();
    private final IntStack pagesToSweep = new IntStack();
    private int[] sweepBlock = new int[0];
    private int sweepBlockSize;

    /** The first page that is not full. New entries go there, so that the last pages become empty when the pool shrinks. */
    private int openPageIndex;

    private int entryCount;
    private long contentBytes;

    /** Whether equal values get the same handle. */
    private boolean isCanonical = true;

    private final Handles handles = new Handles();

    /** Creates a pool on the Java heap. */
    public ValuePool() {
        this(new HeapPoolMemory());
    }

    public ValuePool(PoolMemory memory) {
        this.memory = memory;
    }

    /**
     * Creates a pool for values that are only decoded, hashed and encoded again. It has no index, so equal values may have
     * different handles, and {@link #sweep} frees all of them.
     */
    public static ValuePool createPassThrough() {
        ValuePool pool = new ValuePool();
        pool.isCanonical = false;
        return pool;
    }

    public long intern(byte[] bytes) {
        return intern(bytes, 0, bytes.length);
    }

    /** Returns the handle of these bytes, copying them if they are new. */
    public long intern(byte[] bytes, int offset, int length) {
        return intern(Hashing.hashBytes(bytes, offset, length), bytes, offset, length);
    }

    long intern(long hash, byte[] bytes, int offset, int length) {
        if (!isCanonical) {
            return Words.FIRST_HANDLE + addEntry(hash, bytes, offset, length);
        }
        PoolIndex partition = getPartition(hash);
        int entry = partition.find(hash, bytes, offset, length, this);
        if (entry < 0) {
            entry = addEntry(hash, bytes, offset, length);
            partition.add(hash, entry);
            addSweepCandidate(entry);
            if (listsTemporaryEntries && length >= MIN_TEMPORARY_LENGTH) {
                temporaryEntries.push(entry);
            }
        }
        return Words.FIRST_HANDLE + entry;
    }

    /** Returns a handle's bytes, which the caller must not modify. They may be a copy. */
    public byte[] getBytes(long handle) {
        return getPage(handle).getBytes(getIndex(handle));
    }

    /** Appends a handle's bytes without a length prefix and without allocating. */
    public void writeBytes(long handle, ByteWriter writer) {
        int length = getByteCount(handle);
        byte[] target = writer.reserve(Math.max(length, PoolPage.MAX_INLINE_LENGTH));
        PoolPage.copyBytes(memory, getEntryAddress(handle), target, writer.getSize(), length);
        writer.setSize(writer.getSize() + length);
    }

    /** Compares the bytes of two handles as unsigned numbers, without copying them. */
    public int compareBytes(long left, long right) {
        int leftLength = getByteCount(left);
        int rightLength = getByteCount(right);
        int commonLength = Math.min(leftLength, rightLength);
        for (int offset = 0; offset < commonLength; offset += Long.BYTES) {
            long leftWord = getPage(left).getValueWord(getIndex(left), offset / Long.BYTES);
            long rightWord = getPage(right).getValueWord(getIndex(right), offset / Long.BYTES);
            if (leftWord != rightWord
                    && offset + Long.numberOfTrailingZeros(leftWord ^ rightWord) / Byte.SIZE < commonLength) {
                return Long.compareUnsigned(Long.reverseBytes(leftWord), Long.reverseBytes(rightWord));
            }
        }
        return Integer.compare(leftLength, rightLength);
    }

    /** Loads the entries of the handles among {@code words[from..to)}, so that their cache misses overlap. */
    public void prefetchHandles(long[] words, int from, int to) {
        if (entryCount >= MIN_PREFETCHED_ENTRY_COUNT && containsUncachedHandle(words, from, to)) {
            for (int start = from; start < to; start += PREFETCH_BLOCK_SIZE) {
                handles.prefetchEntries(words, start, Math.min(to, start + PREFETCH_BLOCK_SIZE), this);
            }
        }
    }

    /** Sets {@code hashes[0..count)} to the {@link #hash} of each word. */
    public void hashAll(long[] words, int count, long[] hashes) {
        handles.hashAll(words, 0, count, hashes, this);
    }

    /** Returns whether a word is a handle beyond the first entries, which are likely to be cached. The loop vectorizes. */
    private static boolean containsUncachedHandle(long[] words, int from, int to) {
        long signs = 0;
        for (int index = from; index < to; index++) {
            signs |= ((words[index] - (Words.FIRST_HANDLE + MIN_PREFETCHED_ENTRY_COUNT)) >>> (Integer.SIZE - 1)) - 1;
        }
        return signs < 0;
    }

    PoolMemory getMemory() {
        return memory;
    }

    boolean isCanonical() {
        return isCanonical;
    }

    long getEntryAddress(long handleOrEntry) {
        return pageAddresses[(int) handleOrEntry >>> PoolPage.INDEX_BITS]
                + (long) getIndex(handleOrEntry) * PoolPage.ENTRY_BYTES;
    }

    /** Returns the length of a handle's bytes. */
    public int getByteCount(long handle) {
        return PoolPage.getByteCount(memory, getEntryAddress(handle));
    }

    /** Returns a pool-independent input for {@link Hashing#combine}: the word itself, or a handle's content hash. */
    public long hash(long word) {
        return Words.isHandle(word) ? getHash(word) : word;
    }

    /** Returns this pool's word for a word of sourcePool. */
    public long importWord(long word, ValuePool sourcePool) {
        return Words.isHandle(word) ? intern(sourcePool.getBytes(word)) : word;
    }

    /** Adds a reference if word is a handle. */
    public void retain(long word) {
        if (Words.isHandle(word)) {
            addReferences(word, 1);
        }
    }

    /** Adds {@code referenceCount} references if word is a handle. */
    public void retain(long word, int referenceCount) {
        if (Words.isHandle(word)) {
            addReferences(word, referenceCount);
        }
    }

    /** Removes a reference if word is a handle. */
    public void release(long word) {
        if (Words.isHandle(word)) {
            long referenceCount = addReferences(word, -1);
            if (referenceCount == 0) {
                addSweepCandidate((int) word);
            } else if (referenceCount < 0) {
                throw new IllegalStateException("released handle has no references: entry=" + (int) word);
            }
        }
    }

    /** Frees every value without references, in time proportional to the candidates since the last sweep. */
    public void sweep() {
        if (!isCanonical) {
            removeAllEntries();
        }
        while (!pagesToSweep.isEmpty()) {
            int firstEntry = pagesToSweep.pop() << PoolPage.INDEX_BITS;
            getPage(firstEntry).drainSweepCandidates(index -> addToSweepBlock(firstEntry + index));
        }
        sweepBlock();
    }

    /** Starts a computation whose intermediate results {@link #freeTemporaryValues} frees. No sweep may come between the two. */
    public void beginTemporaryValues() {
        listsTemporaryEntries = true;
    }

    /** Frees the long values that were added since {@link #beginTemporaryValues}, unless they have references or are in {@code results}. */
    public void freeTemporaryValues(Batch results) {
        listsTemporaryEntries = false;
        if (temporaryEntries.isEmpty()) {
            return;
        }
        addReferences(results, 1);
        while (!temporaryEntries.isEmpty()) {
            int entry = temporaryEntries.pop();
            if (getPage(entry).isUnreferenced(getIndex(entry))) {
                // The page stays even if it is empty, because the next sweep visits it.
                getPage(entry).removeSweepCandidate(getIndex(entry));
                removeEntry(entry);
            }
        }
        addReferences(results, -1);
    }

    private void addReferences(Batch rows, int count) {
        for (long[] words : rows.getColumns()) {
            for (int row = 0; row < rows.getRowCount(); row++) {
                if (Words.isHandle(words[row])) {
                    addReferences(words[row], count);
                }
            }
        }
    }

    /** Discards all values of a pool whose memory has been freed, so that a later use of a handle throws. */
    public void detachMemory() {
        pages = new PoolPage[0];
        pageAddresses = new long[0];
        Arrays.fill(partitions, null);
    }

    private void removeAllEntries() {
        for (int index = 0; index < pages.length; index++) {
            PoolPage page = pages[index];
            if (page != null) {
                page.removeAllEntries();
                freePageIfEmpty(index);
            }
        }
        fullPages.clear();
        openPageIndex = 0;
        entryCount = 0;
        contentBytes = 0;
    }

    private void addToSweepBlock(int entry) {
        if (sweepBlockSize == sweepBlock.length) {
            sweepBlock = Arrays.copyOf(sweepBlock, 4 * sweepBlockSize + 4);
        }
        sweepBlock[sweepBlockSize++] = entry;
        if (sweepBlockSize == PREFETCH_BLOCK_SIZE) {
            sweepBlock();
        }
    }

    private void sweepBlock() {
        if (entryCount >= MIN_PREFETCHED_ENTRY_COUNT) {
            prefetchSweepBlock();
        }
        for (int index = 0; index < sweepBlockSize; index++) {
            if (getPage(sweepBlock[index]).isUnreferenced(getIndex(sweepBlock[index]))) {
                removeEntry(sweepBlock[index]);
                freePageIfEmpty(sweepBlock[index] >>> PoolPage.INDEX_BITS);
            }
        }
        sweepBlockSize = 0;
    }

    /** Loads the entries of the block's candidates, and then their slots. */
    private void prefetchSweepBlock() {
        long[] addresses = new long[sweepBlockSize];
        for (int index = 0; index < sweepBlockSize; index++) {
            addresses[index] = getEntryAddress(sweepBlock[index]);
        }
        PoolPage.gatherHashes(memory, addresses, sweepBlockSize, addresses);
        for (int index = 0; index < sweepBlockSize; index++) {
            addresses[index] = getPartition(addresses[index]).getHomeAddress(addresses[index]);
        }
        memory.gatherWords(addresses, sweepBlockSize, 0, addresses);
    }

    public int getValueCount() {
        return entryCount;
    }

    public long getSizeBytes() {
        return contentBytes + (long) entryCount * ENTRY_OVERHEAD_BYTES;
    }

    boolean hasBytes(int entry, byte[] bytes, int offset, int length) {
        return PoolPage.hasBytes(memory, getEntryAddress(entry), bytes, offset, length);
    }

    /** Goes through the page, so that a handle of a freed page throws. */
    private long addReferences(long handle, int count) {
        return PoolPage.addReferences(
                memory, getPage(handle).getAddress() + (long) getIndex(handle) * PoolPage.ENTRY_BYTES, count);
    }

    PoolIndex getPartition(long hash) {
        int index = (int) (hash >>> (Long.SIZE - PARTITION_BITS));
        PoolIndex partition = partitions[index];
        if (partition == null) {
            // Partitions fill at the same rate, so different load limits keep them from growing at the same time.
            partition = new PoolIndex(memory, 0.4 + 0.25 * index / partitions.length);
            partitions[index] = partition;
        }
        return partition;
    }

    private int addEntry(long hash, byte[] bytes, int offset, int length) {
        PoolPage page = openPage();
        int entry = Math.multiplyExact(openPageIndex, PoolPage.CAPACITY) + page.addEntry(hash, bytes, offset, length);
        pageAddresses[openPageIndex] = page.getAddress();
        if (page.isFull()) {
            fullPages.set(openPageIndex);
            openPageIndex = fullPages.nextClearBit(openPageIndex);
        }
        entryCount++;
        contentBytes += length;
        return entry;
    }

    private PoolPage openPage() {
        if (openPageIndex == pages.length) {
            pages = Arrays.copyOf(pages, 2 * openPageIndex);
            pageAddresses = Arrays.copyOf(pageAddresses, pages.length);
        }
        PoolPage page = pages[openPageIndex];
        if (page == null) {
            page = new PoolPage(memory, openPageIndex < CACHING_PAGE_COUNT);
            pages[openPageIndex] = page;
        }
        return page;
    }

    private void addSweepCandidate(int entry) {
        if (getPage(entry).addSweepCandidate(getIndex(entry))) {
            pagesToSweep.push(entry >>> PoolPage.INDEX_BITS);
        }
    }

    private void removeEntry(int entry) {
        int pageIndex = entry >>> PoolPage.INDEX_BITS;
        PoolPage page = getPage(entry);
        long hash = getHash(entry);
        getPartition(hash).remove(hash, entry);
        entryCount--;
        contentBytes -= getByteCount(entry);
        if (page.isFull()) {
            fullPages.clear(pageIndex);
            openPageIndex = Math.min(openPageIndex, pageIndex);
        }
        page.removeEntry(getIndex(entry));
    }

    private void freePageIfEmpty(int pageIndex) {
        PoolPage page = Objects.requireNonNull(pages[pageIndex]);
        if (page.isEmpty() && pageIndex > 0) {
            page.free();
            pages[pageIndex] = null;
            pageAddresses[pageIndex] = pageAddresses[0];
        }
    }

    private long getHash(long handleOrEntry) {
        return PoolPage.getHash(memory, getEntryAddress(handleOrEntry));
    }

    private PoolPage getPage(long handleOrEntry) {
        return Objects.requireNonNull(pages[(int) handleOrEntry >>> PoolPage.INDEX_BITS]);
    }

    private static int getIndex(long handleOrEntry) {
        return (int) handleOrEntry & (PoolPage.CAPACITY - 1);
    }
}
