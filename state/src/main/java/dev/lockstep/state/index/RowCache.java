package dev.lockstep.state.index;

import dev.lockstep.state.memory.Allocator;
import dev.lockstep.state.memory.Memory;
import dev.lockstep.state.memory.RegionSet;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A write-back cache of single rows in front of a {@link RowStorage}'s spilled pages. A page would hold one hot row among
 * dozens of cold ones, and each update would write it. While a row is cached, its frame is the row.
 *
 * <p>The rows of one segment of consecutive ids are evicted together, oldest segment first, so write-back is sequential
 * and each page that it writes carries several updates. A hot row is then read once more, which is rare next to the misses
 * of the cold ones.
 */
final class RowCache {
    private static final int SEGMENT_SHIFT = 15;
    private static final int MIN_BLOCK_BYTES = 8 << 10;

    private final Allocator allocator;
    private final RegionSet regions;

    private final long rowBytes;
    private final int blockShift;
    private IntToLongFunction homeAddresses;
    private @Nullable Segment[] segments = new Segment[0];

    private final class Segment {
        final Int2IntOpenHashMap frameByRow = new Int2IntOpenHashMap();
        final LongArrayList blocks = new LongArrayList();

        Segment() {
            frameByRow.defaultReturnValue(-1);
        }

        void freeBlocks() {
            blocks.forEach(address -> allocator.freeCacheBlock(address, 1 << blockShift));
        }

        long getFrameAddress(int frame) {
            return blocks.getLong(frame >>> blockShift) + (frame & ((1 << blockShift) - 1)) * rowBytes;
        }
    }

    /** @param homeAddresses maps a row to its address in {@code regions} */
    RowCache(Allocator allocator, RegionSet regions, IntToLongFunction homeAddresses, long rowBytes) {
        this.allocator = allocator;
        this.regions = regions;
        this.homeAddresses = homeAddresses;
        this.rowBytes = rowBytes;
        this.blockShift = Long.SIZE - Long.numberOfLeadingZeros(MIN_BLOCK_BYTES / rowBytes);
    }

    /** Returns the address of a row's frame, or {@code homeAddress} if it is not cached. */
    long getAddress(int row, long homeAddress) {
        int index = row >>> SEGMENT_SHIFT;
        Segment segment = index < segments.length ? segments[index] : null;
        if (segment == null) {
            return homeAddress;
        }
        int frame = segment.frameByRow.get(row);
        return frame < 0 ? homeAddress : segment.getFrameAddress(frame);
    }

    /** Gives a row a frame, unless it has one, and fills it from {@code sourceAddress}. */
    void admitRow(int row, long sourceAddress) {
        Segment segment = openSegment(row >>> SEGMENT_SHIFT);
        int frame = segment.frameByRow.size();
        if (segment.frameByRow.putIfAbsent(row, frame) >= 0) {
            return;
        }
        if (frame >>> blockShift == segment.blocks.size()) {
            segment.blocks.add(allocator.allocateCacheBlock(rowBytes << blockShift, 1 << blockShift));
        }
        Memory.copy(sourceAddress, segment.getFrameAddress(frame), rowBytes);
    }

    void setHomeAddresses(IntToLongFunction addresses) {
        homeAddresses = addresses;
    }

    /** Frees the frames of a range of whole segments without writing them back. */
    void discardRows(int fromRow, int toRow) {
        for (int index = fromRow >>> SEGMENT_SHIFT;
                index < Math.min(segments.length, toRow >>> SEGMENT_SHIFT);
                index++) {
            Segment segment = segments[index];
            if (segment != null) {
                segment.freeBlocks();
                segments[index] = null;
            }
        }
    }

    /** Frees the frames without writing them back. */
    void free() {
        for (Segment segment : segments) {
            if (segment != null) {
                segment.freeBlocks();
            }
        }
        segments = new Segment[0];
    }

    private Segment openSegment(int index) {
        if (index >= segments.length) {
            segments = Arrays.copyOf(segments, 2 * index + 1);
        }
        Segment segment = segments[index];
        if (segment == null) {
            segment = new Segment();
            segments[index] = segment;
            allocator.addCacheEviction(() -> evictSegment(index));
        }
        return segment;
    }

    private void evictSegment(int index) {
        Segment segment = index < segments.length ? segments[index] : null;
        if (segment == null) {
            return;
        }
        segments[index] = null;
        int[] rows = segment.frameByRow.keySet().toIntArray();
        Arrays.sort(rows);
        long[] addresses = Arrays.stream(rows).mapToLong(homeAddresses).toArray();
        regions.startReads(addresses, addresses.length, rowBytes);
        for (int position = 0; position < rows.length; position++) {
            writeChangedWords(segment.getFrameAddress(segment.frameByRow.get(rows[position])), addresses[position]);
        }
        segment.freeBlocks();
    }

    /** Callers write through addresses, so only a comparison tells a dirty frame; a clean one leaves its page clean. */
    private void writeChangedWords(long frameAddress, long homeAddress) {
        for (long offset = 0; offset < rowBytes; offset += Long.BYTES) {
            long word = Memory.getLong(frameAddress + offset);
            if (word != Memory.getLong(homeAddress + offset)) {
                Memory.putLong(homeAddress + offset, word);
            }
        }
    }
}
