package dev.lockstep.state.chunk;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import dev.lockstep.state.checkpoint.CheckpointManifest.ChunkRun;
import dev.lockstep.state.run.RunPart;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;

/** An {@link IndexSegment} with the runs that its spans denote in one checkpoint of one shard. */
final class ResolvedSegment {
    private final IndexSegment segment;
    private final ListMultimap<Long, ChunkRun> runsById;

    /** The number of each span's first chunk, and then the count of all chunks. */
    private final long[] firstNumbers;

    ResolvedSegment(IndexSegment segment, ListMultimap<Long, ChunkRun> runsById) {
        this.segment = segment;
        this.runsById = runsById;
        firstNumbers = new long[segment.spans().size() + 1];
        for (int index = 1; index < firstNumbers.length; index++) {
            firstNumbers[index] =
                    firstNumbers[index - 1] + segment.spans().get(index - 1).chunkCount();
        }
    }

    IndexSegment getSegment() {
        return segment;
    }

    /** Returns the spans whose runs still exist. */
    List<IndexSegment.Span> listLiveSpans() {
        return segment.spans().stream()
                .filter(span -> runsById.containsKey(span.runId()))
                .toList();
    }

    long estimateLiveEntryCount() {
        double liveShare = (double) listLiveSpans().size() / segment.spans().size();
        return (long) (liveShare
                * segment.parts().stream().mapToLong(RunPart::rowCount).sum());
    }

    void addCoveredSequences(RangeSet<Long> sequences) {
        for (IndexSegment.Span span : segment.spans()) {
            for (ChunkRun run : runsById.get(span.runId())) {
                long fromSequence = run.fromSequence() + span.firstOffset();
                sequences.add(Range.closedOpen(fromSequence, fromSequence + span.chunkCount()));
            }
        }
    }

    /** Appends the sequence numbers of the chunk with {@code number}. */
    void addSequences(long number, LongArrayList sequences) {
        int index = findSpanIndex(number);
        IndexSegment.Span span = segment.spans().get(index);
        for (ChunkRun run : runsById.get(span.runId())) {
            sequences.add(run.fromSequence() + span.firstOffset() + number - firstNumbers[index]);
        }
    }

    /** Returns the mapping to the numbers in a segment that has the spans of {@code runIds} from {@code firstNumber} on. Other chunks get negative ones. */
    LongUnaryOperator createRenumbering(Set<Long> runIds, long firstNumber) {
        long[] distances = new long[segment.spans().size()];
        long nextNumber = firstNumber;
        for (int index = 0; index < distances.length; index++) {
            IndexSegment.Span span = segment.spans().get(index);
            boolean isLive = runIds.contains(span.runId());
            distances[index] = isLive ? nextNumber - firstNumbers[index] : Long.MIN_VALUE;
            nextNumber += isLive ? span.chunkCount() : 0;
        }
        return number -> number + distances[findSpanIndex(number)];
    }

    private int findSpanIndex(long number) {
        int index = Arrays.binarySearch(firstNumbers, number);
        return index < 0 ? ~index - 1 : index;
    }
}
