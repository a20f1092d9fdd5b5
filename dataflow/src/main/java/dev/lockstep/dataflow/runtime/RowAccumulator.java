package dev.lockstep.dataflow.runtime;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Consolidates the rows of one timestamp: rows with equal keys add up their weights and measures. Handles are not
 * retained, so the accumulator must be drained before the pool's next sweep.
 *
 * <p>Chunks pass through dozens of accumulators in turn, and together their tables would not fit the cache. So unless it
 * had few keys last time, an accumulator only appends its input, and builds its table in one go when it is drained.
 * Beyond {@link #MAX_TABLE_KEY_COUNT} keys, as in the fan-out of one dimension row, it uses {@link OverflowPartitions}.
 */
public final class RowAccumulator {
    private static final int MAX_EAGER_KEY_COUNT = 2500;
    private static final int MAX_DEFERRED_ROWS = 1 << 17;

    /** Leaves room for the deferred rows below a power of two. */
    private static final int MAX_TABLE_KEY_COUNT = 380_000;

    private final int keyCount;
    private final int width;
    private final ValuePool pool;
    private final Scratch scratch;

    /** The values of a key are its measures and its weight. Keys stay in order, so the two rows of an update stay adjacent. */
    private final KeyTable table;

    private final ChunkBuffer deferredRows;
    private final Consumer<Batch> deferredAdder = this::sumRows;

    private @Nullable DistinctUpdates distinctUpdates;
    private @Nullable OverflowPartitions overflow;
    private int[] partitionColumns;

    public RowAccumulator(int keyCount, int measureCount, ValuePool pool, Scratch scratch) {
        this.keyCount = keyCount;
        this.width = keyCount + measureCount;
        this.pool = pool;
        this.scratch = scratch;
        table = new KeyTable(keyCount, measureCount + 1, scratch);
        deferredRows = new ChunkBuffer(width, scratch);
        partitionColumns = Batches.listRange(0, keyCount);
    }

    /** Names columns that usually identify a row, so that a timestamp of only updates of different rows needs no summing. */
    public void expectUpdates(int[] identifyingColumns) {
        distinctUpdates = new DistinctUpdates(width, identifyingColumns, scratch);
        partitionColumns = identifyingColumns;
    }

    public boolean isEmpty() {
        return !hasRowsToSum() && (distinctUpdates == null || distinctUpdates.isEmpty());
    }

    /** Returns the number of distinct keys at the last drain, including those whose sums were 0. */
    public int getDrainedKeyCount() {
        return table.getPreviousSize();
    }

    /** Adds a chunk whose columns are the keys followed by the measures. */
    public void addRows(Batch rows) {
        if (distinctUpdates != null && !hasRowsToSum()) {
            if (distinctUpdates.getUpdateCount() < MAX_TABLE_KEY_COUNT && distinctUpdates.tryAddRows(rows)) {
                return;
            }
            distinctUpdates.drain(this::addRowsToSum);
        }
        addRowsToSum(rows);
    }

    /** Passes each key and measure to {@code visitor}. Returns false instead if some rows are outside the table. */
    public boolean tryVisitWords(LongConsumer visitor) {
        if (overflow != null || distinctUpdates != null || !deferredRows.isEmpty()) {
            return false;
        }
        for (int column = 0; column < width; column++) {
            Arrays.stream(table.getColumn(column), 0, table.getSize()).forEach(visitor);
        }
        return true;
    }

    private boolean hasRowsToSum() {
        return table.getSize() > 0 || !deferredRows.isEmpty() || overflow != null;
    }

    private void addRowsToSum(Batch rows) {
        if (table.getPreviousSize() <= MAX_EAGER_KEY_COUNT) {
            sumRows(rows);
        } else {
            deferredRows.appendRows(rows, 0, rows.getRowCount());
            if (deferredRows.getRowCount() >= MAX_DEFERRED_ROWS) {
                deferredRows.drain(deferredAdder);
            }
        }
        if (table.getSize() >= MAX_TABLE_KEY_COUNT) {
            if (overflow == null) {
                overflow = new OverflowPartitions(width, partitionColumns, scratch);
            }
            drainTable(Scratch.CHUNK_ROWS, overflow::addRows);
        }
    }

    /** Passes the rows with a nonzero weight or measure to {@code consumer} in chunks, and removes all rows. */
    public void drain(Consumer<Batch> consumer) {
        if (distinctUpdates != null) {
            distinctUpdates.drain(consumer);
        }
        drain(Scratch.CHUNK_ROWS, consumer);
    }

    /** Like {@link #drain(Consumer)}, for an accumulator that does not {@link #expectUpdates}. */
    public void drain(int maxChunkRows, Consumer<Batch> consumer) {
        if (!hasRowsToSum()) {
            return;
        }
        deferredRows.drain(deferredAdder);
        OverflowPartitions partitions = overflow;
        overflow = null;
        if (partitions == null) {
            drainTable(maxChunkRows, consumer);
        } else {
            drainTable(Scratch.CHUNK_ROWS, partitions::addRows);
            partitions.drain(deferredAdder, () -> drainTable(maxChunkRows, consumer));
        }
    }

    private void drainTable(int maxChunkRows, Consumer<Batch> consumer) {
        table.releaseSlots();
        long mark = scratch.getMark();
        for (int from = 0, to; from < table.getSize(); from = to) {
            to = Math.min(table.getSize(), from + maxChunkRows);
            // A retraction that ends a full chunk moves to the next one, which may start with its insertion.
            to -= to < table.getSize() && table.getColumn(width)[to - 1] < 0 ? 1 : 0;
            long[][] columns = table.copyColumns(width + 1, from, to - from);
            Batch chunk = Sums.dropZeroRows(
                    new Batch(Arrays.copyOf(columns, width), columns[width], to - from), keyCount, scratch);
            if (!chunk.isEmpty()) {
                consumer.accept(chunk);
            }
            scratch.release(mark);
        }
        table.clear();
    }

    private void sumRows(Batch rows) {
        int count = rows.getRowCount();
        if (count == 0) {
            return;
        }
        scratch.chargeRows(count);
        long mark = scratch.getMark();
        int[] groups = scratch.allocateIndexes();
        table.numberKeys(rows, groups);
        for (int column = keyCount; column < width; column++) {
            Sums.addMeasures(rows.getColumn(column), groups, count, table.getColumn(column), pool);
        }
        Sums.addWeights(rows.getWeights(), groups, count, table.getColumn(width));
        scratch.release(mark);
    }
}
