package dev.lockstep.connectors.postgres.sink;

import com.google.common.collect.Lists;
import dev.lockstep.connectors.postgres.PostgresDatabase;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.plan.catalog.CatalogView;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Applies deltas in database transactions, each of which starts with a compare-and-set of the cursor. A transaction begins only
 * once its changes are complete: an open one would block the creation of replication slots on that server, which a view in error
 * may be waiting for.
 */
final class SinkWriter implements AutoCloseable {
    private static final long MAX_BUFFERED_BYTES = 16 << 20;

    /** Bounds the share of time in which tables are scanned. */
    private static final int IDLE_TO_SCAN_RATIO = 20;

    private static final Duration MAX_SCAN_INTERVAL = Duration.ofMinutes(1);

    private final Connection connection;
    private final CursorTable cursors;
    private final List<TargetTable> tables;
    private long cursor;
    private long nextScanNanos = System.nanoTime();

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
        boolean hasSameTables = true;
        for (TargetTable table : tables) {
            hasSameTables &= table.checkExisting();
        }
        if (hasSameTables && verifyTables(tableOids)) {
            cursors.saveTables(appendChecksums(tableOids));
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
        List<Long> tableOids = fetchTableOids();
        if (!isSnapshot && !verifyTables(tableOids)) {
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
            cursors.saveTables(appendChecksums(fetchTableOids()));
        } else if (!cursors.describesTables(appendChecksums(tableOids))) {
            cursors.saveTables(appendChecksums(tableOids));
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

    /** Returns whether the cursor describes the tables. Only its rows show that a restore without an index has loaded a table. */
    private boolean verifyTables(List<Long> tableOids) throws SQLException {
        long startNanos = System.nanoTime();
        if (startNanos - nextScanNanos >= 0) {
            for (int index = 0; index < tables.size(); index++) {
                long tableOid = tableOids.get(index);
                if (tableOid < 0) {
                    tables.get(index).loadChecksum();
                } else if (tableOid > 0) {
                    tables.get(index).loadChecksumAfterForeignInserts();
                }
            }
            long endNanos = System.nanoTime();
            // A scan may have waited for a lock.
            nextScanNanos =
                    endNanos + Math.min(IDLE_TO_SCAN_RATIO * (endNanos - startNanos), MAX_SCAN_INTERVAL.toNanos());
        }
        return cursors.describesTables(appendChecksums(tableOids));
    }

    /** Returns tableOids, followed by the checksums of the tables. */
    private List<Long> appendChecksums(List<Long> tableOids) {
        return Stream.concat(tableOids.stream(), tables.stream().map(TargetTable::getChecksum))
                .toList();
    }

    /**
     * Returns each table's OID times the number of valid indexes on its row hash, or the negated OID without one, or 0 for a missing table.
     * The restore of a dump creates its index after it has loaded the rows, so a snapshot that precedes those rows is repeated.
     */
    private List<Long> fetchTableOids() throws SQLException {
        return PostgresDatabase.queryRows(
                connection,
                """
                SELECT to_regclass(name)::oid::bigint * (
                    SELECT coalesce(nullif(count(*), 0), -1)
                    FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[0]
                    WHERE indrelid = to_regclass(name) AND attname = ? AND indisvalid)
                FROM unnest(?::text[]) WITH ORDINALITY AS target(name, ordinal) ORDER BY ordinal""",
                row -> row.getLong(1),
                TargetTable.HASH_COLUMN,
                tables.stream().map(TargetTable::getName).toArray(String[]::new));
    }
}
