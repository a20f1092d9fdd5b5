package dev.lockstep.state.memory;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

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
    private final Set<Region> regions = new HashSet<>();
    private final SequencedSet<Region> displaceableRegions = new LinkedHashSet<>();
    private final LongLinkedOpenHashSet freeBlocks = new LongLinkedOpenHashSet();
    private final Long2IntOpenHashMap usedBlockCountByPage = new Long2IntOpenHashMap();

    public Allocator(MemoryBudget budget) {
        this.budget = budget;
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
            makeRoom();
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

    public Region reserveRegion(long capacityBytes, Residency residency) {
        Region region = new Region(this, budget, capacityBytes, residency);
        regions.add(region);
        if (residency == Residency.WARM) {
            displaceableRegions.add(region);
        }
        return region;
    }

    public void freeRegion(Region region) {
        if (regions.remove(region)) {
            displaceableRegions.remove(region);
            region.unmap();
        }
    }

    /** Returns whether any memory under the same budget is in the spill file. */
    public boolean hasSpilled() {
        return budget.getSpilledBytes() > 0;
    }

    /** Returns whether the budget has room for a hot page, after spilling a warm one if need be. */
    boolean makeRoom() {
        if (budget.hasRoom(Residency.HOT)) {
            return true;
        }
        while (!displaceableRegions.isEmpty() && !displaceableRegions.getFirst().trySpillPage()) {
            displaceableRegions.removeFirst();
        }
        return !displaceableRegions.isEmpty();
    }

    @Override
    public void close() {
        sizeByAddress.long2LongEntrySet().forEach(entry -> release(entry.getLongKey(), entry.getLongValue()));
        sizeByAddress.clear();
        regions.forEach(Region::unmap);
        regions.clear();
        displaceableRegions.clear();
        freeBlocks.clear();
        budget.addUndoBytes(-usedBlockCountByPage.size() * HUGE_PAGE_BYTES);
        usedBlockCountByPage.clear();
    }

    private void release(long address, long sizeBytes) {
        if (isMapped(sizeBytes)) {
            Libc.unmap(address, sizeBytes);
        } else {
            Libc.free(address);
        }
        budget.addResidentBytes(-sizeBytes);
    }

    private static boolean isMapped(long sizeBytes) {
        return sizeBytes == HUGE_PAGE_BYTES;
    }
}
