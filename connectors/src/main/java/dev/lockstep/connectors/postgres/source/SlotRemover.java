package dev.lockstep.connectors.postgres.source;

import dev.lockstep.connectors.postgres.PostgresDatabase;
import dev.lockstep.connectors.runtime.Connector;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.connectors.runtime.SqlText;
import dev.lockstep.connectors.source.SourceWriter;
import dev.lockstep.plan.catalog.CatalogConnector;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/**
 * Runs the tombstone of a dropped source: it drops the source's slots, and then the tombstone. No slot can appear afterward, since
 * a session creates one only after a transaction that the source saves while that session is open.
 */
public final class SlotRemover implements Connector {
    private static final Duration EXIT_POLL_INTERVAL = Duration.ofMillis(50);
    private static final int MAX_POLL_COUNT = 100;

    private static final String OTHER_SESSIONS_QUERY = """
            SELECT pid FROM pg_stat_activity WHERE application_name = current_setting('application_name') AND pid <> pg_backend_pid()""";

    private final ConnectorContext context;
    private final PostgresDatabase database;

    public SlotRemover(ConnectorContext context) {
        this.context = context;
        this.database = new PostgresDatabase(context);
    }

    @Override
    public void runAttempt() throws SQLException, InterruptedException {
        GatewayAccess cluster = context.getCluster();
        int sourceId = Integer.parseInt(context.getOption(CatalogConnector.DROPPED_SOURCE_ID));
        String tombstoneName = SqlText.quoteIdentifier(context.getDefinition().name());
        SourceWriter.fenceSource(cluster, sourceId);
        try (Connection connection = database.connectExclusively()) {
            ReplicationSlots slots = new ReplicationSlots(connection, database.getInstanceName());
            // The first drop releases the WAL even if a session does not end.
            slots.dropSlotsBelow(Long.MAX_VALUE);
            awaitOtherSessions(connection);
            slots.dropSlotsBelow(Long.MAX_VALUE);
        } catch (SQLException | RuntimeException failure) {
            // A source whose only transaction is the fence has had no slot, and probably wrong options.
            if (GatewayAccess.awaitResult(
                            cluster.gateway().getIngest().getLastSequence(GatewayAccess.getClusterName(sourceId)))
                    != 1) {
                throw ConnectorException.createPermanent(
                        "cannot drop the replication slots %s_* of source \"%s\" yet: %s; to give up, run DROP SOURCE %s",
                        database.getInstanceName(),
                        context.getOption(CatalogConnector.DROPPED_SOURCE_NAME),
                        failure.getMessage(),
                        tombstoneName);
            }
        }
        cluster.openSession().executeScript("DROP SOURCE IF EXISTS " + tombstoneName, _ -> {});
        // The supervisor interrupts this thread once it has seen the drop.
        Thread.sleep(Long.MAX_VALUE);
    }

    private static void awaitOtherSessions(Connection connection) throws SQLException, InterruptedException {
        for (int pollCount = 1; ; pollCount++) {
            List<Integer> pids = PostgresDatabase.queryRows(connection, OTHER_SESSIONS_QUERY, row -> row.getInt(1));
            if (pids.isEmpty()) {
                return;
            } else if (pollCount == MAX_POLL_COUNT) {
                throw ConnectorException.createTransient("its sessions with pids=%s have not ended", pids);
            }
            Thread.sleep(EXIT_POLL_INTERVAL);
        }
    }
}
