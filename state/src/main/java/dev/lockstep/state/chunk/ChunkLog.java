package dev.lockstep.state.chunk;

import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointManifest.ChunkRun;
import dev.lockstep.state.memory.Allocator;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * A mostly append-only sequence of {@link Chunk}s. Replicas number the chunks alike. A chunk is replaced as a whole, and its
 * earlier versions stay readable for as long as their timestamps do.
 *
 * <p>A large log is offloaded: it keeps in memory only the chunks that have changed since its last complete checkpoint, or that
 * have earlier versions. A chunk that is neither in memory nor replaced since that checkpoint is read from its runs.
 */
public final class ChunkLog {
    private static final int MIN_EVICTED_CHUNK_COUNT = 256;

    /** A step examines at least one in this many of the remaining candidates for eviction. */
    private static final int EVICTION_DIVISOR = 16;

    private final String name;
    private final ChunkVersions versions;
    private final ChunkRuns runs;

    /** By sequence number, the newest version of each chunk in memory. */
    private final Long2LongMap addresses = new Long2LongLinkedOpenHashMap();

    private final Queue<Replacement> replacements = new ArrayDeque<>();

    /** The sequence limit at the start of each readable step that appended a chunk. */
    private final NavigableMap<Long, Long> sequenceLimitByTimestamp = new TreeMap<>();

    private final NavigableSet<Long> replacedSinceMark = new TreeSet<>();
    private final NavigableSet<Long> replacedBeforeMark = new TreeSet<>();
    private LongArrayList evictionCandidates = new LongArrayList(0);
    private long firstSequence;
    private long sequenceLimit;
    private long rowCount;
    private long stepTimestamp;
    private boolean tracksReplacements;
    private boolean isOffloaded;
    private Supplier<UnaryOperator<byte[]>> compressorFactory = UnaryOperator::identity;

    /** Receives the chunks from {@code fromSequence} up to {@code toSequence}, and a lower bound of their sort keys. */
    public interface RangeVisitor {
        void visitRange(long fromSequence, long toSequence, long minSortKey);
    }

    private record Replacement(long timestamp, long sequence, long newAddress) {}

    public ChunkLog(Allocator allocator, ChunkPartCache parts, String name, long timestamp) {
        this.stepTimestamp = timestamp;
        this.name = name;
        this.versions = new ChunkVersions(allocator);
        this.runs = new ChunkRuns(parts);
    }

    public String getName() {
        return name;
    }

    /** Lets checkpoints store other bytes for a chunk, which its owner decodes to the same rows. */
    public void setCompressorFactory(Supplier<UnaryOperator<byte[]>> factory) {
        compressorFactory = factory;
    }

    public UnaryOperator<byte[]> createCompressor() {
        return compressorFactory.get();
    }

    /** Returns a sequence number below which all chunks are empty at every readable timestamp. */
    public long getFirstSequence() {
        return firstSequence;
    }

    /** Returns the sequence number of the next appended chunk. */
    public long getSequenceLimit() {
        return sequenceLimit;
    }

    public long getRowCount() {
        return rowCount;
    }

    /** Returns the row count of the chunk's newest version. */
    public int getRowCount(long sequence) {
        long address = addresses.get(sequence);
        return address == 0 ? readFromRuns(sequence).rowCount() : versions.getRowCount(address);
    }

    /** Returns the sort key of the chunk's newest version. */
    public long getSortKey(long sequence) {
        long address = addresses.get(sequence);
        return address == 0 ? readFromRuns(sequence).sortKey() : versions.getSortKey(address);
    }

    /** Returns a sequence number from which on all chunks were empty at a readable timestamp. */
    public long getSequenceLimitAt(long timestamp) {
        Map.Entry<Long, Long> entry = sequenceLimitByTimestamp.higherEntry(timestamp);
        return entry == null ? sequenceLimit : entry.getValue();
    }

    /** Returns the bytes in memory and the offloaded ones. */
    public long getSizeBytes() {
        return getMemoryBytes() + (isOffloaded ? runs.getSizeBytes() : 0);
    }

    public boolean isOffloaded() {
        return isOffloaded;
    }

    public long getMemoryBytes() {
        return versions.getSizeBytes();
    }

    /** Returns the runs of the last complete checkpoint. */
    public List<ChunkRun> listRuns() {
        return List.copyOf(runs.getRuns());
    }

    /** Visits ranges, which may overlap, that cover all chunks with rows. It reads no part. */
    public void forEachRange(RangeVisitor visitor) {
        addresses.forEach(
                (sequence, address) -> visitor.visitRange(sequence, sequence + 1, versions.getSortKey(address)));
        if (isOffloaded) {
            runs.getRuns().forEach(run -> visitor.visitRange(run.fromSequence(), run.toSequence(), run.minSortKey()));
        }
    }

    /** Appends a chunk and returns its sequence number. */
    public long append(Chunk chunk) {
        sequenceLimitByTimestamp.putIfAbsent(stepTimestamp, sequenceLimit);
        rowCount += chunk.rowCount();
        addresses.put(sequenceLimit, versions.storeVersion(chunk, stepTimestamp, 0));
        return sequenceLimit++;
    }

