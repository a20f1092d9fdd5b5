package dev.lockstep.state.chunk;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.WordArray;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointManifest.ChunkRun;
import dev.lockstep.state.memory.Allocator;
import dev.lockstep.state.run.BlockIndexCache;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A mostly append-only sequence of {@link Chunk}s. Replicas number the chunks alike. A chunk is replaced as a whole, and its
 * earlier versions stay readable for as long as their timestamps do.
 *
 * <p>A large log is offloaded: it keeps in memory only the chunks that have changed since its last complete checkpoint, or that
 * have earlier versions. A chunk that is neither in memory nor replaced since that checkpoint is read from its runs.
 *
 * <p>One statement can replace every chunk, so the heap holds no entry for a single one.
 */
public final class ChunkLog implements ChunkScan {
    /** The leased timestamp of state that reads no checkpoint. */
    public static final long NO_LEASE = Long.MAX_VALUE;

    private static final int MIN_EVICTED_CHUNK_COUNT = 256;

    /** A step evicts at least one in this many of the remaining chunks that the runs hold. */
    private static final int EVICTION_DIVISOR = 16;

    /** Replaced chunks are copied from their runs while the log's memory is below this multiple of the offload threshold. */
    private static final int MAX_COPIED_SIZE_FACTOR = 32;

    private final String name;
    private final ChunkAddresses addresses;
    private final ChunkVersions versions;
    private final ChunkPartCache parts;
    private final ChunkRuns runs;
    private final ChunkIndexes indexes;
    private final ReplacementQueue replacements;

    /** The sequence numbers of {@link #replacements}. */
    private final SequenceSet versionedSequences = new SequenceSet();

    private final EarlierRuns earlierRuns = new EarlierRuns();

    /** The sequence limit at the start of each readable step that appended a chunk. */
    private final NavigableMap<Long, Long> sequenceLimitByTimestamp = new TreeMap<>();

    private final SequenceSet replacedSinceMark = new SequenceSet();
    private final SequenceSet replacedBeforeMark = new SequenceSet();
    private long firstSequence;
    private long rowCount;
    private long stepTimestamp;

    /** The timestamp and the sequence limit of the checkpoint that {@link #runs} belong to. */
    private long runTimestamp;

    private long runSequenceLimit;
    private boolean tracksReplacements;
    private boolean isOffloaded;
    private Supplier<ChunkEncoder> encoderFactory = () -> bytes -> bytes;

    public ChunkLog(
            Allocator allocator, Supplier<WordArray> arrayFactory, ChunkPartCache parts, String name, long timestamp) {
        this.stepTimestamp = timestamp;
        this.name = name;
        this.addresses = new ChunkAddresses(arrayFactory);
        this.replacements = new ReplacementQueue(arrayFactory.get());
        this.indexes = new ChunkIndexes(this, arrayFactory);
        this.versions = new ChunkVersions(allocator);
        this.parts = parts;
        this.runs = new ChunkRuns(parts);
    }

    public String getName() {
        return name;
    }

    public ChunkIndexes getIndexes() {
        return indexes;
    }

    public void setEncoderFactory(Supplier<ChunkEncoder> factory) {
        encoderFactory = factory;
    }

    public ChunkEncoder createEncoder() {
        return encoderFactory.get();
    }

    /** Returns a sequence number below which all chunks are empty at every readable timestamp. */
    public long getFirstSequence() {
        return firstSequence;
    }

    /** Returns the sequence number of the next appended chunk. */
    public long getSequenceLimit() {
        return addresses.getSequenceLimit();
    }

    public long getRowCount() {
        return rowCount;
    }

    /** Returns the row count of the chunk's newest version. */
    public int getRowCount(long sequence) {
        long address = addresses.getAddress(sequence);
        return address == 0 ? read(sequence, stepTimestamp).rowCount() : versions.getRowCount(address);
    }

    /** Returns the sort key of the chunk's newest version. */
    public long getSortKey(long sequence) {
        long address = addresses.getAddress(sequence);
        return address == 0 ? read(sequence, stepTimestamp).sortKey() : versions.getSortKey(address);
    }

