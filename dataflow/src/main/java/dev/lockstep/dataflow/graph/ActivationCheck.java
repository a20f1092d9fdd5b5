package dev.lockstep.dataflow.graph;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.dataflow.exchange.Outbox;
import dev.lockstep.dataflow.exchange.Section;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.dataflow.runtime.ShardContext;
import dev.lockstep.dataflow.sink.SinkOperator;
import dev.lockstep.dataflow.sink.ViewDifference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Corrects the views that are in error when an activation moves them to other operators. A healthy view has the same rows in both plans,
 * but the partial rows of a view in error depend on its plan, so its delta at that timestamp is a {@link ViewDifference}.
 *
 * <p>Only the sum of all shards' counts tells whether a view is in error, so an activation has two more stages: one exchanges the counts and
 * the rows of a {@link Replacement}, and one the rows of the differences. Shards can disagree only on a view that fails at this timestamp,
 * whose delta is discarded.
 */
public final class ActivationCheck {
    /** A view whose difference would read more stored rows on a shard than this many backfill steps is rebuilt instead, at a backfill's pace. */
    private static final int MAX_SCAN_STEP_COUNT = 16;

    private enum Phase {
        SEND_ERRORS,
        SEND_DIFFERENCES,
        RECEIVE_DIFFERENCES
    }

    private final ShardContext shard;
    private final PlanManager plans;
    private final FailureProposer proposer;
    private final long maxScannedRowCount;
    private final List<ViewError> errors = new ArrayList<>();
    private final Map<Integer, ViewDifference> differences = new TreeMap<>();
    private Phase phase = Phase.SEND_ERRORS;

    public ActivationCheck(ShardContext shard, PlanManager plans, FailureProposer proposer, int backfillRowsPerStep) {
        this.shard = shard;
        this.plans = plans;
        this.proposer = proposer;
        this.maxScannedRowCount = (long) backfillRowsPerStep * MAX_SCAN_STEP_COUNT;
    }

    /**
     * Follows the last stage of an activating timestamp, and returns whether it needs one more.
     *
     * @param publishesDifferences false for a log whose release rebuilt all of these views
     */
    public boolean finishStage(Outbox outbox, boolean publishesDifferences) {
        phase = switch (phase) {
            case SEND_ERRORS -> {
                sendErrors(outbox);
                yield Phase.SEND_DIFFERENCES;
            }
            case SEND_DIFFERENCES -> {
                sendDifferences(outbox, publishesDifferences ? maxScannedRowCount : -1);
                yield Phase.RECEIVE_DIFFERENCES;
            }
            case RECEIVE_DIFFERENCES -> Phase.SEND_ERRORS;
        };
        return phase != Phase.SEND_ERRORS;
    }

    public void receiveErrors(ByteReader body) {
        errors.addAll(body.readList(ViewError::readFrom));
    }

    public void receiveRows(ByteReader body) {
        Replacement replacement = plans.findReplacement();
        if (replacement != null && phase == Phase.SEND_DIFFERENCES) {
            replacement.receiveRows(body);
            return;
        }
        ViewDifference difference = differences.get(body.readVarintAsInt());
        if (difference != null) {
            difference.receiveRows(body, new ColumnCodec());
        }
    }

    /** Replaces the deltas of the old sinks, if the current timestamp activates a plan. */
    public void replaceDeltas(List<ViewDelta> deltas) {
        Replacement replacement = plans.findReplacement();
        if (replacement != null) {
            replacement.replaceDeltas(deltas);
        }
        for (ViewDifference difference : differences.values()) {
            if (!difference.hasFailed()) {
                difference.replaceDelta(deltas);
            }
            difference.close();
        }
        differences.clear();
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
            requireRebuild(replacement.sendRows(outbox), "the delta of its replacement exceeded max_operator_heap");
        }
        List<ViewError> ownErrors = ViewErrors.listErrors(plans.listOperators(), shard.errors(), _ -> true).stream()
                .filter(error -> replannedViewIds.contains(error.viewId()))
                .toList();
        errors.addAll(ownErrors);
        if (!ownErrors.isEmpty()) {
            outbox.broadcastSection(
                    shard.shardIndex(),
                    Section.REPLANNED_VIEW_ERRORS,
                    body -> body.writeList(ownErrors, ViewError::writeTo));
        }
    }

    private void sendDifferences(Outbox outbox, long rowBudget) {
        Set<Integer> viewIds = new TreeSet<>();
        ViewError.combine(errors).forEach(error -> viewIds.add(error.viewId()));
        errors.clear();
        viewIds.removeAll(plans.getFailedViews().keySet());
        long remainingRowCount = rowBudget;
        for (int viewId : viewIds) {
            ViewDifference difference = plans.createDifference(viewId);
            if (difference == null) {
                continue;
            }
            if (difference.hasFailed()
                    || difference.countStoredRows() > remainingRowCount
                    || !difference.trySendRows(outbox)) {
                difference.close();
            } else {
                remainingRowCount -= difference.countStoredRows();
                differences.put(viewId, difference);
            }
        }
        viewIds.removeAll(differences.keySet());
        requireRebuild(viewIds, "its plan changed while it was in error");
    }

    private void requireRebuild(Set<Integer> viewIds, String message) {
        if (!viewIds.isEmpty()) {
            proposer.requireRebuild(viewIds, message);
        }
    }
}
