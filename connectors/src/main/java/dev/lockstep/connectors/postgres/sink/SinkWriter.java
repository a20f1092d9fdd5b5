package dev.lockstep.connectors.postgres.sink;

import com.google.common.collect.Lists;
import dev.lockstep.connectors.postgres.PostgresDatabase;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.plan.catalog.CatalogView;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Applies deltas in database transactions, each of which starts with a compare-and-set of the cursor. A transaction begins only
 * once its changes are complete: an open one would block the creation of replication slots on that server, which a view in error
 * may be waiting for.
 */
final class SinkWriter implements AutoCloseable {
    private static final long MAX_BUFFERED_BYTES = 16 << 20;

    private final Connection connection;
    private final CursorTable cursors;
    private final List<TargetTable> tables;
    private long cursor;

    /** Claims the tables and reads the cursor. A missing or replaced table causes a snapshot, whose transaction creates it. */
    SinkWriter(PostgresDatabase database, Connection connection, List<CatalogView> views)
            throws SQLException, InterruptedException {
        this.connection = connection;
        connection.setAutoCommit(false);
        cursors = new CursorTable(
                database, connection, views.stream().map(CatalogView::name).toList());
        tables = views.stream()
                .map(view -> new TargetTable(connection, database.qualifyName(view.name()), view.columns()))
                .toList();
        cursor = cursors.claimTables();
        List<Long> tableOids = fetchTableOids();
        boolean hasSameTables = cursors.describesTables(tableOids);
        for (TargetTable table : tables) {
            hasSameTables &= table.checkExisting();
        }
        if (hasSameTables) {
            cursors.saveTables(tableOids);
        } else {
            cursors.compareAndSet(cursor, CursorTable.NO_CURSOR);
            cursor = CursorTable.NO_CURSOR;
        }
        connection.commit();
    }

    long getCursor() {
        return cursor;
    }

    /** Returns whether a commit would change more than the cursor. */
    boolean hasChanges() {
        return cursor == CursorTable.NO_CURSOR
                || tables.stream().anyMatch(table -> !table.getBuffer().isEmpty());
    }

    void addRows(int viewIndex, byte[] encodedRows) throws IOException, SQLException {
        tables.get(viewIndex).addRows(encodedRows);
        while (tables.stream()
                        .mapToLong(table -> table.getBuffer().getMemoryBytes())
                        .sum()
                > MAX_BUFFERED_BYTES) {
            Collections.max(
                            Lists.transform(tables, TargetTable::getBuffer),
                            Comparator.comparingLong(ChangeBuffer::getMemoryBytes))
                    .spillChanges();
        }
    }

    void commitChanges(long timestamp) throws IOException, SQLException {
        boolean isSnapshot = cursor == CursorTable.NO_CURSOR;
        if (!isSnapshot && !cursors.describesTables(fetchTableOids())) {
            resetCursor();
            throw ConnectorException.createTransient("a table was dropped or replaced; the sink takes a new snapshot");
        }
        cursors.compareAndSet(cursor, timestamp);
        for (TargetTable table : tables) {
            if (isSnapshot) {
                table.prepareSnapshot();
            }
            table.writeChanges();
        }
        if (isSnapshot) {
            cursors.saveTables(fetchTableOids());
        }
        connection.commit();
        cursor = timestamp;
    }

    /** Shows a copy of the cluster that the sink is running, also while it cannot commit. It begins no transaction. */
    void sendHeartbeat() throws SQLException {
        connection.setAutoCommit(true);
        PostgresDatabase.queryRows(connection, "SELECT", _ -> true);
        connection.setAutoCommit(false);
    }

    /** Makes the next attempt take a snapshot. The tables keep their rows until that commits. */
    void resetCursor() throws SQLException {
        cursors.compareAndSet(cursor, CursorTable.NO_CURSOR);
        connection.commit();
        cursor = CursorTable.NO_CURSOR;
    }

    @Override
    public void close() throws IOException {
        for (TargetTable table : tables) {
            table.getBuffer().clearChanges();
        }
    }

    /**
     * Returns 0 for a missing table, and the negated OID for one without an index on its row hash. The restore of a dump creates that
     * index after it has loaded the rows, so a snapshot that precedes those rows is repeated.
     */
    private List<Long> fetchTableOids() throws SQLException {
        return PostgresDatabase.queryRows(
                connection,
                """
                SELECT to_regclass(name)::oid::bigint * CASE WHEN EXISTS (
                    SELECT FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[0]
                    WHERE indrelid = to_regclass(name) AND attname = ? OFFSET 0) THEN 1 ELSE -1 END
                FROM unnest(?::text[]) WITH ORDINALITY AS target(name, ordinal) ORDER BY ordinal""",
                row -> row.getLong(1),
                TargetTable.HASH_COLUMN,
                tables.stream().map(TargetTable::getName).toArray(String[]::new));
    }
}
