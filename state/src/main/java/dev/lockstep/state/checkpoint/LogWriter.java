package dev.lockstep.state.checkpoint;

import dev.lockstep.state.StateCapture.LogCapture;
import dev.lockstep.state.checkpoint.CheckpointManifest.ChunkRun;
import dev.lockstep.state.chunk.Chunk;
import dev.lockstep.state.chunk.MissingChunks;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/**
 * Writes the chunks of one log that the base checkpoint does not already hold. A stored run is kept until one of its
 * chunks changes, so history is written once however many checkpoints follow. A part is a sequence of
 *
 * <pre>
 * | sequence number | row count | sort key | bytes |
 * </pre>
 */
final class LogWriter {
    private static final int MAX_CHUNKS_PER_SLICE = 1024;

    private final LogCapture capture;
    private final long timestamp;
    private final PartBuffer buffer;
    private final List<ChunkRun> keptRuns = new ArrayList<>();
    private final Deque<ChunkRun> upcomingKeptRuns;
    private final List<NewRun> newRuns = new ArrayList<>();
    private long runStart;
    private long runMinSortKey;
    private long sequence;

    private record NewRun(long fromSequence, long toSequence, long minSortKey, int partIndex) {}

    LogWriter(LogCapture capture, List<ChunkRun> baseRuns, long timestamp, PartBuffer buffer) {
        this.capture = capture;
        this.timestamp = timestamp;
        this.buffer = buffer;
        baseRuns.stream().filter(this::isUnchanged).forEach(keptRuns::add);
        if (!keptRuns.isEmpty() && isShortTail(keptRuns.getLast(), baseRuns)) {
            keptRuns.removeLast();
        }
        upcomingKeptRuns = new ArrayDeque<>(keptRuns);
        sequence = capture.log().getFirstSequence();
    }

    /** Returns whether a chunk that a restore has yet to load is in no kept run, so that it would have to be read. */
    boolean needsMissingChunks() {
        MissingChunks missing = capture.log().getMissingChunks();
        long keptLimit = missing.fromSequence();
        for (ChunkRun run : keptRuns) {
            if (run.fromSequence() <= keptLimit) {
                keptLimit = Math.max(keptLimit, run.toSequence());
            }
        }
        return keptLimit < missing.toSequence();
    }

    /** Writes up to one part, and returns whether the log is complete. */
    boolean writeSlice() {
        for (int count = 0; count < MAX_CHUNKS_PER_SLICE && sequence < capture.sequenceLimit(); count++) {
            if (!upcomingKeptRuns.isEmpty() && upcomingKeptRuns.getFirst().fromSequence() <= sequence) {
                endRun();
                sequence = upcomingKeptRuns.removeFirst().toSequence();
            } else {
                writeChunk();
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
                    buffer.describePart(run.partIndex(), locators)));
        }
        runs.sort(Comparator.comparingLong(ChunkRun::fromSequence));
        return new CheckpointManifest.Log(capture.log().getName(), capture.sequenceLimit(), capture.rowCount(), runs);
    }

    private void writeChunk() {
        Chunk chunk = capture.log().read(sequence, timestamp);
        if (!chunk.isEmpty()) {
            runStart = buffer.isEmpty() ? sequence : runStart;
            runMinSortKey = buffer.isEmpty() ? chunk.sortKey() : Math.min(runMinSortKey, chunk.sortKey());
            buffer.getWriter()
                    .writeVarint(sequence)
                    .writeVarint(chunk.rowCount())
                    .writeSignedVarint(chunk.sortKey())
                    .writeBytes(chunk.bytes());
        }
        sequence++;
    }

    private void endRun() {
        if (!buffer.isEmpty()) {
            newRuns.add(new NewRun(runStart, sequence, runMinSortKey, buffer.getPartCount()));
            buffer.seal();
        }
    }

    private boolean isUnchanged(ChunkRun run) {
        return capture.replacedSequences()
                .subSet(run.fromSequence(), run.toSequence())
                .isEmpty();
    }

    /** A short last run is rewritten with the chunks that follow it, so that a slow table has few parts. */
    private boolean isShortTail(ChunkRun run, List<ChunkRun> baseRuns) {
        MissingChunks missing = capture.log().getMissingChunks();
        return run.equals(baseRuns.getLast())
                && (missing.isEmpty() || run.fromSequence() >= missing.toSequence())
                && run.part().sizeBytes() < PartBuffer.TARGET_PART_BYTES
                && run.toSequence() < capture.sequenceLimit();
    }
}
