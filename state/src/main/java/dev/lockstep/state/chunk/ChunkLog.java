package dev.lockstep.state.chunk;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.core.WordArray;
import dev.lockstep.state.memory.Allocator;
import dev.lockstep.state.memory.Memory;
import dev.lockstep.state.memory.MemoryUse;
import dev.lockstep.state.memory.RangeAllocator;
import dev.lockstep.state.memory.RegionSet;
import dev.lockstep.state.memory.Residency;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A mostly append-only sequence of {@link Chunk}s outside the heap. Replicas number the chunks alike. A chunk is
 * replaced as a whole, and its earlier versions stay readable for as long as their timestamps do. A version is stored as
 *
 * <pre>
 * | first timestamp | address of the previous version, or 0 | sort key | row count | byte count | bytes |
 * </pre>
 */
public final class ChunkLog {
    private static final int TIMESTAMP_WORD = 0;
    private static final int PREVIOUS_WORD = 1;
    private static final int SORT_KEY_WORD = 2;
    private static final int COUNTS_WORD = 3;
    private static final long HEADER_BYTES = 4 * Long.BYTES;

    private final String name;
    private final RegionSet regions;
    private final RangeAllocator ranges;
    private final long[] wordBuffer = new long[1];

    /** The newest version of each chunk from {@link #firstSequence} on, or 0 if it has always been empty. */
    private final WordArray addresses;

    private final Queue<Replacement> replacements = new ArrayDeque<>();

    /** The sequence limit at the start of each readable step that appended a chunk. */
    private final NavigableMap<Long, Long> sequenceLimitByTimestamp = new TreeMap<>();

    private final NavigableSet<Long> replacedSinceMark = new TreeSet<>();
    private final NavigableSet<Long> replacedBeforeMark = new TreeSet<>();
    private MissingChunks missingChunks = MissingChunks.NONE;
    private long firstSequence;
    private int chunkCount;
    private int emptyPrefixLength;
    private long rowCount;
    private long sizeBytes;
    private long stepTimestamp;
    private boolean isMarked;

    private record Replacement(long timestamp, long sequence, long newAddress) {}

    public ChunkLog(Allocator allocator, WordArray addresses, String name, long timestamp) {
        this.addresses = addresses;
        this.stepTimestamp = timestamp;
        this.name = name;
        this.regions = allocator.createRegionSet(Residency.COLD);
        this.ranges = new RangeAllocator(allocator, regions, MemoryUse.CHUNKS, Long.BYTES);
    }

    public String getName() {
        return name;
    }

    /** Returns a sequence number below which all chunks are empty at every readable timestamp. */
    public long getFirstSequence() {
        return firstSequence + emptyPrefixLength;
    }

    /** Returns the sequence number of the next appended chunk. */
    public long getSequenceLimit() {
        return firstSequence + chunkCount;
    }

    public long getRowCount() {
        return rowCount;
    }

    /** Returns the row count of the chunk's newest version. */
    public int getRowCount(long sequence) {
        long address = getAddress(sequence);
        return address == 0 ? 0 : readRowCount(address);
    }

