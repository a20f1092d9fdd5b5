package dev.lockstep.state.chunk;

import com.google.common.collect.Lists;
import dev.lockstep.state.checkpoint.CheckpointManifest.ChunkRun;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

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

    /** Returns the run that spans {@code sequence}. */
    @Nullable
    ChunkRun findRun(long sequence) {
        int index = findNextIndex(sequence);
        return index < runs.size() && runs.get(index).fromSequence() <= sequence ? runs.get(index) : null;
    }

    /** Returns the first sequence number from {@code sequence} on in a run that satisfies {@code mayMatch}, but at most {@code limit}. */
    long skipRuns(long sequence, long limit, Predicate<ColumnBounds> mayMatch) {
        for (ChunkRun run : runs.subList(findNextIndex(sequence), runs.size())) {
            if (run.fromSequence() >= limit || mayMatch.test(run.bounds())) {
                return Math.clamp(run.fromSequence(), sequence, limit);
            }
        }
        return limit;
    }

    /** Starts reading the next runs after that of {@code sequence}, for as long as they satisfy {@code mayMatch}. */
    void readAhead(long sequence, Predicate<ColumnBounds> mayMatch) {
        int index = findNextIndex(sequence);
        if (index == readAheadIndex) {
            return;
        }
        readAheadIndex = index;
        long totalBytes = 0;
        for (ChunkRun run : runs.subList(index, runs.size())) {
            totalBytes += run.part().sizeBytes();
            if (totalBytes > MAX_READ_AHEAD_BYTES || !mayMatch.test(run.bounds())) {
                return;
            }
            cache.prefetchPart(run.part());
        }
    }

    /** Returns the index of the first run that ends after {@code sequence}, or the number of runs. */
    private int findNextIndex(long sequence) {
        int index = Collections.binarySearch(Lists.transform(runs, ChunkRun::toSequence), sequence);
        return index < 0 ? ~index : index + 1;
    }
}
