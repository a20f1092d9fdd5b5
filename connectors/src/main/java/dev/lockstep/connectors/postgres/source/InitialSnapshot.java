package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.postgres.PostgresDatabase.executeUpdate;
import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;
import static java.util.Objects.requireNonNull;

import dev.lockstep.connectors.postgres.PostgresDatabase;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.connectors.runtime.SqlText;
import dev.lockstep.connectors.source.BulkWriter;
import dev.lockstep.connectors.source.SourceState;
import dev.lockstep.connectors.source.SourceWriter;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.gateway.read.SourceFreshness;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Consumer;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import org.postgresql.replication.ReplicationSlotInfo;
import org.postgresql.replication.fluent.logical.ChainedLogicalCreateSlotBuilder;

/**
 * Replaces the tables' contents with the source tables as of a new slot's first LSN. The tables are hidden while their
 * rows are deleted and inserted in parts, and the last transaction reveals them.
 */
record InitialSnapshot(
        PostgresDatabase database,
        Connection connection,
        Publication publication,
        SourceWriter writer,
        SourceState state) {
    private static final String REASON = "a snapshot is being copied";

    private static final String SIZE_QUERY = """
            SELECT sum(pg_relation_size(oid)), bool_and(relfilenode = pg_relation_filenode(oid)) IS NOT FALSE
            FROM pg_class WHERE oid = ?::oid OR oid = ANY (?::bigint[]::oid[])""";

    /** Copies the tables, and saves {@code alterationCounts} as positions with the result. */
    void copyTables(ReplicationSlots slots, Map<String, Long> alterationCounts) throws SQLException {
        // A wrong definition fails here, before it hides the tables or leaves a slot behind.
        try {
            publication.mapTables(publication.fetchDescriptions());
        } catch (DivergenceException failure) {
            throw ConnectorException.createPermanent("%s", failure.getMessage());
        }
        GatewayAccess cluster = database.context().getCluster();
        database.context().reportSnapshotStart();
        long startTimestamp = cluster.gateway().getPublishedTimestamp();
        long lsn = importSnapshot(slots);
        List<TableMapping> mappings = lockTables();
        Positions.computeTableValues(mappings).forEach(writer::putPosition);
        state.hideTables(REASON, true);
        writer.commitPart();

        // A small table, such as exchange rates, would join with all rows of a large one at a single timestamp.
        BulkWriter bulkWriter = new BulkWriter(cluster, writer);
        mappings.reversed().forEach(mapping -> bulkWriter.clearTable(mapping.table()));
        for (TableMapping mapping : mappings) {
            TableWriter target = new TableWriter(mapping, writer.getBuilder(), bulkWriter::sendIfFull);
            List<Integer> columns = mapping.table().listVisibleColumns();
            copyRows(mapping, columns, line -> target.insertLine(line, columns));
        }
        connection.setAutoCommit(true);

        // Queries resolve names and partitions in the current catalog, not in the snapshot's.
        new CatalogVerifier(database, connection, publication, writer).verifyCatalog(false);
        state.revealTables();
        alterationCounts.forEach(writer::putPosition);
        writer.putPosition(Positions.LAST_COMMIT_LSN, 0);
        writer.putPosition(SourceFreshness.POSITION_NAME, startTimestamp);
        writer.commitTransaction(Positions.LSN, lsn);
        writer.saveCommitted();
    }

    /** Creates a slot, starts a transaction at its snapshot, and returns its first LSN. */
    private long importSnapshot(ReplicationSlots slots) throws SQLException {
        try (Connection replication = database.connectForReplication()) {
            long generation = writer.getSequence();
            state.hideTables(REASON, false);
            writer.putPosition(Positions.SYSTEM_IDENTIFIER, ReplicationSlots.fetchSystemIdentifier(replication));
            writer.commitTransaction(Positions.SLOT_GENERATION, generation);
            writer.saveCommitted();
            slots.dropSlotsBelow(generation);
            ReplicationSlotInfo slot = createSlotBuilder(replication, slots.getSlotName(generation))
                    .make();
            beginTransaction(slot);
            return slot.getConsistentPoint().asLong();
        }
    }

    static ChainedLogicalCreateSlotBuilder createSlotBuilder(Connection replication, String name) throws SQLException {
        return replication
                .unwrap(PGConnection.class)
                .getReplicationAPI()
                .createReplicationSlot()
                .logical()
                .withSlotName(name)
                .withOutputPlugin("pgoutput");
    }

    /** Starts a transaction at the snapshot of a slot whose connection has run nothing since it created it. */
    void beginTransaction(ReplicationSlotInfo slot) throws SQLException {
        connection.setAutoCommit(false);
        executeUpdate(connection, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY");
        executeUpdate(
                connection,
                "SET TRANSACTION SNAPSHOT " + SqlText.quoteLiteral(Objects.requireNonNull(slot.getSnapshotName())));
    }

    /** Excludes TRUNCATE and rewrites, which would hide rows from the snapshot. Returns the tables by ascending size. */
    List<TableMapping> lockTables() throws SQLException {
        for (TableDefinition table : publication.getTables()) {
            // Unlike LOCK TABLE, a query needs a privilege on only one column.
            queryRows(connection, "SELECT FROM %s LIMIT 0".formatted(database.qualifyName(table.name())), _ -> true);
        }
        Map<TableMapping, Long> sizesBytes = new HashMap<>();
        for (TableMapping mapping : publication.mapTables(publication.fetchDescriptions())) {
            SourceTable source = mapping.source();
            long sizeBytes = queryRows(
                            connection,
                            SIZE_QUERY,
                            row -> row.getBoolean(2) ? row.getLong(1) : -1,
                            source.oid(),
                            source.partitions().stream()
                                    .mapToLong(SourceTable.Partition::oid)
                                    .toArray())
                    .getFirst();
            if (sizeBytes < 0) {
                throw DivergenceException.createUnreported(
                        source.name(), "was rewritten before the snapshot could lock it");
            }
            sizesBytes.put(mapping, sizeBytes);
        }
        return sizesBytes.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Passes on the columns {@code columnIndexes} of each row in COPY's text format. The driver holds one row at a time. */
    void copyRows(TableMapping mapping, List<Integer> columnIndexes, Consumer<byte[]> lineConsumer)
            throws SQLException {
        StringJoiner columns = new StringJoiner(", ");
        Map<Integer, SourceType> types = mapping.getBaseTypesByColumn();
        for (int index : columnIndexes) {
            String column =
                    SqlText.quoteIdentifier(mapping.table().columns().get(index).name());
            columns.add(
                    requireNonNull(types.get(index)).isUnbounded()
                            ? "left(%s::text, %d)".formatted(column, TableWriter.MAX_VALUE_BYTES + 1)
                            : column);
        }
        CopyOut copy = connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut("COPY (SELECT %s FROM %s) TO STDOUT"
                        .formatted(columns, database.qualifyName(mapping.table().name())));
        for (byte[] line; (line = copy.readFromCopy()) != null; ) {
            lineConsumer.accept(line);
        }
    }
}
