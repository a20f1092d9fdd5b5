package dev.lockstep.query.read;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.query.Backend;
import dev.lockstep.query.Snapshot;
import dev.lockstep.query.Waiter;
import dev.lockstep.sql.statement.Statement.Select;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** Replaces the scans of views whose rows at a snapshot are no longer stored, or were never computed, by their queries. */
final class FreedViewInliner {
    private final Backend backend;
    private final Waiter waiter;
    private final Snapshot snapshot;
    private final Map<Integer, Boolean> isFreedByViewId = new HashMap<>();

    /** Keeps each view's plan shared. */
    private final Map<Integer, LogicalPlan> plansByViewId = new HashMap<>();

    FreedViewInliner(Backend backend, Waiter waiter, Snapshot snapshot) {
        this.backend = backend;
        this.waiter = waiter;
        this.snapshot = snapshot;
    }

    /** Throws TIMESTAMP_COMPACTED if such a view's query might give other rows than the view had. */
    LogicalPlan inlineViews(LogicalPlan query) {
        return replaceScans(query, this::hasFreedRows);
    }

    /**
     * Returns the whole queries of the inlined views that may have been in error. The filter of {@code query} might avoid the offending row,
     * and a feed from its cursor would then repeat the changes that the error has withheld.
     */
    List<Select> listErrorChecks(LogicalPlan query) {
        return LogicalPlans.getScannedRelationIds(query).stream()
                .filter(id -> plansByViewId.containsKey(id) && waiter.await(backend.mayHaveFormerError(snapshot, id)))
                .map(id -> new Select(
                        expandView(id), snapshot.catalog().getRelation(id).columns(), List.of(), null))
                .toList();
    }

    private LogicalPlan replaceScans(LogicalPlan plan, IntPredicate isInlined) {
        return LogicalPlans.transform(
                plan,
                node -> node instanceof LogicalPlan.ViewScan scan && isInlined.test(scan.viewId())
                        ? expandView(scan.viewId())
                        : node);
    }

    private boolean hasFreedRows(int viewId) {
        return isFreedByViewId.computeIfAbsent(viewId, _ -> waiter.await(backend.hasFreedRows(snapshot, viewId)));
    }

    private LogicalPlan expandView(int viewId) {
        LogicalPlan plan = plansByViewId.get(viewId);
        if (plan == null) {
            CatalogView view = (CatalogView) snapshot.catalog().getRelation(viewId);
            if (new TieAnalysis(snapshot.catalog()).dependsOnTieOrder(view.plan())) {
                throw LockstepException.format(
                        ErrorCode.TIMESTAMP_COMPACTED,
                        "the rows of view \"%s\" at timestamp=%d are no longer stored or were skipped by its pool, and its query may break ties differently%s",
                        view.name(),
                        snapshot.timestamp(),
                        snapshot.isAsOf() ? "" : "; read it in the first query of the transaction");
            }
            // The scan of an input in error fails, whereas the view may have rejected the offending rows.
            plan = replaceScans(
                    view.plan(),
                    inputId -> hasFreedRows(inputId) || waiter.await(backend.isViewInError(snapshot, inputId)));
            plansByViewId.put(viewId, plan);
        }
        return plan;
    }
}
