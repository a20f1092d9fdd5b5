package dev.lockstep.connectors;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.Drafts;
import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.gateway.status.ConnectorStatus;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogConnector;
import dev.lockstep.plan.catalog.ConnectorTable;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and writes {@code lockstep.connectors}. One thread owns it. */
final class StatusTable {
    record Lease(String gatewayName, long heartbeatTimestamp, ConnectorContext.Status status) {}

    /** The leases at one timestamp. */
    record Leases(long timestamp, Map<Integer, Lease> byConnectorId) {
        boolean isHeldBy(int connectorId, String gatewayName) {
            Lease lease = byConnectorId.get(connectorId);
            return lease != null && lease.gatewayName().equals(gatewayName);
        }

        /** Returns the status with which a connector starts on a gateway: it keeps the last position and lag. */
        ConnectorContext.Status getInitialStatus(int connectorId) {
            Lease lease = byConnectorId.get(connectorId);
            return new ConnectorContext.Status(
                    ConnectorContext.State.STARTING,
                    lease == null ? null : lease.status().position(),
                    null,
                    lease == null ? 0 : lease.status().currentAsOf());
        }

        ConnectorStatus describeConnector(CatalogConnector connector) {
            Lease lease = byConnectorId.get(connector.id());
            ConnectorContext.Status status = lease == null ? getInitialStatus(connector.id()) : lease.status();
            return new ConnectorStatus(
                    connector.name(),
                    Ascii.toLowerCase(connector.direction().name()),
                    lease == null ? null : lease.gatewayName(),
                    status.getStateName(timestamp),
                    status.currentAsOf(),
                    status.lastError());
        }
    }

    private final GatewayAccess cluster;
    private final String gatewayName;
    private final ChangeSegmentBuilder builder = new ChangeSegmentBuilder();

    StatusTable(GatewayAccess cluster, String gatewayName) {
        this.cluster = cluster;
        this.gatewayName = gatewayName;
    }

    /** Throws unless a strict read shows that the gateway holds the connector's lease. Any thread may call it. */
    static void checkLease(GatewayAccess cluster, int connectorId, String gatewayName) {
        if (!new StatusTable(cluster, gatewayName).readLeases().isHeldBy(connectorId, gatewayName)) {
            throw ConnectorException.createTransient("gateway=%s no longer holds the connector's lease", gatewayName);
        }
    }

    /** Discards uncommitted changes, which were decided on earlier leases. */
    Leases readLeases() {
        builder.rollBackTransaction();
        Map<Integer, Lease> leases = new HashMap<>();
        String query = "SELECT id, gateway, heartbeat_timestamp, upper(state), position, last_error, %s FROM %s"
                .formatted(
                        ConnectorTable.hasAllTables(cluster.gateway().getCachedCatalog())
                                ? "coalesce(heartbeat_timestamp - lag_ms, 0)"
                                : "0",
                        ConnectorTable.STATUS.getTableName());
        long timestamp = cluster.readRows(query, row -> {
            ConnectorContext.Status status = new ConnectorContext.Status(
                    ConnectorContext.State.valueOf(requireNonNull(row[3])), row[4], row[5], Long.parseLong(row[6]));
            leases.put(Integer.parseInt(row[0]), new Lease(requireNonNull(row[1]), Long.parseLong(row[2]), status));
        });
        return new Leases(timestamp, leases);
    }

    /** Adds a row, which claims or renews the connector's lease. */
    void addStatus(CatalogConnector connector, long timestamp, ConnectorContext.Status status) {
        @Nullable
        Object[] row = {
            (long) connector.id(),
            connector.name(),
            gatewayName,
            timestamp,
            status.getStateName(timestamp),
            status.position(),
            status.lastError(),
            status.getLagMillis(timestamp)
        };
        createDrafts()
                .forEach(draft -> Drafts.insertRow(
                        draft, Arrays.copyOf(row, draft.getTable().columns().size())));
    }

    void addDeletion(int connectorId) {
        createDrafts().forEach(draft -> Drafts.deleteRow(draft, (long) connectorId));
    }

    void commitChanges() {
        if (builder.getChangeCount() > 0) {
            GatewayAccess.awaitResult(cluster.gateway().beginTransaction().commit(builder.buildChunk()));
        }
    }

    private Stream<ChangeDraft> createDrafts() {
        Catalog catalog = cluster.gateway().getCachedCatalog();
        return Stream.of(ConnectorTable.STATUS.getTableName(), ConnectorTable.PREVIOUS_STATUS_NAME)
                .filter(name -> catalog.findRelation(name) != null)
                .map(name -> new ChangeDraft(catalog.getTable(name).definition(), builder));
    }
}