    /** Replaces a chunk that is not empty; {@link Chunk#EMPTY} removes it. */
    public void replace(long sequence, Chunk chunk) {
        long oldAddress = addresses.get(sequence);
        if (oldAddress == 0) {
            // The next checkpoint releases the part, while reads of the past still need the old version.
            oldAddress = versions.storeVersion(readFromRuns(sequence), 0, 0);
        }
        rowCount += chunk.rowCount() - versions.getRowCount(oldAddress);
        long newAddress = versions.storeVersion(chunk, stepTimestamp, oldAddress);
        addresses.put(sequence, newAddress);
        replacements.add(new Replacement(stepTimestamp, sequence, newAddress));
        if (tracksReplacements) {
            replacedSinceMark.add(sequence);
        }
    }

    /** Returns the chunk as of a readable or pinned timestamp. The caller must not modify its bytes. */
    public Chunk read(long sequence, long timestamp) {
        if (sequence >= getSequenceLimitAt(timestamp)) {
            return Chunk.EMPTY;
        }
        long address = addresses.get(sequence);
        return address == 0 ? readFromRuns(sequence) : versions.readChunk(address, timestamp);
    }

    /** Starts reading a chunk if it is offloaded, and returns whether {@link #read} would not block. */
    public boolean prefetchChunk(long sequence) {
        return addresses.containsKey(sequence) || !isInRuns(sequence) || runs.prefetchChunk(sequence);
    }

    /**
     * Restores an empty log with the numbering that it had, and returns whether it is offloaded. If not, {@link #loadRun} must
     * follow for each run.
     */
    public boolean restoreRuns(CheckpointManifest.Log source) {
        rowCount = source.rowCount();
        sequenceLimit = source.sequenceLimit();
        firstSequence = source.runs().isEmpty()
                ? sequenceLimit
                : source.runs().getFirst().fromSequence();
        confirmMark(source);
        return isOffloaded;
    }

    public void loadRun(ChunkRun run, ChunkPart part) {
        part.getChunks()
                .forEach((offset, chunk) ->
                        addresses.put(run.fromSequence() + offset, versions.storeVersion(chunk, 0, 0)));
    }

    /**
     * Appends a run of another log before the first step, and returns it with its new sequence numbers. Unless it
     * {@code isByReference}, {@link #loadRun} must follow.
     */
    public ChunkRun appendRun(ChunkRun run, boolean isByReference) {
        long toSequence = sequenceLimit + run.toSequence() - run.fromSequence();
        ChunkRun appended = new ChunkRun(sequenceLimit, toSequence, run.minSortKey(), runs.countRows(run), run.part());
        runs.addRun(appended);
        rowCount += appended.rowCount();
        sequenceLimit = toSequence;
        tracksReplacements = true;
        isOffloaded |= isByReference;
        return appended;
    }

    /** Appends the chunks of {@code part} whose distance from its first satisfies {@code isSelected}. */
    public void appendChunks(ChunkPart part, LongPredicate isSelected) {
        part.getChunks().forEach((offset, chunk) -> {
            if (isSelected.test(offset)) {
                append(chunk);
            }
        });
    }

    /** Sets a checkpoint mark, and returns the sequence numbers that were replaced since the confirmed one. */
    public NavigableSet<Long> mark() {
        replacedBeforeMark.addAll(replacedSinceMark);
        replacedSinceMark.clear();
        tracksReplacements = true;
        return new TreeSet<>(replacedBeforeMark);
    }

    /** Notes that the checkpoint of the last mark is complete, and holds the log as {@code entry}. */
    public void confirmMark(CheckpointManifest.Log entry) {
        replacedBeforeMark.clear();
        runs.setRuns(entry.runs());
        isOffloaded |= runs.isLarge();
        if (isOffloaded) {
            evictionCandidates = new LongArrayList(addresses.keySet());
        }
    }

    /** Starts a step, and frees the versions that no read at {@code horizon} or later needs, or that the runs hold. */
    public void beginStep(long timestamp, long horizon) {
        stepTimestamp = timestamp;
        sequenceLimitByTimestamp.headMap(horizon, true).clear();
        while (!replacements.isEmpty() && replacements.element().timestamp() <= horizon) {
            Replacement replacement = replacements.remove();
            versions.freePrevious(replacement.newAddress());
            if (versions.getRowCount(replacement.newAddress()) == 0) {
                versions.freeVersion(addresses.remove(replacement.sequence()));
            }
        }
        evictChunks();
        while (firstSequence < sequenceLimit && !addresses.containsKey(firstSequence) && !isInRuns(firstSequence)) {
            firstSequence++;
        }
    }

    public void free() {
        addresses.clear();
        versions.freeAll();
    }

    private void evictChunks() {
        int count = Math.max(MIN_EVICTED_CHUNK_COUNT, evictionCandidates.size() / EVICTION_DIVISOR);
        for (; count > 0 && !evictionCandidates.isEmpty(); count--) {
            long sequence = evictionCandidates.popLong();
            long address = addresses.get(sequence);
            if (address != 0 && isInRuns(sequence) && !versions.hasPrevious(address)) {
                versions.freeVersion(addresses.remove(sequence));
            }
        }
    }

    /** Returns whether the log is offloaded, and a run has the chunk's newest version. */
    private boolean isInRuns(long sequence) {
        return isOffloaded
                && runs.containsSequence(sequence)
                && !replacedSinceMark.contains(sequence)
                && !replacedBeforeMark.contains(sequence);
    }

    private Chunk readFromRuns(long sequence) {
        return isInRuns(sequence) ? runs.readChunk(sequence) : Chunk.EMPTY;
    }
}
