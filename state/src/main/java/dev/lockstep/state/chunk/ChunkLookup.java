package dev.lockstep.state.chunk;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.lockstep.core.ByteReader;
import dev.lockstep.state.checkpoint.CheckpointManifest.ChunkRun;
import dev.lockstep.state.run.BlockIndexCache;
import dev.lockstep.state.run.BlockReader;
import dev.lockstep.state.run.RunPart;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * A scan of only those chunks that may have one of some keys at one readable timestamp: the <i>candidates</i> that an index lists or that have
 * several versions, and the chunks that an index does not cover. {@link #advanceLookup} must have returned true before it is read.
 */
public final class ChunkLookup implements ChunkScan {
    /** A lookup that exceeds one of these limits scans all chunks instead. */
    private static final int MAX_CANDIDATE_COUNT = 1 << 17;

    private static final int MAX_BLOCK_COUNT = 1 << 15;
    private static final int READ_AHEAD_CHUNK_COUNT = 32;

    private final ChunkLog log;
    private final long timestamp;
    private final SegmentReads segmentReads;
    private final LongArrayList candidates = new LongArrayList();
    private final RangeSet<Long> scannedSequences = TreeRangeSet.create();
    private final NavigableMap<Long, ChunkRead> chunkReads = new TreeMap<>();

    /** The candidates below this index have been considered for {@link #chunkReads}. */
    private int readAheadIndex;

    /** The matching entries in memory, which are all visited in one call. */
    private int visitedEntryCount;

    private boolean isComplete;

    private record ChunkRead(long runSequence, BlockReader reader) {}

    /** Looks up the rows that have one of its keys in any of the indexed columns of {@code keysByColumn}. */
    public ChunkLookup(ChunkLog log, long timestamp, Map<Integer, KeyRanges> keysByColumn) {
        this.log = log;
        this.timestamp = timestamp;
        this.segmentReads = new SegmentReads(log.getBlockIndexes());
        log.visitChangedChunks(timestamp, sequence -> {
            if (candidates.size() <= MAX_CANDIDATE_COUNT) {
                candidates.add(sequence);
            }
        });
        keysByColumn.forEach((column, keys) ->
                addIndex(requireNonNull(log.getIndexes().getIndexesByColumn().get(column)), keys));
    }

    /** Does a bounded part of the lookup without blocking, and returns whether it is complete. */
    public boolean advanceLookup() {
        return advanceLookup(false);
    }

    /** Blocks until the lookup is complete, and returns it. */
    public ChunkLookup completeLookup() {
        while (!isComplete) {
            advanceLookup(true);
        }
        return this;
    }

    private boolean advanceLookup(boolean mayBlock) {
        if (isComplete) {
            return true;
        }
        isComplete = exceedsLimit() || segmentReads.advanceReads(mayBlock) || exceedsLimit();
        if (exceedsLimit()) {
            segmentReads.cancelReads();
            candidates.clear();
            scannedSequences.add(Range.all());
        } else if (isComplete) {
            candidates.unstableSort(null);
        }
        return isComplete;
    }

    /** Returns whether the lookup also scans chunks for which it has no index entries. */
    public boolean hasScannedChunks() {
        return !scannedSequences.isEmpty();
    }

    @Override
    public long seekChunk(long sequence, Predicate<ColumnBounds> mayMatch) {
        long next = findNextSequence(sequence);
        for (long bounded; (bounded = log.skipChunks(next, mayMatch)) != next; ) {
            next = findNextSequence(bounded);
        }
        if (scannedSequences.contains(next)) {
            log.readAhead(next, mayMatch);
        }
        chunkReads.headMap(next).clear();
        int index = findCandidateIndex(next);
        int endIndex = Math.min(candidates.size(), index + READ_AHEAD_CHUNK_COUNT);
        for (readAheadIndex = Math.max(readAheadIndex, index); readAheadIndex < endIndex; readAheadIndex++) {
            startChunkRead(candidates.getLong(readAheadIndex), mayMatch);
        }
        return next;
    }

    @Override
    public boolean prefetchChunk(long sequence, long readTimestamp) {
        ChunkRead read = chunkReads.get(sequence);
        if (read == null) {
            return log.prefetchChunk(sequence, readTimestamp);
        }
        if (!read.reader.prefetchBlocks()) {
            chunkReads.values().forEach(other -> other.reader.prefetchBlocks());
        }
        return read.reader.prefetchBlocks();
    }

    @Override
    public Chunk read(long sequence, long readTimestamp) {
        ChunkRead read = chunkReads.remove(sequence);
        if (read == null) {
            return log.read(sequence, readTimestamp);
        }
        BlockIndexCache.Block block = read.reader.readBlocks().getFirst();
        return new ChunkPart(new ByteReader(block.bytes()))
                .readChunk(sequence - read.runSequence - block.fromPosition());
    }

    private void addIndex(ChunkIndex index, KeyRanges keys) {
        scannedSequences.addAll(index.findUncoveredSequences(log.getFirstSequence()));
        for (MemorySegment segment : index.getMemorySegments()) {
            if (!exceedsLimit()) {
                LongSet sequences = new LongOpenHashSet(0);
                segment.visitEntries(keys, (_, sequence) -> {
                    sequences.add(sequence);
                    visitedEntryCount++;
                });
                candidates.addAll(sequences);
            }
        }
        for (ResolvedSegment stored : index.getStoredSegments()) {
            LongSet numbers = new LongOpenHashSet(0);
            for (RunPart part : stored.getSegment().parts()) {
                if (keys.findNextKey(part.firstPosition()) <= part.lastPosition()) {
                    segmentReads.addPart(
                            part,
                            keys::findNextKey,
                            block -> IndexSegment.readEntries(block, (key, number) -> {
                                if (keys.containsKey(key) && !exceedsLimit() && numbers.add(number)) {
                                    stored.addSequences(number, candidates);
                                }
                            }));
                }
            }
        }
    }

    private boolean exceedsLimit() {
        return Math.max(candidates.size(), visitedEntryCount) > MAX_CANDIDATE_COUNT
                || segmentReads.estimateBlockCount() > MAX_BLOCK_COUNT;
    }

    private long findNextSequence(long sequence) {
        int index = findCandidateIndex(sequence);
        long candidate = index < candidates.size() ? candidates.getLong(index) : Long.MAX_VALUE;
        Range<Long> scanned = Iterables.getFirst(
                scannedSequences.subRangeSet(Range.atLeast(sequence)).asRanges(), null);
        return scanned == null ? candidate : Math.min(candidate, scanned.lowerEndpoint());
    }

    private int findCandidateIndex(long sequence) {
        int index = Arrays.binarySearch(candidates.elements(), 0, candidates.size(), sequence);
        return index < 0 ? ~index : index;
    }

    /** A run of an older format has no blocks, and is read whole. */
    private void startChunkRead(long sequence, Predicate<ColumnBounds> mayMatch) {
        ChunkRun run = chunkReads.containsKey(sequence) ? null : log.findOffloadedRun(sequence, timestamp);
        if (run != null && run.hasBlocks() && mayMatch.test(run.bounds())) {
            long offset = sequence - run.fromSequence();
            BlockReader reader = new BlockReader(
                    log.getBlockIndexes(),
                    run.toRunPart(),
                    1,
                    position -> position <= offset ? offset : Long.MAX_VALUE);
            reader.prefetchBlocks();
            chunkReads.put(sequence, new ChunkRead(run.fromSequence(), reader));
        }
    }
}
