package dev.lockstep.state.memory;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Allocates ranges by best fit from huge pages that can spill, and frees a page when its last range is freed. The first
 * megabyte comes from the C heap, so that a small shard takes no huge page. A range above a huge page has a region of its own.
 * The bookkeeping is on the Java heap, so allocating and freeing never read a spilled page.
 */
public final class RangeAllocator {
    private static final long MAX_SMALL_BYTES = 1 << 20;
    private static final long PAGE_BYTES = Allocator.HUGE_PAGE_BYTES;

    /** One empty page is kept for this many used ones, so that a steady turnover faults no new pages in. */
    private static final int USED_PAGES_PER_SPARE = 8;

    private static final int MAX_SPARE_COUNT = 16;

    private final Allocator allocator;
    private final RegionSet regions;
    private final MemoryUse use;
    private final int alignment;
    private final Long2ObjectMap<Region> regionByAddress = new Long2ObjectOpenHashMap<>();
    private final Deque<Region> spareRegions = new ArrayDeque<>();
    private final NavigableSet<FreeRange> freeRanges = new TreeSet<>();
    private final Long2LongMap freeSizeByStart = new Long2LongOpenHashMap();
    private final Long2LongMap freeSizeByEnd = new Long2LongOpenHashMap();
    private final LongSet smallAddresses = new LongOpenHashSet();
    private long smallBytes;
    private long freeBytes;

    private record FreeRange(long sizeBytes, long address) implements Comparable<FreeRange> {
        @Override
        public int compareTo(FreeRange other) {
            return sizeBytes == other.sizeBytes
                    ? Long.compare(address, other.address)
                    : Long.compare(sizeBytes, other.sizeBytes);
        }
    }

    /** @param alignment a power of two, to which addresses and sizes are rounded */
    public RangeAllocator(Allocator allocator, RegionSet regions, MemoryUse use, int alignment) {
        this.allocator = allocator;
        this.regions = regions;
        this.use = use;
        this.alignment = alignment;
    }

    /** Returns the address of an uninitialized range. */
    public long allocate(long requestedBytes) {
        long sizeBytes = align(requestedBytes);
        if (smallBytes + sizeBytes <= MAX_SMALL_BYTES) {
            addSmallBytes(sizeBytes);
            long address = allocator.allocate(sizeBytes, alignment);
            smallAddresses.add(address);
            return address;
        }
        if (sizeBytes > PAGE_BYTES) {
            return addRegion(sizeBytes);
        }
        FreeRange range = freeRanges.ceiling(new FreeRange(sizeBytes, 0));
        if (range == null) {
            range = new FreeRange(PAGE_BYTES, addRegion(PAGE_BYTES));
            addFreeRange(range.address(), range.sizeBytes());
        }
        removeFreeRange(range.address(), range.sizeBytes());
        addFreeRange(range.address() + sizeBytes, range.sizeBytes() - sizeBytes);
        return range.address();
    }

    public void free(long address, long requestedBytes) {
        long sizeBytes = align(requestedBytes);
        if (smallAddresses.remove(address)) {
            addSmallBytes(-sizeBytes);
            allocator.free(address);
            return;
        }
        if (sizeBytes > PAGE_BYTES) {
            freeRegion(regionByAddress.remove(address));
            return;
        }
        long end = address + sizeBytes;
        long precedingBytes = address % PAGE_BYTES == 0 ? 0 : freeSizeByEnd.get(address);
        long followingBytes = end % PAGE_BYTES == 0 ? 0 : freeSizeByStart.get(end);
        removeFreeRange(address - precedingBytes, precedingBytes);
        removeFreeRange(end, followingBytes);
        if (precedingBytes + sizeBytes + followingBytes < PAGE_BYTES) {
            addFreeRange(address - precedingBytes, precedingBytes + sizeBytes + followingBytes);
            return;
        }
        spareRegions.add(regionByAddress.remove(address - precedingBytes));
        while (spareRegions.size() > Math.min(MAX_SPARE_COUNT, regionByAddress.size() / USED_PAGES_PER_SPARE)) {
            freeRegion(spareRegions.removeLast());
        }
    }

    /** Returns the size of the free ranges in pages that are partly used. */
    long getFreeBytes() {
        return freeBytes;
    }

    /** Frees all ranges. */
    public void freeAll() {
        smallAddresses.forEach((long address) -> allocator.free(address));
        smallAddresses.clear();
        addSmallBytes(-smallBytes);
        spareRegions.addAll(regionByAddress.values());
        spareRegions.forEach(this::freeRegion);
        spareRegions.clear();
        regionByAddress.clear();
        freeRanges.clear();
        freeBytes = 0;
        freeSizeByStart.clear();
        freeSizeByEnd.clear();
    }

    private long addRegion(long sizeBytes) {
        Region region = sizeBytes == PAGE_BYTES ? spareRegions.poll() : null;
        if (region == null) {
            region = regions.reserveRegion(sizeBytes);
            region.commit(sizeBytes);
            allocator.addUsedBytes(use, region.getCapacityBytes());
        }
        regionByAddress.put(region.getAddress(), region);
        return region.getAddress();
    }

    private void freeRegion(Region region) {
        allocator.addUsedBytes(use, -region.getCapacityBytes());
        regions.freeRegion(region);
    }

    private void addFreeRange(long address, long sizeBytes) {
        if (sizeBytes > 0) {
            freeBytes += sizeBytes;
            freeRanges.add(new FreeRange(sizeBytes, address));
            freeSizeByStart.put(address, sizeBytes);
            freeSizeByEnd.put(address + sizeBytes, sizeBytes);
        }
    }

    private void removeFreeRange(long address, long sizeBytes) {
        if (sizeBytes > 0) {
            freeBytes -= sizeBytes;
            freeRanges.remove(new FreeRange(sizeBytes, address));
            freeSizeByStart.remove(address);
            freeSizeByEnd.remove(address + sizeBytes);
        }
    }

    private void addSmallBytes(long deltaBytes) {
        smallBytes += deltaBytes;
        allocator.addUsedBytes(use, deltaBytes);
    }

    private long align(long sizeBytes) {
        return (sizeBytes + alignment - 1) & -alignment;
    }
}
