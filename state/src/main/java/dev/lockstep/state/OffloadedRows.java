package dev.lockstep.state;

import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import dev.lockstep.state.run.HashRange;
import dev.lockstep.state.run.RowPositions;
import dev.lockstep.state.run.Run;
import dev.lockstep.state.run.RunReader;
import dev.lockstep.state.run.RunSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rows of a {@link DeltaTable} that are in the runs of a checkpoint. */
final class OffloadedRows {
    /** The rows that one read loads back into memory. */
    private static final int LOAD_ROW_COUNT = 4096;

    /** A range with this many blocks, apart from those at the ends of each run, holds a large group. */
    private static final int MAX_LOAD_BLOCK_COUNT = 128;

    /** One group cannot be loaded in parts. It may be larger, because each lookup would otherwise decode all its blocks. */
    private static final int MAX_GROUP_BLOCK_COUNT = 512;

    /** A lookup holds at most this many blocks of each run at once. */
    private static final int MAX_LOOKUP_BLOCK_COUNT = 8;

    /** A range is loaded once this many lookups have read it, which cost about as much as loading it does. */
    private static final int LOOKUPS_PER_LOAD = 4;

    private static final int MAX_COUNTER_COUNT = 1 << 20;

    private final RunSet runSet;
    private final List<Run> runs;
    private final long rowCount;
    private final long sizeBytes;
    private final RunReader reader;
    private final HashRange ownHashes;

    /** For each range of about {@link #LOAD_ROW_COUNT} rows, the lookups so far, up to {@link #LOOKUPS_PER_LOAD}. */
    private final byte[] lookupCounts;

    private final Map<Long, RunReader.RangeRead> prefetchedReadsByPosition = new HashMap<>();

    OffloadedRows(RunSet runSet, RunReader reader, HashRange ownHashes) {
        this.runSet = runSet;
        this.runs = runSet.listRuns();
        this.rowCount = runs.stream().mapToLong(Run::getRowCount).sum();
        this.sizeBytes = Part.sumBytes(runSet.listParts());
        this.ownHashes = ownHashes;
        this.lookupCounts = new byte[Math.clamp(rowCount / LOAD_ROW_COUNT, 1, MAX_COUNTER_COUNT)];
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

    void countLookup(int groupHash) {
        if (!isLookedUpOften(groupHash)) {
            lookupCounts[getCounterIndex(groupHash)]++;
        }
    }

    /** Returns whether loading the range around {@code groupHash} is likely to be repaid. */
    boolean isLookedUpOften(int groupHash) {
        return lookupCounts[getCounterIndex(groupHash)] >= LOOKUPS_PER_LOAD;
    }

    private int getCounterIndex(int groupHash) {
        long offset = Integer.toUnsignedLong(groupHash) - ownHashes.fromPrefix();
        return Math.clamp(offset * lookupCounts.length / ownHashes.getLength(), 0, lookupCounts.length - 1);
    }

    /** Starts the first read of each of {@code groupHashes}, and abandons those of the last call. */
    void prefetchGroups(IntArrayList groupHashes) {
        prefetchedReadsByPosition.clear();
        groupHashes.forEach((int hash) -> reader.prefetchIndexes(runs, RowPositions.getGroupStart(hash)));
        groupHashes.forEach((int hash) -> {
            long start = RowPositions.getGroupStart(hash);
            RunReader.RangeRead read = openPrefix(start, start + RowPositions.GROUP_SPAN);
            read.startReads();
            prefetchedReadsByPosition.put(start, read);
        });
    }

    /** Returns the rows from {@code fromPosition} up to {@code toPosition}, or up to an earlier position if they are many. */
    RunReader.RangeRead openPrefix(long fromPosition, long toPosition) {
        RunReader.RangeRead read = prefetchedReadsByPosition.remove(fromPosition);
        return read != null && read.getToPosition() <= toPosition
                ? read
                : reader.openRange(
                        runs,
                        fromPosition,
                        Math.min(toPosition, reader.findRangeEnd(runs, fromPosition, MAX_LOOKUP_BLOCK_COUNT)));
    }

    /** Drops what the reads so far have cached. */
    void releaseReads() {
        prefetchedReadsByPosition.clear();
        reader.releaseValues();
    }

    /** Returns the rows in the range of {@code node}, or null if they are too many to load at once. */
    RunReader.@Nullable RangeRead tryOpenNode(Bucket node) {
        if (Math.scalb((double) rowCount / ownHashes.getLength(), RowPositions.GROUP_HASH_BITS - node.depth)
                > LOAD_ROW_COUNT) {
            return null;
        }
        reader.prefetchIndexes(runs, node.fromPosition);
        RunReader.RangeRead read = reader.openRange(runs, node.fromPosition, node.getPositionLimit());
        int maxBlockCount = node.depth < RowPositions.GROUP_HASH_BITS ? MAX_LOAD_BLOCK_COUNT : MAX_GROUP_BLOCK_COUNT;
        return read.getBlockCount() <= maxBlockCount + 2 * runs.size() ? read : null;
    }
}
