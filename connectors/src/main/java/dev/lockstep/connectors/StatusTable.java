package dev.lockstep.connectors;

import static java.util.Objects.requireNonNull;

import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.Drafts;
import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.plan.catalog.CatalogConnector;
import dev.lockstep.plan.catalog.ConnectorTable;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** Reads and writes {@code lockstep.connectors}. One thread owns it. */
final class StatusTable {
    record Lease(String gatewayName, long heartbeatTimestamp) {}

    /** The leases at one timestamp. Their age is measured in timestamps, so the gateways' clocks do not matter. */
    record Leases(long timestamp, Map<Integer, Lease> byConnectorId) {
        boolean isHeldBy(int connectorId, String gatewayName) {
            Lease lease = byConnectorId.get(connectorId);
            return lease != null && lease.gatewayName().equals(gatewayName);
        }

        boolean isExpired(int connectorId, long leaseMillis) {
            Lease lease = byConnectorId.get(connectorId);
            return lease == null || timestamp - lease.heartbeatTimestamp() > leaseMillis;
        }
    }

    private final GatewayAccess cluster;
    private final String gatewayName;
    private final ChangeSegmentBuilder builder = new ChangeSegmentBuilder();

    StatusTable(GatewayAccess cluster, String gatewayName) {
        this.cluster = cluster;
        this.gatewayName = gatewayName;
    }

    /** Discards uncommitted changes, which were decided on earlier leases. */
    Leases readLeases() {
        builder.rollBackTransaction();
        Map<Integer, Lease> leases = new HashMap<>();
        long timestamp = cluster.readRows(
                "SELECT id, gateway, heartbeat_timestamp FROM " + ConnectorTable.STATUS.getTableName(),
                row -> leases.put(Integer.parseInt(row[0]), new Lease(requireNonNull(row[1]), Long.parseLong(row[2]))));
        return new Leases(timestamp, leases);
    }

    /** Adds a row, which claims or renews the connector's lease. */
    void addStatus(CatalogConnector connector, long timestamp, ConnectorContext.Status status) {
        Drafts.insertRow(
                createDraft(),
                (long) connector.id(),
                connector.name(),
                gatewayName,
                timestamp,
                status.state().name().toLowerCase(Locale.ROOT),
                status.position(),
                status.lastError());
    }

    void addDeletion(int connectorId) {
        Drafts.deleteRow(createDraft(), (long) connectorId);
    }

    void commitChanges() {
        if (builder.getChangeCount() > 0) {
            GatewayAccess.awaitResult(cluster.gateway().beginTransaction().commit(builder.buildChunk()));
        }
    }

    private ChangeDraft createDraft() {
        return cluster.createDraft(ConnectorTable.STATUS, builder);
    }
}
