package dev.lockstep.connectors.postgres.source;

import dev.lockstep.connectors.postgres.PostgresDatabase;
import dev.lockstep.connectors.runtime.Connector;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.source.SourceState;
import dev.lockstep.connectors.source.SourceWriter;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogConnector;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * Mirrors tables through logical replication. The position is the log sequence number (LSN) through which every source
 * transaction is applied. Lockstep's copy of it decides which transactions are new, because a crash of PostgreSQL can
 * move the slot backwards. Invariants: the slot's confirmed LSN is at most the saved position, and the tables are either
 * hidden or equal to the upstream's at that position.
 */
public final class PostgresSource implements Connector {
    private static final String RETENTION_CAUSE = "a table lacks the rows that its former retention has dropped";

    private final ConnectorContext context;
    private final PostgresDatabase database;

    /** Doubles at each stall, since a server that decodes a large transaction of other tables sends nothing either. */
    private Duration stallTimeout = ChangeStream.NETWORK_TIMEOUT;

    /** The xmin of the pg_database row, as last read by the attempt's connection, which prevents DROP DATABASE. */
    private long databaseXid;

    public PostgresSource(ConnectorContext context) {
        this.context = context;
        this.database = new PostgresDatabase(context);
    }

    @Override
    public void runAttempt() throws SQLException {
        checkSoleWriter();
        while (true) {
            try {
                resumeMirror();
                return;
            } catch (MergeRequiredException _) {
                // The saved positions precede the change of the catalog, so the next stream merges from its start.
            }
        }
    }

    private void resumeMirror() throws SQLException {
        try (SourceWriter writer = SourceWriter.open(context)) {
            SourceState state = new SourceState(context, writer);
            if (Positions.getValue(writer, Positions.LSN) == 0 && !state.isHidden()) {
                state.hideTables("release 0.1.0 has not completed the snapshot", false);
                writer.commitPart();
                writer.saveCommitted();
            }
            state.saveMissingRevision();
            if (lacksExpiredRows(state) && !state.isHidden()) {
                state.hideUntilVerified(RETENTION_CAUSE, false);
                writer.commitPart();
                writer.saveCommitted();
            }
            long startTime = 0;
            try (Connection connection = database.connectExclusively()) {
                startTime = HistoryVerifier.fetchStartTime(connection);
                databaseXid = HistoryVerifier.fetchDatabaseXid(connection);
                mirrorTables(connection, writer, state);
            } catch (DivergenceException divergence) {
                throw saveDivergence(writer, divergence, startTime);
            } catch (MergeRequiredException restart) {
                writer.discardUnsent();
                writer.saveCommitted();
                throw restart;
            }
        }
    }

    /** Release 0.1.0 allowed two sources of one table. */
    private void checkSoleWriter() {
        Catalog catalog = context.getCluster().gateway().getCachedCatalog();
        context.checkActive(catalog);
        for (CatalogConnector other : catalog.getConnectors()) {
            if (other.id() != context.getDefinition().id()
                    && !Collections.disjoint(
                            other.relationIds(), context.getDefinition().relationIds())) {
                throw ConnectorException.createPermanent(
                        "source \"%s\" writes the same table; drop one source and run ALTER SOURCE ... RESNAPSHOT on the other",
                        other.name());
            }
        }
    }

