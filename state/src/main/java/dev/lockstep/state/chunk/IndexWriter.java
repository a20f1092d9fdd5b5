package dev.lockstep.state.chunk;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.lockstep.state.checkpoint.CheckpointManifest.ChunkRun;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import dev.lockstep.state.checkpoint.PartBuffer;
import dev.lockstep.state.checkpoint.SliceResult;
import dev.lockstep.state.run.MergePolicy;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes one checkpoint of a chunk log's indexes, after its runs: segments for the runs that none covers, and then a further piece of each
 * merge. Both the older runs and the pieces are bounded, so the size of a checkpoint does not grow with the log.
 */
public final class IndexWriter {
    /** The entries of a new segment are sorted on the heap. */
    private static final int MAX_SEGMENT_ENTRY_COUNT = 1 << 19;

    /** In multiples of the offload threshold, the entries of older runs that a checkpoint writes for one index. */
    private static final int BACKFILLED_ENTRIES_PER_OFFLOAD_BYTE = 2;

    /** The offload threshold in bytes, divided by this, is the least number of entries by which a merge advances. */
    private static final int MERGE_ENTRY_DIVISOR = 4;

    private static final int MERGED_ENTRIES_PER_NEW_ENTRY = 2;
    private static final int MAX_MERGE_INPUT_COUNT = 64;
    private static final int MIN_TIER_ENTRY_COUNT = 1 << 14;

    private final ChunkLog log;
    private final long timestamp;
    private final PartBuffer buffer;
    private final StoredIndexes base;
    private final Map<Integer, ChunkIndex> indexesByColumn;
    private final boolean writesParts;
    private final List<IndexSegment> idleSegments = new ArrayList<>();
    private final List<StoredIndexes.Merge> idleMerges = new ArrayList<>();

    /** The inputs of each writer, which a new segment does not have. */
    private final Map<SegmentWriter, List<IndexSegment>> inputsByWriter = new LinkedHashMap<>();

    private final Deque<Supplier<SliceResult>> tasks = new ArrayDeque<>();
    private ImmutableListMultimap<Long, ChunkRun> runsById = ImmutableListMultimap.of();
    private @Nullable SegmentWriter activeWriter;

    /** Reads the keys of the chunks that no segment covers, newest run first. */
    private final class KeyCollector {
        final int column;
        final ChunkIndex index;
        final Deque<ChunkRun> runs;
        final RangeSet<Long> coveredSequences = TreeRangeSet.create();
        final List<IndexSegment.Span> spans = new ArrayList<>();
        final List<SegmentWriter.Input> inputs = new ArrayList<>();
        long chunkCount;
        long segmentEntryCount;
        long entryCount;
        long backfilledEntryCount;

        KeyCollector(int column, ChunkIndex index) {
            this.column = column;
            this.index = index;
            base.listSegments(column).forEach(segment -> resolveSegment(segment).addCoveredSequences(coveredSequences));
            runs = runsById.values().stream()
                    .filter(run -> !coveredSequences.encloses(getSequences(run)))
                    .sorted(Comparator.comparingLong(
                                    (ChunkRun run) -> run.part().timestamp())
                            .reversed())
                    .collect(Collectors.toCollection(ArrayDeque::new));
        }

        SliceResult collectKeys() {
            boolean isComplete = runs.isEmpty()
                    || backfilledEntryCount / BACKFILLED_ENTRIES_PER_OFFLOAD_BYTE > log.getMinOffloadBytes();
            if (!spans.isEmpty() && (isComplete || segmentEntryCount >= MAX_SEGMENT_ENTRY_COUNT)) {
                startWriter(
                        new SegmentWriter(
                                new IndexSegment(column, List.copyOf(spans), List.of()),
                                inputs,
                                Long.MAX_VALUE,
                                buffer),
                        List.of());
                spans.clear();
                inputs.clear();
                chunkCount = 0;
                segmentEntryCount = 0;
            }
            return isComplete ? SliceResult.COMPLETE : readChunks(runs.element());
        }

