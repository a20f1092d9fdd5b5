package dev.lockstep.state.index;

import dev.lockstep.state.memory.Allocator;
import dev.lockstep.state.memory.Memory;
import dev.lockstep.state.memory.Region;
import dev.lockstep.state.memory.RegionSet;
import dev.lockstep.state.memory.Residency;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * An off-heap multimap from 32-bit hashes to row ids: extendible hashing over linearly probed partitions.
 *
 * <p>A slot is {@code hash << 32 | (row + 1)}, or 0 if empty. The top bits of a hash select a partition and the next
 * bits its home slot, the first of an aligned window of four, so slots are nearly in hash order. The only partition
 * doubles until it fills a huge page. From then on a full partition splits in two, which bounds a pause by the time to
 * rehash 2 MB.
 */
public final class HashIndex {
    private static final int MIN_SLOT_BITS = 3;
    private static final int MAX_SLOT_BITS = 18;
    private static final int MAX_DEPTH = 16;
    private static final int WINDOW_SLOT_COUNT = 4;
    private static final int DEPTH_BITS = 5;

    private final Allocator allocator;
    private final RegionSet regions;

    /** By top hash bits: the partition's address, followed by its depth in the low bits. */
    private long[] directory = new long[1];

    private Partition[] partitions = new Partition[1];
    private int directoryBits;
    private int slotBits = MIN_SLOT_BITS;
    private int partitionCount = 1;

    /** The slots of the hashes that share their top {@code depth} bits. */
    private static final class Partition {
        final long address;
        final int depth;
        final @Nullable Region region;
        int remainingCapacity;

        Partition(long address, @Nullable Region region, int depth, int capacity) {
            this.address = address;
            this.region = region;
            this.depth = depth;
            this.remainingCapacity = capacity;
        }
    }

    public HashIndex(Allocator allocator) {
        this.allocator = allocator;
        this.regions = allocator.createRegionSet(Residency.HOT);
        createPartition(0, 0);
    }

    public long getSizeBytes() {
        return ((long) partitionCount * Long.BYTES) << slotBits;
    }

    /** Sizes an empty index for {@code entryCount} entries, so that loading them rehashes little. */
    public void reserveEntries(int entryCount) {
        free();
        regions.recordAccesses(entryCount);
        slotBits = MIN_SLOT_BITS;
        while (slotBits < MAX_SLOT_BITS && getCapacity(0) < entryCount) {
            slotBits++;
        }
        directoryBits = 0;
        while (((long) getCapacity(1) << directoryBits) < entryCount) {
            directoryBits++;
        }
        partitionCount = 1 << directoryBits;
        partitions = new Partition[partitionCount];
        directory = new long[partitionCount];
        for (int prefix = 0; prefix < partitionCount; prefix++) {
            createPartition(prefix, directoryBits);
        }
    }

    /** Returns a row stored under {@code hash}, or -1. */
    public int findFirst(int hash) {
        long entry = directory[getDirectoryIndex(hash)];
        long address = getAddress(entry);
        for (int slot = getHomeSlot(hash, getDepth(entry)); ; slot = getNextSlot(slot)) {
            long content = Memory.getWord(address, slot);
            if (getHash(content) == hash || content == 0) {
                return getRow(content);
            }
        }
    }

    /** Returns the first row stored under {@code hash} that satisfies {@code predicate}, or -1. */
    public int find(int hash, IntPredicate predicate) {
        Partition partition = partitions[getDirectoryIndex(hash)];
        for (int slot = getHomeSlot(hash, partition.depth); ; slot = getNextSlot(slot)) {
            long content = Memory.getWord(partition.address, slot);
            if (content == 0 || (getHash(content) == hash && predicate.test(getRow(content)))) {
                return getRow(content);
            }
        }
    }

    /**
     * The batched form of {@link #findFirst}, into {@code rows[from..to)}. It searches each home window without branches,
     * and afterward probes further for the hashes that a full window lacks.
     */
    void findFirstAll(int[] hashes, int[] rows, int from, int to, ProbeBuffers buffers) {
        prefetchSlots(hashes, to - from, buffers);
        long[] addresses = buffers.addresses;
        int[] unresolved = buffers.selection;
        int count = 0;
        for (int index = 0; index < to - from; index++) {
            int row = searchWindow(addresses[index], hashes[index]);
            rows[from + index] = row;
            unresolved[count] = index;
            count += (row & ~getRow(Memory.getWord(addresses[index], WINDOW_SLOT_COUNT - 1))) >>> (Integer.SIZE - 1);
        }
        if (count > 0 && slotBits == MAX_SLOT_BITS) {
            for (int index = 0; index < count; index++) {
                addresses[index] = getWindowAddress(hashes[unresolved[index]], WINDOW_SLOT_COUNT);
            }
            buffers.prefetch(count, Long.BYTES);
        }
        for (int index = 0; index < count; index++) {
            rows[from + unresolved[index]] = findFirst(hashes[unresolved[index]]);
        }
    }

