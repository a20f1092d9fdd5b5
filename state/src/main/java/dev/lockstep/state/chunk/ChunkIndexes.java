package dev.lockstep.state.chunk;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.lockstep.core.WordArray;
import dev.lockstep.state.checkpoint.CheckpointManifest.ChunkRun;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** The indexes of one {@link ChunkLog}, by column. */
public final class ChunkIndexes {
    private final ChunkLog log;
    private final Supplier<WordArray> arrayFactory;
    private final Map<Integer, ChunkIndex> indexesByColumn = new TreeMap<>();
    private StoredIndexes stored = StoredIndexes.EMPTY;
    private long version;

    ChunkIndexes(ChunkLog log, Supplier<WordArray> arrayFactory) {
        this.log = log;
        this.arrayFactory = arrayFactory;
    }

    /**
     * Indexes {@code columns} and no others.
     *
     * @param keyReader returns the key of each row in a column, which is below {@link Long#MAX_VALUE}; it is part of the stored format
     */
    public void setColumns(Set<Integer> columns, BiFunction<Chunk, Integer, long[]> keyReader) {
        if (!columns.equals(indexesByColumn.keySet())) {
            retainColumns(columns);
            columns.forEach(column -> indexesByColumn.computeIfAbsent(
                    column, _ -> new ChunkIndex(log, chunk -> keyReader.apply(chunk, column), arrayFactory)));
            setStoredIndexes(stored);
        }
    }

    public Map<Integer, ChunkIndex> getIndexesByColumn() {
        return Collections.unmodifiableMap(indexesByColumn);
    }

    /** Must follow the replacement of a chunk by one with values that it did not have. */
    public void invalidateChunk(long sequence) {
        indexesByColumn.values().forEach(index -> index.invalidateChunk(sequence));
    }

    /** Adopts the segments of a log from which this one has got runs. */
    public void addStoredIndexes(StoredIndexes other) {
        setStoredIndexes(stored.addSegments(other));
    }

    /** Returns a number that changes whenever the parts of earlier segments may be deleted. */
    public long getVersion() {
        return version;
    }

    public long getMemoryBytes() {
        return indexesByColumn.values().stream()
                .mapToLong(ChunkIndex::getMemoryBytes)
                .sum();
    }

    /** Only an offloaded log holds a lease on its checkpoint. */
    StoredIndexes getStoredIndexes() {
        return log.isOffloaded() ? stored : StoredIndexes.EMPTY;
    }

    /** Must follow each change of the log's runs. */
    void setStoredIndexes(StoredIndexes newStored) {
        stored = newStored;
        version++;
        if (indexesByColumn.isEmpty()) {
            return;
        }
        ListMultimap<Long, ChunkRun> runsById = Multimaps.index(log.listRuns(), IndexSegment::getRunId);
        RangeSet<Long> emptySequences = TreeRangeSet.create(List.of(Range.closedOpen(0L, log.getRunSequenceLimit())));
        runsById.values().forEach(run -> emptySequences.remove(Range.closedOpen(run.fromSequence(), run.toSequence())));
        indexesByColumn.forEach((column, index) -> index.setStoredSegments(
                getStoredIndexes().listSegments(column).stream()
                        .map(segment -> new ResolvedSegment(segment, runsById))
                        .toList(),
                emptySequences));
    }

    void retainColumns(Set<Integer> columns) {
        Maps.filterKeys(indexesByColumn, column -> !columns.contains(column))
                .values()
                .forEach(ChunkIndex::freeMemory);
        indexesByColumn.keySet().retainAll(columns);
    }
}
