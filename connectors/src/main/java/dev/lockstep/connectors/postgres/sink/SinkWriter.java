package dev.lockstep.connectors.postgres.sink;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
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
    private final StatementPipeline pipeline;
    private final CursorTable cursors;
    private final WriteGuard guard;
    private final List<TargetTable> tables;
    private long cursor;

    /** Claims the tables and reads the cursor. A missing or replaced table causes a snapshot, whose transaction creates it. */
    SinkWriter(PostgresDatabase database, Connection connection, List<CatalogView> views) throws SQLException {
        this.connection = connection;
        connection.setAutoCommit(false);
        pipeline = new StatementPipeline(connection);
        cursors = new CursorTable(
                database, connection, views.stream().map(CatalogView::name).toList());
        tables = views.stream()
                .map(view -> new TargetTable(connection, pipeline, database.qualifyName(view.name()), view.columns()))
                .toList();
        // A table that no sink has created is refused before it is claimed.
        boolean hasAllTables = true;
        for (TargetTable table : tables) {
            hasAllTables &= table.checkExisting();
        }
        cursor = cursors.claimTables();
        guard = new WriteGuard(database, connection);
        connection.commit();
        if (cursor == CursorTable.NO_CURSOR) {
            return;
        }
        if (hasAllTables) {
            // The checksums show a cursor that was restored without its tables.
            for (TargetTable table : tables) {
                table.loadChecksum();
            }
        }
        if (!cursors.describesTables(hashTables(fetchSignature(), cursor))) {
            resetCursor();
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
        String signature = fetchSignature();
        if (!isSnapshot && !cursors.describesTables(hashTables(signature, cursor))) {
            resetCursor();
            throw ConnectorException.createTransient(
                    "a table was dropped, replaced or altered, or its triggers were disabled; the sink takes a new snapshot");
        }
        cursors.compareAndSet(cursor, timestamp, pipeline);
        // Changes on top of another writer's could violate a unique index, whose error would hide the cause.
        pipeline.executeStatements();
        if (isSnapshot) {
            for (TargetTable table : tables) {
                table.prepareSnapshot(guard);
            }
            // The transaction's locks now keep the tables and their triggers as they are.
            signature = fetchSignature();
        }
        for (TargetTable table : tables) {
            table.writeChanges();
        }
        cursors.saveTables(hashTables(signature, timestamp), pipeline);
        pipeline.executeStatements();
        connection.commit();
        cursor = timestamp;
    }

    /** Makes the next attempt take a snapshot. The tables keep their rows until that commits. */
    void resetCursor() throws SQLException {
        cursors.compareAndSet(cursor, CursorTable.NO_CURSOR, pipeline);
        pipeline.executeStatements();
        connection.commit();
        cursor = CursorTable.NO_CURSOR;
    }

    @Override
    public void close() throws IOException {
        for (TargetTable table : tables) {
            table.getBuffer().clearChanges();
        }
    }

    private String fetchSignature() throws SQLException {
        return guard.fetchSignature(Lists.transform(tables, TargetTable::getName));
    }

    /** Includes timestamp, so that a cursor which another writer has changed describes no tables. */
    private long hashTables(String signature, long timestamp) {
        return Hashing.sha256()
                .hashUnencodedChars(signature + Lists.transform(tables, TargetTable::getChecksum) + timestamp)
                .asLong();
    }
}