    /** Returns a sequence number from which on all chunks were empty at a readable timestamp. */
    public long getSequenceLimitAt(long timestamp) {
        Map.Entry<Long, Long> entry = sequenceLimitByTimestamp.higherEntry(timestamp);
        return entry == null ? getSequenceLimit() : entry.getValue();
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

    /** Returns the oldest checkpoint whose parts the log may read, or {@link #NO_LEASE}. */
    public long getLeasedTimestamp() {
        return Math.min(earlierRuns.getLeasedTimestamp(), isOffloaded ? runTimestamp : NO_LEASE);
    }

    /** Returns the runs of the last complete checkpoint. */
    public List<ChunkRun> listRuns() {
        return List.copyOf(runs.getRuns());
    }

    /** Visits the sequence numbers in memory and the offloaded runs, which may overlap and cover all rows. It reads no part. */
    public void visitContent(LongConsumer chunkVisitor, Consumer<ChunkRun> runVisitor) {
        addresses.forEachSequence(chunkVisitor);
        if (isOffloaded) {
            runs.getRuns().forEach(runVisitor);
        }
    }

    /** Returns an upper bound of the calls that {@link #visitContent} makes. */
    public long getContentCount() {
        return addresses.getEntryCount() + runs.getRuns().size();
    }

    /** Appends a chunk and returns its sequence number. */
    public long append(Chunk chunk) {
        long sequence = getSequenceLimit();
        sequenceLimitByTimestamp.putIfAbsent(stepTimestamp, sequence);
        rowCount += chunk.rowCount();
        addresses.appendAddress(versions.storeVersion(chunk, stepTimestamp, 0));
        return sequence;
    }

    /** Replaces a chunk that is not empty; {@link Chunk#EMPTY} removes it. */
    public void replace(long sequence, Chunk chunk) {
        rowCount += chunk.rowCount() - getRowCount(sequence);
        long oldAddress = addresses.getAddress(sequence);
        // Reads of the past need the old version. A copy lets the next checkpoint release its part, but a mass delete
        // would not fit.
        if (oldAddress == 0 && getMemoryBytes() / MAX_COPIED_SIZE_FACTOR < parts.getMinOffloadBytes()) {
            oldAddress = versions.storeVersion(read(sequence, stepTimestamp), 0, 0);
        } else if (oldAddress == 0) {
            oldAddress = earlierRuns.retainRun(requireNonNull(findCurrentRun(sequence)), runTimestamp);
        }
        long newAddress = versions.storeVersion(chunk, stepTimestamp, oldAddress);
        addresses.setAddress(sequence, newAddress);
        replacements.addReplacement(stepTimestamp, sequence, newAddress);
        versionedSequences.addSequence(sequence);
        if (tracksReplacements) {
            replacedSinceMark.addSequence(sequence);
        }
    }

    @Override
    public Chunk read(long sequence, long timestamp) {
        if (sequence >= getSequenceLimitAt(timestamp)) {
            return Chunk.EMPTY;
        }
        long address = versions.findVersion(addresses.getAddress(sequence), timestamp);
        if (address > 0) {
            return versions.readChunk(address);
        }
        ChunkRun run = findOldestRun(sequence, address);
        return run == null ? Chunk.EMPTY : parts.readChunk(run, sequence);
    }

    @Override
    public boolean prefetchChunk(long sequence, long timestamp) {
        ChunkRun run = findOffloadedRun(sequence, timestamp);
        return run == null || prefetchRun(run);
    }

    /** Returns the run from which {@link #read} takes a chunk, if any. */
    @Nullable
    ChunkRun findOffloadedRun(long sequence, long timestamp) {
        long address = isOffloaded ? versions.findVersion(addresses.getAddress(sequence), timestamp) : 0;
        return address > 0 ? null : findOldestRun(sequence, address);
    }

    /** Visits the chunks that have rows at {@code timestamp}, and may differ there from their newest version or their run. */
    void visitChangedChunks(long timestamp, LongConsumer visitor) {
        listChangedSequences()
                .forEach(changed -> changed.forEachSequence(sequence -> {
                    long address = versions.findVersion(addresses.getAddress(sequence), timestamp);
                    if (address < 0 || (address > 0 && versions.getRowCount(address) > 0)) {
                        visitor.accept(sequence);
                    }
                }));
    }

    /** Returns the first sequence number from {@code sequence} on for which {@link #hasChangedAfter} may hold. It may be beyond the log's end. */
    public long seekChangedChunk(long sequence, long timestamp) {
        return Math.min(Math.max(sequence, getSequenceLimitAt(timestamp)), versionedSequences.findCeiling(sequence));
    }

    /** Returns whether a chunk was appended or replaced after a readable timestamp. */
    public boolean hasChangedAfter(long sequence, long timestamp) {
        long address = addresses.getAddress(sequence);
        return sequence >= getSequenceLimitAt(timestamp) || versions.findVersion(address, timestamp) != address;
    }

    private List<SequenceSet> listChangedSequences() {
        return List.of(versionedSequences, replacedBeforeMark, replacedSinceMark);
    }

    long getRunSequenceLimit() {
        return runSequenceLimit;
    }

    long getMinOffloadBytes() {
        return parts.getMinOffloadBytes();
    }

    BlockIndexCache getBlockIndexes() {
        return parts.getBlockIndexes();
    }

    /** Returns the chunks of one of the log's runs, and blocks while they are read. */
    public ChunkPart readRun(ChunkRun run) {
        return parts.getChunks(run);
    }

    /** Returns the offloaded run that starts at {@code sequence}, if it has exactly the chunks of its range as of a readable {@code timestamp}. */
    public @Nullable ChunkRun findUnchangedRun(long sequence, long timestamp) {
        ChunkRun run = findCurrentRun(sequence);
        return run != null
                        && run.fromSequence() == sequence
                        && run.toSequence() <= getSequenceLimitAt(timestamp)
                        && listChangedSequences().stream()
                                .noneMatch(changed -> changed.hasSequenceBetween(sequence, run.toSequence()))
                ? run
                : null;
    }

    /** Starts reading a run, and returns whether {@link #readRun} would not block. */
    public boolean prefetchRun(ChunkRun run) {
        return parts.prefetchPart(run.part());
    }

    /**
     * Advances a scan: returns the first sequence number from {@code sequence} on whose chunk, at any readable timestamp, may have rows
     * outside all runs that fail {@code mayMatch}. It reads ahead from there. Replicas may skip different chunks.
     */
    @Override
    public long seekChunk(long sequence, Predicate<ColumnBounds> mayMatch) {
        long next = skipChunks(sequence, mayMatch);
        readAhead(next, mayMatch);
        return next;
    }

    /** Like {@link #seekChunk}, without reading ahead. */
    long skipChunks(long sequence, Predicate<ColumnBounds> mayMatch) {
        if (sequence >= runSequenceLimit) {
            return sequence;
        }
        long limit = runSequenceLimit;
        for (SequenceSet changed : listChangedSequences()) {
            limit = Math.min(limit, changed.findCeiling(sequence));
        }
        return runs.skipRuns(sequence, limit, mayMatch);
    }

    /** Starts reading the offloaded runs from that of {@code sequence} on, for as long as they satisfy {@code mayMatch}. */
    public void readAhead(long sequence, Predicate<ColumnBounds> mayMatch) {
        if (isOffloaded && sequence < addresses.getTailStart()) {
            runs.readAhead(sequence, mayMatch);
        }
    }

    /** Restores an empty log with the numbering that it had. Unless it is offloaded then, {@link #loadRun} must follow for each run. */
    public void restoreRuns(CheckpointManifest.Log source, long checkpointTimestamp) {
        rowCount = source.rowCount();
        firstSequence = source.runs().isEmpty()
                ? source.sequenceLimit()
                : source.runs().getFirst().fromSequence();
        addresses.skipTo(source.sequenceLimit());
        confirmMark(source, checkpointTimestamp);
    }

    public void loadRun(ChunkRun run, ChunkPart part) {
        part.forEachChunk((chunk, offset) ->
                addresses.setAddress(run.fromSequence() + offset, versions.storeVersion(chunk, 0, 0)));
    }

    /**
     * Appends a run of another log before any chunk, and returns it with its new sequence numbers. {@link #completeAppendedRun} must
     * follow after the last such call, unless the run {@code isByReference} and has a summary.
     */
    public ChunkRun appendRun(ChunkRun run, boolean isByReference, long checkpointTimestamp) {
        ChunkRun appended = run.withFirstSequence(getSequenceLimit());
        runSequenceLimit = appended.toSequence();
        addresses.skipTo(runSequenceLimit);
        runs.addRun(appended);
        rowCount += appended.rowCount();
        runTimestamp = checkpointTimestamp;
        tracksReplacements = true;
        isOffloaded |= isByReference;
        return appended;
    }

    public void completeAppendedRun(ChunkRun run, ChunkPart part) {
        rowCount += part.countRows() - run.rowCount();
        if (!isOffloaded) {
            loadRun(run, part);
        }
    }

    /** Appends the chunks of {@code part} whose distance from its first satisfies {@code isSelected}. */
    public void appendChunks(ChunkPart part, LongPredicate isSelected) {
        part.forEachChunk((chunk, offset) -> {
            if (isSelected.test(offset)) {
                append(chunk);
            }
        });
    }

    /** Sets a checkpoint mark, and returns the sequence numbers that were replaced since the confirmed one. */
    public SequenceSet mark() {
        replacedBeforeMark.addAll(replacedSinceMark);
        replacedSinceMark.clear();
        tracksReplacements = true;
        SequenceSet replaced = new SequenceSet();
        replaced.addAll(replacedBeforeMark);
        return replaced;
    }

    /** Notes that the checkpoint of the last mark is complete, and holds the log as {@code entry}. */
    public void confirmMark(CheckpointManifest.Log entry, long checkpointTimestamp) {
        replacedBeforeMark.clear();
        runs.setRuns(entry.runs());
        runTimestamp = checkpointTimestamp;
        runSequenceLimit = entry.sequenceLimit();
        isOffloaded |= runs.isLarge();
        indexes.setStoredIndexes(entry.indexes());
        if (isOffloaded) {
            addresses.forEachSparseSequence(this::evictChunk);
        }
    }

    /** Starts a step, and frees the versions that no read at {@code horizon} or later needs, or that the runs hold. */
    public void beginStep(long timestamp, long horizon) {
        stepTimestamp = timestamp;
        sequenceLimitByTimestamp.headMap(horizon, true).clear();
        replacements.removeThrough(horizon, this::freeReplacedVersion);
        while (firstSequence < getSequenceLimit()
                && addresses.getAddress(firstSequence) == 0
                && findCurrentRun(firstSequence) == null) {
            firstSequence++;
        }
        long storedCount = isOffloaded ? Math.max(0, runSequenceLimit - addresses.getTailStart()) : 0;
        long evictionEnd = addresses.getTailStart()
                + Math.min(storedCount, MIN_EVICTED_CHUNK_COUNT + storedCount / EVICTION_DIVISOR);
        for (long sequence = addresses.getTailStart(); sequence < evictionEnd; sequence++) {
            evictChunk(sequence);
        }
        addresses.shortenTail(Math.max(evictionEnd, firstSequence));
    }

    public void free() {
        indexes.retainColumns(Set.of());
        addresses.free();
        replacements.free();
        freeChunks();
    }

    /** Frees the chunks without accessing any memory, for an owner that frees that of the addresses itself. */
    public void freeChunks() {
        versions.freeAll();
    }

    private void freeReplacedVersion(long sequence, long newAddress) {
        long previousAddress = versions.unlinkPrevious(newAddress);
        if (previousAddress < 0) {
            earlierRuns.releaseRun(previousAddress);
        } else {
            versions.freeVersion(previousAddress);
        }
        if (addresses.getAddress(sequence) == newAddress) {
            versionedSequences.removeSequence(sequence);
        }
        if (versions.getRowCount(newAddress) == 0) {
            freeChunk(sequence);
        } else {
            evictChunk(sequence);
        }
    }

    /** Frees a chunk if a run has its only readable version. */
    private void evictChunk(long sequence) {
        if (addresses.getAddress(sequence) != 0
                && findCurrentRun(sequence) != null
                && !versionedSequences.containsSequence(sequence)) {
            freeChunk(sequence);
        }
    }

    private void freeChunk(long sequence) {
        versions.freeVersion(addresses.getAddress(sequence));
        addresses.setAddress(sequence, 0);
    }

    /** Returns the run with the chunk's newest version, if the log is offloaded. */
    private @Nullable ChunkRun findCurrentRun(long sequence) {
        return !isOffloaded
                        || replacedSinceMark.containsSequence(sequence)
                        || replacedBeforeMark.containsSequence(sequence)
                ? null
                : runs.findRun(sequence);
    }

    /** Returns the run with the version of a chunk that precedes those in memory, which end with {@code reference} or 0. */
    private @Nullable ChunkRun findOldestRun(long sequence, long reference) {
        return reference == 0 ? findCurrentRun(sequence) : earlierRuns.getRun(reference);
    }
}
