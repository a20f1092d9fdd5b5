package dev.lockstep.dataflow.runtime;

import com.google.common.collect.ObjectArrays;
import dev.lockstep.core.Batch;
import dev.lockstep.core.Handles;
import dev.lockstep.core.Words;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;

/**
 * Up to {@link Scratch#CHUNK_ROWS} updates of a stream without measures. Each is an old row of weight -1 and a new row of weight 1.
 * A column whose old and new words are the same array is <em>unchanged</em>, and operators process it once. The two words of any other
 * column may still be equal. The arrays must not be modified.
 */
@SuppressWarnings("ArrayRecordComponent")
public record UpdateBatch(long[][] oldColumns, long[][] newColumns, int count) {
    private static final long[] OLD_WEIGHTS = createColumn(-1);
    private static final long[] NEW_WEIGHTS = createColumn(1);
    private static final long[] UNDEFINED = createColumn(0);

    /** Returns the {@linkplain Updates updates} of a chunk without measures, and passes its other rows to {@code otherRows}. */
    public static UpdateBatch extractUpdates(Batch rows, Scratch scratch, Consumer<Batch> otherRows) {
        Batch pairs = Updates.selectUpdates(rows, scratch, otherRows);
        int count = pairs.getRowCount() / 2;
        long[][] oldColumns = pairs.getColumns().clone();
        long[][] newColumns = pairs.getColumns().clone();
        for (int column = 0; count > 0 && column < oldColumns.length; column++) {
            long[] words = pairs.getColumn(column);
            long[] newWords = scratch.allocateColumn();
            long difference = 0;
            for (int update = 0; update < count; update++) {
                newWords[update] = words[2 * update + 1];
                difference |= words[2 * update] ^ words[2 * update + 1];
            }
            long[] oldWords = difference == 0 ? newWords : scratch.allocateColumn();
            for (int update = 0; difference != 0 && update < count; update++) {
                oldWords[update] = words[2 * update];
            }
            oldColumns[column] = oldWords;
            newColumns[column] = newWords;
        }
        return new UpdateBatch(oldColumns, newColumns, count);
    }

    public boolean isEmpty() {
        return count == 0;
    }

    public int getColumnCount() {
        return newColumns.length;
    }

    public boolean isChanged(int column) {
        return oldColumns[column] != newColumns[column];
    }

    public boolean isAnyChanged(int[] columns) {
        for (int column : columns) {
            if (isChanged(column)) {
                return true;
            }
        }
        return false;
    }

    public Batch getOldRows() {
        return new Batch(oldColumns, OLD_WEIGHTS, count);
    }

    public Batch getNewRows() {
        return new Batch(newColumns, NEW_WEIGHTS, count);
    }