        private SliceResult readChunks(ChunkRun run) {
            Range<Long> sequences = Iterables.getFirst(
                    coveredSequences.complement().subRangeSet(getSequences(run)).asRanges(), null);
            if (sequences == null) {
                runs.remove();
                return SliceResult.INCOMPLETE;
            }
            SegmentWriter.Input input = new SegmentWriter.Input();
            long sequence = sequences.lowerEndpoint();
            for (long cost = 0;
                    cost < MemorySegment.TARGET_ENTRY_COUNT
                            && sequences.contains(sequence)
                            && log.prefetchChunk(sequence, timestamp);
                    sequence++, chunkCount++) {
                long[] keys = index.readKeys(log.read(sequence, timestamp));
                for (long key : keys) {
                    input.keys.add(key);
                    input.numbers.add(chunkCount);
                }
                cost += ChunkIndex.CHUNK_COST_IN_ENTRIES + keys.length;
            }
            if (sequence == sequences.lowerEndpoint()) {
                return SliceResult.WAITING;
            }
            LongArrays.radixSort(input.keys.elements(), input.numbers.elements(), 0, input.keys.size());
            inputs.add(input);
            segmentEntryCount += input.keys.size();
            entryCount += input.keys.size();
            backfilledEntryCount += run.part().timestamp() == timestamp ? 0 : input.keys.size();
            addSpan(run, sequences.lowerEndpoint(), sequence);
            return SliceResult.INCOMPLETE;
        }

        private void addSpan(ChunkRun run, long fromSequence, long toSequence) {
            coveredSequences.add(Range.closedOpen(fromSequence, toSequence));
            long runId = IndexSegment.getRunId(run);
            long offset = fromSequence - run.fromSequence();
            if (!spans.isEmpty()
                    && spans.getLast().runId() == runId
                    && spans.getLast().firstOffset() + spans.getLast().chunkCount() == offset) {
                offset = spans.removeLast().firstOffset();
            }
            spans.add(new IndexSegment.Span(runId, offset, toSequence - run.fromSequence() - offset));
        }
    }

    /** Must be created with the capture of {@code log} at {@code timestamp}. Without {@code writesParts}, it only keeps the stored segments. */
    public IndexWriter(ChunkLog log, long timestamp, boolean writesParts, PartBuffer buffer) {
        this.log = log;
        this.timestamp = timestamp;
        this.writesParts = writesParts;
        this.buffer = buffer;
        this.base = log.getIndexes().getStoredIndexes();
        this.indexesByColumn = new TreeMap<>(log.getIndexes().getIndexesByColumn());
    }

    /** Plans the work for the checkpoint's {@code runs}, whose parts need no locators. A log that stays in memory gets no segments. */
    public void beginWriting(List<ChunkRun> runs) {
        if (!indexesByColumn.isEmpty()
                && (log.isOffloaded()
                        || Part.sumBytes(Lists.transform(runs, ChunkRun::part)) >= log.getMinOffloadBytes())) {
            runsById = Multimaps.index(runs, IndexSegment::getRunId);
            indexesByColumn.forEach((column, index) -> {
                KeyCollector collector = new KeyCollector(column, index);
                if (writesParts) {
                    tasks.add(collector::collectKeys);
                }
                tasks.add(() -> planMerges(column, collector.entryCount));
            });
        }
    }

    public SliceResult writeSlice() {
        if (activeWriter == null && tasks.isEmpty()) {
            return SliceResult.COMPLETE;
        }
        SegmentWriter writer = activeWriter;
        SliceResult result =
                writer != null ? writer.writeSlice() : tasks.element().get();
        if (result != SliceResult.COMPLETE) {
            return result;
        }
        if (writer != null) {
            activeWriter = null;
        } else {
            tasks.remove();
        }
        return SliceResult.INCOMPLETE;
    }

