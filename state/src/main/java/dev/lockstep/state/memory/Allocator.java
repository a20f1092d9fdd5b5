package dev.lockstep.state.memory;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * Owns one shard's native memory, so that {@link #close} frees all of it. An allocation of exactly one huge page is
 * mapped as one, and any other comes from the C heap. Single-threaded.
 */
public final class Allocator implements AutoCloseable {
    public static final long HUGE_PAGE_BYTES = Libc.HUGE_PAGE_BYTES;

    private final MemoryBudget budget;
    private final boolean isTemporary;
    private final Long2LongMap sizeByAddress = new Long2LongOpenHashMap();
    private final PagePlacement placement;
    private final long[] bytesByUse = new long[MemoryUse.values().length];

    private HeapBudget heap;
    private long cacheBytes;
    private long cacheRowCount;
    private long bucketBytes;
    private long heapBytes;
    private long reservedHeapBytes;
    private long reusableBytes;

    /** In memory or spilled. */
    private long allocatedBytes;

    private long temporaryBytes;
    private long inputBytes;
    private long allocatedBytesBeforeInput;

    public Allocator(MemoryBudget budget) {
        this(budget, false);
    }

    private Allocator(MemoryBudget budget, boolean isTemporary) {
        this.isTemporary = isTemporary;
        this.budget = budget;
        this.heap = budget.getHeap();
        this.placement = new PagePlacement(budget, this::addAllocatedBytes);
    }

    /**
     * Returns an allocator that the caller closes before any later write is applied. It shares the budget's memory and spill files, but
     * is not part of {@link MemoryBudget#getStateBytes}, by which those writes are admitted.
     */
    public static Allocator createTemporary(MemoryBudget budget) {
        return new Allocator(budget, true);
    }

    /** Returns zeroed memory that does not spill. */
    public long allocate(long sizeBytes) {
        return allocate(sizeBytes, Prefetcher.CACHE_LINE_BYTES);
    }

    long allocate(long sizeBytes, long alignment) {
        long address = isMapped(sizeBytes) ? HugePagePool.takePage() : Libc.allocateZeroed(sizeBytes, alignment);
        sizeByAddress.put(address, sizeBytes);
        AddressChecker.setSize(address, sizeBytes);
        addAllocatedBytes(sizeBytes);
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

    void addUsedBytes(MemoryUse use, long deltaBytes) {
        bytesByUse[use.ordinal()] += deltaBytes;
        budget.addUsedBytes(use, deltaBytes);
    }

    /** Records what the shard's operators hold on the Java heap. */
    public void setHeapBytes(long sizeBytes) {
        heap.updateShard(heapBytes, sizeBytes);
        heapBytes = sizeBytes;
    }

    /** Changes the shard's part of {@link HeapBudget#getReservedBytes}. */
    public void addReservedHeapBytes(long deltaBytes) {
        reservedHeapBytes += deltaBytes;
        heap.addReservedBytes(deltaBytes);
    }

    /** Returns the budget that {@link #setHeapBytes} charges. */
    public HeapBudget getHeap() {
        return heap;
    }

    /** Charges {@code account}, which the budget's heap has opened, instead of that. */
    public void setHeapAccount(HeapBudget account) {
        heap.updateShard(heapBytes, 0);
        heap.addReservedBytes(-reservedHeapBytes);
        heap = account;
        heap.addReservedBytes(reservedHeapBytes);
        heap.updateShard(0, heapBytes);
    }

    /** Changes the shard's part of {@link HeapBudget#getBucketBytes}. */
    public void addBucketBytes(long deltaBytes) {
        bucketBytes += deltaBytes;
        budget.getHeap().addBucketBytes(deltaBytes);
    }

    /** Records the shard's part of {@link MemoryBudget#getReusableBytes}. */
    public void setReusableBytes(long sizeBytes) {
        budget.addReusableBytes(sizeBytes - reusableBytes);
        reusableBytes = sizeBytes;
    }

    /**
     * Announces an allocation for a step's input. Until {@link #clearInputBytes}, the larger of the input and the step's other growth
     * counts in {@link MemoryBudget#getStateBytes}, and not their sum, because the rows replace the input.
     */
    public void addInputBytes(long sizeBytes) {
        if (inputBytes == 0) {
            allocatedBytesBeforeInput = allocatedBytes;
        }
        inputBytes += sizeBytes;
    }

    /** Must follow the release of the step's input. */
    public void clearInputBytes() {
        inputBytes = 0;
        addAllocatedBytes(0);
    }

    /** Runs {@code listener} before each huge page that a region commits. It must not access the state. */
    public void setGrowthListener(Runnable listener) {
        placement.setGrowthListener(listener);
    }

    SpillFile getSpillFile() {
        return placement.getSpillFile();
    }

    public MemoryBudget getBudget() {
        return budget;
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

    /** Returns memory for {@code rowCount} cached rows. */
    public long allocateCacheBlock(long sizeBytes, int rowCount) {
        placement.spillIfExhausted();
        addCacheUsage(sizeBytes, rowCount);
        return allocate(sizeBytes);
    }

    public void freeCacheBlock(long address, int rowCount) {
        addCacheUsage(-sizeByAddress.get(address), -rowCount);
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
        addCacheUsage(-cacheBytes, -cacheRowCount);
        addBucketBytes(-bucketBytes);
        setHeapBytes(0);
        addReservedHeapBytes(-reservedHeapBytes);
        setReusableBytes(0);
        for (MemoryUse use : MemoryUse.values()) {
            addUsedBytes(use, -bytesByUse[use.ordinal()]);
        }
    }

    private void addAllocatedBytes(long deltaBytes) {
        allocatedBytes += deltaBytes;
        long newTemporaryBytes = isTemporary
                ? allocatedBytes
                : Math.clamp(allocatedBytes - allocatedBytesBeforeInput - inputBytes, 0, inputBytes);
        if (newTemporaryBytes != temporaryBytes) {
            budget.addTemporaryBytes(newTemporaryBytes - temporaryBytes);
            temporaryBytes = newTemporaryBytes;
        }
    }

    private void addCacheUsage(long deltaBytes, long deltaRowCount) {
        cacheBytes += deltaBytes;
        cacheRowCount += deltaRowCount;
        budget.addCacheUsage(deltaBytes, deltaRowCount);
    }

    private void release(long address, long sizeBytes) {
        if (isMapped(sizeBytes)) {
            AddressChecker.setSize(address, 0);
            AddressSpace.freeRange(address, sizeBytes, false);
        } else {
            Libc.free(address);
        }
        budget.addResidentBytes(-sizeBytes);
        addAllocatedBytes(-sizeBytes);
    }

    private static boolean isMapped(long sizeBytes) {
        return sizeBytes == HUGE_PAGE_BYTES;
    }
}
