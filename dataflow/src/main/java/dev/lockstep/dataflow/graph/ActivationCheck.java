package dev.lockstep.dataflow.graph;

import dev.lockstep.core.ByteReader;
import dev.lockstep.dataflow.exchange.Outbox;
import dev.lockstep.dataflow.exchange.Section;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.dataflow.runtime.ShardContext;
import dev.lockstep.dataflow.sink.SinkOperator;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Rebuilds the views that are in error when an activation moves them to other operators. No delta marks that move, which is right
 * only if both plans hold the same rows; the partial rows of a view in error depend on its plan.
 *
 * <p>Only the sum of all shards' counts tells whether a view is in error, so an activation has one more stage, in which shard 0
 * receives them. That stage also exchanges the rows of a {@link Replacement}.
 */
public final class ActivationCheck {
    private static final int COORDINATOR_INDEX = 0;

    private final ShardContext shard;
    private final PlanManager plans;
    private final FailureProposer proposer;
    private final List<ViewError> errors = new ArrayList<>();
    private boolean isStarted;

    public ActivationCheck(ShardContext shard, PlanManager plans, FailureProposer proposer) {
        this.shard = shard;
        this.plans = plans;
        this.proposer = proposer;
    }

    /** Follows the last stage of an activating timestamp, and returns whether it needs one more. */
    public boolean finishStage(Outbox outbox) {
        isStarted = !isStarted;
        if (isStarted) {
            sendErrors(outbox);
        } else {
            rebuildViewsInError();
        }
        return isStarted;
    }

    public void receiveErrors(ByteReader body) {
        errors.addAll(body.readList(ViewError::readFrom));
    }

    private void sendErrors(Outbox outbox) {
        Set<Integer> replannedViewIds = new TreeSet<>();
        for (SinkOperator sink : plans.getGraphs().getLast().getSinks()) {
            replannedViewIds.addAll(sink.getViewIds());
        }
        replannedViewIds.removeIf(viewId -> plans.getActiveGraph().getPlan().findSink(viewId) == null);
        Replacement replacement = plans.findReplacement();
        if (replacement != null) {
            replacement.getPreparedPlan().replacedViewIds().forEach(replannedViewIds::remove);
            replacement.sendRows(outbox);
        }
        List<ViewError> ownErrors = ViewErrors.listErrors(plans.listOperators(), shard.errors(), _ -> true).stream()
                .filter(error -> replannedViewIds.contains(error.viewId()))
                .toList();
        if (shard.shardIndex() == COORDINATOR_INDEX) {
            errors.addAll(ownErrors);
        } else if (!ownErrors.isEmpty()) {
            outbox.addSection(
                    COORDINATOR_INDEX,
                    Section.REPLANNED_VIEW_ERRORS,
                    body -> body.writeList(ownErrors, ViewError::writeTo));
        }
    }

    private void rebuildViewsInError() {
        Set<Integer> viewIds = new TreeSet<>();
        ViewError.combine(errors).forEach(error -> viewIds.add(error.viewId()));
        errors.clear();
        viewIds.removeAll(plans.getFailedViews().keySet());
        if (!viewIds.isEmpty()) {
            proposer.requireRebuild(viewIds, "its plan changed while it was in error");
        }
    }
}
