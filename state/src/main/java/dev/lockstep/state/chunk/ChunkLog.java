package dev.lockstep.state.chunk;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.state.memory.Allocator;
import dev.lockstep.state.memory.Memory;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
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
    private final ChunkHeap heap;

    /** The newest version of each chunk from {@link #firstSequence} on, or 0 if it has always been empty. */
    private final LongArrayList addresses = new LongArrayList();

    private final Queue<Replacement> replacements = new ArrayDeque<>();

    /** The sequence limit at the start of each readable step that appended a chunk. */
    private final NavigableMap<Long, Long> sequenceLimitByTimestamp = new TreeMap<>();

    private final NavigableSet<Long> replacedSinceMark = new TreeSet<>();
    private final NavigableSet<Long> replacedBeforeMark = new TreeSet<>();
    private MissingChunks missingChunks = MissingChunks.NONE;
    private long firstSequence;
    private int emptyPrefixLength;
    private long rowCount;
    private long stepTimestamp;
    private boolean isMarked;

    private record Replacement(long timestamp, long sequence, long newAddress) {}

    public ChunkLog(Allocator allocator, String name, long timestamp) {
        this.stepTimestamp = timestamp;
        this.name = name;
        this.heap = new ChunkHeap(allocator);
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
        return firstSequence + addresses.size();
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
        return heap.getSizeBytes();
    }

    /** Appends a chunk and returns its sequence number. */
    public long append(Chunk chunk) {
        sequenceLimitByTimestamp.putIfAbsent(stepTimestamp, getSequenceLimit());
        rowCount += chunk.rowCount();
        addresses.add(storeVersion(chunk, 0));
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
        addresses.size(Math.toIntExact(chunks.toSequence() - firstSequence));
        setMissingChunks(chunks);
    }

    /** Stores a missing chunk, which is then readable at all timestamps once it is no longer listed as missing. */
    public void restoreChunk(long sequence, Chunk chunk) {
        long address = storeVersion(chunk, 0);
        Memory.putWord(address, TIMESTAMP_WORD, 0);
        addresses.set((int) (sequence - firstSequence), address);
    }

    public void setMissingChunks(MissingChunks chunks) {
        missingChunks = chunks.isEmpty() ? MissingChunks.NONE : chunks;
    }

    /** Replaces a chunk that is not empty; {@link Chunk#EMPTY} removes it. */
    public void replace(long sequence, Chunk chunk) {
        long oldAddress = getAddress(sequence);
        rowCount += chunk.rowCount() - readRowCount(oldAddress);
        long newAddress = storeVersion(chunk, oldAddress);
        addresses.set((int) (sequence - firstSequence), newAddress);
        replacements.add(new Replacement(stepTimestamp, sequence, newAddress));
        if (isMarked) {
            replacedSinceMark.add(sequence);
        }
    }

    /** Returns a copy of the chunk as of a readable or pinned timestamp. */
    public Chunk read(long sequence, long timestamp) {
        checkState(!missingChunks.contains(sequence), "sequence=%s of log=%s is not loaded", sequence, name);
        long address = getAddress(sequence);
        while (address != 0 && Memory.getWord(address, TIMESTAMP_WORD) > timestamp) {
            address = Memory.getWord(address, PREVIOUS_WORD);
        }
        if (address == 0) {
            return Chunk.EMPTY;
        }
        heap.startRead(address, HEADER_BYTES + getByteCount(address));
        byte[] bytes = Memory.getBytes(address + HEADER_BYTES, getByteCount(address));
        return new Chunk(readRowCount(address), Memory.getWord(address, SORT_KEY_WORD), bytes);
    }

    /** Returns the sort key of the chunk's newest version. */
    public long getSortKey(long sequence) {
        long address = getAddress(sequence);
        return address == 0 ? Chunk.EMPTY.sortKey() : Memory.getWord(address, SORT_KEY_WORD);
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
            freeVersion(Memory.getWord(address, PREVIOUS_WORD));
            Memory.putWord(address, PREVIOUS_WORD, 0);
            if (readRowCount(address) == 0) {
                freeVersion(address);
                addresses.set((int) (replacement.sequence() - firstSequence), 0);
            }
        }
        while (getFirstSequence() < Math.min(getSequenceLimit(), missingChunks.fromSequence())
                && addresses.getLong(emptyPrefixLength) == 0) {
            emptyPrefixLength++;
        }
        if (emptyPrefixLength > addresses.size() / 2) {
            addresses.removeElements(0, emptyPrefixLength);
            firstSequence += emptyPrefixLength;
            emptyPrefixLength = 0;
        }
    }

    public void free() {
        addresses.clear();
        heap.freeAll();
    }

    private long getAddress(long sequence) {
        return sequence < firstSequence ? 0 : addresses.getLong((int) (sequence - firstSequence));
    }

    private long storeVersion(Chunk chunk, long previousAddress) {
        byte[] bytes = chunk.bytes();
        long address = heap.allocate(HEADER_BYTES + bytes.length);
        Memory.putWord(address, TIMESTAMP_WORD, stepTimestamp);
        Memory.putWord(address, PREVIOUS_WORD, previousAddress);
        Memory.putWord(address, SORT_KEY_WORD, chunk.sortKey());
        Memory.putWord(address, COUNTS_WORD, (long) chunk.rowCount() << Integer.SIZE | bytes.length);
        Memory.putBytes(address + HEADER_BYTES, bytes);
        return address;
    }

    private void freeVersion(long address) {
        heap.free(address, HEADER_BYTES + getByteCount(address));
    }

    private static int readRowCount(long address) {
        return (int) (Memory.getWord(address, COUNTS_WORD) >>> Integer.SIZE);
    }

    private static int getByteCount(long address) {
        return (int) Memory.getWord(address, COUNTS_WORD);
    }
}
