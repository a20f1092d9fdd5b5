package dev.lockstep.optimizer;

import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import java.util.List;

/**
 * A view's plan is replaced without a delta, because both plans have the same rows. That does not hold for some plans of earlier binding
 * revisions. The first change that replaces such a plan, be it the upgrade or a user's statement, therefore rebuilds the view. Their other
 * plans differ only in errors, which the workers detect.
 *
 * <ul>
 *   <li>In revisions 1 and 2, a family could have wrong routes, and a top-k or window could be planned twice.
 *   <li>In revision 4, an as-of join could select wrong rows, and the split of an OR could plan a top-k or window twice.
 * </ul>
 */
final class OutdatedPlans {
    private static final int LAST_AFFECTED_REVISION = 4;

    private OutdatedPlans() {}

    /** Returns {@code catalog} with a new creation version for each of {@code viewIds} that may have other rows under {@code plan}. */
    static Catalog rebuildViews(Catalog catalog, List<Integer> viewIds, PhysicalPlan plan) {
        return catalog.withRebuiltViews(viewIds.stream()
                .filter(viewId -> needsRebuild(catalog, viewId, plan))
                .toList());
    }

    private static boolean needsRebuild(Catalog catalog, int viewId, PhysicalPlan plan) {
        if (!(catalog.findPlannedRelation(viewId) instanceof CatalogView planned)
                || planned.bindingRevision() > LAST_AFFECTED_REVISION) {
            return false;
        }
        PhysicalNode oldSink = catalog.getPhysicalPlan().findSink(viewId);
        return oldSink != null
                && plan.findSink(viewId) != null
                && plan.findNode(oldSink.fingerprint()) == null
                && ViewDefinitions.listDependencies(catalog, List.of(viewId)).stream()
                        .anyMatch(id -> mayHaveWrongRows(catalog, id, planned.bindingRevision()));
    }

    private static boolean mayHaveWrongRows(Catalog catalog, int relationId, int bindingRevision) {
        PhysicalNode node = catalog.getPhysicalPlan().findSink(relationId);
        if (node == null
                || !(node.operator() instanceof Operator.Sink sink)
                || !(catalog.findPlannedRelation(relationId) instanceof CatalogView view)) {
            return false;
        }
        List<LogicalPlan> steps = LogicalPlans.listNodes(view.plan());
        boolean breaksTies = steps.stream().anyMatch(LogicalPlans::breaksTies);
        return switch (bindingRevision) {
            case 1, 2 ->
                breaksTies || sink.routes().size() > 1 || !sink.routeColumns().isEmpty();
            case 4 ->
                steps.stream().anyMatch(LogicalPlan.Join.class::isInstance)
                        && (breaksTies || steps.stream().anyMatch(OutdatedPlans::findsExtremum));
            default -> false;
        };
    }

    private static boolean findsExtremum(LogicalPlan step) {
        return step instanceof LogicalPlan.Aggregate aggregate
                && aggregate.calls().stream().anyMatch(call -> call.function().isExtremum());
    }
}
