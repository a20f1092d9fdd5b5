package dev.lockstep.state.memory;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Allocates small blocks from slabs that each hold one size class, and frees a slab with its last block. A class wastes less than
 * an eighth of a block, or 8 bytes.
 */
final class SlabAllocator {
    static final int MAX_BLOCK_BYTES = 2048;

    private static final int SLAB_BYTES = 32 << 10;
    private static final int CLASSES_PER_DOUBLING = 8;

    private final RangeAllocator ranges;
    private final Long2ObjectMap<Slab> slabByAddress = new Long2ObjectOpenHashMap<>();

    /** By block size in words, the head of the list of slabs that have a free block. */
    private final @Nullable Slab[] openSlabs = new Slab[MAX_BLOCK_BYTES / Long.BYTES + 1];

    private long freeBlockBytes;

    private static final class Slab {
        final long address;
        final int blockBytes;
        final int capacity;
        final long[] usedBits;
        int usedCount;

        /** The words of {@link #usedBits} below this index have no free block. */
        int firstOpenWord;

        @Nullable
        Slab previous;

        @Nullable
        Slab next;

        Slab(long address, int blockBytes) {
            this.address = address;
            this.blockBytes = blockBytes;
            this.capacity = SLAB_BYTES / blockBytes;
            this.usedBits = new long[Math.ceilDiv(capacity, Long.SIZE)];
        }

        long takeBlock() {
            while (usedBits[firstOpenWord] == -1) {
                firstOpenWord++;
            }
            int bit = Long.numberOfTrailingZeros(~usedBits[firstOpenWord]);
            usedBits[firstOpenWord] |= 1L << bit;
            usedCount++;
            return address + ((long) firstOpenWord * Long.SIZE + bit) * blockBytes;
        }

        void returnBlock(long blockAddress) {
            int index = (int) (blockAddress - address) / blockBytes;
            usedBits[index / Long.SIZE] &= ~(1L << index);
            firstOpenWord = Math.min(firstOpenWord, index / Long.SIZE);
            usedCount--;
        }
    }

    SlabAllocator(Allocator allocator, RegionSet regions, MemoryUse use) {
        ranges = new RangeAllocator(allocator, regions, use, SLAB_BYTES);
    }

    /** Returns the address of an uninitialized block of at least one byte. */
    long allocate(int sizeBytes) {
        int granularity = Math.max(Long.BYTES, Integer.highestOneBit(sizeBytes) / CLASSES_PER_DOUBLING);
        int blockBytes = (sizeBytes + granularity - 1) & -granularity;
        Slab slab = openSlabs[blockBytes / Long.BYTES];
        if (slab == null) {
            slab = new Slab(ranges.allocate(SLAB_BYTES), blockBytes);
            slabByAddress.put(slab.address, slab);
            freeBlockBytes += (long) slab.capacity * blockBytes;
            linkSlab(slab);
        }
        long address = slab.takeBlock();
        freeBlockBytes -= blockBytes;
        if (slab.usedCount == slab.capacity) {
            unlinkSlab(slab);
        }
        return address;
    }

    void free(long address) {
        Slab slab = slabByAddress.get(address & -SLAB_BYTES);
        if (slab.usedCount == slab.capacity) {
            linkSlab(slab);
        }
        slab.returnBlock(address);
        freeBlockBytes += slab.blockBytes;
        if (slab.usedCount == 0) {
            unlinkSlab(slab);
            slabByAddress.remove(slab.address);
            freeBlockBytes -= (long) slab.capacity * slab.blockBytes;
            ranges.free(slab.address, SLAB_BYTES);
        }
    }

    /** Returns the size of the free blocks and slabs in pages that are partly used. */
    long getFreeBytes() {
        return freeBlockBytes + ranges.getFreeBytes();
    }

    void freeAll() {
        ranges.freeAll();
        slabByAddress.clear();
        Arrays.fill(openSlabs, null);
        freeBlockBytes = 0;
    }

    private void linkSlab(Slab slab) {
        Slab head = openSlabs[slab.blockBytes / Long.BYTES];
        slab.previous = null;
        slab.next = head;
        if (head != null) {
            head.previous = slab;
        }
        openSlabs[slab.blockBytes / Long.BYTES] = slab;
    }

    private void unlinkSlab(Slab slab) {
        if (slab.previous == null) {
            openSlabs[slab.blockBytes / Long.BYTES] = slab.next;
        } else {
            slab.previous.next = slab.next;
        }
        if (slab.next != null) {
            slab.next.previous = slab.previous;
        }
    }
}
