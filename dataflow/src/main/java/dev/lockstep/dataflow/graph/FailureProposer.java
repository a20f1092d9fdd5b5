package dev.lockstep.dataflow.graph;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.dataflow.control.FailureProposal;
import dev.lockstep.dataflow.control.ShardSupervisor;
import dev.lockstep.dataflow.control.ViewFailure;
import dev.lockstep.dataflow.runtime.ShardContext;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns the limits that operators meet on one shard into decided failures, one proposal at a time. Without a supervisor, as in a
 * {@code LocalEngine}, the shard decides by itself.
 */
public final class FailureProposer {
    /** @param viewIds the views that fail besides those of {@code operators}, although their own operators continue */
    private record Report(
            List<StreamOperator> operators,
            Set<Integer> viewIds,
            String message,
            boolean isRequired,
            boolean isOutdated,
            boolean hasOtherSemantics) {}

    private record OpenProposal(Report report, CompletableFuture<Boolean> rejection) {}

    private final ShardContext shard;
    private final PlanManager plans;
    private final FailureTracker failures;
    private final BooleanSupplier canRestartBackfill;
    private final Deque<Report> reports = new ArrayDeque<>();
    private @Nullable OpenProposal open;
    private long knownId;
    private long rejectedTimestamp;

    /** @param canRestartBackfill whether the current timestamp is certain not to activate the pending plan */
    public FailureProposer(
            ShardContext shard, PlanManager plans, FailureTracker failures, BooleanSupplier canRestartBackfill) {
        this.canRestartBackfill = canRestartBackfill;
        this.shard = shard;
        this.plans = plans;
        this.failures = failures;
    }

    /** Stops operators that cannot continue. The gateways rebuild their views if the shard {@code hasOtherSemantics}. */
    public void requireFailure(List<StreamOperator> operators, String message, boolean hasOtherSemantics) {
        stopOperators(new Report(operators, Set.of(), message, true, hasOtherSemantics, hasOtherSemantics));
    }

    /** Stops a sink, so that the gateways rebuild its views. */
    void requireRebuild(StreamOperator sink, String message) {
        stopOperators(new Report(List.of(sink), Set.of(), message, true, true, false));
    }

    /** Fails views so that the gateways rebuild them. The other views of their sinks continue. */
    void requireRebuild(Set<Integer> viewIds, String message) {
        reports.add(new Report(List.of(), viewIds, message, true, true, false));
    }

    private void stopOperators(Report report) {
        report.operators.forEach(operator -> operator.fail(createCause(report)));
        reports.add(report);
    }

    /** Asks to stop operators, which continue until that is decided. */
    public void suggestFailure(List<StreamOperator> operators, String message) {
        if (rejectedTimestamp != shard.store().getTimestamp()) {
            reports.add(new Report(operators, Set.of(), message, false, false, false));
        }
    }

    /** Applies what has been decided, proposes the next failure, and returns whether a decision is still outstanding. */
    public boolean updateProposals(@Nullable ShardSupervisor supervisor) {
        if (open != null && open.rejection.isDone()) {
            if (open.rejection.join() && !open.report.isRequired) {
                reports.remove(open.report);
                rejectedTimestamp = shard.store().getTimestamp();
            }
            open = null;
        }
        if (supervisor != null) {
            for (ViewFailure failure : supervisor.getCommittedFailures()) {
                failures.addFailure(failure);
                knownId = Math.max(knownId, failure.cause().id());
            }
        }
        while (!reports.isEmpty() && (supervisor == null || isDecided(reports.element()))) {
            Report report = reports.remove();
            open = null;
            if (!isDecided(report)) {
                failures.addFailure(createFailure(report).withId(0));
            }
        }
        if (supervisor != null && open == null && !reports.isEmpty()) {
            Report report = reports.element();
            open = new OpenProposal(
                    report,
                    supervisor.proposeFailure(new FailureProposal(
                            createFailure(report), report.isRequired, knownId, report.hasOtherSemantics)));
        }
        return !reports.isEmpty();
    }

    /** Returns the failure of an operator that has thrown an unexpected exception. */
    public FailureProposal describeCrash(StreamOperator operator, Throwable cause) {
        return new FailureProposal(
                createFailure(
                        new Report(List.of(operator), Set.of(), "an operator threw " + cause, true, false, false)),
                true,
                knownId);
    }

    /** An operator can be dropped before its failure is proposed, if a plan change abandons its backfill. */
    private boolean isDecided(Report report) {
        return report.operators.stream().allMatch(operator -> {
                    FailureCause cause = operator.getFailure();
                    return (cause != null && cause.id() != FailureCause.UNCOMMITTED)
                            || operator.getContext().isDropped();
                })
                && failures.listFailedViews().keySet().containsAll(report.viewIds);
    }

    private FailureCause createCause(Report report) {
        return new FailureCause(
                FailureCause.UNCOMMITTED,
                shard.store().getTimestamp(),
                plans.getLatestCatalog().getVersion(),
                report.message,
                report.isOutdated);
    }

    /** Scans, which cannot stall, keep running, because a view that is created meanwhile probably shares them. */
    private ViewFailure createFailure(Report report) {
        Set<StreamOperator> stopped = Sets.newIdentityHashSet();
        Iterables.addAll(stopped, ViewErrors.listDependents(report.operators));
        Set<String> neededFingerprints = new HashSet<>();
        Set<String> stateNames = new TreeSet<>();
        Set<Integer> viewIds = new TreeSet<>(report.viewIds);
        // The backfill comes first, so its duplicates keep their originals running.
        for (StreamOperator operator : plans.listOperators().reversed()) {
            PhysicalNode node = operator.getContext().getNode();
            boolean isUnused = !operator.getConsumers().isEmpty()
                    && !(node.operator() instanceof Operator.Scan)
                    && !neededFingerprints.contains(node.fingerprint())
                    && operator.getConsumers().stream().allMatch(edge -> stopped.contains(edge.operator()));
            if (isUnused || stopped.contains(operator)) {
                stopped.add(operator);
                stateNames.add(operator.getContext().getStateName());
                viewIds.addAll(
                        plans.isPreparedOperator(operator)
                                ? List.of(Replacement.FAILURE_ID)
                                : ViewErrors.listViewIds(node));
            } else {
                neededFingerprints.add(node.fingerprint());
            }
        }
        return new ViewFailure(createCause(report), selectFailingViews(report, viewIds), stateNames);
    }

    /**
     * A backfill's operator serves no view yet, so only its new views fail at first. The gateway can then drop them, which restores the
     * old plan. Otherwise the restarted backfill meets the limit without a new view, and all {@code viewIds} fail.
     */
    private List<Integer> selectFailingViews(Report report, Set<Integer> viewIds) {
        List<Integer> newViewIds = viewIds.stream()
                .filter(viewId ->
                        plans.isPendingView(viewId) && !plans.getFailedViews().containsKey(viewId))
                .toList();
        boolean sparesActiveViews = !newViewIds.isEmpty()
                && !report.isOutdated
                && canRestartBackfill.getAsBoolean()
                && Set.copyOf(plans.getGraphs().getLast().getOperators().values())
                        .containsAll(report.operators);
        return sparesActiveViews ? newViewIds : List.copyOf(viewIds);
    }
}
