package dev.lockstep.dataflow.table;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.state.BlockCodec;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.StateStore;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The rows that {@link MissedUpdates} has deleted within the readable window. Checkpoints hold them, because after a restore no replay of
 * a single table could produce them. A row's first column is the timestamp of its deletion, which the rows of a chunk share.
 */
public final class DeletedMissedUpdates {
    private static final TableDefinition DEFINITION = new TableDefinition(
            -1,
            TableDefinition.MISSED_UPDATES.name(),
            Stream.concat(
                            Stream.of(new Column("deletion_timestamp", DataType.BIGINT, false)),
                            TableDefinition.MISSED_UPDATES.columns().stream())
                    .toList(),
            List.of());

    /** Checkpoints of build 5d6bf181 have no deleted rows, and this table with the timestamps of the last deletions. */
    private static final String DELETIONS_NAME = "missed_updates/deletions";

    private final StateStore store;
    private final KeylessTable table;

    DeletedMissedUpdates(StateStore store, BlockCodec codec) {
        this.store = store;
        this.table = new KeylessTable(store, DEFINITION, codec);
    }

    public KeylessTable getTable() {
        return table;
    }

    /** Returns a chunk of {@link #getTable} as missed updates, or no rows if it was deleted at or before {@code timestamp}. */
    public static Batch selectDeletedAfter(Batch chunk, long timestamp) {
        return new Batch(
                Arrays.copyOfRange(chunk.getColumns(), 1, chunk.getColumnCount()),
                chunk.getWeights(),
                !chunk.isEmpty() && chunk.getWord(0, 0) > timestamp ? chunk.getRowCount() : 0);
    }

    public boolean isEmptyAt(long timestamp) {
        return table.getPositionLimitAt(timestamp) <= table.getFirstPosition();
    }

    /** Returns whether every row that this shard has deleted after {@code timestamp}, which is within the window, is here. */
    public boolean isCompleteAfter(long timestamp) {
        RowTable deletions = store.findTable(DELETIONS_NAME);
        for (int row = -1; deletions != null && (row = deletions.getNextRow(row + 1)) != RowTable.ABSENT; ) {
            if (deletions.get(row, 0) > timestamp) {
                return false;
            }
        }
        return true;
    }

    /** Returns {@code context} with a consumer that also keeps the rows of each delta, which must all be deletions. */
    ApplyContext recordDeletions(ApplyContext context) {
        return context.withConsumer(delta -> {
            Batch rows = delta.getRows();
            long[][] columns = new long[rows.getColumnCount() + 1][];
            columns[0] = new long[rows.getRowCount()];
            Arrays.fill(columns[0], context.timestamp());
            System.arraycopy(rows.getColumns(), 0, columns, 1, rows.getColumnCount());
            table.appendRows(
                    new Batch(columns, rows.getWeights(), rows.getRowCount()),
                    0,
                    rows.getRowCount(),
                    context.withConsumer(_ -> {}));
            context.consumer().accept(delta);
        });
    }

    /** Discards the rows that were deleted before the window.  */
    void expireRows() {
        table.deleteChunks(timestamp -> timestamp < store.getTimestamp() - StateStore.HISTORY_MILLIS);
    }
}