    public StoredIndexes describeIndexes(List<byte[]> locators) {
        List<IndexSegment> segments = new ArrayList<>(idleSegments);
        List<StoredIndexes.Merge> merges = new ArrayList<>(idleMerges);
        inputsByWriter.forEach((writer, inputs) -> {
            IndexSegment output = writer.describeSegment(locators);
            if (!writer.isComplete()) {
                merges.add(new StoredIndexes.Merge(inputs, output));
            } else if (!output.parts().isEmpty()) {
                segments.add(output);
            }
        });
        return new StoredIndexes(segments, merges);
    }

    private SliceResult planMerges(int column, long newEntryCount) {
        Predicate<IndexSegment> isLive = segment -> segment.column() == column
                && !resolveSegment(segment).listLiveSpans().isEmpty();
        List<StoredIndexes.Merge> merges = new ArrayList<>(base.merges());
        merges.removeIf(merge -> merge.inputs().stream().noneMatch(isLive));
        List<Map.Entry<IndexSegment, Long>> sizes = base.idleSegments().stream()
                .filter(isLive)
                .map(segment -> Map.entry(segment, resolveSegment(segment).estimateLiveEntryCount()))
                .sorted(Map.Entry.comparingByValue())
                .toList();
        List<IndexSegment> segments = sizes.stream().map(Map.Entry::getKey).toList();
        int inputCount = Math.min(
                MAX_MERGE_INPUT_COUNT,
                MergePolicy.countTierRuns(Lists.transform(sizes, Map.Entry::getValue), MIN_TIER_ENTRY_COUNT));
        idleSegments.addAll(segments.subList(inputCount, segments.size()));
        if (inputCount > 0) {
            List<IndexSegment> inputs = segments.subList(0, inputCount);
            merges.add(new StoredIndexes.Merge(
                    inputs,
                    new IndexSegment(
                            column,
                            inputs.stream()
                                    .flatMap(input -> resolveSegment(input).listLiveSpans().stream())
                                    .toList(),
                            List.of())));
        }
        long maxEntryCount =
                Math.max(log.getMinOffloadBytes() / MERGE_ENTRY_DIVISOR, MERGED_ENTRIES_PER_NEW_ENTRY * newEntryCount);
        if (writesParts) {
            merges.forEach(merge -> tasks.add(() -> resumeMerge(merge, maxEntryCount)));
        } else {
            idleMerges.addAll(merges);
        }
        return SliceResult.COMPLETE;
    }

    /** The output's spans are those that were live when the merge began, whatever has happened to their runs since. */
    private SliceResult resumeMerge(StoredIndexes.Merge merge, long maxEntryCount) {
        IndexSegment output = merge.output();
        Set<Long> runIds = new HashSet<>(Lists.transform(output.spans(), IndexSegment.Span::runId));
        long fromKey = output.parts().isEmpty()
                ? Long.MIN_VALUE
                : output.parts().getLast().lastPosition() + 1;
        List<SegmentWriter.Input> inputs = new ArrayList<>();
        long firstNumber = 0;
        for (IndexSegment input : merge.inputs()) {
            inputs.add(SegmentWriter.Input.forSegment(
                    log.getBlockIndexes(),
                    input,
                    fromKey,
                    resolveSegment(input).createRenumbering(runIds, firstNumber)));
            firstNumber += input.spans().stream()
                    .filter(span -> runIds.contains(span.runId()))
                    .mapToLong(IndexSegment.Span::chunkCount)
                    .sum();
        }
        startWriter(new SegmentWriter(output, inputs, maxEntryCount, buffer), merge.inputs());
        return SliceResult.COMPLETE;
    }

    private void startWriter(SegmentWriter writer, List<IndexSegment> inputs) {
        activeWriter = writer;
        inputsByWriter.put(writer, inputs);
    }

    private ResolvedSegment resolveSegment(IndexSegment segment) {
        return new ResolvedSegment(segment, runsById);
    }

    private static Range<Long> getSequences(ChunkRun run) {
        return Range.closedOpen(run.fromSequence(), run.toSequence());
    }
}
