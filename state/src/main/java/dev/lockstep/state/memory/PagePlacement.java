package dev.lockstep.state.memory;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of one shard's pages are in memory when the budget is short: those of the {@link RegionSet}s with the most
 * recent accesses per page. It affects only speed, never a result.
 */
final class PagePlacement {
    /** A page displaces only one with less than this fraction of its value, which prevents thrashing. */
    private static final double DISPLACEMENT_RATIO = 0.5;

    private static final long ACCESS_COUNT_PER_HALVING = 1 << 22;
    private static final int MIN_LOAD_LIMIT = 2;

    /** Exchanging two huge pages takes as long as about 200 single reads, so it adds at most a third to their time. */
    private static final int READS_PER_LOAD = 600;

    private static final Comparator<RegionSet> BY_PAGE_VALUE = Comparator.comparingDouble(RegionSet::getPageValue);

    private final MemoryBudget budget;
    private final LongConsumer sizeListener;
    private final Set<RegionSet> sets = new LinkedHashSet<>();
    private final Queue<Runnable> cacheEvictions = new ArrayDeque<>();
    private final ReadBatch readBatch = new ReadBatch();
    private final FramePool frames;
    private Runnable growthListener = () -> {};
    private int extentCount;
    private long prefaultCount;
    private long readCount;
    private boolean hasTriedReader;
    private @Nullable DirectReader reader;
    private @Nullable SpillFile spillFile;

    PagePlacement(MemoryBudget budget, LongConsumer sizeListener) {
        this.sizeListener = sizeListener;
        this.budget = budget;
        this.frames = new FramePool(budget, sizeListener);
    }

    /** Counts the pages that a set has gained. {@link #trySpillPage} has already charged the spilled ones to the budget. */
    void addPages(int residentCount, int spilledCount, Residency residency) {
        sizeListener.accept((residentCount + spilledCount) * Libc.HUGE_PAGE_BYTES);
        budget.addResidentPages(residentCount, residency);
    }

    MemoryBudget getBudget() {
        return budget;
    }

    ReadBatch getReadBatch() {
        return readBatch;
    }

    /** Shards that restore side by side number their pages alike, so each gets its first pages first. */
    void submitPrefault(Runnable action) {
        Prefaulter.submit(++prefaultCount, action);
    }

    /** Returns the reader for rows that miss the cache, or null if they are read through the page cache. */
    @Nullable
    DirectReader findDirectReader() {
        if (!budget.prefersDirectReads()) {
            return null;
        }
        if (!hasTriedReader) {
            hasTriedReader = true;
            reader = getSpillFile().tryCreateReader();
        }
        return reader;
    }

    /** Counts ranges that had to be read from the disk, which speeds up the next {@link #rebalance}. */
    void recordReads(int count) {
        readCount += count;
    }

    void addSet(RegionSet set) {
        sets.add(set);
    }

    void removeSet(RegionSet set) {
        sets.remove(set);
    }

    void addCacheEviction(Runnable eviction) {
        cacheEvictions.add(eviction);
    }

    void setGrowthListener(Runnable listener) {
        growthListener = listener;
    }

    /** Returns whether another page of {@code set} may be in memory, after spilling a less valuable one if need be. */
    boolean tryReservePage(RegionSet set) {
        growthListener.run();
        return budget.hasRoom(set.getResidency()) || tryDisplaceFor(set);
    }

    /** Spills a page, if the budget is exhausted, in favor of memory that cannot spill. */
    void spillIfExhausted() {
        if (!budget.hasRoom(Residency.HOT)) {
            trySpillBelow(Double.POSITIVE_INFINITY);
        }
    }

    /** Moves the huge page at {@code address} to the spill file, and returns its extent, or null if the disk is full. */
    @Nullable
    SpillExtent trySpillPage(long address, Residency residency, boolean hasContent) {
        long fileOffset = budget.tryAllocateExtent(getSpillFile());
        if (fileOffset < 0) {
            return null;
        }
        SpillExtent extent = new SpillExtent(getSpillFile(), frames, fileOffset, residency);
        extentCount++;
        try {
            if (hasContent) {
                extent.writeAll(address);
            }
        } catch (CorruptStateException writeFailure) {
            freeExtent(extent);
            return null;
        }
        if (residency != Residency.COLD) {
            Memory.enableWordTranslation();
        }
        getSpillFile().mapExtent(address, fileOffset);
        PageTable.setExtent(address, extent);
        return extent;
    }

    /** Frees an extent whose page has been unmapped. */
    void freeExtent(SpillExtent extent) {
        extent.free();
        budget.addSpilledBytes(-Libc.HUGE_PAGE_BYTES);
        if (--extentCount == 0) {
            frames.freeSlabs();
        }
    }

    /** See {@link Allocator#rebalance}. */
    void rebalance() {
        long accessCount = 0;
        for (RegionSet set : sets) {
            accessCount += set.getAccessCount();
        }
        if (accessCount > ACCESS_COUNT_PER_HALVING) {
            sets.forEach(RegionSet::halveAccessCount);
        }
        // This evicts about as much as the last step admitted.
        while (budget.needsCacheEviction() && !cacheEvictions.isEmpty()) {
            cacheEvictions.remove().run();
        }
        // Frames and small allocations displace nothing at the time that they are made.
        boolean canSpill = true;
        while (canSpill && !budget.hasRoom(0)) {
            canSpill = trySpillBelow(Double.POSITIVE_INFINITY);
        }
        long loadLimit = MIN_LOAD_LIMIT + readCount / READS_PER_LOAD;
        readCount = 0;
        while (loadLimit > 0 && budget.getSpilledBytes() > 0 && tryLoadPage()) {
            loadLimit--;
        }
    }

    void freeAll() {
        List.copyOf(sets).forEach(RegionSet::freeRegions);
        cacheEvictions.clear();
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }

    SpillFile getSpillFile() {
        if (spillFile == null) {
            spillFile = budget.assignSpillFile();
        }
        return spillFile;
    }

    private boolean tryLoadPage() {
        Optional<RegionSet> candidate = sets.stream()
                .filter(set -> set.hasSpilled() && set.getResidency() != Residency.COLD && set.getAccessCount() > 0)
                .max(BY_PAGE_VALUE)
                .filter(set -> budget.hasHeadroom() || tryDisplaceFor(set));
        candidate.ifPresent(RegionSet::loadPage);
        return candidate.isPresent();
    }

    private boolean tryDisplaceFor(RegionSet set) {
        return trySpillBelow(DISPLACEMENT_RATIO * set.getPageValue());
    }

    private boolean trySpillBelow(double pageValue) {
        return sets.stream()
                .filter(set -> set.hasResidentPage() && set.getPageValue() < pageValue)
                .min(BY_PAGE_VALUE)
                .map(RegionSet::trySpillPage)
                .orElse(false);
    }
}
