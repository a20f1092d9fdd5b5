package dev.lockstep.dataflow.runtime;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.value.Measures;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongBinaryOperator;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Consolidates the rows of one timestamp: rows with equal keys add up their weights and measures. Handles are not
 * retained, so the accumulator must be drained before the pool's next sweep.
 *
 * <p>Chunks pass through dozens of accumulators in turn, and together their hash tables would not fit the cache. So an accumulator only
 * appends its input, and sums it in place when it is drained or has grown severalfold. Beyond {@link #MAX_KEY_COUNT} keys it uses
 * {@link OverflowPartitions}, and beyond {@link #MAX_UPDATE_COUNT} updates {@link PackedUpdates}.
 *
 * <p>If the last timestamp had few keys for its rows, the rows are first summed in a {@link KeyTable} as they arrive.
 */
public final class RowAccumulator {
    private static final int MIN_ROW_LIMIT = 4096;
    private static final int MAX_ROW_LIMIT = 1 << 19;
    private static final int ROW_LIMIT_PER_KEY = 4;
    private static final int MAX_KEY_COUNT = 380_000;
    private static final int MAX_UPDATE_COUNT = 1 << 18;

    private static final int MAX_TABLE_KEY_COUNT = 30_000;
    private static final int MIN_TABLE_ROWS_PER_KEY = 3;

    private final int keyCount;
    private final int width;
    private final ValuePool pool;
    private final Scratch scratch;
    private final LongBinaryOperator measureAdder;

    /** The keys, the measures and the weight. Keys stay in order, so the two rows of an update stay adjacent. */
    private final RowBuffer rows;

    /** Has the columns of {@link #rows}. */
    private final KeyTable table;

    private final Consumer<Batch> appender = this::appendOrOverflow;
    private @Nullable UpdateBuffer updates;
    private @Nullable PackedUpdates packedUpdates;
    private @Nullable OverflowPartitions overflow;
    private int[] partitionColumns;

    /** The number of leading rows whose keys are distinct. */
    private int summedCount;

    private int drainedKeyCount;
    private long addedRowCount;
    private boolean usesTable;

    public RowAccumulator(int keyCount, int measureCount, ValuePool pool, Scratch scratch) {
        this.keyCount = keyCount;
        this.width = keyCount + measureCount;
        this.pool = pool;
        this.scratch = scratch;
        table = new KeyTable(keyCount, measureCount + 1, scratch);
        measureAdder = (left, right) -> Measures.add(left, right, pool);
        rows = new RowBuffer(width + 1, scratch);
        partitionColumns = Batches.listRange(0, keyCount);
    }

    /** Names columns that usually identify a row, so that the only update of a row needs no summing. */
    public void expectUpdates(int[] identifyingColumns) {
        updates = new UpdateBuffer(width, identifyingColumns, scratch);
        partitionColumns = identifyingColumns;
    }

    public boolean isEmpty() {
        return rows.getRowCount() == 0
                && table.getSize() == 0
                && overflow == null
                && (packedUpdates == null || packedUpdates.isEmpty())
                && (updates == null || updates.getUpdateCount() == 0);
    }

    /** Returns the number of distinct keys at the last drain, including those whose sums were 0. */
    public int getDrainedKeyCount() {
        return drainedKeyCount;
    }

    /** Adds a chunk whose columns are the keys followed by the measures. */
    public void addRows(Batch chunk) {
        addedRowCount += chunk.getRowCount();
        if (usesTable) {
            addToTable(chunk);
        } else if (updates == null || overflow != null) {
            appendOrOverflow(chunk);
        } else {
            addUpdates(UpdateBatch.extractUpdates(chunk, scratch, appender));
        }
    }

    public void addUpdates(UpdateBatch chunk) {
        if (updates == null || overflow != null) {
            chunk.forEachChunk(scratch, appender);
        } else if (packedUpdates != null && packedUpdates.getUpdateCount() > MAX_UPDATE_COUNT / 2) {
            packedUpdates.addUpdates(
                    chunk.removeKeyChanges(partitionColumns, scratch, moved -> moved.forEachChunk(scratch, appender))
                            .dropUnchanged(scratch));
        } else if (!chunk.isEmpty()) {
            if (updates.getUpdateCount() + chunk.count() > MAX_UPDATE_COUNT) {
                packUpdates(updates);
            }
            updates.addUpdates(chunk, appender);
        }
    }

    /** Passes each distinct key and its measures to {@code visitor}. Returns false instead if some rows are held elsewhere. */
    public boolean tryVisitWords(LongConsumer visitor) {
        if (overflow != null || updates != null) {
            return false;
        }
        moveTableRows();
        sumRows();
        for (int column = 0; column < width; column++) {
            Arrays.stream(rows.getColumns()[column], 0, rows.getRowCount()).forEach(visitor);
        }
        return true;
    }

    /** Passes the rows with a nonzero weight or measure to {@code consumer} in chunks, and removes all rows. */
    public void drain(Consumer<Batch> consumer) {
        drain(chunk -> chunk.forEachChunk(scratch, consumer), consumer);
    }

    /** Like {@link #drain(Consumer)}, but first passes the updates that needed no summing to {@code updateConsumer}. */
    public void drain(Consumer<UpdateBatch> updateConsumer, Consumer<Batch> consumer) {
        moveTableRows();
        if (updates != null) {
            drainUpdates(updates, updateConsumer);
        }
        OverflowPartitions partitions = overflow;
        overflow = null;
        if (partitions == null) {
            drainRows(consumer);
        } else {
            drainRows(partitions::addRows);
            partitions.drain(this::appendRows, () -> drainRows(consumer));
        }
        if (addedRowCount > 0) {
            usesTable = updates == null
                    && partitions == null
                    && drainedKeyCount < Math.min(MAX_TABLE_KEY_COUNT, addedRowCount / MIN_TABLE_ROWS_PER_KEY);
            addedRowCount = 0;
        }
    }

    private void addToTable(Batch chunk) {
        int count = chunk.getRowCount();
        if (count == 0) {
            return;
        }
        scratch.chargeRows(count);
        long mark = scratch.getMark();
        int[] groups = scratch.allocateIndexes();
        table.numberKeys(chunk, groups);
        for (int column = keyCount; column < width; column++) {
            Sums.addMeasures(chunk.getColumn(column), groups, count, table.getColumn(column), pool);
        }
        Sums.addWeights(chunk.getWeights(), groups, count, table.getColumn(width));
        scratch.release(mark);
        if (table.getSize() > MAX_TABLE_KEY_COUNT) {
            usesTable = false;
            moveTableRows();
        }
    }

    private void moveTableRows() {
        int count = table.getSize();
        if (count > 0) {
            int offset = rows.addRows(count);
            for (int column = 0; column <= width; column++) {
                System.arraycopy(table.getColumn(column), 0, rows.getColumns()[column], offset, count);
            }
            summedCount = offset == 0 ? count : summedCount;
            table.clear();
        }
    }

    private void drainUpdates(UpdateBuffer buffer, Consumer<UpdateBatch> updateConsumer) {
        if (packedUpdates == null
                && overflow == null
                && buffer.getUpdateCount() + rows.getRowCount() <= MAX_UPDATE_COUNT) {
            buffer.drainUpdates(rows, updateConsumer, appender);
            return;
        }
        PackedUpdates packed = packUpdates(buffer);
        packedUpdates = null;
        Consumer<UpdateBatch> updateAppender = chunk -> chunk.forEachChunk(scratch, appender);
        if (overflow != null) {
            packed.drainAll(updateAppender);
        } else if (!packed.isEmpty()) {
            packed.drainUpdates(rows, updateConsumer, updateAppender);
        }
    }

    /** Empties {@code buffer}. Its repeated updates are summed at once, so that many updates of few rows need little memory. */
    private PackedUpdates packUpdates(UpdateBuffer buffer) {
        PackedUpdates packed = packedUpdates != null ? packedUpdates : new PackedUpdates(partitionColumns, scratch);
        packedUpdates = packed;
        buffer.drainUpdates(new RowBuffer(width + 1, scratch), packed::addUpdates, appender);
        return packed;
    }

    private void appendOrOverflow(Batch chunk) {
        appendRows(chunk);
        if (summedCount >= MAX_KEY_COUNT) {
            if (overflow == null) {
                overflow = new OverflowPartitions(width, partitionColumns, scratch);
            }
            drainRows(overflow::addRows);
        }
    }

    private void appendRows(Batch chunk) {
        int count = chunk.getRowCount();
        int offset = rows.addRows(count);
        long[][] columns = rows.getColumns();
        for (int column = 0; column < width; column++) {
            System.arraycopy(chunk.getColumn(column), 0, columns[column], offset, count);
        }
        System.arraycopy(chunk.getWeights(), 0, columns[width], offset, count);
        if (rows.getRowCount() + Scratch.CHUNK_ROWS > getRowLimit()) {
            sumRows();
        }
    }

    /** Only an overflow partition can have so many keys that the limit exceeds {@link #MAX_ROW_LIMIT}. */
    private int getRowLimit() {
        long expectedKeyCount = Math.max(summedCount, drainedKeyCount);
        return Math.max(
                Math.clamp(ROW_LIMIT_PER_KEY * expectedKeyCount, MIN_ROW_LIMIT, MAX_ROW_LIMIT),
                summedCount + summedCount / 4);
    }

    private void sumRows() {
        int count = rows.getRowCount();
        if (count == summedCount) {
            return;
        }
        scratch.chargeRows(count - summedCount);
        long[][] columns = rows.getColumns();
        try (RepeatedKeys keys = new RepeatedKeys(Arrays.copyOf(columns, keyCount), count, scratch)) {
            if (keys.getRepeatedCount() > 0) {
                for (int column = keyCount; column <= width; column++) {
                    Sums.addRepeatedRows(columns[column], count, keys, column < width ? measureAdder : Math::addExact);
                }
                rows.retainRows(keys.listFirstRows(), keys.getKeyCount());
            }
        }
        summedCount = rows.getRowCount();
    }

    private void drainRows(Consumer<Batch> consumer) {
        if (rows.getRowCount() == 0) {
            return;
        }
        sumRows();
        long mark = scratch.getMark();
        for (int from = 0, to; from < summedCount; from = to) {
            to = Math.min(summedCount, from + Scratch.CHUNK_ROWS);
            // A retraction that ends a full chunk moves to the next one, which may start with its insertion.
            to -= to < summedCount && rows.getColumns()[width][to - 1] < 0 ? 1 : 0;
            long[][] columns = new long[width][];
            for (int column = 0; column < width; column++) {
                columns[column] = rows.readChunk(column, from, to - from);
            }
            Batch chunk = Sums.dropZeroRows(
                    new Batch(columns, rows.readChunk(width, from, to - from), to - from), keyCount, scratch);
            if (!chunk.isEmpty()) {
                consumer.accept(chunk);
            }
            scratch.release(mark);
        }
        drainedKeyCount = summedCount;
        summedCount = 0;
        rows.clear();
    }
}
