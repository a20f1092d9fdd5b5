package dev.lockstep.connectors.postgres.sink;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import dev.lockstep.connectors.postgres.PostgresDatabase;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.sink.ChangeBuffer;
import dev.lockstep.connectors.sink.SinkTarget;
import dev.lockstep.core.Cursor;
import dev.lockstep.plan.catalog.CatalogView;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a table in PostgreSQL equal to each view.
 *
 * <p>It applies consolidated deltas in database transactions, each of which starts with a compare-and-set of the cursor. A transaction begins only
 * once its changes are complete: an open one would block the creation of replication slots on that server, which a view in error
 * may be waiting for.
 */
public final class SinkWriter implements SinkTarget {
    private static final long MAX_BUFFERED_BYTES = 16 << 20;

    private final Connection connection;
    private final StatementPipeline pipeline;
    private final CursorTable cursors;
    private final WriteGuard guard;
    private final List<TargetTable> tables;
    private @Nullable Cursor cursor;

    public static SinkTarget openTarget(ConnectorContext context, List<CatalogView> views) throws SQLException {
        PostgresDatabase database = new PostgresDatabase(context);
        Connection connection = database.connect();
        try {
            return new SinkWriter(database, connection, views);
        } catch (SQLException | RuntimeException failure) {
            connection.close();
            throw failure;
        }
    }

    /** Claims the tables and reads the cursor. A missing or replaced table causes a snapshot, whose transaction creates it. */
    private SinkWriter(PostgresDatabase database, Connection connection, List<CatalogView> views) throws SQLException {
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
        for (TargetTable table : tables) {
            table.widenColumns();
        }
        guard = new WriteGuard(database, connection);
        connection.commit();
        if (cursor == null) {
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

    @Override
    public @Nullable Cursor getCursor() {
        return cursor;
    }

    @Override
    public boolean hasChanges() {
        return tables.stream().anyMatch(table -> !table.getBuffer().isEmpty());
    }

    @Override
    public void addRows(long timestamp, int viewIndex, byte[] encodedRows) throws IOException, SQLException {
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

    @Override
    public void commitChanges(Cursor newCursor) throws IOException, SQLException {
        boolean isSnapshot = cursor == null;
        String signature = fetchSignature();
        if (cursor != null && !cursors.describesTables(hashTables(signature, cursor))) {
            resetCursor();
            throw ConnectorException.createTransient(
                    "a table was dropped, replaced or altered, or its triggers were disabled; the sink takes a new snapshot");
        }
        cursors.compareAndSet(cursor, newCursor, pipeline);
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
        cursors.saveTables(hashTables(signature, newCursor), pipeline);
        pipeline.executeStatements();
        connection.commit();
        cursor = newCursor;
    }

    @Override
    public void resetCursor() throws SQLException {
        cursors.compareAndSet(cursor, null, pipeline);
        pipeline.executeStatements();
        connection.commit();
        cursor = null;
    }

    @Override
    public void close() throws IOException, SQLException {
        try (connection) {
            for (TargetTable table : tables) {
                table.getBuffer().clearChanges();
            }
        }
    }

    private String fetchSignature() throws SQLException {
        return guard.fetchSignature(Lists.transform(tables, TargetTable::getName));
    }

    /** Includes the timestamp, so that a cursor which another writer has changed describes no tables. */
    private long hashTables(String signature, Cursor tablesCursor) {
        return Hashing.sha256()
                .hashUnencodedChars(
                        signature + Lists.transform(tables, TargetTable::getChecksum) + tablesCursor.timestamp())
                .asLong();
    }
}
