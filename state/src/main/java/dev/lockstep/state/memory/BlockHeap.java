package dev.lockstep.state.memory;

/** Blocks of any size that count towards the budget and spill beyond it. {@link Allocator#close} frees those that are left. */
public final class BlockHeap {
    private final RegionSet regions;
    private final SlabAllocator smallBlocks;
    private final RangeAllocator largeBlocks;

    public BlockHeap(Allocator allocator, MemoryUse use, Residency residency) {
        regions = allocator.createRegionSet(residency);
        smallBlocks = new SlabAllocator(allocator, regions, use);
        largeBlocks = new RangeAllocator(allocator, regions, use, Prefetcher.CACHE_LINE_BYTES);
    }

    /** Returns the address of an uninitialized block, which starts and ends at word boundaries. */
    public long allocate(long sizeBytes) {
        return sizeBytes <= SlabAllocator.MAX_BLOCK_BYTES
                ? smallBlocks.allocate((int) Math.max(1, sizeBytes))
                : largeBlocks.allocate(sizeBytes);
    }

    /** Frees a block, given the size that it was allocated with. */
    public void free(long address, long sizeBytes) {
        if (sizeBytes <= SlabAllocator.MAX_BLOCK_BYTES) {
            smallBlocks.free(address);
        } else {
            largeBlocks.free(address, sizeBytes);
        }
    }

    /** Returns the bytes that the budget counts and that later blocks can take, in part only those of one size. */
    long getFreeBytes() {
        return smallBlocks.getFreeBytes() + largeBlocks.getFreeBytes();
    }

    void freeAll() {
        smallBlocks.freeAll();
        largeBlocks.freeAll();
    }

    /** Copies bytes into a new block, and returns its address. */
    public long storeBytes(byte[] bytes, int offset, int length) {
        long address = allocate(length);
        Memory.putBytes(address, bytes, offset, length);
        return address;
    }

    /** Copies a part of a block, with the reads of its spilled pages overlapped. */
    public void readBytes(long address, byte[] target, int offset, int length) {
        if (length > 2 * Libc.PAGE_BYTES) {
            startRead(address, length);
        }
        Memory.getBytes(address, target, offset, length);
    }

    /** Returns a copy of a part of a block. */
    public byte[] readBytes(long address, int length) {
        byte[] bytes = new byte[length];
        readBytes(address, bytes, 0, length);
        return bytes;
    }

    /** Starts reading a part of a block if it is spilled. */
    public void startRead(long address, long sizeBytes) {
        regions.startRead(address, sizeBytes);
    }

    /** See {@link RegionSet#recordAccesses}. */
    public void recordAccesses(int count) {
        regions.recordAccesses(count);
    }
}
