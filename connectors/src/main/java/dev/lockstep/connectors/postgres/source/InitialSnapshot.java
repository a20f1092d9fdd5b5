package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.postgres.PostgresDatabase.executeUpdate;

import dev.lockstep.connectors.postgres.PostgresDatabase;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.SqlText;
import dev.lockstep.connectors.source.SourceState;
import dev.lockstep.connectors.source.SourceWriter;
import dev.lockstep.core.TableDefinition;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.replication.ReplicationSlotInfo;

/** Replaces the tables' contents, in one transaction, with the source tables as of a new slot's first LSN. */
record InitialSnapshot(PostgresDatabase database, Connection connection, SourceWriter writer) {
    private static final int FETCH_ROW_COUNT = 2000;

    void copyTables(Publication publication, ReplicationSlots slots, Connection replication) throws SQLException {
        // A wrong definition fails here, before it leaves a slot behind.
        for (TableDefinition table : publication.getTables()) {
            publication.mapColumns(table, publication.findTable(table).oid());
        }
        database.context().reportSnapshotStart();
        ReplicationSlotInfo slot = createSlot(slots, replication);
        connection.setAutoCommit(false);
        executeUpdate(connection, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY");
        executeUpdate(
                connection,
                "SET TRANSACTION SNAPSHOT " + SqlText.quoteLiteral(Objects.requireNonNull(slot.getSnapshotName())));
        // TRUNCATE and table rewrites would hide rows from the snapshot.
        for (TableDefinition table : publication.getTables()) {
            executeUpdate(
                    connection, "LOCK TABLE %s IN ACCESS SHARE MODE".formatted(database.qualifyName(table.name())));
        }
        for (TableDefinition table : publication.getTables()) {
            Publication.PublishedTable source = publication.findTable(table);
            long fingerprint = publication.mapColumns(table, source.oid()).getFingerprint();
            TableVersion version = publication.fetchVersion(table, source.oid());
            if (!version.isCurrent()) {
                throw ConnectorException.createTransient(
                        "source table \"%s\" was rewritten before the snapshot could lock it", table.name());
            }
            new Positions(writer).putTable(table.name(), source.oid(), fingerprint, version);
            copyRows(table, source.isPartitioned());
        }
        connection.setAutoCommit(true);
        new SourceState(database.context(), writer).revealTables();
        writer.commitTransaction(Positions.LSN, slot.getConsistentPoint().asLong());
        writer.saveCommitted();
    }

    private ReplicationSlotInfo createSlot(ReplicationSlots slots, Connection replication) throws SQLException {
        long generation = writer.getSequence();
        writer.commitTransaction(Positions.SLOT_GENERATION, generation);
        writer.saveCommitted();
        slots.dropSlotsBelow(generation);
        return replication
                .unwrap(PGConnection.class)
                .getReplicationAPI()
                .createReplicationSlot()
                .logical()
                .withSlotName(slots.getSlotName(generation))
                .withOutputPlugin("pgoutput")
                .make();
    }

    private void copyRows(TableDefinition table, boolean isPartitioned) throws SQLException {
        TableWriter target = new TableWriter(table, writer);
        target.truncateTable();
        String query = "SELECT %s FROM %s%s"
                .formatted(
                        table.columns().stream()
                                .map(column -> SqlText.quoteIdentifier(column.name()))
                                .collect(Collectors.joining(", ")),
                        isPartitioned ? "" : "ONLY ",
                        database.qualifyName(table.name()));
        try (Statement statement = connection.createStatement()) {
            statement.setFetchSize(FETCH_ROW_COUNT);
            ResultSet rows = statement.executeQuery(query);
            @Nullable String[] row = new String[table.columns().size()];
            while (rows.next()) {
                for (int column = 0; column < row.length; column++) {
                    row[column] = rows.getString(column + 1);
                }
                target.insertRow(row);
            }
        }
    }
}
