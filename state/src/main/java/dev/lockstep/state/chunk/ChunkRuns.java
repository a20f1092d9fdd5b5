package dev.lockstep.state.chunk;

import com.google.common.collect.Lists;
import dev.lockstep.state.checkpoint.CheckpointManifest.ChunkRun;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The chunks of a {@link ChunkLog} as its last complete checkpoint holds them. */
final class ChunkRuns {
    /** A scan reads ahead while its current part and the following ones have at most this size. */
    private static final long MAX_READ_AHEAD_BYTES = 4 << 20;

    private final ChunkPartCache cache;
    private final List<ChunkRun> runs = new ArrayList<>();
    private long sizeBytes;
    private int readAheadIndex = -1;

    ChunkRuns(ChunkPartCache cache) {
        this.cache = cache;
    }

    /** Returns the runs in sequence order, as a view. */
    List<ChunkRun> getRuns() {
        return runs;
    }

    void setRuns(List<ChunkRun> newRuns) {
        runs.clear();
        sizeBytes = 0;
        readAheadIndex = -1;
        newRuns.forEach(this::addRun);
    }

    void addRun(ChunkRun run) {
        runs.add(run);
        sizeBytes += run.part().sizeBytes();
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns whether the runs have reached the size from which a log is offloaded. */
    boolean isLarge() {
        return sizeBytes >= cache.getMinOffloadBytes();
    }

    boolean containsSequence(long sequence) {
        return findRunIndex(sequence) >= 0;
    }

    /** Returns a chunk, whose bytes the caller must not modify, and blocks until it has arrived. */
    Chunk readChunk(long sequence) {
        int index = findRunIndex(sequence);
        if (index < 0) {
            return Chunk.EMPTY;
        }
        ChunkRun run = runs.get(index);
        ChunkPart part = cache.getChunks(run.part());
        if (index != readAheadIndex) {
            readAhead(index);
        }
        return part.getChunks().getOrDefault(sequence - run.fromSequence(), Chunk.EMPTY);
    }

    /** Starts reading a chunk, and returns whether {@link #readChunk} would not block. */
    boolean prefetchChunk(long sequence) {
        int index = findRunIndex(sequence);
        return index < 0 || cache.prefetchPart(runs.get(index).part());
    }

    /** Returns the rows of {@code run}, which takes a read if its manifest did not have their number. */
    long countRows(ChunkRun run) {
        return run.rowCount() != ChunkRun.UNKNOWN_ROW_COUNT
                ? run.rowCount()
                : cache.getChunks(run.part()).getChunks().values().stream()
                        .mapToLong(Chunk::rowCount)
                        .sum();
    }

    private void readAhead(int index) {
        readAheadIndex = index;
        long totalBytes = runs.get(index).part().sizeBytes();
        for (ChunkRun run : runs.subList(index + 1, runs.size())) {
            totalBytes += run.part().sizeBytes();
            if (totalBytes > MAX_READ_AHEAD_BYTES) {
                return;
            }
            cache.prefetchPart(run.part());
        }
    }

    /** Returns the index of the run that spans {@code sequence}, or -1. */
    private int findRunIndex(long sequence) {
        int index = Collections.binarySearch(Lists.transform(runs, ChunkRun::fromSequence), sequence);
        index = index < 0 ? ~index - 1 : index;
        return index >= 0 && sequence < runs.get(index).toSequence() ? index : -1;
    }
}
