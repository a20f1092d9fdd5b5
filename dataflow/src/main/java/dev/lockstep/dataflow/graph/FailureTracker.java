package dev.lockstep.dataflow.graph;

import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.control.ViewFailure;
import dev.lockstep.dataflow.exchange.Outbox;
import dev.lockstep.dataflow.exchange.Routes;
import dev.lockstep.dataflow.exchange.Section;
import dev.lockstep.dataflow.runtime.ShardContext;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.sink.SinkOperator;
import dev.lockstep.plan.catalog.Catalog;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Applies the decided failures of views on one shard. A failure is first <em>committed</em>: from its timestamp on, and as soon
 * as a shard knows of it, its operators stop and its views are in error. It is then <em>logged</em>, at one timestamp on all
 * shards, and only that changes which operators later plans reuse or build.
 *
 * <p>An operator stops in the middle of its output. Until a failure is logged, it therefore travels in every payload, so that no
 * shard publishes anything that depends on such rows.
 */
public final class FailureTracker {
    private final ShardContext shard;
    private final PlanManager plans;
    private final Set<ViewFailure> unloggedFailures = new LinkedHashSet<>();
    private final Map<Integer, FailureCause> unloggedViews = new TreeMap<>();
    private long loggedId;

    public FailureTracker(ShardContext shard, PlanManager plans, long loggedId) {
        this.shard = shard;
        this.plans = plans;
        this.loggedId = loggedId;
    }

    public long getLoggedId() {
        return loggedId;
    }

    public List<ViewFailure> getUnloggedFailures() {
        return List.copyOf(unloggedFailures);
    }

    /** Applies a committed failure, unless it is known or concerns a later timestamp. */
    public void addFailure(ViewFailure failure) {
        FailureCause cause = failure.cause();
        if ((cause.id() == 0 || cause.id() > loggedId)
                && cause.timestamp() <= shard.store().getTimestamp()
                && unloggedFailures.add(failure)) {
            stopOperators();
        }
    }

    /** Stops the operators of the unlogged failures. Call it after each change of the graphs. */
    public void stopOperators() {
        for (ViewFailure failure : unloggedFailures) {
            failure.viewIds().forEach(viewId -> addView(viewId, failure.cause()));
            for (StreamOperator operator : plans.listOperators()) {
                if (failure.stateNames().contains(operator.getContext().getStateName())) {
                    operator.fail(failure.cause());
                }
                if (failure.cause().equals(operator.getFailure())
                        && !isSparedSink(failure, operator)
                        && !plans.isPreparedOperator(operator)) {
                    ViewErrors.listViewIds(operator.getContext().getNode())
                            .forEach(viewId -> addView(viewId, failure.getCause(viewId)));
                }
            }
        }
    }

    /** Returns whether {@code failure} has stopped {@code operator} in a backfill, and so named all of its views that fail. */
    private boolean isSparedSink(ViewFailure failure, StreamOperator operator) {
        return !failure.viewIds().isEmpty()
                && operator instanceof SinkOperator sink
                && !sink.isPublishing()
                && failure.stateNames().contains(sink.getContext().getStateName());
    }

    /** Applies the failures of a control record, at the start of its timestamp. */
    public void logFailures(List<ViewFailure> loggedFailures, SemanticsVersion semantics) {
        List<ViewFailure> failures = loggedFailures.stream()
                .map(failure -> failure.isDeferred() ? resolveDeferredFailure(failure) : failure)
                .toList();
        failures.forEach(this::addFailure);
        failures.forEach(
                failure -> loggedId = Math.max(loggedId, failure.cause().id()));
        if (semantics.hasRevision(4)) {
            failures.forEach(this::replaceCausesBeforeRebuild);
        }
        logCauses(cause -> cause.id() != 0 && cause.id() <= loggedId);
    }

    /**
     * Makes {@code failure} the cause of each view whose rebuild it ends. An earlier cause, such as a standby's own that no record has logged,
     * would restart that rebuild.
     */
    private void replaceCausesBeforeRebuild(ViewFailure failure) {
        for (int viewId : failure.viewIds()) {
            long creationVersion = plans.getLatestCatalog().getCreationVersion(viewId);
            FailureCause known = unloggedViews.get(viewId);
            if (known != null
                    && known.catalogVersion() < creationVersion
                    && creationVersion <= failure.cause().catalogVersion()) {
                unloggedViews.put(viewId, failure.cause());
            }
        }
    }

    /** Adds the unlogged failures to the payloads for all other shards. */
    public void announceFailures(byte[] @Nullable [] payloads, Routes routes) {
        if (unloggedFailures.isEmpty()) {
            return;
        }
        Outbox outbox = new Outbox(shard.shardCount(), shard.getPool());
        for (ViewFailure failure : unloggedFailures) {
            outbox.broadcastSection(shard.shardIndex(), Section.OPERATOR_FAILED, failure::writeTo);
        }
        byte[] @Nullable [] notices = outbox.takePayloads(routes);
        for (int route = 0; route < payloads.length; route++) {
            if (notices[route] != null) {
                payloads[route] =
                        payloads[route] == null ? notices[route] : Bytes.concat(notices[route], payloads[route]);
            }
        }
    }

    /** Frees the state of the stopped operators. A failure without a commit counts as logged once every shard has heard of it. */
    public void finishStep() {
        if (!unloggedFailures.isEmpty()) {
            stopOperators();
            plans.freeFailedOperators();
            logCauses(cause ->
                    cause.id() == 0 && cause.timestamp() < shard.store().getTimestamp());
        }
    }

    /** Returns the active views that have failed, and the pending ones whose failure is logged, by id. */
    public Map<Integer, FailureCause> listFailedViews() {
        Map<Integer, FailureCause> views =
                new TreeMap<>(Maps.transformValues(plans.getFailedViews(), cause -> cause.withRetroactive(false)));
        views.putAll(unloggedViews);
        views.keySet()
                .removeIf(viewId -> plans.getActiveGraph().getPlan().findSink(viewId) == null
                        && !(plans.isPendingView(viewId)
                                && plans.getFailedViews().containsKey(viewId)));
        return views;
    }

    /** Returns {@code failure} at the current timestamp, without the views that have since been dropped or rebuilt. */
    private ViewFailure resolveDeferredFailure(ViewFailure failure) {
        Catalog catalog = plans.getLatestCatalog();
        List<Integer> viewIds = failure.viewIds().stream()
                .filter(viewId -> catalog.getPhysicalPlan(plans.getPool()).findSink(viewId) != null
                        && catalog.getCreationVersion(viewId) <= failure.cause().catalogVersion())
                .toList();
        return new ViewFailure(failure.cause().withTimestamp(shard.store().getTimestamp()), viewIds, Set.of());
    }

    private void addView(int viewId, FailureCause cause) {
        unloggedViews.merge(viewId, cause, (known, added) -> known.id() <= added.id() ? known : added);
    }

    private void logCauses(Predicate<FailureCause> isLogged) {
        if (unloggedFailures.removeIf(failure -> isLogged.test(failure.cause()))) {
            Map<Integer, FailureCause> views = new TreeMap<>(Maps.filterValues(unloggedViews, isLogged::test));
            unloggedViews.values().removeIf(isLogged);
            plans.failViews(views);
            stopOperators();
        }
    }
}
