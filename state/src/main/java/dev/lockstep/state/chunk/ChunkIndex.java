package dev.lockstep.state.chunk;

import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.lockstep.core.WordArray;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The index of a {@link ChunkLog} on one column: from a key to the chunks that have it. Checkpoints store the entries of their runs, and
 * memory holds those of the other chunks. It describes only the newest version of each chunk, and may still list deleted rows.
 */
public final class ChunkIndex {
    /** Beyond this many entries in memory, offloaded chunks are left to the checkpoints. */
    private static final long MAX_BACKFILLED_ENTRY_COUNT = 1 << 21;

    static final int CHUNK_COST_IN_ENTRIES = 16;

    private final ChunkLog log;
    private final Function<Chunk, long[]> keyReader;
    private final Supplier<WordArray> arrayFactory;
    private final NavigableMap<Long, MemorySegment> memorySegments = new TreeMap<>();

    /** The sequence numbers that stored segments cover, or that lie between the runs. */
    private final RangeSet<Long> storedSequences = TreeRangeSet.create();

    private final RangeSet<Long> coveredSequences = TreeRangeSet.create();
    private List<ResolvedSegment> storedSegments = List.of();
    private long memoryEntryCount;
    private long newSequence;

    ChunkIndex(ChunkLog log, Function<Chunk, long[]> keyReader, Supplier<WordArray> arrayFactory) {
        this.log = log;
        this.newSequence = log.getSequenceLimit();
        this.keyReader = keyReader;
        this.arrayFactory = arrayFactory;
    }

    /** Returns the bytes in memory and the stored ones. */
    public long getSizeBytes() {
        return getMemoryBytes()
                + storedSegments.stream()
                        .flatMap(stored -> stored.getSegment().parts().stream())
                        .mapToLong(part -> part.part().sizeBytes())
                        .sum();
    }

    /** Returns whether lookups scan no chunk. */
    public boolean isComplete() {
        return findUncoveredSequences(log.getFirstSequence()).isEmpty();
    }

    /** Returns whether {@link #extendIndex} has work. */
    public boolean isExtensible() {
        return findNextSequences() != null;
    }

    /** Indexes about {@code entryCount} further rows in memory, those that are not offloaded first. Returns false if it has to wait for a read. */
    public boolean extendIndex(int entryCount) {
        Range<Long> sequences = findNextSequences();
        return sequences == null || indexChunks(sequences, entryCount);
    }

    /** Indexes about {@code entryCount} of the rows that were appended since the last call. */
    public void indexNewChunks(int entryCount) {
        Range<Long> sequences =
                Iterables.getFirst(findUncoveredSequences(newSequence).asRanges(), null);
        newSequence = log.getSequenceLimit();
        if (sequences != null) {
            indexChunks(sequences, entryCount);
        }
    }

    private boolean indexChunks(Range<Long> sequences, int entryCount) {
        long sequence = sequences.lowerEndpoint();
        for (long cost = 0;
                cost < entryCount && sequences.contains(sequence) && log.prefetchChunk(sequence, Long.MAX_VALUE);
                sequence++) {
            Map.Entry<Long, MemorySegment> last = memorySegments.lowerEntry(sequence);
            MemorySegment segment = last != null && last.getValue().acceptsChunk(sequence)
                    ? last.getValue()
                    : memorySegments.computeIfAbsent(sequence, first -> new MemorySegment(first, arrayFactory.get()));
            long[] keys = readKeys(log.read(sequence, Long.MAX_VALUE));
            memoryEntryCount -= segment.getEntryCount();
            segment.addChunk(keys);
            memoryEntryCount += segment.getEntryCount();
            cost += CHUNK_COST_IN_ENTRIES + keys.length;
        }
        coveredSequences.add(Range.closedOpen(sequences.lowerEndpoint(), sequence));
        return sequence > sequences.lowerEndpoint();
    }

    long[] readKeys(Chunk chunk) {
        return chunk.isEmpty() ? LongArrays.EMPTY_ARRAY : keyReader.apply(chunk);
    }

    long getMemoryBytes() {
        return memoryEntryCount * 2 * Long.BYTES;
    }

    Collection<MemorySegment> getMemorySegments() {
        return memorySegments.values();
    }

    List<ResolvedSegment> getStoredSegments() {
        return storedSegments;
    }

    /** Returns a view of the log's sequence numbers from {@code fromSequence} on that no segment covers. */
    RangeSet<Long> findUncoveredSequences(long fromSequence) {
        return coveredSequences.complement().subRangeSet(Range.closedOpen(fromSequence, log.getSequenceLimit()));
    }

    /** Forgets the entries in memory of a chunk that has got new values. Its stored ones end with its run. */
    void invalidateChunk(long sequence) {
        Map.Entry<Long, MemorySegment> entry = memorySegments.floorEntry(sequence);
        if (entry != null && entry.getValue().getSequences().contains(sequence)) {
            Range<Long> sequences = entry.getValue().getSequences();
            removeSegment(entry.getValue());
            coveredSequences.remove(sequences);
            coveredSequences.addAll(storedSequences.subRangeSet(sequences));
        }
    }

    /** Adopts the segments of a checkpoint in which {@code emptySequences} have no rows, and frees the entries that they replace. */
    void setStoredSegments(List<ResolvedSegment> segments, RangeSet<Long> emptySequences) {
        storedSegments = segments;
        storedSequences.clear();
        storedSequences.addAll(emptySequences);
        segments.forEach(segment -> segment.addCoveredSequences(storedSequences));
        coveredSequences.clear();
        coveredSequences.addAll(storedSequences);
        for (MemorySegment segment : List.copyOf(memorySegments.values())) {
            if (storedSequences.encloses(segment.getSequences())) {
                removeSegment(segment);
            } else {
                coveredSequences.add(segment.getSequences());
            }
        }
    }

    void freeMemory() {
        List.copyOf(memorySegments.values()).forEach(this::removeSegment);
    }

    private @Nullable Range<Long> findNextSequences() {
        long firstInMemory = Math.max(log.getFirstSequence(), log.isOffloaded() ? log.getRunSequenceLimit() : 0);
        Range<Long> sequences =
                Iterables.getFirst(findUncoveredSequences(firstInMemory).asRanges(), null);
        return sequences != null || memoryEntryCount >= MAX_BACKFILLED_ENTRY_COUNT
                ? sequences
                : Iterables.getFirst(
                        findUncoveredSequences(log.getFirstSequence()).asRanges(), null);
    }

    private void removeSegment(MemorySegment segment) {
        memorySegments.remove(segment.getSequences().lowerEndpoint());
        memoryEntryCount -= segment.getEntryCount();
        segment.freeMemory();
    }
}
