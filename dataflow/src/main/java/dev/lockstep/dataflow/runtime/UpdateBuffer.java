package dev.lockstep.dataflow.runtime;

import dev.lockstep.core.Batch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * The updates of a {@link RowAccumulator}, none of which changes the identifying columns. An update whose words in those columns occur
 * in no other update or row is consolidated already, so only the others need to be summed.
 */
final class UpdateBuffer {
    private final int width;
    private final int[] identifyingColumns;
    private final Scratch scratch;

    /** The new columns, the old columns, and a column that marks the updates to sum. */
    private final RowBuffer buffer;

    /** The old words of the other columns are not written. */
    private final BitSet changedColumns = new BitSet();

    UpdateBuffer(int width, int[] identifyingColumns, Scratch scratch) {
        this.width = width;
        this.identifyingColumns = identifyingColumns;
        this.scratch = scratch;
        this.buffer = new RowBuffer(2 * width + 1, scratch);
    }

    int getUpdateCount() {
        return buffer.getRowCount();
    }

    /** Adds updates, except that those which change an identifying column go to {@code otherRows}. */
    void addUpdates(UpdateBatch input, Consumer<Batch> otherRows) {
        UpdateBatch updates =
                input.removeKeyChanges(identifyingColumns, scratch, moved -> moved.forEachChunk(scratch, otherRows));
        int offset = buffer.addRows(updates.count());
        long[][] columns = buffer.getColumns();
        for (int column = 0; column < width && !updates.isEmpty(); column++) {
            System.arraycopy(updates.newColumns()[column], 0, columns[column], offset, updates.count());
            if (updates.isChanged(column) && !changedColumns.get(column)) {
                changedColumns.set(column);
                System.arraycopy(columns[column], 0, columns[width + column], 0, offset);
            }
            if (changedColumns.get(column)) {
                System.arraycopy(updates.oldColumns()[column], 0, columns[width + column], offset, updates.count());
            }
        }
    }

    /** Passes all updates to {@code consumer} as chunks of rows, and removes them. */
    void drainRows(Consumer<Batch> consumer) {
        drainChunks(getUpdateCount(), (chunk, _) -> chunk.forEachChunk(scratch, consumer));
    }

    /**
     * Removes all updates. Those that agree in the identifying columns with another update or with one of {@code rows} go to {@code
     * repeatedRows}, and the others to {@code distinctUpdates}.
     */
    void drainUpdates(RowBuffer rows, Consumer<UpdateBatch> distinctUpdates, Consumer<Batch> repeatedRows) {
        int count = getUpdateCount();
        if (count == 0) {
            return;
        }
        markRepeatedUpdates(rows);
        drainChunks(count, (chunk, from) -> {
            UpdateBatch distinct = chunk.removeUpdates(
                            buffer.readChunk(2 * width, from, chunk.count()),
                            scratch,
                            repeated -> repeated.forEachChunk(scratch, repeatedRows))
                    .dropUnchanged(scratch);
            if (!distinct.isEmpty()) {
                distinctUpdates.accept(distinct);
            }
        });
    }

    /** Appends the identifying columns of {@code rows} to the buffer, and fills its last column. */
    private void markRepeatedUpdates(RowBuffer rows) {
        int count = buffer.addRows(rows.getRowCount());
        long[][] columns = buffer.getColumns();
        for (int column : identifyingColumns) {
            System.arraycopy(rows.getColumns()[column], 0, columns[column], count, rows.getRowCount());
        }
        long[] marks = columns[2 * width];
        Arrays.fill(marks, 0, count, 0);
        try (RepeatedKeys keys =
                new RepeatedKeys(Batches.projectColumns(columns, identifyingColumns), buffer.getRowCount(), scratch)) {
            for (int index = 0; index < keys.getRepeatedCount(); index++) {
                marks[keys.getRepeatedRows()[index]] = 1;
                marks[keys.getOriginalRows()[index]] = 1;
            }
        }
    }

    /** Passes the first {@code count} updates to {@code consumer} in chunks, each with its offset, and clears the buffer. */
    private void drainChunks(int count, ObjIntConsumer<UpdateBatch> consumer) {
        long mark = scratch.getMark();
        for (int from = 0; from < count; from += Scratch.CHUNK_ROWS) {
            int chunkCount = Math.min(Scratch.CHUNK_ROWS, count - from);
            long[][] oldColumns = new long[width][];
            long[][] newColumns = new long[width][];
            for (int column = 0; column < width; column++) {
                newColumns[column] = buffer.readChunk(column, from, chunkCount);
                oldColumns[column] = changedColumns.get(column)
                        ? buffer.readChunk(width + column, from, chunkCount)
                        : newColumns[column];
            }
            scratch.chargeRows(chunkCount);
            consumer.accept(new UpdateBatch(oldColumns, newColumns, chunkCount), from);
            scratch.release(mark);
        }
        buffer.clear();
        changedColumns.clear();
    }
}