    private void mirrorTables(Connection connection, SourceWriter writer, SourceState state) throws SQLException {
        ReplicationSlots slots = new ReplicationSlots(connection, database.getInstanceName());
        Publication publication = new Publication(context, connection);
        InitialSnapshot snapshot = new InitialSnapshot(database, connection, publication, writer, state);
        List<String> foreignSlotNames = slots.listIdleForeignSlots(database.getInstancePrefix());
        if (!foreignSlotNames.isEmpty()) {
            context.reportWarning(
                    "the unused replication slots %s of another incarnation of this cluster retain WAL; if it will not run again, drop them with pg_drop_replication_slot"
                            .formatted(foreignSlotNames));
        }
        if (snapshot.isRequired()) {
            snapshot.copyTables(slots);
        }
        long generation = Positions.getValue(writer, Positions.SLOT_GENERATION);
        HistoryVerifier history = null;
        try (Connection replication = database.connectForReplication()) {
            HistoryVerifier.checkIdentity(writer, ReplicationSlots.fetchSystemIdentifier(replication));
            long confirmedLsn = slots.fetchConfirmedLsn(generation, Positions.getValue(writer, Positions.LSN));
            // Earlier releases did not save it.
            if (writer.getPosition(Positions.DATABASE_OID) == null) {
                writer.commitTransaction(Positions.DATABASE_OID, slots.fetchDatabaseOid(generation));
                writer.saveCommitted();
            }
            // A slot is visible in every database of the server, also after a copy has taken its database's name.
            HistoryVerifier.checkDatabase(writer, HistoryVerifier.fetchDatabaseOid(connection), databaseXid);
            history = new HistoryVerifier(writer, confirmedLsn, Probe.fetchProbe(connection));
            slots.dropSlotsBelow(generation);
            if (lacksExpiredRows(state)) {
                throw new DivergenceException(RETENTION_CAUSE, false);
            }
            if (state.isHidden()) {
                throw new DivergenceException("a large transaction or the start of a snapshot was interrupted", false);
            }
            CatalogVerifier catalog = new CatalogVerifier(database, connection, publication, writer);
            catalog.verifyCatalog();
            if (Positions.findPublication(writer).isEmpty()) {
                Positions.putPublication(writer, publication.getName());
                writer.commitPart();
            }
            try (PrimaryMonitor primary =
                    new PrimaryMonitor(database, Positions.getValue(writer, Positions.SYSTEM_IDENTIFIER))) {
                new ChangeStream(context, connection, writer, catalog, history, primary)
                        .copyChanges(replication, slots.getSlotName(generation), stallTimeout);
            }
        } catch (DivergenceException divergence) {
            // A restore can also cause any other divergence, whose snapshot would overwrite the lost transactions.
            if (!divergence.needsOperator() && history != null && !history.isVerified()) {
                connection.setNetworkTimeout(Runnable::run, 0);
                // Another publication than that of the applied transactions would repeat other ones.
                history.verifyFromSlot(
                        slots, generation, Positions.findPublication(writer).orElse(publication.getName()));
            }
            if (!divergence.needsOperator()) {
                // A GRANT on the database may have updated the row since the attempt began.
                databaseXid = HistoryVerifier.fetchDatabaseXid(connection);
            }
            throw divergence;
        }
        long timeoutSeconds = stallTimeout.toSeconds();
        stallTimeout = stallTimeout.multipliedBy(2);
        throw ConnectorException.createTransient(
                "the upstream has commits, but its walsender has sent nothing for %d s", timeoutSeconds);
    }

    private boolean lacksExpiredRows(SourceState state) {
        return state.hasUnhandledRevision(context.getDefinition().getRetentionRevision());
    }

    /**
     * Hides the tables, drops the slot, which would only retain WAL, and returns the failure of the attempt.
     *
     * @param startTime the start time of the server on which the attempt has run
     */
    private ConnectorException saveDivergence(SourceWriter writer, DivergenceException divergence, long startTime)
            throws SQLException {
        writer.discardUnsent();
        writer.saveCommitted();
        SourceState state = new SourceState(context, writer);
        String cause = String.valueOf(divergence.getMessage());
        if (!divergence.needsOperator()) {
            requireSnapshot(writer, state, cause, startTime);
            return ConnectorException.createTransient("%s; taking a new snapshot", cause);
        }
        ConnectorException failure = state.saveGap(cause);
        try (Connection connection = database.connectExclusively()) {
            ReplicationSlots slots = new ReplicationSlots(connection, database.getInstanceName());
            List<Long> obsoleteGenerations = slots.listGenerations();
            // This commit fails if another attempt has announced one of those slots since the divergence.
            writer.commitPart();
            writer.saveCommitted();
            slots.dropSlots(obsoleteGenerations);
        }
        return failure;
    }

    /**
     * Replaces the slots with a marker, which shows until the end of the snapshot that the upstream was not restored. Until the marker
     * exists, the former slots remain the evidence, so after a restart of the upstream the next attempt verifies its history again.
     */
    private void requireSnapshot(SourceWriter writer, SourceState state, String cause, long startTime)
            throws SQLException {
        long markerGeneration = writer.getSequence();
        if (!state.isHidden()) {
            state.hideUntilVerified(cause, false);
        }
        writer.commitPart();
        writer.saveCommitted();
        try (Connection connection = database.connectExclusively()) {
            if (HistoryVerifier.fetchStartTime(connection) != startTime) {
                return;
            }
            ReplicationSlots slots = new ReplicationSlots(connection, database.getInstanceName());
            List<Long> obsoleteGenerations = slots.listGenerations();
            boolean hasMarker = slots.tryCreateMarkerSlot(markerGeneration);
            state.hideTables(cause, false);
            // The former slot is also in earlier backups, so it must not count as a marker.
            writer.putPosition(Positions.SLOT_GENERATION, markerGeneration);
            writer.putPosition(Positions.VERIFIED_START_TIME, startTime);
            writer.putPosition(Positions.VERIFIED_DATABASE_XID, databaseXid);
            // This commit fails if another attempt has announced one of the obsolete slots since the divergence.
            writer.commitTransaction(Positions.MARKER_GENERATION, markerGeneration);
            writer.saveCommitted();
            slots.dropSlots(obsoleteGenerations);
            if (!hasMarker) {
                slots.createMarkerSlot(markerGeneration);
            }
        }
    }
}
