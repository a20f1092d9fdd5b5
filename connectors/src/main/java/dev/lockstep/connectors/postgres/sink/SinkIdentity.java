package dev.lockstep.connectors.postgres.sink;

import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.plan.catalog.CatalogConnector;

/**
 * The owner of a target table.
 *
 * @param snapshotRevision the revision of the sink's last RESNAPSHOT, or -1 while the tables await a snapshot
 * @param tablesHash a hash of the signatures and checksums of the tables that the cursor describes, or 0 if they are unknown
 * @param epochId the cluster's epoch that issued the cursor or began the pending snapshot, or 0 if it is unknown
 * @param incarnationId the incarnation of the cluster in which the sink runs
 * @param resumeMillis the time of the latest RESUME of this owner and the earlier ones, or 0
 */
record SinkIdentity(
        String instanceId,
        String clusterId,
        int sinkId,
        long snapshotRevision,
        long tablesHash,
        long epochId,
        long incarnationId,
        long resumeMillis) {
    private static final long PENDING_REVISION = -1;

    static SinkIdentity fetchIdentity(ConnectorContext context) {
        CatalogConnector sink = context.getDefinition();
        return new SinkIdentity(
                context.getOption(CatalogConnector.INSTANCE_ID),
                GatewayAccess.awaitResult(context.getCluster().gateway().fetchClusterId()),
                sink.id(),
                sink.getRevision(CatalogConnector.Request.RESNAPSHOT),
                0,
                0,
                sink.getIncarnationId(),
                sink.getResumeMillis());
    }

    /** Release 0.1.0 stored only the instance id, and later builds the first 4 parts, those and the epoch, or the first 6. */
    static SinkIdentity parseText(String text) {
        String[] parts = text.split("/");
        return parts.length >= 4
                ? new SinkIdentity(
                        parts[0],
                        parts[1],
                        Integer.parseInt(parts[2]),
                        Long.parseLong(parts[3]),
                        parts.length == 5 ? 0 : parsePart(parts, 4),
                        parsePart(parts, parts.length == 5 ? 4 : 5),
                        parsePart(parts, 6),
                        parsePart(parts, 7))
                : new SinkIdentity(text, "", 0, 0, 0, 0, 0, 0);
    }

    private static long parsePart(String[] parts, int index) {
        return index < parts.length ? Long.parseLong(parts[index]) : 0;
    }

    String formatText() {
        return "%s/%s/%d/%d/%d/%d/%d/%d"
                .formatted(
                        instanceId,
                        clusterId,
                        sinkId,
                        snapshotRevision,
                        tablesHash,
                        epochId,
                        incarnationId,
                        resumeMillis);
    }

    /** Returns an owner whose cursor no sink continues. */
    SinkIdentity withPendingSnapshot(long currentEpochId) {
        return new SinkIdentity(
                instanceId, clusterId, sinkId, PENDING_REVISION, 0, currentEpochId, incarnationId, resumeMillis);
    }

    boolean hasPendingSnapshot() {
        return snapshotRevision == PENDING_REVISION;
    }

    SinkIdentity withTablesAndEpoch(long newTablesHash, long newEpochId) {
        return new SinkIdentity(
                instanceId,
                clusterId,
                sinkId,
                snapshotRevision,
                newTablesHash,
                newEpochId,
                incarnationId,
                resumeMillis);
    }

    /** Returns the successor of owner, from which no RESUME before owner's takes the tables. */
    SinkIdentity withPredecessor(SinkIdentity owner) {
        return new SinkIdentity(
                instanceId,
                clusterId,
                sinkId,
                snapshotRevision,
                tablesHash,
                epochId,
                incarnationId,
                Math.max(resumeMillis, owner.resumeMillis));
    }

    /**
     * Returns whether this sink is {@code owner} or replaces it. Of two sinks of one history, at most one succeeds the other.
     *
     * @param isForeign whether owner belongs to another history, whose ids say nothing about the order
     */
    boolean succeeds(SinkIdentity owner, boolean isForeign) {
        return instanceId.equals(owner.instanceId)
                || (clusterId.equals(owner.clusterId) && (sinkId > owner.sinkId || isForeign));
    }

    /** Returns whether this sink may resume from the cursor of {@code owner}. */
    boolean continues(SinkIdentity owner) {
        return instanceId.equals(owner.instanceId) && snapshotRevision == owner.snapshotRevision;
    }
}
