package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.postgres.PostgresDatabase.executeUpdate;
import static dev.lockstep.connectors.postgres.PostgresDatabase.queryRows;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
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
import java.util.function.Predicate;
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

    /** Finds the partitions with rows that the snapshot's catalog lacks. Every snapshot sees the rows of their COPY FREEZE. */
    private static final String LATER_PARTITIONS_QUERY = """
            SELECT FROM pg_partition_tree(?::oid)
            WHERE pg_relation_size(relid) > 0 AND NOT EXISTS (SELECT FROM pg_class WHERE oid = relid)""";

    /** Lists the relations of a name, in any schema, that the transaction has read. */
    private static final String LOCKED_TABLES_QUERY = """
            SELECT relation FROM pg_locks WHERE CASE WHEN pid = pg_backend_pid()
                THEN (pg_identify_object_as_address('pg_class'::regclass, relation, 0)).object_names[2]::name = ?::name END""";

    /** Finds the copied columns whose current name differs from that at the snapshot. */
    private static final String RENAMED_COLUMNS_QUERY = """
            SELECT FROM pg_attribute WHERE attrelid = ?::oid AND attname = ANY (?::name[])
                AND attname <> (pg_identify_object_as_address('pg_class'::regclass, attrelid, attnum)).object_names[3]""";

    /**
     * The tables that the COPY of source may have read. Its locks keep their names, but not their schemas' names.
     *
     * @param currentOids the table that had its qualified name after the COPY, and its partitions
     * @param lockedOids the locked relations with its name in any schema, which count only if its schema may have been renamed
     */
    private record CopiedTable(SourceTable source, List<Long> currentOids, List<Long> lockedOids) {
        /** A statement that has waited for the snapshot's locks may have reverted an attachment or a rename before the verification. */
        void checkOids(SourceTable verified) {
            Predicate<Long> isMirrored = oid -> oid == verified.oid() || verified.hasPartition(oid);
            if (!currentOids.stream().allMatch(isMirrored)
                    || (source.schemaXid() != verified.schemaXid()
                            && !lockedOids.stream().allMatch(isMirrored))) {
                throw DivergenceException.createUnreported(
                        verified.name(), "was renamed or had another partition during the snapshot");
            }
        }
    }

    boolean isRequired() {
        return state.isSnapshotRequired() || hasForeignSlot();
    }

    void copyTables(ReplicationSlots slots) throws SQLException {
        // A wrong definition fails here, before it leaves a slot behind.
        try {
            publication.fetchMappings();
        } catch (DivergenceException failure) {
            if (!state.isHidden()) {
                state.hideTables(String.valueOf(failure.getMessage()), false);
                writer.commitPart();
                writer.saveCommitted();
            }
            throw ConnectorException.createPermanent("%s", failure.getMessage());
        }
        GatewayAccess cluster = database.context().getCluster();
        database.context().reportSnapshotStart();
        long publishedTimestamp = cluster.gateway().getPublishedTimestamp();
        long startTimestamp = Probe.fetchProbe(connection).isStandby() ? 0 : publishedTimestamp;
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
        writer.putPosition(Positions.CLASS_VERSIONS, Positions.hashClassVersions(mappings));
        state.hideTables(REASON, true);
        writer.commitPart();
        BulkWriter bulkWriter = new BulkWriter(cluster, writer);
        for (String name : Positions.listObsoleteNames(writer)) {
            writer.removePosition(name);
            bulkWriter.sendIfFull();
        }

        // A small table, such as exchange rates, would join with all rows of a large one at a single timestamp.
        mappings.reversed().forEach(mapping -> bulkWriter.clearTable(mapping.table()));
        List<CopiedTable> copiedTables = new ArrayList<>();
        for (TableMapping mapping : mappings) {
            copyRows(mapping, new TableWriter(mapping, writer.getBuilder(), bulkWriter::sendIfFull));
            copiedTables.add(describeCopy(mapping.source()));
        }
        connection.setAutoCommit(true);

        // Queries resolve names and partitions in the current catalog, not in the snapshot's.
        CatalogVerifier catalog = new CatalogVerifier(database, connection, publication, writer);
        catalog.verifyCatalog();
        Map<Long, SourceTable> verifiedByOid =
                Maps.uniqueIndex(Lists.transform(catalog.getMappings(), TableMapping::source), SourceTable::oid);
        copiedTables.forEach(
                copied -> copied.checkOids(Objects.requireNonNull(verifiedByOid.get(copied.source.oid()))));
        slots.dropSlotsBelow(Positions.getValue(writer, Positions.SLOT_GENERATION));
        state.revealTables();
        writer.removePosition(Positions.VERIFIED_START_TIME);
        writer.removePosition(Positions.VERIFIED_DATABASE_XID);
        writer.removePosition(Positions.MARKER_GENERATION);
        writer.putPosition(Positions.INCARNATION_ID, database.getIncarnationId());
        writer.putPosition(Positions.LAST_COMMIT_LSN, 0);
        writer.putPosition(SourceFreshness.POSITION_NAME, startTimestamp);
        writer.commitTransaction(Positions.LSN, lsn);
        writer.saveCommitted();
    }

    private CopiedTable describeCopy(SourceTable source) throws SQLException {
        return new CopiedTable(
                source,
                queryRows(
                        connection,
                        CURRENT_TABLES_QUERY,
                        row -> row.getLong(1),
                        database.qualifyName(source.name()),
                        source.oid()),
                queryRows(connection, LOCKED_TABLES_QUERY, row -> row.getLong(1), source.name()));
    }

    /** Returns whether the source was resumed in a restored or copied cluster, whose original may still use the slot. */
    private boolean hasForeignSlot() {
        return Positions.getValue(writer, Positions.INCARNATION_ID) != database.getIncarnationId();
    }

    /** Returns whether the snapshot replaces copied rows without an operator's request. They may be the only copy. */
    private boolean isAutomatic() {
        return Positions.getValue(writer, Positions.LSN) != 0 && !state.isSnapshotRequested();
    }

    /** The slot of another incarnation has the evidence until this one has announced a snapshot. */
    private void checkNotRestored(ReplicationSlots slots, long startTime) throws SQLException {
        ReplicationSlots formerSlots = new ReplicationSlots(
                connection, database.getInstanceName(Positions.getValue(writer, Positions.INCARNATION_ID)));
        if (hasForeignSlot() && writer.getPosition(Positions.VERIFIED_START_TIME) == null) {
            HistoryVerifier.checkForeignSlot(
                    writer, formerSlots, Positions.findPublication(writer).orElse(publication.getName()));
        } else {
            HistoryVerifier.checkNotRestored(writer, List.of(slots, formerSlots), startTime);
        }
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
                checkNotRestored(slots, startTime);
            }
            if (isAutomatic() || writer.getPosition(Positions.VERIFIED_START_TIME) != null) {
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
        for (TableMapping mapping : publication.fetchMappings()) {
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
            if (!queryRows(connection, LATER_PARTITIONS_QUERY, _ -> true, source.oid())
                    .isEmpty()) {
                throw DivergenceException.createUnreported(
                        source.name(), "got a partition with rows before the snapshot could lock it");
            }
            String[] columnNames = TableMapping.listCopiedNames(mapping.table()).toArray(String[]::new);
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
        for (int index : mapping.table().listVisibleColumns()) {
            String value =
                    SqlText.quoteIdentifier(mapping.table().columns().get(index).name());
            if (mapping.getBaseType(index).isUnbounded()) {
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
                                mapping.source().isPartitioned() ? "" : "ONLY",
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
