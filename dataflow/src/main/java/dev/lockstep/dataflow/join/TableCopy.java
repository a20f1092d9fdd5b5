package dev.lockstep.dataflow.join;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.core.Handles;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.join.LookupJoin.StoredRows;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.ShardContext;
import dev.lockstep.state.Partitioning;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.TableLayout;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Some columns of a small base table, equal on every shard. A stored row is the key, the other columns, and 1 if the table has the
 * row or 0 if it was deleted. Each shard broadcasts the changes of its part of the table in stage 1.
 *
 * <p>While the copy is open it has every key of the table. It closes permanently once a shard's part is too large, and then
 * follows only the keys that it has.
 *
 * <p>The keys decide the number of stages, on which all shards must agree. They are therefore maintained after a failure of the join too.
 */
final class TableCopy {
    /** Added to a shard's share of the row limit, for the variance of hashing. */
    private static final int ROWS_PER_SPARE_ROW = 128;

    /** Bounds the deleted keys, as a multiple of the row limit. */
    private static final int MAX_KEYS_PER_ROW = 4;

    private static final int MAX_MEAN_VALUE_BYTES = 256;

    private final ShardContext shard;
    private final StoredRows source;
    private final int[] keyColumns;

    /** For each stored column but the last, the column of the scan. */
    private final int[] storedColumns;

    private final long maxKeyCount;
    private final long maxPartRowCount;
    private final RowTable rows;

    /** Has a row once the copy is closed. */
    private final RowTable closedMarker;

    private final BitSet changedRows = new BitSet();
    private boolean mayLackKeys = true;

    /** @param maxRowCount a table of up to this many short rows almost certainly keeps the copy open */
    TableCopy(OperatorContext context, StoredRows source, int[] keyColumns, int maxRowCount) {
        this.shard = context.getShard();
        this.source = source;
        this.keyColumns = keyColumns;
        storedColumns = context.getInputShape(1).extendToAllColumns(keyColumns);
        maxKeyCount = (long) MAX_KEYS_PER_ROW * maxRowCount;
        maxPartRowCount = 2L * maxRowCount / shard.shardCount() + maxRowCount / ROWS_PER_SPARE_ROW;
        rows = context.openFailureIndependentTable(
                "copy",
                TableLayout.of(keyColumns.length, storedColumns.length - keyColumns.length + 1)
                        .withPartitioning(Partitioning.REPLICATED));
        closedMarker = context.openFailureIndependentTable(
                "closed", TableLayout.of(0, 1).withPartitioning(Partitioning.REPLICATED));
    }

    /** Returns the table as the scan's columns, followed by the one that tells whether the row exists. */
    StoredRows getRows() {
        int[] columns = Batches.listRange(0, storedColumns.length + 1);
        for (int column = 0; column < storedColumns.length; column++) {
            columns[column] = Ints.indexOf(storedColumns, column);
        }
        return new StoredRows(rows, columns);
    }

    boolean isClosed() {
        return closedMarker.getRowCount() > 0;
    }

    void close() {
        closedMarker.findOrInsert(new long[0]);
    }

    /** Notes the keys of a chunk of this shard's delta of the table. */
    void recordChanges(Batch delta) {
        if (rows.getRowCount() == 0) {
            mayLackKeys = true;
            return;
        }
        int[] rowIds = shard.scratch().allocateIndexes();
        rows.findAll(Batches.projectColumns(delta, keyColumns).getColumns(), delta.getRowCount(), rowIds);
        for (int index = 0; index < delta.getRowCount(); index++) {
            if (rowIds[index] == RowTable.ABSENT) {
                mayLackKeys = true;
            } else {
                changedRows.set(rowIds[index]);
            }
        }
    }

    boolean hasRecordedChanges() {
        return !changedRows.isEmpty() || (mayLackKeys && !isClosed());
    }

    /**
     * Appends this shard's current row for each new or changed key to the empty {@code changes}, with weight 0 if it was deleted.
     * Returns false, and appends no new key, if the copy must close.
     */
    boolean collectChanges(Batch changes) {
        // A restored replica does not know that it lacks no key, so the size check must not depend on that.
        boolean fits = isClosed()
                || (source.table().getRowCount() <= maxPartRowCount && (!mayLackKeys || tryAppendNewRows(changes)));
        if (!fits) {
            changes.clear();
        }
        changedRows.stream().forEach(row -> appendCurrentRow(readKey(rows, row), changes));
        changedRows.clear();
        mayLackKeys = false;
        return fits;
    }

    /** Returns whether the copy has the key of each of {@code changes}. */
    boolean containsKeys(Batch changes) {
        int[] rowIds = new int[changes.getRowCount()];
        rows.findAll(Batches.projectColumns(changes, keyColumns).getColumns(), rowIds.length, rowIds);
        return !Ints.contains(rowIds, RowTable.ABSENT);
    }

    /** Applies what all shards have collected, and returns the delta of the keys that the copy had before. */
    Batch applyChanges(Batch changes) {
        int width = storedColumns.length;
        Batch delta = new Batch(width);
        Batch stored = Batches.projectColumns(changes, storedColumns);
        long[] oldWords = new long[width];
        for (int index = 0; index < changes.getRowCount(); index++) {
            long[] words = stored.copyRow(index);
            boolean isKnown = rows.find(words) != RowTable.ABSENT;
            int row = rows.findOrInsert(words);
            for (int column = 0; column < width; column++) {
                oldWords[storedColumns[column]] = rows.get(row, column);
                rows.set(row, column, words[column]);
            }
            if (rows.get(row, width) != 0) {
                delta.appendRow(oldWords, -1);
            }
            if (isKnown && changes.getWeight(index) != 0) {
                delta.appendRow(changes, index, 1);
            }
            rows.set(row, width, changes.getWeight(index));
        }
        return delta;
    }

    private boolean tryAppendNewRows(Batch changes) {
        RowTable table = source.table();
        for (int row = table.getNextRow(0); row != RowTable.ABSENT; row = table.getNextRow(row + 1)) {
            long[] key = readKey(table, row);
            if (rows.find(key) == RowTable.ABSENT) {
                appendCurrentRow(key, changes);
            }
        }
        return changes.isEmpty()
                || (rows.getRowCount() < maxKeyCount
                        && Handles.sumByteCounts(changes, shard.getPool())
                                <= (long) MAX_MEAN_VALUE_BYTES * changes.getRowCount());
    }

    private void appendCurrentRow(long[] key, Batch changes) {
        int row = source.table().find(key);
        long[] words = new long[storedColumns.length];
        Arrays.setAll(
                words,
                column -> row == RowTable.ABSENT ? Words.NULL : source.table().get(row, source.columns()[column]));
        for (int column = 0; column < key.length; column++) {
            words[keyColumns[column]] = key[column];
        }
        changes.appendRow(words, row == RowTable.ABSENT ? 0 : 1);
    }

    private long[] readKey(RowTable table, int row) {
        long[] key = new long[keyColumns.length];
        Arrays.setAll(key, column -> table.get(row, column));
        return key;
    }
}
