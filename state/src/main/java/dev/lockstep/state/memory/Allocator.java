package dev.lockstep.state.memory;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;

/**
 * Owns one shard's native memory, so that {@link #close} frees all of it. An allocation of exactly one huge page is
 * mapped as one, and any other comes from the C heap. Single-threaded.
 */
public final class Allocator implements AutoCloseable {
    public static final long HUGE_PAGE_BYTES = Libc.HUGE_PAGE_BYTES;

    /** The size of the recycled blocks that undo logs are made of. */
    public static final int BLOCK_BYTES = 64 << 10;

    private static final int MAX_SPARE_BLOCK_COUNT = 512;

    private final MemoryBudget budget;
    private final Long2LongMap sizeByAddress = new Long2LongOpenHashMap();
    private final PagePlacement placement;
    private final LongLinkedOpenHashSet freeBlocks = new LongLinkedOpenHashSet();
    private final Long2IntOpenHashMap usedBlockCountByPage = new Long2IntOpenHashMap();

    private long cacheBytes;

    public Allocator(MemoryBudget budget) {
        this.budget = budget;
        this.placement = new PagePlacement(budget);
    }

    /** Returns zeroed memory that does not spill. */
    public long allocate(long sizeBytes) {
        long address = isMapped(sizeBytes) ? HugePagePool.takePage() : Libc.allocateZeroed(sizeBytes);
        sizeByAddress.put(address, sizeBytes);
        budget.addResidentBytes(sizeBytes);
        return address;
    }

    public void free(long address) {
        long sizeBytes = sizeByAddress.remove(address);
        if (sizeBytes == 0) {
            throw new IllegalArgumentException("address=%#x is not allocated".formatted(address));
        }
        release(address, sizeBytes);
    }

    /** Returns {@link #BLOCK_BYTES} of uninitialized memory. */
    public long allocateBlock() {
        if (freeBlocks.isEmpty()) {
            placement.makeRoom();
            long page = allocate(HUGE_PAGE_BYTES);
            budget.addUndoBytes(HUGE_PAGE_BYTES);
            for (long offset = 0; offset < HUGE_PAGE_BYTES; offset += BLOCK_BYTES) {
                freeBlocks.add(page + offset);
            }
        }
        long address = freeBlocks.removeFirstLong();
        usedBlockCountByPage.addTo(address & -HUGE_PAGE_BYTES, 1);
        return address;
    }

    /** Frees a block, and its page too once that is unused, so that a burst of changes does not keep its memory. */
    public void freeBlock(long address) {
        long page = address & -HUGE_PAGE_BYTES;
        freeBlocks.add(address);
        if (usedBlockCountByPage.addTo(page, -1) == 1 && freeBlocks.size() > MAX_SPARE_BLOCK_COUNT) {
            for (long offset = 0; offset < HUGE_PAGE_BYTES; offset += BLOCK_BYTES) {
                freeBlocks.remove(page + offset);
            }
            usedBlockCountByPage.remove(page);
            budget.addUndoBytes(-HUGE_PAGE_BYTES);
            free(page);
        }
    }

    public RegionSet createRegionSet(Residency residency) {
        return new RegionSet(placement, residency);
    }

    /** Returns whether {@code sizeBytes} more fit the budget. */
    public boolean hasRoom(long sizeBytes) {
        return budget.hasRoom(sizeBytes);
    }

    /** Returns whether the caches of spilled rows may grow. */
    public boolean hasCacheRoom() {
        return budget.hasCacheRoom();
    }

    /** Returns memory for cached rows. */
    public long allocateCacheBlock(long sizeBytes) {
        placement.makeRoom();
        addCacheBytes(sizeBytes);
        return allocate(sizeBytes);
    }

    public void freeCacheBlock(long address) {
        addCacheBytes(-sizeByAddress.get(address));
        free(address);
    }

    /** Queues an action that frees cache blocks. {@link #rebalance} runs the oldest ones while the caches are too large. */
    public void addCacheEviction(Runnable eviction) {
        placement.addCacheEviction(eviction);
    }

    /**
     * Evicts cached rows, which changes their addresses, and moves a few much-used pages back from the spill file. Call it
     * between steps.
     */
    public void rebalance() {
        placement.rebalance();
    }

    @Override
    public void close() {
        sizeByAddress.long2LongEntrySet().forEach(entry -> release(entry.getLongKey(), entry.getLongValue()));
        sizeByAddress.clear();
        placement.freeAll();
        addCacheBytes(-cacheBytes);
        freeBlocks.clear();
        budget.addUndoBytes(-usedBlockCountByPage.size() * HUGE_PAGE_BYTES);
        usedBlockCountByPage.clear();
    }

    private void addCacheBytes(long deltaBytes) {
        cacheBytes += deltaBytes;
        budget.addCacheBytes(deltaBytes);
    }

    private void release(long address, long sizeBytes) {
        if (isMapped(sizeBytes)) {
            AddressSpace.freeRange(address, sizeBytes, false);
        } else {
            Libc.free(address);
        }
        budget.addResidentBytes(-sizeBytes);
    }

    private static boolean isMapped(long sizeBytes) {
        return sizeBytes == HUGE_PAGE_BYTES;
    }
}