    /** Returns a sequence number from which on all chunks were empty at a readable timestamp. */
    public long getSequenceLimitAt(long timestamp) {
        Map.Entry<Long, Long> entry = sequenceLimitByTimestamp.higherEntry(timestamp);
        return entry == null ? getSequenceLimit() : entry.getValue();
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    /** Appends a chunk and returns its sequence number. */
    public long append(Chunk chunk) {
        sequenceLimitByTimestamp.putIfAbsent(stepTimestamp, getSequenceLimit());
        rowCount += chunk.rowCount();
        addresses.ensureCapacity(chunkCount + 1L);
        addresses.setWord(chunkCount++, storeVersion(chunk, 0));
        return getSequenceLimit() - 1;
    }

    /** Returns the chunks that a restore has yet to load, which must not be read. */
    public MissingChunks getMissingChunks() {
        return missingChunks;
    }

    /** Starts restoring an empty log with the numbering that it had. All its chunks are missing at first. */
    public void beginRestore(MissingChunks chunks, long restoredRowCount) {
        rowCount = restoredRowCount;
        firstSequence = chunks.fromSequence();
        chunkCount = Math.toIntExact(chunks.toSequence() - firstSequence);
        addresses.ensureCapacity(chunkCount);
        setMissingChunks(chunks);
    }

    /** Stores a missing chunk, which is then readable at all timestamps once it is no longer listed as missing. */
    public void restoreChunk(long sequence, Chunk chunk) {
        long address = storeVersion(chunk, 0);
        writeHeaderWord(address, TIMESTAMP_WORD, 0);
        addresses.setWord(getIndex(sequence), address);
    }

    public void setMissingChunks(MissingChunks chunks) {
        missingChunks = chunks.isEmpty() ? MissingChunks.NONE : chunks;
    }

    /** Replaces a chunk that is not empty; {@link Chunk#EMPTY} removes it. */
    public void replace(long sequence, Chunk chunk) {
        long oldAddress = getAddress(sequence);
        rowCount += chunk.rowCount() - readRowCount(oldAddress);
        long newAddress = storeVersion(chunk, oldAddress);
        addresses.setWord(getIndex(sequence), newAddress);
        replacements.add(new Replacement(stepTimestamp, sequence, newAddress));
        if (isMarked) {
            replacedSinceMark.add(sequence);
        }
    }

    /** Returns a copy of the chunk as of a readable or pinned timestamp. */
    public Chunk read(long sequence, long timestamp) {
        checkState(!missingChunks.contains(sequence), "sequence=%s of log=%s is not loaded", sequence, name);
        long address = getAddress(sequence);
        while (address != 0 && readHeaderWord(address, TIMESTAMP_WORD) > timestamp) {
            address = readHeaderWord(address, PREVIOUS_WORD);
        }
        if (address == 0) {
            return Chunk.EMPTY;
        }
        regions.startRead(address, HEADER_BYTES + getByteCount(address));
        byte[] bytes = Memory.getBytes(address + HEADER_BYTES, getByteCount(address));
        return new Chunk(readRowCount(address), readHeaderWord(address, SORT_KEY_WORD), bytes);
    }

    /** Returns the sort key of the chunk's newest version. */
    public long getSortKey(long sequence) {
        long address = getAddress(sequence);
        return address == 0 ? Chunk.EMPTY.sortKey() : readHeaderWord(address, SORT_KEY_WORD);
    }

    /** Sets a checkpoint mark, and returns the sequence numbers that were replaced since the confirmed one. */
    public NavigableSet<Long> mark() {
        replacedBeforeMark.addAll(replacedSinceMark);
        replacedSinceMark.clear();
        isMarked = true;
        return new TreeSet<>(replacedBeforeMark);
    }

    /** Notes that the checkpoint of the last mark is complete. */
    public void confirmMark() {
        replacedBeforeMark.clear();
    }

    /** Starts a step, and frees the versions that no read at {@code horizon} or later needs. */
    public void beginStep(long timestamp, long horizon) {
        stepTimestamp = timestamp;
        sequenceLimitByTimestamp.headMap(horizon, true).clear();
        while (!replacements.isEmpty() && replacements.element().timestamp() <= horizon) {
            Replacement replacement = replacements.remove();
            long address = replacement.newAddress();
            freeVersion(readHeaderWord(address, PREVIOUS_WORD));
            writeHeaderWord(address, PREVIOUS_WORD, 0);
            if (readRowCount(address) == 0) {
                freeVersion(address);
                addresses.setWord(getIndex(replacement.sequence()), 0);
            }
        }
        while (getFirstSequence() < Math.min(getSequenceLimit(), missingChunks.fromSequence())
                && addresses.getWord(emptyPrefixLength) == 0) {
            emptyPrefixLength++;
        }
        if (emptyPrefixLength > chunkCount / 2) {
            chunkCount -= emptyPrefixLength;
            for (int index = 0; index < chunkCount; index++) {
                addresses.setWord(index, addresses.getWord(emptyPrefixLength + index));
            }
            firstSequence += emptyPrefixLength;
            emptyPrefixLength = 0;
        }
    }

    public void free() {
        addresses.free();
        freeChunks();
    }

    /** Frees the chunks without accessing any memory, for an owner that frees that of the addresses itself. */
    public void freeChunks() {
        chunkCount = 0;
        ranges.freeAll();
    }

    private long getAddress(long sequence) {
        return sequence < firstSequence ? 0 : addresses.getWord(getIndex(sequence));
    }

    private long getIndex(long sequence) {
        return Objects.checkIndex(sequence - firstSequence, chunkCount);
    }

    private long storeVersion(Chunk chunk, long previousAddress) {
        byte[] bytes = chunk.bytes();
        long address = ranges.allocate(HEADER_BYTES + bytes.length);
        sizeBytes += HEADER_BYTES + bytes.length;
        long[] header = {
            stepTimestamp, previousAddress, chunk.sortKey(), (long) chunk.rowCount() << Integer.SIZE | bytes.length
        };
        Memory.putWords(address, header, 0, header.length);
        Memory.putBytes(address + HEADER_BYTES, bytes);
        return address;
    }

    private void freeVersion(long address) {
        long versionBytes = HEADER_BYTES + getByteCount(address);
        sizeBytes -= versionBytes;
        ranges.free(address, versionBytes);
    }

    /** Reads a word by copying it, as cold memory requires. */
    private long readHeaderWord(long address, int index) {
        Memory.getWords(address + (long) index * Long.BYTES, wordBuffer, 0, 1);
        return wordBuffer[0];
    }

    private void writeHeaderWord(long address, int index, long value) {
        wordBuffer[0] = value;
        Memory.putWords(address + (long) index * Long.BYTES, wordBuffer, 0, 1);
    }

    private int readRowCount(long address) {
        return (int) (readHeaderWord(address, COUNTS_WORD) >>> Integer.SIZE);
    }

    private int getByteCount(long address) {
        return (int) readHeaderWord(address, COUNTS_WORD);
    }
}
