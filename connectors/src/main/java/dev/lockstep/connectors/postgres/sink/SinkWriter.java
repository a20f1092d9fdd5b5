package dev.lockstep.connectors.postgres.sink;

import dev.lockstep.connectors.postgres.PostgresDatabase;
import dev.lockstep.plan.catalog.CatalogView;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Applies deltas in database transactions, each of which starts with a compare-and-set of the cursor. */
final class SinkWriter {
    private static final long MAX_BUFFERED_BYTES = 16 << 20;

    private final Connection connection;
    private final CursorTable cursors;
    private final List<TargetTable> tables;
    private long cursor;
    private long fingerprint;
    private boolean isInTransaction;

    /** Claims the tables and reads the cursor. A missing table causes a snapshot, whose transaction creates it. */
    SinkWriter(PostgresDatabase database, Connection connection, List<CatalogView> views) throws SQLException {
        this.connection = connection;
        cursors = new CursorTable(
                database, connection, views.stream().map(CatalogView::name).toList());
        tables = views.stream()
                .map(view -> new TargetTable(connection, database.qualifyName(view.name()), view.columns()))
                .toList();
        cursor = cursors.claimTables();
        fingerprint = cursors.readFingerprint();
        for (TargetTable table : tables) {
            if (!table.checkExisting()) {
                cursors.compareAndSet(cursor, CursorTable.NO_CURSOR, 0);
                cursor = CursorTable.NO_CURSOR;
            }
        }
        connection.commit();
    }

    long getFingerprint() {
        return fingerprint;
    }

    long getCursor() {
        return cursor;
    }

    /** Returns whether a commit would change more than the cursor. */
    boolean hasChanges() {
        return isInTransaction || cursor == CursorTable.NO_CURSOR || getBufferedBytes() > 0;
    }

    void addRows(int viewIndex, byte[] encodedRows) throws SQLException {
        tables.get(viewIndex).addRows(encodedRows);
        if (getBufferedBytes() > MAX_BUFFERED_BYTES) {
            writeChanges();
        }
    }

    void commitChanges(long timestamp, long newFingerprint) throws SQLException {
        writeChanges();
        commitCursor(timestamp, newFingerprint);
    }

    /** Makes the next attempt take a snapshot. The tables keep their rows until that commits. */
    void resetCursor() throws SQLException {
        commitCursor(CursorTable.NO_CURSOR, 0);
    }

    private void commitCursor(long timestamp, long newFingerprint) throws SQLException {
        cursors.compareAndSet(cursor, timestamp, newFingerprint);
        connection.commit();
        cursor = timestamp;
        fingerprint = newFingerprint;
        isInTransaction = false;
    }

    private void writeChanges() throws SQLException {
        boolean isFirstWrite = !isInTransaction;
        if (isFirstWrite) {
            cursors.compareAndSet(cursor, cursor, fingerprint);
            isInTransaction = true;
        }
        for (TargetTable table : tables) {
            if (isFirstWrite && cursor == CursorTable.NO_CURSOR) {
                table.prepareSnapshot();
            }
            table.writeChanges();
        }
    }

    private long getBufferedBytes() {
        return tables.stream().mapToLong(TargetTable::getBufferedBytes).sum();
    }
}
