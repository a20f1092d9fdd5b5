package dev.lockstep.optimizer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.ConstantFolder;
import dev.lockstep.optimizer.lowering.PlanLowering;
import dev.lockstep.optimizer.relation.Relation;
import dev.lockstep.optimizer.relation.Relations;
import dev.lockstep.optimizer.relation.Rule;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.optimizer.rewrite.Normalizer;
import dev.lockstep.optimizer.rewrite.ViewFamily;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.ViewGroup;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.plan.physical.PhysicalPlanBuilder;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Turns logical plans into physical plans. It uses no statistics, and its result is a deterministic function of its
 * arguments. The phases are {@link Normalizer}, {@link ViewFamily#group} and {@link PlanLowering}.
 */
public final class Optimizer {
    /** An ad hoc query has no other views to share with, and its inputs are scans instead of tables. */
    private static final ImmutableSet<Rule> QUERY_RULES =
            Sets.immutableEnumSet(Rule.AGGREGATE_EAGERLY, Rule.FACTOR_PRODUCTS);

    private static final int CHECKED_GROUP_ID = -1;

    private Optimizer() {}

    /**
     * Returns {@code catalog} with the physical plan of its materialized views, or throws FEATURE_NOT_SUPPORTED. Only the
     * groups of the views that have changed since its last plan are planned again; see {@link ViewGrouping}.
     */
    public static Catalog attachPlan(Catalog catalog) {
        return attachPlan(catalog, EnumSet.allOf(Rule.class));
    }

    /** Plans with only the given optional rules. */
    public static Catalog attachPlan(Catalog catalog, Set<Rule> rules) {
        List<Integer> changedViewIds = catalog.listUnplannedViewIds();
        ViewGrouping grouping = new ViewGrouping(catalog, changedViewIds);
        List<Integer> replacedViewIds = new ArrayList<>(changedViewIds);
        PhysicalPlanBuilder builder = new PhysicalPlanBuilder();
        return refuseDeepRecursion(() -> {
            for (ViewGroup group : grouping.listChangedGroups()) {
                replacedViewIds.addAll(group.viewIds());
                planViews(catalog, group, rules, builder);
            }
            PhysicalPlan plan = catalog.getPhysicalPlan().replaceSinks(replacedViewIds, builder.build());
            return OutdatedPlans.rebuildViews(catalog, replacedViewIds, plan)
                    .withPhysicalPlan(plan, grouping.getGroups());
        });
    }

    /** Throws what {@link #attachPlan} would throw if {@code viewId} were the only materialized view of its group. */
    public static void checkView(Catalog catalog, int viewId) {
        planAlone(catalog, viewId);
    }

    /** Returns whether two plans of one materialized view, which may differ in the columns that they leave unused, get the same operators. */
    public static boolean haveSameOperators(Catalog catalog, CatalogView first, CatalogView second) {
        return Stream.of(first, second)
                        .map(view -> planAlone(
                                catalog.buildNextVersion().putRelation(view).build(), view.id()))
                        .map(plan -> requireNonNull(plan.findSink(first.id())).fingerprint())
                        .distinct()
                        .count()
                == 1;
    }

    private static PhysicalPlan planAlone(Catalog catalog, int viewId) {
        ViewGroup group = new ViewGroup(CHECKED_GROUP_ID, List.of(viewId), List.of());
        PhysicalPlanBuilder builder = new PhysicalPlanBuilder();
        return refuseDeepRecursion(() -> {
            planViews(catalog, group, EnumSet.allOf(Rule.class), builder);
            return builder.build();
        });
    }

    /** Adds the operators of one group to {@code builder}. A view of another group is planned without a sink. */
    private static void planViews(Catalog catalog, ViewGroup group, Set<Rule> rules, PhysicalPlanBuilder builder) {
        ViewDefinitions views = ViewDefinitions.normalizeGroup(catalog, group, rules);
        Relations relations = views.getRelations();
        Map<Integer, Relation> definitions = Maps.toMap(group.viewIds(), views::getDefinition);
        List<ViewFamily> families = rules.contains(Rule.MERGE_FAMILIES)
                ? ViewFamily.group(definitions, relations)
                : Scalars.mapAll(definitions.entrySet(), view -> ViewFamily.of(view.getKey(), view.getValue()));
        PlanLowering.lower(families, relations, rules, builder);
        views.returnToCache();
    }

    /** Plans an ad hoc query in which {@code now()} is {@code timestamp}, in milliseconds since the epoch. */
    public static QueryPlan planQuery(Catalog catalog, LogicalPlan query, long timestamp) {
        return refuseDeepRecursion(() -> planScansAndQuery(catalog, query, timestamp, false));
    }

    /**
     * Like {@link #planQuery}, but the filter of a joined scan never fails, and the plan reports its error only for a row that the joins keep. Such a
     * filter uses no index.
     */
    public static QueryPlan planQueryWithDeferredErrors(Catalog catalog, LogicalPlan query, long timestamp) {
        return refuseDeepRecursion(() -> planScansAndQuery(catalog, query, timestamp, true));
    }

    /** Returns {@code query} as {@link #planQuery} plans it, with constants in place of the expressions of {@code now()}. */
    public static LogicalPlan bindNow(LogicalPlan query, long timestamp) {
        return refuseDeepRecursion(() -> LogicalPlans.transform(
                query,
                node -> LogicalPlans.mapExpressions(
                        node,
                        expression -> Expressions.containsNow(expression)
                                ? ConstantFolder.fold(Expressions.bindNow(expression, timestamp))
                                : expression)));
    }

    private static QueryPlan planScansAndQuery(
            Catalog catalog, LogicalPlan query, long timestamp, boolean defersScanErrors) {
        LogicalPlan bound = bindNow(query, timestamp);
        Relations relations = new Relations();
        QueryScans scans = new QueryScans(catalog, relations, defersScanErrors);
        Relation result = Normalizer.normalize(bound, relations, scans, QUERY_RULES);
        PhysicalPlanBuilder builder = new PhysicalPlanBuilder();
        PlanLowering.lower(List.of(ViewFamily.of(QueryPlan.RESULT_VIEW_ID, result)), relations, QUERY_RULES, builder);
        return new QueryPlan(builder.build(), scans.getScans());
    }

    /** Planning recurses through views on views, whose total depth no limit on one statement bounds. It has no side effects. */
    private static <T> T refuseDeepRecursion(Supplier<T> planner) {
        try {
            return planner.get();
        } catch (StackOverflowError error) {
            throw new LockstepException(
                    ErrorCode.LIMIT_EXCEEDED, "queries and views are nested too deeply to plan", error);
        }
    }
}