    /** Returns whether an old or a new row has an error value in one of {@code columns}. */
    public boolean containsError(int[] columns) {
        for (int column : columns) {
            if (Words.containsError(newColumns[column], count)
                    || (isChanged(column) && Words.containsError(oldColumns[column], count))) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the old and the new words of a column are all inline. */
    public boolean isInline(int column) {
        return Handles.areInline(newColumns[column], 0, count)
                && (!isChanged(column) || Handles.areInline(oldColumns[column], 0, count));
    }

    /** Returns the given columns without copying them. */
    public UpdateBatch projectColumns(int[] columns) {
        return new UpdateBatch(
                Batches.projectColumns(oldColumns, columns), Batches.projectColumns(newColumns, columns), count);
    }

    /** Returns the updates with further, unchanged columns. */
    public UpdateBatch appendColumns(long[]... columns) {
        return new UpdateBatch(
                ObjectArrays.concat(oldColumns, columns, long[].class),
                ObjectArrays.concat(newColumns, columns, long[].class),
                count);
    }

    /** Returns the updates with undefined words, which are never copied, in the columns that fail {@code isRead}. */
    public UpdateBatch retainColumns(IntPredicate isRead) {
        UpdateBatch retained = new UpdateBatch(oldColumns.clone(), newColumns.clone(), count);
        for (int column = 0; column < newColumns.length; column++) {
            if (!isRead.test(column)) {
                retained.oldColumns[column] = UNDEFINED;
                retained.newColumns[column] = UNDEFINED;
            }
        }
        return retained;
    }

    /** Returns a copy of the updates {@code selection[0..selectedCount)}. */
    public UpdateBatch gatherUpdates(int[] selection, int selectedCount, Scratch scratch) {
        return mapColumns(words -> scratch.gatherWords(words, selection, 0, selectedCount), selectedCount);
    }

    /** Returns the updates {@code selection[0..selectedCount)}, which ascend. */
    public UpdateBatch selectUpdates(int[] selection, int selectedCount, Scratch scratch) {
        return selectedCount == count ? this : gatherUpdates(selection, selectedCount, scratch);
    }

    public UpdateBatch sliceUpdates(int from, int to, Scratch scratch) {
        return mapColumns(words -> scratch.sliceWords(words, from, to - from), to - from);
    }

    /**
     * Keeps the rows whose condition is not 0. Returns the updates that keep both rows, and passes the rows that are kept alone to
     * {@code singleRows}, if there are any.
     */
    public UpdateBatch filterRows(
            long[] oldConditions, long[] newConditions, Scratch scratch, Consumer<Batch> singleRows) {
        if (!Sums.containsZero(newConditions, count)
                && (oldConditions == newConditions || !Sums.containsZero(oldConditions, count))) {
            return this;
        }
        int[] selection = scratch.allocateIndexes();
        int keptCount = 0;
        for (int update = 0; update < count; update++) {
            selection[keptCount] = update;
            keptCount += countNonzero(oldConditions[update] | newConditions[update]);
        }
        int[] singles = scratch.allocateIndexes();
        int pairCount = oldConditions == newConditions ? keptCount : 0;
        for (int index = pairCount; index < keptCount; index++) {
            int update = selection[index];
            selection[pairCount] = update;
            singles[index - pairCount] = update;
            pairCount += countNonzero(oldConditions[update]) & countNonzero(newConditions[update]);
        }
        if (pairCount < keptCount) {
            long mark = scratch.getMark();
            singleRows.accept(gatherSingleRows(singles, keptCount - pairCount, newConditions, scratch));
            scratch.release(mark);
        }
        return gatherUpdates(selection, pairCount, scratch);
    }

    /** Returns the updates whose element of {@code conditions} is 0, and passes the others to {@code removed}, if there are any. */
    public UpdateBatch removeUpdates(long[] conditions, Scratch scratch, Consumer<UpdateBatch> removed) {
        if (Sums.areZero(conditions, count)) {
            return this;
        }
        if (!Sums.containsZero(conditions, count)) {
            removed.accept(this);
            return new UpdateBatch(newColumns, newColumns, 0);
        }
        int[] keptUpdates = scratch.allocateIndexes();
        long mark = scratch.getMark();
        int[] removedUpdates = scratch.allocateIndexes();
        int removedCount = 0;
        for (int update = 0; update < count; update++) {
            removedUpdates[removedCount] = update;
            keptUpdates[update - removedCount] = update;
            removedCount += countNonzero(conditions[update]);
        }
        removed.accept(gatherUpdates(removedUpdates, removedCount, scratch));
        scratch.release(mark);
        return gatherUpdates(keptUpdates, count - removedCount, scratch);
    }

    /** Returns updates in which {@code keyColumns} are unchanged, and passes the others to {@code keyChanges}, if there are any. */
    public UpdateBatch removeKeyChanges(int[] keyColumns, Scratch scratch, Consumer<UpdateBatch> keyChanges) {
        if (!isAnyChanged(keyColumns)) {
            return this;
        }
        UpdateBatch kept = removeUpdates(projectColumns(keyColumns).compareRows(scratch), scratch, keyChanges);
        long[][] keptOldColumns = kept.oldColumns.clone();
        for (int column : keyColumns) {
            keptOldColumns[column] = kept.newColumns[column];
        }
        return new UpdateBatch(keptOldColumns, kept.newColumns, kept.count);
    }

    /** Returns the updates whose two rows differ. */
    public UpdateBatch dropUnchanged(Scratch scratch) {
        long[] differences = compareRows(scratch);
        return filterRows(differences, differences, scratch, _ -> {});
    }

    /** Passes the updates to {@code consumer} as chunks in which each old row precedes its new row. */
    public void forEachChunk(Scratch scratch, Consumer<Batch> consumer) {
        long mark = scratch.getMark();
        for (int from = 0; from < count; from += Scratch.CHUNK_ROWS / 2) {
            int chunkCount = Math.min(Scratch.CHUNK_ROWS / 2, count - from);
            long[][] columns = scratch.allocateColumns(newColumns.length);
            for (int column = 0; column < columns.length; column++) {
                long[] oldWords = oldColumns[column];
                long[] newWords = newColumns[column];
                long[] words = columns[column];
                for (int update = 0; update < chunkCount; update++) {
                    words[2 * update] = oldWords[from + update];
                    words[2 * update + 1] = newWords[from + update];
                }
            }
            consumer.accept(Updates.createBatch(columns, chunkCount));
            scratch.release(mark);
        }
    }

    /** Returns the new row of each selected update whose element of {@code newConditions} is not 0, and the old row of the others. */
    private Batch gatherSingleRows(int[] selection, int selectedCount, long[] newConditions, Scratch scratch) {
        Batch rows = scratch.allocateBatch(newColumns.length);
        long[] weights = rows.getWeights();
        for (int index = 0; index < selectedCount; index++) {
            weights[index] = 2L * countNonzero(newConditions[selection[index]]) - 1;
        }
        for (int column = 0; column < newColumns.length; column++) {
            long[] oldWords = oldColumns[column];
            long[] newWords = newColumns[column];
            long[] words = rows.getColumn(column);
            for (int index = 0; index < selectedCount; index++) {
                long newWord = newWords[selection[index]];
                words[index] = newWord ^ ((newWord ^ oldWords[selection[index]]) & (weights[index] >> 1));
            }
        }
        rows.setRowCount(selectedCount);
        return rows;
    }

    /** Returns a scratch column that is 0 for the updates whose two rows are equal. */
    private long[] compareRows(Scratch scratch) {
        long[] differences = scratch.allocateZeros(count);
        for (int column = 0; column < newColumns.length; column++) {
            long[] oldWords = oldColumns[column];
            long[] newWords = newColumns[column];
            if (oldWords != newWords) {
                for (int update = 0; update < count; update++) {
                    differences[update] |= oldWords[update] ^ newWords[update];
                }
            }
        }
        return differences;
    }

    private UpdateBatch mapColumns(UnaryOperator<long[]> mapper, int mappedCount) {
        UpdateBatch mapped = new UpdateBatch(oldColumns.clone(), newColumns.clone(), mappedCount);
        for (int column = 0; mappedCount > 0 && column < newColumns.length; column++) {
            if (newColumns[column] != UNDEFINED) {
                mapped.newColumns[column] = mapper.apply(newColumns[column]);
                mapped.oldColumns[column] =
                        isChanged(column) ? mapper.apply(oldColumns[column]) : mapped.newColumns[column];
            }
        }
        return mapped;
    }

    /** Returns 0 for 0, and otherwise 1, without a branch. */
    private static int countNonzero(long word) {
        return (int) ((word | -word) >>> (Long.SIZE - 1));
    }

    private static long[] createColumn(long word) {
        long[] words = new long[Scratch.CHUNK_ROWS];
        Arrays.fill(words, word);
        return words;
    }
}
