package dev.lockstep.dataflow.runtime;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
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
    private static final int MAX_DEFERRED_ROWS = 1 << 17;

    /** Other operators run between two chunks of an eager table and evict it, unless it is tiny. */
    private static final int MAX_CACHED_EAGER_CAPACITY = 256;

    private static final int MAX_CACHED_DEFERRED_CAPACITY = 8192;

    private final AccumulatorTable table;
    private final ChunkBuffer deferredRows;
    private final Consumer<Batch> deferredAdder;

    public RowAccumulator(int keyCount, int measureCount, ValuePool pool, Scratch scratch) {
        table = new AccumulatorTable(keyCount, measureCount, pool, scratch);
        deferredRows = new ChunkBuffer(keyCount + measureCount, scratch);
        deferredAdder = chunk -> table.addRows(chunk, MAX_CACHED_DEFERRED_CAPACITY);
    }

    public boolean isEmpty() {
        return table.isEmpty() && deferredRows.isEmpty();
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
        deferredRows.appendRows(rows, 0, rows.getRowCount());
        if (deferredRows.getRowCount() >= MAX_DEFERRED_ROWS) {
            deferredRows.drain(deferredAdder);
        }
    }

    /** Passes the rows with a nonzero weight or measure to {@code consumer} in chunks, and removes all rows. */
    public void drain(Consumer<Batch> consumer) {
        drain(Scratch.CHUNK_ROWS, consumer);
    }

    public void drain(int maxChunkRows, Consumer<Batch> consumer) {
        if (!isEmpty()) {
            deferredRows.drain(deferredAdder);
            table.drain(maxChunkRows, consumer);
        }
    }
}
