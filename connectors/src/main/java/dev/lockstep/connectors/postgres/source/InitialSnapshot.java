package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.postgres.PostgresDatabase.executeUpdate;
import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import org.postgresql.replication.ReplicationSlotInfo;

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

    /** Lists a table and its partitions. Like a query of the table, it uses the current catalog, not the snapshot's. */
    private static final String CURRENT_TABLES_QUERY = """
            SELECT ?::text::regclass::oid UNION SELECT relid::oid FROM pg_partition_tree(?::oid)""";

    /** Lists the relations of a name, in any schema, that the transaction has read, except a table and its ancestors. */
    private static final String LOCKED_TABLES_QUERY = """
            SELECT relation FROM pg_locks WHERE CASE WHEN pid = pg_backend_pid()
                THEN (pg_identify_object_as_address('pg_class'::regclass, relation, 0)).object_names[2]::name = ?::name END
            EXCEPT SELECT pg_partition_ancestors(?::oid)::oid""";

    /** Finds the copied columns whose current name differs from that at the snapshot. */
    private static final String RENAMED_COLUMNS_QUERY = """
            SELECT FROM pg_attribute WHERE attrelid = ?::oid AND attname = ANY (?::name[])
                AND attname <> (pg_identify_object_as_address('pg_class'::regclass, attrelid, attnum)).object_names[3]""";

    /** Returns the OIDs of the deleted memberships that precede the snapshot. */
    List<Long> copyTables(ReplicationSlots slots) throws SQLException {
        // A wrong definition fails here, before it hides the tables or leaves a slot behind.
        List<Long> formerMemberships;
        try {
            formerMemberships = listFormerMemberships(publication.mapTables(publication.fetchDescriptions()));
        } catch (DivergenceException failure) {
            throw ConnectorException.createPermanent("%s", failure.getMessage());
        }
        GatewayAccess cluster = database.context().getCluster();
        database.context().reportSnapshotStart();
        long publishedTimestamp = cluster.gateway().getPublishedTimestamp();
        long startTimestamp = Probe.fetchProbe(connection).subtractReplayLag(publishedTimestamp);
        long lsn = importSnapshot(slots);
        List<TableMapping> mappings = lockTables();
        if (isAutomatic()) {
            for (TableMapping mapping : mappings) {
                if (!HistoryVerifier.isSameTable(writer, mapping)) {
                    throw HistoryVerifier.createReplacementFailure(mapping);
                }
            }
        }
        Positions.computeTableValues(mappings).forEach(writer::putPosition);
        writer.putPosition(
                Positions.CLASS_VERSIONS, Positions.hashClassVersions(mappings, new CatalogIndexes(connection)));
        writer.putPosition(
                Positions.SNAPSHOT_HORIZON,
                queryRows(connection, "SELECT txid_snapshot_xmin(txid_current_snapshot())", row -> row.getLong(1))
                        .getFirst());
        state.hideTables(REASON, true);
        writer.commitPart();
        ObjectNameVerifier objectNames = new ObjectNameVerifier(slots, writer, mappings);
        objectNames.beginSnapshot();

        // A small table, such as exchange rates, would join with all rows of a large one at a single timestamp.
        BulkWriter bulkWriter = new BulkWriter(cluster, writer);
        mappings.reversed().forEach(mapping -> bulkWriter.clearTable(mapping.table()));
        ListMultimap<String, Long> copiedOidsByTableName = ArrayListMultimap.create();
        for (TableMapping mapping : mappings) {
            copyRows(mapping, new TableWriter(mapping, writer.getBuilder(), objectNames, bulkWriter::sendIfFull));
            copiedOidsByTableName.putAll(mapping.table().name(), listCopiedTables(mapping.source()));
        }
        objectNames.endSnapshot();
        connection.setAutoCommit(true);

        // Queries resolve names and partitions in the current catalog, not in the snapshot's.
        CatalogVerifier catalog = new CatalogVerifier(database, connection, publication, writer, formerMemberships);
        catalog.verifyCatalog(false);
        for (TableMapping mapping : catalog.getMappings()) {
            checkCopiedTables(
                    mapping.source(), copiedOidsByTableName.get(mapping.table().name()));
        }
        objectNames.verifyNames(true);
        slots.dropSlotsBelow(Positions.getValue(writer, Positions.SLOT_GENERATION));
        state.revealTables();
        writer.removePosition(Positions.VERIFIED_START_TIME);
        writer.removePosition(Positions.VERIFIED_DATABASE_XID);
        writer.removePosition(Positions.MARKER_GENERATION);
        writer.putPosition(Positions.LAST_COMMIT_LSN, 0);
        writer.putPosition(SourceFreshness.POSITION_NAME, startTimestamp);
        writer.commitTransaction(Positions.LSN, lsn);
        writer.saveCommitted();
        return formerMemberships;
    }

    /** Returns the OIDs of the tables that the COPY of source may have read. Its locks keep their names, but not their schemas' names. */
    private List<Long> listCopiedTables(SourceTable source) throws SQLException {
        List<Long> oids = new ArrayList<>(queryRows(
                connection,
                CURRENT_TABLES_QUERY,
                row -> row.getLong(1),
                database.qualifyName(source.name()),
                source.oid()));
        if (new CatalogIndexes(connection)
                .mayHaveSharedSchemaName(database.context().getOption("schema"))) {
            oids.addAll(queryRows(connection, LOCKED_TABLES_QUERY, row -> row.getLong(1), source.name(), source.oid()));
        }
        return oids;
    }

    /** A statement that has waited for the snapshot's locks may have reverted an attachment or a rename before the verification. */
    private static void checkCopiedTables(SourceTable verified, List<Long> copiedOids) {
        if (!copiedOids.stream().allMatch(oid -> oid == verified.oid() || verified.hasPartition(oid))) {
            throw DivergenceException.createUnreported(
                    verified.name(), "was renamed or had another partition during the snapshot");
        }
    }

    /** Returns whether the snapshot replaces copied rows without an operator's request. They may be the only copy. */
    private boolean isAutomatic() {
        return Positions.getValue(writer, Positions.LSN) != 0 && !state.isSnapshotRequested();
    }

    /**
     * Returns the OIDs of the deleted memberships if one of them may have filtered a table. It must precede the slot, since no
     * snapshot applies to index entries.
     */
    private List<Long> listFormerMemberships(List<TableMapping> mappings) throws SQLException {
        CatalogIndexes indexes = new CatalogIndexes(connection);
        for (TableMapping mapping : mappings) {
            if (indexes.mayHaveBeenFiltered(mapping.source(), publication.getName())) {
                return indexes.listInvisibleMemberships();
            }
        }
        return List.of();
    }

    /** Creates a slot, starts a transaction at its snapshot, and returns its first LSN. */
    private long importSnapshot(ReplicationSlots slots) throws SQLException {
        try (Connection replication = database.connectForReplication()) {
            long systemIdentifier = ReplicationSlots.fetchSystemIdentifier(replication);
            long startTime = HistoryVerifier.fetchStartTime(connection);
            long databaseOid = HistoryVerifier.fetchDatabaseOid(connection);
            if (isAutomatic()) {
                HistoryVerifier.checkIdentity(writer, systemIdentifier);
                HistoryVerifier.checkDatabase(writer, databaseOid, HistoryVerifier.fetchDatabaseXid(connection));
                HistoryVerifier.checkLogEnd(Positions.getValue(writer, Positions.LSN), Probe.fetchProbe(connection));
                HistoryVerifier.checkNotRestored(writer, slots, startTime);
            }
            if (writer.getPosition(Positions.VERIFIED_START_TIME) != null) {
                writer.putPosition(Positions.VERIFIED_START_TIME, startTime);
            }
            // The new slot waits for all open transactions, and does not survive a restart until then.
            List<Long> markerGenerations = List.of(Positions.getValue(writer, Positions.MARKER_GENERATION));
            List<Long> obsoleteGenerations = slots.listGenerations().stream()
                    .filter(other -> !markerGenerations.contains(other))
                    .toList();
            long generation = writer.getSequence();
            state.hideTables(REASON, false);
            writer.putPosition(Positions.SYSTEM_IDENTIFIER, systemIdentifier);
            writer.putPosition(Positions.DATABASE_OID, databaseOid);
            Positions.putPublication(writer, publication.getName());
            writer.commitTransaction(Positions.SLOT_GENERATION, generation);
            writer.saveCommitted();
            slots.dropSlots(obsoleteGenerations);
            ReplicationSlotInfo slot = slots.createLogicalSlot(replication, generation, markerGenerations);
            connection.setAutoCommit(false);
            executeUpdate(connection, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY");
            executeUpdate(
                    connection,
                    "SET TRANSACTION SNAPSHOT " + SqlText.quoteLiteral(Objects.requireNonNull(slot.getSnapshotName())));
            return slot.getConsistentPoint().asLong();
        }
    }

    /** Excludes TRUNCATE and rewrites, which would hide rows from the snapshot. Returns the tables by ascending size. */
    private List<TableMapping> lockTables() throws SQLException {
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
            String[] columnNames = TableMapping.listColumnNames(mapping.table()).toArray(String[]::new);
            if (!queryRows(connection, RENAMED_COLUMNS_QUERY, _ -> true, source.oid(), columnNames)
                    .isEmpty()) {
                throw DivergenceException.createUnreported(
                        source.name(), "had a column renamed before the snapshot could lock it");
            }
            sizesBytes.put(mapping, sizeBytes);
        }
        return sizesBytes.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** The driver holds one row of a COPY at a time, so the server cuts long values and refuses large rows. */
    private void copyRows(TableMapping mapping, TableWriter target) throws SQLException {
        StringJoiner columns = new StringJoiner(", ");
        List<String> unboundedValues = new ArrayList<>();
        List<SourceType> types = mapping.listBaseTypes();
        for (int index = 0; index < types.size(); index++) {
            String value =
                    SqlText.quoteIdentifier(mapping.table().columns().get(index).name());
            if (types.get(index).isUnbounded()) {
                // Unlike a cast, concat gives the text format of every type. IS NULL also holds for a row of NULLs.
                value = "CASE num_nulls(%1$s) WHEN 0 THEN left(concat(%1$s), %2$d) END"
                        .formatted(value, TableWriter.MAX_VALUE_BYTES + 1);
                unboundedValues.add(value);
            }
            columns.add(value);
        }
        CopyOut copy = connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut("COPY (SELECT %s FROM %s %s WHERE %s) TO STDOUT"
                        .formatted(
                                columns,
                                mapping.source().getRootPartition().hasFile() ? "ONLY" : "",
                                database.qualifyName(mapping.table().name()),
                                formatSizeCheck(unboundedValues)));
        for (byte[] line; (line = copy.readFromCopy()) != null; ) {
            target.insertLine(line);
        }
    }

    /** Returns a predicate that holds, or raises an error whose text names the limit that the values exceed. */
    private static String formatSizeCheck(List<String> values) {
        if ((long) values.size() * TableWriter.MAX_VALUE_BYTES < TableWriter.MAX_ROW_BYTES) {
            return "true";
        }
        return "(CASE WHEN %s <= %d THEN 'true' ELSE 'the copied values of a row exceed %2$d bytes' END)::boolean"
                .formatted(
                        values.stream()
                                .map("coalesce(octet_length(%s), 0)::bigint"::formatted)
                                .collect(Collectors.joining(" + ")),
                        TableWriter.MAX_ROW_BYTES);
    }
}
