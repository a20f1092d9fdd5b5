package dev.lockstep.state.chunk;

import dev.lockstep.state.memory.Allocator;
import dev.lockstep.state.memory.Region;
import dev.lockstep.state.memory.RegionSet;
import dev.lockstep.state.memory.Residency;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Memory for the chunks of one log. The first chunks come from the C heap. The rest are packed in order into cold
 * regions, and a region is freed when its last chunk is, which suits chunks that expire in the order of their arrival.
 */
final class ChunkHeap {
    private static final long MAX_SMALL_BYTES = 1 << 20;
    private static final long REGION_BYTES = Allocator.HUGE_PAGE_BYTES;

    private final Allocator allocator;
    private final RegionSet regions;
    private final LongSet smallAddresses = new LongOpenHashSet();
    private final NavigableMap<Long, Extent> extentByAddress = new TreeMap<>();
    private @Nullable Extent current;
    private long sizeBytes;

    private static final class Extent {
        final Region region;
        long usedBytes;
        int chunkCount;

        Extent(Region region) {
            this.region = region;
        }
    }

    ChunkHeap(Allocator allocator) {
        this.allocator = allocator;
        this.regions = allocator.createRegionSet(Residency.COLD);
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    long allocate(long chunkBytes) {
        sizeBytes += chunkBytes;
        if (current == null && sizeBytes <= MAX_SMALL_BYTES) {
            long address = allocator.allocate(chunkBytes);
            smallAddresses.add(address);
            return address;
        }
        if (current == null || current.usedBytes + chunkBytes > current.region.getCapacityBytes()) {
            current = new Extent(regions.reserveRegion(Math.max(REGION_BYTES, chunkBytes)));
            extentByAddress.put(current.region.getAddress(), current);
        }
        current.usedBytes += chunkBytes;
        current.chunkCount++;
        current.region.commit(current.usedBytes);
        return current.region.getAddress() + current.usedBytes - chunkBytes;
    }

    /** Starts reading a chunk if it is spilled. */
    void startRead(long address, long chunkBytes) {
        regions.startRead(address, chunkBytes);
    }

    void free(long address, long chunkBytes) {
        sizeBytes -= chunkBytes;
        if (smallAddresses.remove(address)) {
            allocator.free(address);
            return;
        }
        Map.Entry<Long, Extent> entry = extentByAddress.floorEntry(address);
        Extent extent = entry.getValue();
        if (--extent.chunkCount == 0) {
            regions.freeRegion(extent.region);
            extentByAddress.remove(entry.getKey());
            current = extent == current ? null : current;
        }
    }

    void freeAll() {
        smallAddresses.forEach((long address) -> allocator.free(address));
        smallAddresses.clear();
        extentByAddress.values().forEach(extent -> regions.freeRegion(extent.region));
        extentByAddress.clear();
    }
}