    /** Loads the hashes' windows into the cache, with the misses overlapped, and leaves their addresses in the buffers. */
    public void prefetchSlots(int[] hashes, int count, ProbeBuffers buffers) {
        long[] addresses = buffers.addresses;
        for (int index = 0; index < count; index++) {
            addresses[index] = getWindowAddress(hashes[index], 0);
        }

        regions.recordAccesses(count);
        regions.startReads(addresses, count, (long) WINDOW_SLOT_COUNT * Long.BYTES);
        if (getSizeBytes() >= ProbeBuffers.MIN_PREFETCH_BYTES) {
            buffers.prefetch(count, Long.BYTES);
        }
    }

    /** Stores {@code row} unless a row under {@code hash} satisfies {@code predicate}; returns that row, or -1. */
    public int insertIfAbsent(int hash, int row, IntPredicate predicate) {
        ensureRoom(hash);
        Partition partition = partitions[getDirectoryIndex(hash)];
        for (int slot = getHomeSlot(hash, partition.depth); ; slot = getNextSlot(slot)) {
            long content = Memory.getWord(partition.address, slot);
            if (content == 0) {
                Memory.putWord(partition.address, slot, toContent(hash, row));
                partition.remainingCapacity--;
                return -1;
            }
            if (getHash(content) == hash && predicate.test(getRow(content))) {
                return getRow(content);
            }
        }
    }

    /** Stores the first {@code count} rows under their hashes, without looking for equal keys. */
    public void insertAll(int[] hashes, int[] rows, int count) {
        for (int index = 0; index < count; index++) {
            ensureRoom(hashes[index]);
            store(toContent(hashes[index], rows[index]));
        }
    }

    public void replace(int hash, int oldRow, int newRow) {
        Partition partition = partitions[getDirectoryIndex(hash)];
        Memory.putWord(partition.address, findSlot(partition, hash, oldRow), toContent(hash, newRow));
    }

    /** Removes an entry and shifts the rest of its run backward, so that no tombstone is needed. */
    public void remove(int hash, int row) {
        Partition partition = partitions[getDirectoryIndex(hash)];
        int mask = (1 << slotBits) - 1;
        int hole = findSlot(partition, hash, row);
        long content;
        for (int slot = getNextSlot(hole);
                (content = Memory.getWord(partition.address, slot)) != 0;
                slot = getNextSlot(slot)) {
            int displacement = (slot - getHomeSlot(getHash(content), partition.depth)) & mask;
            if (displacement >= ((slot - hole) & mask)) {
                Memory.putWord(partition.address, hole, content);
                hole = slot;
            }
        }
        Memory.putWord(partition.address, hole, 0);
        partition.remainingCapacity++;
    }

    /** Visits the rows whose unsigned hash is at least {@code from} and below {@code to}. */
    public void scanRange(long from, long to, IntConsumer consumer) {
        for (long start = from; start < to; ) {
            Partition partition = partitions[getDirectoryIndex((int) start)];
            long end = Math.min(to, (start | (0xFFFFFFFFL >>> partition.depth)) + 1);
            int firstSlot = getHomeSlot((int) start, partition.depth);
            int homeSlotCount = getHomeSlot((int) (end - 1), partition.depth) - firstSlot + 1;
            int slot = firstSlot;
            for (int visitedCount = 0; visitedCount < 1 << slotBits; visitedCount++, slot = getNextSlot(slot)) {
                long content = Memory.getWord(partition.address, slot);
                if (content == 0 && visitedCount >= homeSlotCount) {
                    break;
                }
                if (content != 0 && content >>> Integer.SIZE >= start && content >>> Integer.SIZE < end) {
                    consumer.accept(getRow(content));
                }
            }
            start = end;
        }
    }

    public void free() {
        Arrays.stream(partitions).distinct().forEach(this::freePartition);
        partitions = new Partition[0];
        directory = new long[0];
    }

    private long getWindowAddress(int hash, int slotOffset) {
        long entry = directory[getDirectoryIndex(hash)];
        int slot = (getHomeSlot(hash, getDepth(entry)) + slotOffset) & ((1 << slotBits) - 1);
        return getAddress(entry) + (long) slot * Long.BYTES;
    }

    /**
     * Returns a row with this hash in the window, or -1. Subtracting the content of row 0 leaves the row id of a
     * matching slot and at least 2^32 - 1, unsigned, of any other; the sign bit is flipped to compare them as signed
     * numbers.
     */
    private static int searchWindow(long address, int hash) {
        long base = toContent(hash, 0) + Long.MIN_VALUE;
        long first = Math.min(Memory.getWord(address, 0) - base, Memory.getWord(address, 1) - base);
        long second = Math.min(Memory.getWord(address, 2) - base, Memory.getWord(address, 3) - base);
        return (int) Math.min(Math.min(first, second), Long.MIN_VALUE + 0xFFFFFFFFL);
    }

