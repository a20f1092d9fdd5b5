package dev.lockstep.state.checkpoint;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import dev.lockstep.state.StateCapture.LogCapture;
import dev.lockstep.state.checkpoint.CheckpointManifest.ChunkRun;
import dev.lockstep.state.chunk.Chunk;
import dev.lockstep.state.chunk.ChunkEncoder;
import dev.lockstep.state.chunk.ChunkPart;
import dev.lockstep.state.chunk.IndexWriter;
import dev.lockstep.state.run.BlockIndexWriter;
import dev.lockstep.state.run.RunPart;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Writes the chunks of one log that the base checkpoint does not already hold. A stored run is kept until one of its
 * chunks changes, so history is written once however many checkpoints follow.
 */
final class LogWriter {
    private static final int SLICE_BYTES = 128 << 10;
    private static final int CHUNK_COST_BYTES = 128;
    private static final int MIN_BLOCK_BYTES = 4 << 10;

    /** The most runs of an older format that one checkpoint reads, to give them a row count and bounds. */
    private static final int MAX_SUMMARIZED_RUN_COUNT = 64;

    private final LogCapture capture;
    private final long timestamp;
    private final PartBuffer buffer;
    private final Supplier<ChunkEncoder> encoder;
    private final List<ChunkRun> keptRuns = new ArrayList<>();
    private final Deque<ChunkRun> upcomingKeptRuns;
    private final BlockIndexWriter index;
    private final Map<Integer, ChunkRun> newRunsByPartIndex = new HashMap<>();
    private final IndexWriter indexWriter;
    private boolean hasAllRuns;
    private long blockStart;
    private long runStart;
    private long runMinSortKey;
    private long runRowCount;
    private long sequence;
    private int summarizedRunCount;
    private int summaryIndex;

    /** @param baseRuns the stored runs that the checkpoint may refer to */
    LogWriter(LogCapture capture, List<ChunkRun> baseRuns, long timestamp, boolean writesIndexes, PartBuffer buffer) {
        this.indexWriter = new IndexWriter(capture.log(), timestamp, writesIndexes, buffer);
        this.capture = capture;
        this.timestamp = timestamp;
        this.buffer = buffer;
        this.index = new BlockIndexWriter(buffer);
        this.encoder = Suppliers.memoize(capture.log()::createEncoder);
        baseRuns.stream().filter(this::isUnchanged).forEach(keptRuns::add);
        if (!keptRuns.isEmpty() && isShortTail(keptRuns.getLast())) {
            keptRuns.removeLast();
        }
        upcomingKeptRuns = new ArrayDeque<>(keptRuns);
        sequence = capture.log().getFirstSequence();
    }

    /** Writes up to one part. */
    SliceResult writeSlice() {
        if (!hasAllRuns) {
            SliceResult result = writeChunks();
            if (result != SliceResult.COMPLETE) {
                return result;
            }
            hasAllRuns = true;
            indexWriter.beginWriting(ImmutableList.copyOf(Iterables.concat(keptRuns, newRunsByPartIndex.values())));
        }
        return indexWriter.writeSlice();
    }

    private SliceResult writeChunks() {
        for (int costBytes = 0;
                costBytes < SLICE_BYTES && sequence < capture.sequenceLimit();
                costBytes += CHUNK_COST_BYTES) {
            if (!upcomingKeptRuns.isEmpty() && upcomingKeptRuns.getFirst().fromSequence() <= sequence) {
                endRun();
                sequence = upcomingKeptRuns.removeFirst().toSequence();
            } else if (!capture.log().prefetchChunk(sequence, timestamp)) {
                return SliceResult.WAITING;
            } else {
                costBytes += writeChunk();
                if (buffer.isFull()) {
                    endRun();
                    return SliceResult.INCOMPLETE;
                }
            }
        }
        if (sequence < capture.sequenceLimit()) {
            return SliceResult.INCOMPLETE;
        }
        endRun();
        return summarizeNextRun();
    }

    private SliceResult summarizeNextRun() {
        while (summaryIndex < keptRuns.size() && keptRuns.get(summaryIndex).hasSummary()) {
            summaryIndex++;
        }
        if (summaryIndex == keptRuns.size() || summarizedRunCount == MAX_SUMMARIZED_RUN_COUNT) {
            return SliceResult.COMPLETE;
        }
        ChunkRun run = keptRuns.get(summaryIndex);
        if (!capture.log().prefetchRun(run)) {
            return SliceResult.WAITING;
        }
        ChunkPart part = capture.log().readRun(run);
        part.forEachChunk((chunk, _) -> encoder.get().encodeChunk(chunk.bytes()));
        keptRuns.set(
                summaryIndex, run.withSummary(part.countRows(), encoder.get().takeBounds()));
        summarizedRunCount++;
        return SliceResult.INCOMPLETE;
    }

    CheckpointManifest.Log describe(List<byte[]> locators) {
        List<ChunkRun> runs = new ArrayList<>(keptRuns);
        newRunsByPartIndex.forEach(
                (partIndex, run) -> runs.add(run.withPart(buffer.describePart(partIndex, locators))));
        runs.sort(Comparator.comparingLong(ChunkRun::fromSequence));
        return new CheckpointManifest.Log(
                capture.log().getName(),
                capture.sequenceLimit(),
                capture.rowCount(),
                runs,
                indexWriter.describeIndexes(locators));
    }

    /** Writes the next chunk unless it is empty, and returns its size. */
    private int writeChunk() {
        Chunk chunk = capture.log().read(sequence, timestamp);
        if (!chunk.isEmpty()) {
            runStart = buffer.isEmpty() ? sequence : runStart;
            runMinSortKey = buffer.isEmpty() ? chunk.sortKey() : Math.min(runMinSortKey, chunk.sortKey());
            runRowCount += chunk.rowCount();
            if (index.getBlockBytes() >= MIN_BLOCK_BYTES) {
                index.endBlock(blockStart - runStart);
            }
            blockStart = index.getBlockBytes() == 0 ? sequence : blockStart;
            ChunkPart.writeChunk(
                    sequence,
                    new Chunk(chunk.rowCount(), chunk.sortKey(), encoder.get().encodeChunk(chunk.bytes())),
                    buffer.getWriter());
        }
        sequence++;
        return chunk.bytes().length;
    }

    private void endRun() {
        if (!buffer.isEmpty()) {
            index.endBlock(blockStart - runStart);
            int partIndex = buffer.getPartCount();
            RunPart part = index.endPart(sequence - runStart - 1, 0);
            newRunsByPartIndex.put(
                    partIndex,
                    new ChunkRun(
                            runStart,
                            sequence,
                            runMinSortKey,
                            runRowCount,
                            encoder.get().takeBounds(),
                            part.indexOffset(),
                            part.indexChecksum(),
                            part.part()));
            runRowCount = 0;
        }
    }

    private boolean isUnchanged(ChunkRun run) {
        return !capture.replacedSequences().hasSequenceBetween(run.fromSequence(), run.toSequence());
    }

    /** A short last run is rewritten with the chunks that follow it, so that a slow table has few parts. */
    private boolean isShortTail(ChunkRun run) {
        return run.equals(capture.runs().getLast())
                && run.part().sizeBytes() < PartBuffer.TARGET_PART_BYTES
                && run.toSequence() < capture.sequenceLimit();
    }
}
