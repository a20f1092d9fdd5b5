package dev.lockstep.state.memory;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The account of one worker's state, shared by its shards. The least used pages of native memory beyond its limit are backed by a file.
 * Small tables and the caches of spilled pages and rows count towards the limit but never spill. Thread-safe.
 */
public final class MemoryBudget implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(MemoryBudget.class);

    /** Cold data may take one part in this many of the limit, so that history never displaces keyed rows. */
    private static final int COLD_DIVISOR = 16;

    /** Cached rows are evicted down to one part in this many of the limit. */
    private static final int CACHE_TARGET_DIVISOR = 6;

    /** Within a step, cached rows may grow to one part in this many. */
    private static final int CACHE_LIMIT_DIVISOR = 5;

    /** The index of a cached row on the heap, which is about as large as a narrow row. */
    private static final int CACHE_INDEX_BYTES = 16;

    /** The frames of spilled pages may take one part in this many. */
    private static final int FRAME_DIVISOR = 8;

    private static final int HEADROOM_DIVISOR = 20;

    /** Operators may hold this share of the Java heap. */
    private static final double HEAP_SHARE = 0.4;

    /** The default spill limit leaves one part in this many of the disk's space unused, for the writes in flight. */
    private static final int DISK_RESERVE_DIVISOR = 10;

    private final long limitBytes;
    private final long spillLimitBytes;
    private final List<SpillFile> spillFiles;
    private final AtomicInteger assignedFileCount = new AtomicInteger();
    private final AtomicInteger storeCount = new AtomicInteger();
    private final HeapBudget heap;
    private final AtomicLong residentBytes = new AtomicLong();
    private final AtomicLong residentColdBytes = new AtomicLong();
    private final AtomicBoolean hasSpillFailed = new AtomicBoolean();
    private final AtomicLongArray bytesByUse = new AtomicLongArray(MemoryUse.values().length);
    private final AtomicLong frameBytes = new AtomicLong();
    private final AtomicLong cacheBytes = new AtomicLong();
    private final AtomicLong cacheRowCount = new AtomicLong();
    private final AtomicLong spilledBytes = new AtomicLong();
    private final AtomicLong reusableBytes = new AtomicLong();
    private final AtomicLong temporaryBytes = new AtomicLong();

    private MemoryBudget(long limitBytes, long heapLimitBytes, long spillLimitBytes, List<SpillFile> spillFiles) {
        this.heap = new HeapBudget(heapLimitBytes);
        this.spillLimitBytes = spillLimitBytes;
        this.limitBytes = limitBytes;
        this.spillFiles = spillFiles;
    }

    /** Returns a budget that keeps everything in memory and needs no {@link #close}. */
    public static MemoryBudget createUnlimited() {
        return new MemoryBudget(Long.MAX_VALUE, Long.MAX_VALUE, 0, List.of());
    }

    /** Returns a budget that spills to temporary files in {@code spillDirectory} beyond {@code limitBytes}. */
    public static MemoryBudget create(long limitBytes, Path spillDirectory) {
        return create(limitBytes, getDefaultHeapLimitBytes(), Long.MAX_VALUE, spillDirectory);
    }

    /** Returns a budget with a limit for its {@link #getHeap} and for {@link #getSpillLimitBytes}. */
    public static MemoryBudget create(long limitBytes, long heapLimitBytes, long spillLimitBytes, Path spillDirectory) {
        List<SpillFile> spillFiles = Stream.generate(() -> new SpillFile(spillDirectory))
                .limit(Runtime.getRuntime().availableProcessors())
                .toList();
        return new MemoryBudget(limitBytes, heapLimitBytes, spillLimitBytes, spillFiles);
    }

    public static long getDefaultHeapLimitBytes() {
        return (long) (HEAP_SHARE * Runtime.getRuntime().maxMemory());
    }

    /** Returns the number of open state stores under this budget. Each shard has one. */
    public int getStoreCount() {
        return storeCount.get();
    }

    public void addStoreCount(int delta) {
        storeCount.addAndGet(delta);
    }

    public HeapBudget getHeap() {
        return heap;
    }

    /** Returns the bytes of state that are held in memory, page cache aside. */
    public long getResidentBytes() {
        return residentBytes.get();
    }

    /** Returns the bytes of state in memory or spilled, without {@link #getReusableBytes} and what the running steps will free, which later writes can use. */
    public long getStateBytes() {
        return Math.max(0, getResidentBytes() + getSpilledBytes() - getReusableBytes() - temporaryBytes.get());
    }

    /** Returns the bytes that removed rows have left to the later rows of their tables, and freed values to later values, as of about a second ago. */
    public long getReusableBytes() {
        return reusableBytes.get();
    }

    /** Returns the bytes of one use, in memory or spilled. */
    public long getUsedBytes(MemoryUse use) {
        return bytesByUse.get(use.ordinal());
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    /**
     * Returns the spilled bytes from which growing writes are refused: the configured limit, or what the disk has room for.
     * Writes that have been acknowledged spill beyond it.
     */
    public long getSpillLimitBytes() {
        long diskBytes = getSpilledBytes() + getFreeDiskBytes();
        return Math.min(spillLimitBytes, diskBytes - diskBytes / DISK_RESERVE_DIVISOR);
    }

    /** Returns whether the state exceeds the memory limit and the spill limit together. */
    public boolean isExhausted() {
        long excessBytes = getStateBytes() - limitBytes;
        return excessBytes > 0 && excessBytes > getSpillLimitBytes();
    }

    private long getFreeDiskBytes() {
        return spillFiles.isEmpty() ? 0 : spillFiles.getFirst().getUsableBytes();
    }

    /** Returns the part of {@link #getResidentBytes} that caches spilled rows. */
    public long getCacheBytes() {
        return cacheBytes.get();
    }

    /** Returns the bytes of state that are backed by the spill file. */
    public long getSpilledBytes() {
        return spilledBytes.get();
    }

    void addUsedBytes(MemoryUse use, long deltaBytes) {
        bytesByUse.addAndGet(use.ordinal(), deltaBytes);
    }

    void addReusableBytes(long deltaBytes) {
        reusableBytes.addAndGet(deltaBytes);
    }

    void addTemporaryBytes(long deltaBytes) {
        temporaryBytes.addAndGet(deltaBytes);
    }

    void addFrameBytes(long deltaBytes) {
        frameBytes.addAndGet(deltaBytes);
        residentBytes.addAndGet(deltaBytes);
    }

    boolean hasFrameRoom() {
        return frameBytes.get() < limitBytes / FRAME_DIVISOR;
    }

    void addSpilledBytes(long deltaBytes) {
        spilledBytes.addAndGet(deltaBytes);
    }

    /** Returns the file for one more shard. Shards get different files, because the kernel serializes the writes to one. */
    SpillFile assignSpillFile() {
        return spillFiles.get(Math.floorMod(assignedFileCount.getAndIncrement(), spillFiles.size()));
    }

    void addCacheUsage(long deltaBytes, long deltaRowCount) {
        cacheBytes.addAndGet(deltaBytes);
        cacheRowCount.addAndGet(deltaRowCount);
    }

    boolean hasCacheRoom() {
        return !exceedsCacheShare(CACHE_LIMIT_DIVISOR);
    }

    boolean needsCacheEviction() {
        return exceedsCacheShare(CACHE_TARGET_DIVISOR);
    }

    /** Returns whether the cached rows take more than one part in {@code divisor} of the limit, or their indexes of the heap's. */
    private boolean exceedsCacheShare(int divisor) {
        return cacheBytes.get() > limitBytes / divisor
                || cacheRowCount.get() * CACHE_INDEX_BYTES > heap.getLimitBytes() / divisor;
    }

    void addResidentBytes(long deltaBytes) {
        residentBytes.addAndGet(deltaBytes);
    }

    /** Returns whether more is free than the caches fluctuate by, so that a page that is loaded back can stay. */
    boolean hasHeadroom() {
        return residentBytes.get() + Libc.HUGE_PAGE_BYTES < limitBytes - limitBytes / HEADROOM_DIVISOR;
    }

    boolean hasRoom(long sizeBytes) {
        return sizeBytes <= limitBytes - residentBytes.get();
    }

    /** Returns whether one more huge page may stay in memory. */
    boolean hasRoom(Residency residency) {
        return hasRoom(Libc.HUGE_PAGE_BYTES)
                && (residency != Residency.COLD || residentColdBytes.get() < limitBytes / COLD_DIVISOR);
    }

    /**
     * Returns the offset of a new extent of {@code file}. If the disk is full it returns -1 and the budget is exceeded,
     * because a step cannot be refused and a restart would meet the same disk.
     */
    long tryAllocateExtent(SpillFile file) {
        long offset = file.tryAllocateExtent();
        if (offset >= 0) {
            addSpilledBytes(Libc.HUGE_PAGE_BYTES);
            hasSpillFailed.set(false);
        } else if (!hasSpillFailed.getAndSet(true)) {
            LOGGER.warn(
                    "Exceeding the memory budget of limitBytes={}: the spill file cannot grow, with freeDiskBytes={}",
                    limitBytes,
                    getFreeDiskBytes());
        }
        return offset;
    }

    /** Returns whether so much has spilled that a page cache of the budget's size would mostly miss. */
    boolean prefersDirectReads() {
        return spilledBytes.get() / 2 > limitBytes;
    }

    void addResidentPages(int pageCount, Residency residency) {
        residentBytes.addAndGet(pageCount * Libc.HUGE_PAGE_BYTES);
        if (residency == Residency.COLD) {
            residentColdBytes.addAndGet(pageCount * Libc.HUGE_PAGE_BYTES);
        }
    }

    @Override
    public void close() {
        spillFiles.forEach(SpillFile::close);
    }
}
