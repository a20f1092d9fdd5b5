package dev.lockstep.state;

import dev.lockstep.state.run.RowPositions;
import dev.lockstep.state.run.Run;
import dev.lockstep.state.run.RunReader;
import dev.lockstep.state.run.RunSet;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a {@link DeltaTable} that are in the runs of a checkpoint. */
final class OffloadedRows {
    /** The rows that one read loads back into memory, at about twice the cost of a lookup. */
    private static final int LOAD_ROW_COUNT = 4096;

    /** A range with this many blocks, apart from those at the ends of each run, holds a large group. */
    private static final int MAX_LOAD_BLOCK_COUNT = 128;

    private final RunSet runSet;
    private final List<Run> runs;
    private final long rowCount;
    private final long sizeBytes;
    private final RunReader reader;
    private final Int2ObjectMap<RunReader.RangeRead> prefetchedGroups = new Int2ObjectOpenHashMap<>();

    OffloadedRows(RunSet runSet, RunReader reader) {
        this.runSet = runSet;
        this.runs = runSet.listRuns();
        this.rowCount = runs.stream().mapToLong(Run::getRowCount).sum();
        this.sizeBytes = runs.stream()
                .flatMap(run -> run.parts().stream())
                .mapToLong(part -> part.part().sizeBytes())
                .sum();
        this.reader = reader;
    }

    RunSet getRunSet() {
        return runSet;
    }

    long getRowCount() {
        return rowCount;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Starts the reads of {@link #openGroup} for all of {@code groupHashes}, and abandons those of the last call. */
    void prefetchGroups(IntArrayList groupHashes) {
        prefetchedGroups.clear();
        groupHashes.forEach((int hash) -> reader.prefetchIndexes(runs, RowPositions.getGroupStart(hash)));
        groupHashes.forEach((int hash) -> {
            RunReader.RangeRead read = openGroup(hash);
            read.startReads();
            prefetchedGroups.put(hash, read);
        });
    }

    RunReader.RangeRead openGroup(int groupHash) {
        RunReader.RangeRead read = prefetchedGroups.remove(groupHash);
        long start = RowPositions.getGroupStart(groupHash);
        return read != null ? read : openRange(start, start + RowPositions.GROUP_SPAN);
    }

    /** Returns the rows in the range of {@code node}, or null if they are too many to load at once. */
    RunReader.@Nullable RangeRead tryOpenNode(Bucket node) {
        if (rowCount >> node.depth > LOAD_ROW_COUNT) {
            return null;
        }
        RunReader.RangeRead read = openRange(node.fromPosition, node.getPositionLimit());
        return read.getBlockCount() <= MAX_LOAD_BLOCK_COUNT + 2 * runs.size() ? read : null;
    }

    private RunReader.RangeRead openRange(long fromPosition, long toPosition) {
        reader.prefetchIndexes(runs, fromPosition);
        return reader.openRange(runs, fromPosition, toPosition);
    }
}
