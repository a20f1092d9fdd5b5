package dev.lockstep.state.checkpoint;

import com.google.common.base.Suppliers;
import dev.lockstep.state.StateCapture.LogCapture;
import dev.lockstep.state.checkpoint.CheckpointManifest.ChunkRun;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import dev.lockstep.state.chunk.Chunk;
import dev.lockstep.state.chunk.ChunkPart;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Writes the chunks of one log that the base checkpoint does not already hold. A stored run is kept until one of its
 * chunks changes, so history is written once however many checkpoints follow.
 */
final class LogWriter {
    private static final int SLICE_BYTES = 128 << 10;
    private static final int CHUNK_COST_BYTES = 128;

    private final LogCapture capture;
    private final long timestamp;
    private final PartBuffer buffer;
    private final Supplier<UnaryOperator<byte[]>> compressor;
    private final List<ChunkRun> keptRuns = new ArrayList<>();
    private final Deque<ChunkRun> upcomingKeptRuns;
    private final List<NewRun> newRuns = new ArrayList<>();
    private long runStart;
    private long runMinSortKey;
    private long runRowCount;
    private long sequence;

    private record NewRun(long fromSequence, long toSequence, long minSortKey, long rowCount, int partIndex) {}

    /** @param isRetained whether the checkpoint may refer to a part */
    LogWriter(LogCapture capture, Predicate<Part> isRetained, long timestamp, PartBuffer buffer) {
        this.capture = capture;
        this.timestamp = timestamp;
        this.buffer = buffer;
        this.compressor = Suppliers.memoize(capture.log()::createCompressor);
        capture.runs().stream()
                .filter(run -> isRetained.test(run.part()) && isUnchanged(run))
                .forEach(keptRuns::add);
        if (!keptRuns.isEmpty() && isShortTail(keptRuns.getLast())) {
            keptRuns.removeLast();
        }
        upcomingKeptRuns = new ArrayDeque<>(keptRuns);
        sequence = capture.log().getFirstSequence();
    }

    /** Writes up to one part, and returns whether the log is complete. */
    boolean writeSlice() {
        for (int costBytes = 0;
                costBytes < SLICE_BYTES && sequence < capture.sequenceLimit();
                costBytes += CHUNK_COST_BYTES) {
            if (!upcomingKeptRuns.isEmpty() && upcomingKeptRuns.getFirst().fromSequence() <= sequence) {
                endRun();
                sequence = upcomingKeptRuns.removeFirst().toSequence();
            } else {
                costBytes += writeChunk();
                if (buffer.isFull()) {
                    endRun();
                    return false;
                }
            }
        }
        if (sequence < capture.sequenceLimit()) {
            return false;
        }
        endRun();
        return true;
    }

    CheckpointManifest.Log describe(List<byte[]> locators) {
        List<ChunkRun> runs = new ArrayList<>(keptRuns);
        for (NewRun run : newRuns) {
            runs.add(new ChunkRun(
                    run.fromSequence(),
                    run.toSequence(),
                    run.minSortKey(),
                    run.rowCount(),
                    buffer.describePart(run.partIndex(), locators)));
        }
        runs.sort(Comparator.comparingLong(ChunkRun::fromSequence));
        return new CheckpointManifest.Log(capture.log().getName(), capture.sequenceLimit(), capture.rowCount(), runs);
    }

    /** Writes the next chunk unless it is empty, and returns its size. */
    private int writeChunk() {
        Chunk chunk = capture.log().read(sequence, timestamp);
        if (!chunk.isEmpty()) {
            runStart = buffer.isEmpty() ? sequence : runStart;
            runMinSortKey = buffer.isEmpty() ? chunk.sortKey() : Math.min(runMinSortKey, chunk.sortKey());
            runRowCount += chunk.rowCount();
            ChunkPart.writeChunk(
                    sequence,
                    new Chunk(
                            chunk.rowCount(), chunk.sortKey(), compressor.get().apply(chunk.bytes())),
                    buffer.getWriter());
        }
        sequence++;
        return chunk.bytes().length;
    }

    private void endRun() {
        if (!buffer.isEmpty()) {
            newRuns.add(new NewRun(runStart, sequence, runMinSortKey, runRowCount, buffer.getPartCount()));
            runRowCount = 0;
            buffer.seal();
        }
    }

    private boolean isUnchanged(ChunkRun run) {
        return capture.replacedSequences()
                .subSet(run.fromSequence(), run.toSequence())
                .isEmpty();
    }

    /** A short last run is rewritten with the chunks that follow it, so that a slow table has few parts. */
    private boolean isShortTail(ChunkRun run) {
        return run.equals(capture.runs().getLast())
                && run.part().sizeBytes() < PartBuffer.TARGET_PART_BYTES
                && run.toSequence() < capture.sequenceLimit();
    }
}
