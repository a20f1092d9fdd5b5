package dev.lockstep.connectors.sink;

import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.ConnectorPausedException;
import dev.lockstep.core.Cursor;
import dev.lockstep.plan.catalog.CatalogConnector;
import dev.lockstep.sequencer.ClusterHistory;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a sink may take a target, and from which cursor it continues. It takes the target of an earlier sink of the same
 * cluster and name, without the cursor. It takes that of a discarded history or a copy of the cluster only after a RESUME that is
 * later than its owner's, so each RESUME moves a target at most once. A promotion takes only a target that its old primary has or could take.
 */
public final class SinkOwnership {
    private final ConnectorContext context;
    private final String releaseAdvice;
    private SinkIdentity identity;

    /** releaseAdvice tells the operator how to remove the claim of a sink that no longer exists. */
    public SinkOwnership(ConnectorContext context, String releaseAdvice) {
        this.context = context;
        this.releaseAdvice = releaseAdvice;
        this.identity = SinkIdentity.fetchIdentity(context);
    }

    public SinkIdentity getIdentity() {
        return identity;
    }

    /** Throws unless the sink still exists and may replace the owners of claims. */
    public void checkClaims(List<SinkClaim> claims) {
        // The strict read also makes the history as new as the claims.
        context.checkActive(context.getCluster().fetchCatalog());
        for (SinkClaim claim : claims) {
            SinkIdentity owner = claim.owner();
            boolean isForeign = owner.incarnationId() != identity.incarnationId() || !claim.isInHistory(getHistory());
            if (!claim.sinkName().equals(context.getDefinition().name()) || !identity.succeeds(owner, isForeign)) {
                throw ConnectorException.createPermanent(
                        "%s belongs to another sink: \"%s\" with instance_id=%s; if that no longer exists, %s",
                        claim.targetName(), claim.sinkName(), owner.formatText(), releaseAdvice);
            }
            if (isForeign && !wasResumedAfter(owner)) {
                context.reportOwnerResume(owner.resumeMillis());
                throw new ConnectorPausedException(
                        context.getDefinition(),
                        claim.targetName()
                                + " was last written by a copy of the cluster, or by a history that a restore has discarded");
            }
        }
    }

    /**
     * Succeeds the owners of claims, and returns their common cursor, or null if a snapshot is needed. The caller has locked or fenced
     * the target, so that a dropped sink cannot take it back from its successor.
     */
    public @Nullable Cursor takeClaims(List<SinkClaim> claims) {
        checkClaims(claims);
        Set<@Nullable Cursor> cursors = new HashSet<>();
        for (SinkClaim claim : claims) {
            cursors.add(claim.findCursor(identity, getHistory()));
            identity = identity.withPredecessor(claim.owner());
        }
        return cursors.size() == 1 ? cursors.iterator().next() : null;
    }

    /** Returns the owner to store with cursor, which is null for a pending snapshot. */
    public SinkIdentity createOwner(@Nullable Cursor cursor, long contentHash) {
        return cursor == null
                ? identity.withPendingSnapshot(
                        getHistory().createCursor(Long.MAX_VALUE).lineageId())
                : identity.withContentAndLineage(contentHash, cursor.lineageId());
    }

    private boolean wasResumedAfter(SinkIdentity owner) {
        Map<Long, Long> promotionTimes = context.getDefinition().getPredecessors();
        long resumeMillis = promotionTimes.isEmpty()
                ? context.getResumeMillis()
                : promotionTimes.getOrDefault(
                        owner.incarnationId(),
                        Long.parseLong(context.getOption(CatalogConnector.RESUME_BEFORE_PROMOTION_MILLIS, "0")));
        return resumeMillis > owner.resumeMillis();
    }

    private ClusterHistory getHistory() {
        return context.getCluster().gateway().getHistory();
    }
}
