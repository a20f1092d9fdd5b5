package dev.lockstep.connectors.postgres.sink;

import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.plan.catalog.CatalogConnector;

/**
 * The owner of a target table.
 *
 * @param snapshotRevision the revision of the sink's last RESNAPSHOT, or -1 while the tables await a snapshot
 * @param tablesHash a hash of the OIDs of the tables that the cursor describes, or 0 if they are unknown
 * @param epochId the cluster's epoch that issued the cursor or began the pending snapshot, or 0 if it is unknown. Copies of a
 *     cluster differ only in this.
 */
record SinkIdentity(
        String instanceId, String clusterId, int sinkId, long snapshotRevision, long tablesHash, long epochId) {
    private static final long PENDING_REVISION = -1;

    static SinkIdentity fetchIdentity(ConnectorContext context) {
        CatalogConnector sink = context.getDefinition();
        return new SinkIdentity(
                context.getOption(CatalogConnector.INSTANCE_ID),
                GatewayAccess.awaitResult(context.getCluster().gateway().fetchClusterId()),
                sink.id(),
                sink.getRevision(CatalogConnector.Request.RESNAPSHOT),
                0,
                0);
    }

    /** Release 0.1.0 stored only the instance id. The tables' hash and the epoch are optional. */
    static SinkIdentity parseText(String text) {
        String[] parts = text.split("/");
        return parts.length >= 4
                ? new SinkIdentity(
                        parts[0],
                        parts[1],
                        Integer.parseInt(parts[2]),
                        Long.parseLong(parts[3]),
                        parts.length > 5 ? Long.parseLong(parts[4]) : 0,
                        parts.length > 4 ? Long.parseLong(parts[parts.length - 1]) : 0)
                : new SinkIdentity(text, "", 0, 0, 0, 0);
    }

    String formatText() {
        return "%s/%s/%d/%d/%d/%d".formatted(instanceId, clusterId, sinkId, snapshotRevision, tablesHash, epochId);
    }

    /** Returns an owner whose cursor no sink continues. */
    SinkIdentity withPendingSnapshot(long currentEpochId) {
        return new SinkIdentity(instanceId, clusterId, sinkId, PENDING_REVISION, 0, currentEpochId);
    }

    boolean hasPendingSnapshot() {
        return snapshotRevision == PENDING_REVISION;
    }

    SinkIdentity withTablesAndEpoch(long newTablesHash, long newEpochId) {
        return new SinkIdentity(instanceId, clusterId, sinkId, snapshotRevision, newTablesHash, newEpochId);
    }

    /**
     * Returns whether this sink may write a table of {@code owner}. Of two different sinks, at most one succeeds the other.
     *
     * @param isDiscarded whether a restore has discarded the owner's cursor, and so may have taken the ids back
     */
    boolean succeeds(SinkIdentity owner, boolean isDiscarded) {
        return instanceId.equals(owner.instanceId)
                || (clusterId.equals(owner.clusterId) && (sinkId > owner.sinkId || isDiscarded));
    }

    /** Returns whether this sink may resume from the cursor of {@code owner}. */
    boolean continues(SinkIdentity owner) {
        return instanceId.equals(owner.instanceId) && snapshotRevision == owner.snapshotRevision;
    }
}
