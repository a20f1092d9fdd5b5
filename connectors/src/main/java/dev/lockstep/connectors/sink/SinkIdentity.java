package dev.lockstep.connectors.sink;

import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.GatewayAccess;
import dev.lockstep.core.Cursor;
import dev.lockstep.plan.catalog.CatalogConnector;

/**
 * The owner of a table or topic that a sink writes.
 *
 * @param snapshotRevision the revision of the sink's last RESNAPSHOT, or -1 while the tables await a snapshot
 * @param contentHash identifies the target's content that the cursor describes, or is 0 if that is unknown
 * @param lineageId the {@link Cursor#lineageId} of the cursor or of the start of the pending snapshot, or 0 if it is unknown
 * @param incarnationId the incarnation of the cluster in which the sink runs
 * @param resumeMillis the time of the latest RESUME of this owner and the earlier ones, or 0
 */
public record SinkIdentity(
        String instanceId,
        String clusterId,
        int sinkId,
        long snapshotRevision,
        long contentHash,
        long lineageId,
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
                context.getResumeMillis());
    }

    /** Release 0.1.0 stored only the instance id, and later builds the first 4 parts, those and a whole epoch id, or the first 6. */
    public static SinkIdentity parseText(String text) {
        String[] parts = text.split("/");
        return parts.length >= 4
                ? new SinkIdentity(
                        parts[0],
                        parts[1],
                        Integer.parseInt(parts[2]),
                        Long.parseLong(parts[3]),
                        parts.length == 5 ? 0 : parsePart(parts, 4),
                        parsePart(parts, parts.length == 5 ? 4 : 5) & Cursor.MAX_LINEAGE_ID,
                        parsePart(parts, 6),
                        parsePart(parts, 7))
                : new SinkIdentity(text, "", 0, 0, 0, 0, 0, 0);
    }

    private static long parsePart(String[] parts, int index) {
        return index < parts.length ? Long.parseLong(parts[index]) : 0;
    }

    public String formatText() {
        return "%s/%s/%d/%d/%d/%d/%d/%d"
                .formatted(
                        instanceId,
                        clusterId,
                        sinkId,
                        snapshotRevision,
                        contentHash,
                        lineageId,
                        incarnationId,
                        resumeMillis);
    }

    /** Returns an owner whose cursor no sink continues. */
    SinkIdentity withPendingSnapshot(long currentLineageId) {
        return new SinkIdentity(
                instanceId, clusterId, sinkId, PENDING_REVISION, 0, currentLineageId, incarnationId, resumeMillis);
    }

    boolean hasPendingSnapshot() {
        return snapshotRevision == PENDING_REVISION;
    }

    public SinkIdentity withContentAndLineage(long newContentHash, long newLineageId) {
        return new SinkIdentity(
                instanceId,
                clusterId,
                sinkId,
                snapshotRevision,
                newContentHash,
                newLineageId,
                incarnationId,
                resumeMillis);
    }

    /** Returns the successor of owner, from which no RESUME before owner's takes the target. */
    SinkIdentity withPredecessor(SinkIdentity owner) {
        return new SinkIdentity(
                instanceId,
                clusterId,
                sinkId,
                snapshotRevision,
                contentHash,
                lineageId,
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
