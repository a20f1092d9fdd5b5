package dev.lockstep.dataflow.runtime;

import dev.lockstep.core.Batch;
import java.util.function.Consumer;

/**
 * Buffers chunks of updates for as long as they all differ in some identifying columns. Such rows are consolidated already,
 * and checking that takes one probe of a narrow key per update, where summing them takes two of the whole row.
 */
final class DistinctUpdates {
    private final int[] identifyingColumns;
    private final Scratch scratch;
    private final ChunkBuffer rows;
    private final KeyTable keys;

    DistinctUpdates(int width, int[] identifyingColumns, Scratch scratch) {
        this.identifyingColumns = identifyingColumns;
        this.scratch = scratch;
        rows = new ChunkBuffer(width, scratch);
        keys = new KeyTable(identifyingColumns.length, 0, scratch);
    }

    int getUpdateCount() {
        return keys.getSize();
    }

    boolean isEmpty() {
        return rows.isEmpty();
    }

    /** Adds a chunk without measures and returns true, or returns false, after which {@link #drain} must be called. */
    boolean tryAddRows(Batch chunk) {
        Batch keyRows = Batches.projectColumns(chunk, identifyingColumns);
        if (!Updates.areUpdates(keyRows, identifyingColumns.length)) {
            return false;
        }
        long mark = scratch.getMark();
        int count = chunk.getRowCount() / 2;
        int expectedSize = keys.getSize() + count;
        keys.numberKeys(
                new Batch(
                        Updates.selectNewKeys(keyRows, identifyingColumns.length, scratch), chunk.getWeights(), count),
                scratch.allocateIndexes());
        boolean areDistinct = keys.getSize() == expectedSize;
        if (areDistinct) {
            Batch changed = Updates.dropUnchanged(chunk, scratch);
            rows.appendRows(changed, 0, changed.getRowCount());
        }
        scratch.release(mark);
        return areDistinct;
    }

    /** Passes each buffered chunk to {@code consumer}, and removes it. */
    void drain(Consumer<Batch> consumer) {
        if (keys.getSize() > 0) {
            keys.clear();
        }
        long mark = scratch.getMark();
        rows.drain(chunk -> {
            consumer.accept(chunk);
            scratch.release(mark);
        });
    }
}
