package dev.lockstep.dataflow.runtime;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Consolidates the rows of one timestamp: rows with equal keys add up their weights and measures. Handles are not
 * retained, so the accumulator must be drained before the pool's next sweep.
 *
 * <p>Chunks pass through dozens of accumulators in turn, and together their tables would not fit the cache. So unless it
 * had few keys last time, an accumulator only appends its input, and builds its table in one go when it is drained.
 */
public final class RowAccumulator {
    private static final int MAX_EAGER_KEY_COUNT = 2500;
    private static final int MAX_DEFERRED_CHUNK_COUNT = 128;

    /** Other operators run between two chunks of an eager table and evict it, unless it is tiny. */
    private static final int MAX_CACHED_EAGER_CAPACITY = 256;

    private static final int MAX_CACHED_DEFERRED_CAPACITY = 8192;

    private final AccumulatorTable table;
    private final ArrayPool<long[]> arrays;
    private final int width;
    private final List<Batch> deferredChunks = new ArrayList<>();

    public RowAccumulator(int keyCount, int measureCount, ValuePool pool, Scratch scratch) {
        this.table = new AccumulatorTable(keyCount, measureCount, pool, scratch);
        this.arrays = scratch.getWordArrays();
        this.width = keyCount + measureCount;
    }

    public boolean isEmpty() {
        return table.isEmpty() && deferredChunks.isEmpty();
    }

    /** Returns the number of distinct keys at the last drain, including those whose sums were 0. */
    public int getDrainedKeyCount() {
        return table.getPreviousSize();
    }

    /** Adds a chunk whose columns are the keys followed by the measures. */
    public void addRows(Batch rows) {
        if (table.getPreviousSize() <= MAX_EAGER_KEY_COUNT) {
            table.addRows(rows, MAX_CACHED_EAGER_CAPACITY);
            return;
        }
        for (int from = 0; from < rows.getRowCount(); ) {
            Batch chunk = getOpenChunk();
            int count = Math.min(rows.getRowCount() - from, Scratch.CHUNK_ROWS - chunk.getRowCount());
            Batches.appendRange(rows, from, count, chunk);
            from += count;
        }
    }

    /** Passes the rows with a nonzero weight or measure to {@code consumer} in chunks, and removes all rows. */
    public void drain(Consumer<Batch> consumer) {
        drain(Scratch.CHUNK_ROWS, consumer);
    }

    public void drain(int maxChunkRows, Consumer<Batch> consumer) {
        if (!isEmpty()) {
            addDeferredChunks();
            table.drain(maxChunkRows, consumer);
        }
    }

    private Batch getOpenChunk() {
        if (deferredChunks.isEmpty() || deferredChunks.getLast().getRowCount() == Scratch.CHUNK_ROWS) {
            if (deferredChunks.size() == MAX_DEFERRED_CHUNK_COUNT) {
                addDeferredChunks();
            }
            long[][] columns = new long[width][];
            for (int column = 0; column < width; column++) {
                columns[column] = arrays.takeArray(Scratch.CHUNK_ROWS);
            }
            deferredChunks.add(new Batch(columns, arrays.takeArray(Scratch.CHUNK_ROWS), 0));
        }
        return deferredChunks.getLast();
    }

    private void addDeferredChunks() {
        for (Batch chunk : deferredChunks) {
            table.addRows(chunk, MAX_CACHED_DEFERRED_CAPACITY);
            arrays.returnArray(chunk.getWeights(), Scratch.CHUNK_ROWS);
            for (long[] column : chunk.getColumns()) {
                arrays.returnArray(column, Scratch.CHUNK_ROWS);
            }
        }
        deferredChunks.clear();
    }
}
