package dev.lockstep.connectors.postgres.source;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.connectors.postgres.PostgresDatabase;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.IntervalTimer;
import dev.lockstep.connectors.source.BulkWriter;
import dev.lockstep.connectors.source.SourceWriter;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.TableAlteration;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.ReplicationSlotInfo;

/**
 * Brings a source up to date with ALTER TABLE, while its tables stay available. The source streams under the definitions that it has
 * copied, in which an added column holds an error, up to the LSN of a temporary slot. The added columns are then copied from that
 * slot's snapshot, so every cell that has a value has the upstream's.
 */
final class AlteredTables implements AutoCloseable {
    /** Replaces a table's saved alteration count while its added columns are copied. An interruption then causes a snapshot. */
    private static final long COPYING = -1;

    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

    private final PostgresDatabase database;
    private final SourceWriter writer;
    private final List<CatalogTable> tables;
    private final Publication publication;
    private final IntervalTimer checkTimer = new IntervalTimer(CHECK_INTERVAL);
    private boolean hasChecked;
    private @Nullable Connection slotConnection;
    private @Nullable ReplicationSlotInfo slot;

    AlteredTables(PostgresDatabase database, Connection connection, SourceWriter writer) throws SQLException {
        this.database = database;
        this.writer = writer;
        Catalog catalog = database.context().getCluster().fetchCatalog();
        // The supervisor is about to restart this task, which would interrupt a copy of the newer columns.
        if (!catalog.getConnectors().contains(database.context().getDefinition())) {
            throw ConnectorException.createTransient("the source or one of its tables was altered");
        }
        tables = database.context().getDefinition().relationIds().stream()
                .map(catalog::getTable)
                .toList();
        publication = new Publication(
                database.context(),
                connection,
                tables.stream().map(CatalogTable::definition).toList());
    }

    /** Returns the publication under the tables' current definitions. */
    Publication getPublication() {
        return publication;
    }

    /** Returns the positions that say that the current definitions are copied. */
    Map<String, Long> listAlterationCounts() {
        return tables.stream().collect(Collectors.toMap(AlteredTables::getPositionName, table ->
                (long) table.alterations().size()));
    }

    List<TableDefinition> listCopiedDefinitions() {
        return tables.stream()
                .map(table -> table.getDefinitionAfter(getCopiedCount(table)))
                .toList();
    }

    /** Returns whether a name has changed, or a column was added whose rows cannot all be updated by key. */
    boolean needsSnapshot() {
        return tables.stream()
                .anyMatch(table -> getCopiedCount(table) == COPYING
                        || table.alterations().stream()
                                .skip(getCopiedCount(table))
                                .anyMatch(alteration -> needsSnapshot(table, alteration)));
    }

    private static boolean needsSnapshot(CatalogTable table, TableAlteration alteration) {
        return switch (alteration) {
            case TableAlteration.AddedColumn _ -> !table.definition().hasPrimaryKey() || table.retention() != null;
            case TableAlteration.ChangedColumn change ->
                !table.columns().get(change.index()).isDropped();
            case TableAlteration.RenamedTable _ -> true;
        };
    }

    /** Returns the LSN at which the stream must end. There is one once tables were altered and the upstream publishes their columns. */
    long findEndLsn() throws SQLException {
        if (slot == null && (!hasChecked || checkTimer.restartIfElapsed())) {
            hasChecked = true;
            if (tables.stream()
                            .anyMatch(table ->
                                    getCopiedCount(table) < table.alterations().size())
                    && checkUpstreamColumns()) {
                slotConnection = database.connectForReplication();
                slot = InitialSnapshot.createSlotBuilder(slotConnection, database.getInstanceName() + "_columns")
                        .withTemporaryOption()
                        .make();
            }
        }
        return slot == null ? Long.MAX_VALUE : slot.getConsistentPoint().asLong();
    }

    private boolean checkUpstreamColumns() throws SQLException {
        try {
            publication.mapTables(publication.fetchDescriptions());
            return true;
        } catch (DivergenceException mismatch) {
            database.context().reportSuspension(String.valueOf(mismatch.getMessage()));
            return false;
        }
    }

    /** Copies the added columns, once the stream has ended at {@link #findEndLsn}. */
    void copyColumns(InitialSnapshot snapshot) throws SQLException {
        Map<Integer, TableDefinition> copiedById = Maps.uniqueIndex(listCopiedDefinitions(), TableDefinition::id);
        // Sending verifies the upstream's catalog under the old definitions for the last time.
        writer.commitTransaction(getPositionName(tables.getFirst()), COPYING);
        writer.saveCommitted();
        writer.setSendCheck(() -> {});
        Connection connection = snapshot.connection();
        connection.setNetworkTimeout(Runnable::run, 0);
        database.context().reportSnapshotStart();
        snapshot.beginTransaction(requireNonNull(slot));
        close();
        List<TableMapping> mappings = snapshot.lockTables();
        for (TableMapping mapping : mappings) {
            copyColumns(
                    snapshot,
                    mapping,
                    requireNonNull(copiedById.get(mapping.table().id()))
                            .columns()
                            .size());
        }
        connection.setAutoCommit(true);
        Positions.computeTableValues(mappings).forEach(writer::putPosition);
        listAlterationCounts().forEach(writer::putPosition);
        writer.commitPart();
        writer.saveCommitted();
    }

    private void copyColumns(InitialSnapshot snapshot, TableMapping mapping, int firstColumn) throws SQLException {
        List<Integer> addedColumns = mapping.table().listVisibleColumns().stream()
                .filter(column -> column >= firstColumn)
                .toList();
        if (!addedColumns.isEmpty()) {
            ChangeShape shape = ChangeShape.forUpdate(mapping.table(), addedColumns, List.of());
            List<Integer> columns = shape.getWordColumns(mapping.table());
            TableWriter target = new TableWriter(
                    mapping,
                    writer.getBuilder(),
                    new BulkWriter(database.context().getCluster(), writer)::sendIfFull);
            snapshot.copyRows(mapping, columns, line -> target.updateLine(line, columns, shape));
        }
    }

    private int getCopiedCount(CatalogTable table) {
        return (int) Positions.getValue(writer, getPositionName(table));
    }

    private static String getPositionName(CatalogTable table) {
        return "alterations of " + table.id();
    }

    @Override
    public void close() throws SQLException {
        if (slotConnection != null) {
            slotConnection.close();
        }
    }
}