    private int findSlot(Partition partition, int hash, int row) {
        long expected = toContent(hash, row);
        for (int slot = getHomeSlot(hash, partition.depth); ; slot = getNextSlot(slot)) {
            long content = Memory.getWord(partition.address, slot);
            if (content == expected) {
                return slot;
            }
            if (content == 0) {
                throw new IllegalStateException("row=%d is not in the index".formatted(row));
            }
        }
    }

    private void store(long content) {
        Partition partition = partitions[getDirectoryIndex(getHash(content))];
        int slot = getHomeSlot(getHash(content), partition.depth);
        while (Memory.getWord(partition.address, slot) != 0) {
            slot = getNextSlot(slot);
        }
        Memory.putWord(partition.address, slot, content);
        partition.remainingCapacity--;
    }

    private void ensureRoom(int hash) {
        while (partitions[getDirectoryIndex(hash)].remainingCapacity <= 0) {
            grow(hash);
        }
    }

    private void grow(int hash) {
        Partition full = partitions[getDirectoryIndex(hash)];
        int slotCount = 1 << slotBits;
        regions.startRead(full.address, (long) slotCount * Long.BYTES);
        if (slotBits < MAX_SLOT_BITS) {
            slotBits++;
            createPartition(0, 0);
        } else {
            if (full.depth == directoryBits) {
                doubleDirectory();
            }
            int prefix = (int) (Integer.toUnsignedLong(hash) >>> (Integer.SIZE - full.depth));
            createPartition(2 * prefix, full.depth + 1);
            createPartition(2 * prefix + 1, full.depth + 1);
            partitionCount++;
        }
        for (int slot = 0; slot < slotCount; slot++) {
            long content = Memory.getWord(full.address, slot);
            if (content != 0) {
                store(content);
            }
        }
        freePartition(full);
    }

    private void freePartition(Partition partition) {
        if (partition.region == null) {
            allocator.free(partition.address);
        } else {
            regions.freeRegion(partition.region);
        }
    }

    private void doubleDirectory() {
        if (directoryBits == MAX_DEPTH) {
            throw new IllegalStateException("hash index is full at directoryBits=" + directoryBits);
        }
        Partition[] oldPartitions = partitions;
        long[] oldDirectory = directory;
        directoryBits++;
        partitions = new Partition[1 << directoryBits];
        directory = new long[1 << directoryBits];
        Arrays.setAll(partitions, index -> oldPartitions[index / 2]);
        Arrays.setAll(directory, index -> oldDirectory[index / 2]);
    }

    private void createPartition(int prefix, int depth) {
        long sizeBytes = (long) Long.BYTES << slotBits;
        Region region = slotBits == MAX_SLOT_BITS ? regions.reserveRegion(sizeBytes) : null;
        if (region != null) {
            region.commit(sizeBytes);
        }
        long address = region == null ? allocator.allocate(sizeBytes) : region.getAddress();
        Partition partition = new Partition(address, region, depth, getCapacity(prefix));
        int from = prefix << (directoryBits - depth);
        int to = (prefix + 1) << (directoryBits - depth);
        Arrays.fill(partitions, from, to, partition);
        Arrays.fill(directory, from, to, address << DEPTH_BITS | depth);
    }

    /**
     * Small indexes stay sparse, because a collision costs a mispredicted branch. Large partitions fill at the same
     * rate, so their load limits differ, from 55% to 75%; otherwise all of them would split in one step.
     */
    private int getCapacity(int prefix) {
        double loadLimit = slotBits < MAX_SLOT_BITS ? 0.35 : 0.55 + 0.2 * (prefix * 0.618034 % 1);
        return (int) (loadLimit * (1 << slotBits));
    }

    private int getDirectoryIndex(int hash) {
        return (int) (Integer.toUnsignedLong(hash) >>> (Integer.SIZE - directoryBits));
    }

    private int getHomeSlot(int hash, int depth) {
        return (hash << depth >>> (Integer.SIZE - slotBits)) & -WINDOW_SLOT_COUNT;
    }

    private int getNextSlot(int slot) {
        return (slot + 1) & ((1 << slotBits) - 1);
    }

    private static long getAddress(long directoryEntry) {
        return directoryEntry >>> DEPTH_BITS;
    }

    private static int getDepth(long directoryEntry) {
        return (int) (directoryEntry & ((1 << DEPTH_BITS) - 1));
    }

    private static long toContent(int hash, int row) {
        return (long) hash << Integer.SIZE | (row + 1L);
    }

    private static int getHash(long content) {
        return (int) (content >>> Integer.SIZE);
    }

    private static int getRow(long content) {
        return (int) content - 1;
    }
}
