package dev.lockstep.state.index;

import dev.lockstep.state.memory.Allocator;
import dev.lockstep.state.memory.Memory;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The regions of a {@link RowStorage} whose rows still have their earlier, narrow form. A row that is accessed before its region is
 * converted is copied to a wide frame, and that frame is the row until {@link #convertNextRegion} has moved it to its home address.
 */
final class RowWidening {
    /** Bounds the frames that a scan creates. A region with this many is converted within the step. */
    private static final int MAX_FRAME_COUNT = 1 << 13;

    private static final int NO_FRAME = -1;

    private final RowStorage narrow;

    private final Allocator allocator;
    private final int firstColumn;
    private final long[] addedWords;
    private final @Nullable Frames[] framesByRegion;
    private final BitSet copiedRegions = new BitSet();
    private RowStorage wide;

    /** The rows from this id on are at their home addresses. It is a multiple of the region size. */
    private int firstHomeRow;

    private record Frames(Int2IntOpenHashMap indexByRow, long address) {}

    /** @param firstColumn the index of the first of {@code addedWords} in a wide row */
    RowWidening(RowStorage narrow, RowStorage wide, Allocator allocator, int firstColumn, long[] addedWords) {
        this.narrow = narrow;
        this.wide = wide;
        this.allocator = allocator;
        this.firstColumn = firstColumn;
        this.addedWords = addedWords;
        framesByRegion = new Frames[wide.getRowLimit() >>> RowStorage.REGION_SHIFT];
        firstHomeRow = framesByRegion.length << RowStorage.REGION_SHIFT;
        copyRows(firstHomeRow, wide.getRowLimit());
    }

    /** Follows the wide rows to the storage that has taken them over for a further widening. */
    void setWideStorage(RowStorage storage) {
        wide = storage;
    }

    boolean isComplete() {
        return firstHomeRow == 0;
    }

    /** Returns the address of a row's wide form, which is valid until the next {@link #convertNextRegion}. */
    long getAddress(int row, long homeAddress) {
        if (row >= firstHomeRow) {
            return homeAddress;
        }
        int region = row >>> RowStorage.REGION_SHIFT;
        Frames frames = openFrames(region);
        int index = frames.indexByRow.getOrDefault(row, NO_FRAME);
        if (index == NO_FRAME) {
            index = frames.indexByRow.size();
            if (index == MAX_FRAME_COUNT) {
                copyRegion(region);
                return homeAddress;
            }
            frames.indexByRow.put(row, index);
            copyRow(row, frames.address + index * wide.getRowBytes());
        }
        return frames.address + index * wide.getRowBytes();
    }

    /** Moves one region's rows to their home addresses, and frees their narrow form. */
    void convertNextRegion() {
        int region = (firstHomeRow >>> RowStorage.REGION_SHIFT) - 1;
        copyRegion(region);
        Frames frames = framesByRegion[region];
        if (frames != null) {
            long rowBytes = wide.getRowBytes();
            for (Int2IntMap.Entry frame : frames.indexByRow.int2IntEntrySet()) {
                Memory.copy(
                        frames.address + frame.getIntValue() * rowBytes,
                        wide.getHomeAddress(frame.getIntKey()),
                        rowBytes);
            }
        }
        freeRegion(region);
        firstHomeRow = region << RowStorage.REGION_SHIFT;
    }

    /** Frees the frames and the narrow rows of a region, which must not be accessed afterward. */
    void freeRegion(int region) {
        if (region < framesByRegion.length) {
            freeFrames(region);
            narrow.freeRegion(region);
        }
    }

    void freeMemory() {
        IntStream.range(0, framesByRegion.length).forEach(this::freeFrames);
        narrow.freeRows();
    }

    private void freeFrames(int region) {
        Frames frames = framesByRegion[region];
        if (frames != null) {
            allocator.free(frames.address);
            framesByRegion[region] = null;
        }
    }

    private Frames openFrames(int region) {
        Frames frames = framesByRegion[region];
        if (frames == null) {
            frames = new Frames(new Int2IntOpenHashMap(), allocator.allocate(MAX_FRAME_COUNT * wide.getRowBytes()));
            framesByRegion[region] = frames;
        }
        return frames;
    }

    private void copyRegion(int region) {
        if (!copiedRegions.get(region)) {
            copiedRegions.set(region);
            wide.commitRegion(region);
            narrow.startRegionRead(region);
            copyRows(region << RowStorage.REGION_SHIFT, (region + 1) << RowStorage.REGION_SHIFT);
        }
    }

    private void copyRows(int fromRow, int toRow) {
        for (int row = fromRow; row < toRow; row++) {
            copyRow(row, wide.getHomeAddress(row));
        }
    }

    private void copyRow(int row, long targetAddress) {
        long sourceAddress = narrow.getAddress(row);
        int narrowWidth = (int) (narrow.getRowBytes() / Long.BYTES);
        for (int column = 0; column < narrowWidth; column++) {
            Memory.putWord(
                    targetAddress,
                    column < firstColumn ? column : column + addedWords.length,
                    Memory.getWord(sourceAddress, column));
        }
        for (int index = 0; index < addedWords.length; index++) {
            Memory.putWord(targetAddress, firstColumn + index, addedWords[index]);
        }
    }
}
