package dev.lockstep.connectors.postgres.sink;

import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.plan.catalog.CatalogConnector;

/**
 * The owner of a target table.
 *
 * @param snapshotRevision the revision of the sink's last RESNAPSHOT
 */
record SinkIdentity(String instanceId, String clusterId, int sinkId, long snapshotRevision) {
    static SinkIdentity fetchIdentity(ConnectorContext context) {
        CatalogConnector sink = context.getDefinition();
        return new SinkIdentity(
                context.getOption(CatalogConnector.INSTANCE_ID),
                GatewayAccess.awaitResult(context.getCluster().gateway().fetchClusterId()),
                sink.id(),
                sink.getRevision(CatalogConnector.Request.RESNAPSHOT));
    }

    /** Release 0.1.0 stored only the instance id. */
    static SinkIdentity parseText(String text) {
        String[] parts = text.split("/");
        return parts.length == 4
                ? new SinkIdentity(parts[0], parts[1], Integer.parseInt(parts[2]), Long.parseLong(parts[3]))
                : new SinkIdentity(text, "", 0, 0);
    }

    String formatText() {
        return "%s/%s/%d/%d".formatted(instanceId, clusterId, sinkId, snapshotRevision);
    }

    /** Returns whether this sink may write a table of {@code owner}. Of two different sinks, at most one succeeds the other. */
    boolean succeeds(SinkIdentity owner) {
        return instanceId.equals(owner.instanceId) || (clusterId.equals(owner.clusterId) && sinkId > owner.sinkId);
    }

    /** Returns whether this sink may resume from the cursor of {@code owner}. */
    boolean continues(SinkIdentity owner) {
        return instanceId.equals(owner.instanceId) && snapshotRevision == owner.snapshotRevision;
    }
}
