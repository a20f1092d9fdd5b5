package dev.lockstep.state.chunk;

import dev.lockstep.state.memory.Allocator;
import dev.lockstep.state.memory.Memory;
import dev.lockstep.state.memory.MemoryUse;
import dev.lockstep.state.memory.RangeAllocator;
import dev.lockstep.state.memory.RegionSet;
import dev.lockstep.state.memory.Residency;

/**
 * The versions of a {@link ChunkLog}'s chunks that are in native memory. A version is stored as
 *
 * <pre>
 * | first timestamp | address of the previous version, 0, or a reference of EarlierRuns | sort key | row count | byte count | bytes |
 * </pre>
 */
final class ChunkVersions {
    private static final int TIMESTAMP_WORD = 0;
    private static final int PREVIOUS_WORD = 1;
    private static final int SORT_KEY_WORD = 2;
    private static final int COUNTS_WORD = 3;
    private static final long HEADER_BYTES = 4 * Long.BYTES;

    private final RegionSet regions;
    private final RangeAllocator ranges;
    private final long[] wordBuffer = new long[1];
    private long sizeBytes;

    ChunkVersions(Allocator allocator) {
        this.regions = allocator.createRegionSet(Residency.COLD);
        this.ranges = new RangeAllocator(allocator, regions, MemoryUse.CHUNKS, Long.BYTES);
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Stores a version, and returns its address. */
    long storeVersion(Chunk chunk, long timestamp, long previousAddress) {
        byte[] bytes = chunk.bytes();
        long address = ranges.allocate(HEADER_BYTES + bytes.length);
        sizeBytes += HEADER_BYTES + bytes.length;
        long[] header = {
            timestamp, previousAddress, chunk.sortKey(), (long) chunk.rowCount() << Integer.SIZE | bytes.length
        };
        Memory.putWords(address, header, 0, header.length);
        Memory.putBytes(address + HEADER_BYTES, bytes);
        return address;
    }

    /** Returns the address of the version that was current at {@code timestamp}, or else the 0 or the reference that precedes all versions in memory. */
    long findVersion(long newestAddress, long timestamp) {
        long address = newestAddress;
        while (address > 0 && readHeaderWord(address, TIMESTAMP_WORD) > timestamp) {
            address = readHeaderWord(address, PREVIOUS_WORD);
        }
        return address;
    }

    /** Returns a copy of a version. */
    Chunk readChunk(long address) {
        regions.startRead(address, HEADER_BYTES + getByteCount(address));
        byte[] bytes = Memory.getBytes(address + HEADER_BYTES, getByteCount(address));
        return new Chunk(getRowCount(address), getSortKey(address), bytes);
    }

    int getRowCount(long address) {
        return (int) (readHeaderWord(address, COUNTS_WORD) >>> Integer.SIZE);
    }

    long getSortKey(long address) {
        return readHeaderWord(address, SORT_KEY_WORD);
    }

    /** Unlinks a version from its predecessor, and returns the address of or the reference to that. */
    long unlinkPrevious(long address) {
        long previousAddress = readHeaderWord(address, PREVIOUS_WORD);
        wordBuffer[0] = 0;
        Memory.putWords(address + (long) PREVIOUS_WORD * Long.BYTES, wordBuffer, 0, 1);
        return previousAddress;
    }

    void freeVersion(long address) {
        long versionBytes = HEADER_BYTES + getByteCount(address);
        sizeBytes -= versionBytes;
        ranges.free(address, versionBytes);
    }

    void freeAll() {
        ranges.freeAll();
    }

    /** Reads a word by copying it, as cold memory requires. */
    private long readHeaderWord(long address, int index) {
        Memory.getWords(address + (long) index * Long.BYTES, wordBuffer, 0, 1);
        return wordBuffer[0];
    }

    private int getByteCount(long address) {
        return (int) readHeaderWord(address, COUNTS_WORD);
    }
}
