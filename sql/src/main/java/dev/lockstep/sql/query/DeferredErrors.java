package dev.lockstep.sql.query;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Case;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.ExpressionCosts;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.AggregateFunction;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.Filter;
import dev.lockstep.plan.logical.LogicalPlan.Join;
import dev.lockstep.plan.logical.LogicalPlan.Project;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.decorrelation.Variables;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Separates the errors of a subquery's WHERE and HAVING from its rows, so that a guard can hide them as it hides any
 * error value. Joining the subquery with its guard instead would store a copy of its tables.
 */
final class DeferredErrors {
    /** Each merge may repeat the expressions of a projection. */
    private static final long MAX_MERGED_BYTES = 16 << 10;

    private final IdentityHashMap<LogicalPlan, LogicalPlan> rewrittenNodes = new IdentityHashMap<>();
    private final List<LogicalPlan> errorRows = new ArrayList<>();
    private final BindingContext context;
    private final LogicalPlan rows;

    DeferredErrors(LogicalPlan plan, BindingContext context) {
        this.context = context;
        rows = rewriteQuery(plan);
    }

    /** Returns the subquery without the rows whose conditions fail. */
    LogicalPlan getRows() {
        return rows;
    }

    /** Returns a plan of one row for each condition that can fail, whose only column is its error, or else NULL. */
    List<LogicalPlan> getErrors() {
        return errorRows;
    }

    /** Rewrites a node whose errors no condition above it can hide. */
    private LogicalPlan rewriteQuery(LogicalPlan node) {
        LogicalPlan rewritten = rewrittenNodes.get(node);
        if (rewritten == null) {
            rewritten = switch (node) {
                case Filter filter -> rewriteFilter(filter);
                case Join _, LogicalPlan.Recursion _ -> node;
                case LogicalPlan _ when context.breaksSharedTies(node) -> node;
                default ->
                    LogicalPlans.replaceInputs(
                            node,
                            node.getInputs().stream().map(this::rewriteQuery).toList());
            };
            rewrittenNodes.put(node, rewritten);
        }
        return rewritten;
    }

    /** Merges a condition with the one below its projection, if all errors of both can then be deferred. It still hides the same errors. */
    private @Nullable LogicalPlan tryMergeFilters(Filter filter) {
        if (!(filter.input() instanceof Project project && project.input() instanceof Filter inner)
                || !Expressions.isFallible(inner.predicate())
                || !Variables.collect(filter).isEmpty()
                || LogicalPlans.listNodes(inner).stream().anyMatch(Join.class::isInstance)) {
            return null;
        }
        Expression merged = Expressions.and(
                inner.predicate(),
                Expressions.transform(
                        filter.predicate(),
                        node -> node instanceof ColumnReference column
                                ? project.expressions().get(column.index())
                                : node));
        boolean isMergeable = ExpressionCosts.estimateSizeBytes(merged) <= MAX_MERGED_BYTES
                && Expressions.splitConjuncts(merged).stream()
                        .allMatch(conjunct -> !Expressions.isFallible(conjunct) || isDeferrable(conjunct, false));
        return isMergeable
                ? LogicalPlans.replaceInputs(project, List.of(rewriteFilter(new Filter(inner.input(), merged))))
                : null;
    }

    private LogicalPlan rewriteFilter(Filter filter) {
        LogicalPlan merged = tryMergeFilters(filter);
        if (merged != null) {
            return merged;
        }
        // This condition may hide the errors of those below it, unless an aggregate without keys lies between.
        LogicalPlan source = filter.input();
        while (source instanceof Project) {
            source = source.getInputs().getFirst();
        }
        LogicalPlan input = source instanceof LogicalPlan.Aggregate aggregate
                        && aggregate.groupKeys().isEmpty()
                ? rewriteQuery(filter.input())
                : filter.input();
        boolean hasJoin = !Variables.collect(filter).isEmpty()
                || LogicalPlans.listNodes(input).stream().anyMatch(Join.class::isInstance);
        Map<Boolean, List<Expression>> byDeferral = Expressions.splitConjuncts(filter.predicate()).stream()
                .collect(Collectors.partitioningBy(conjunct -> isDeferrable(conjunct, hasJoin)));
        List<Expression> deferred = byDeferral.getOrDefault(true, List.of());
        if (deferred.isEmpty()) {
            return LogicalPlans.replaceInputs(filter, List.of(input));
        }
        LogicalPlan candidates = Plans.filter(input, byDeferral.getOrDefault(false, List.of()));
        // A NULL conjunct hides the error of another in a filter, but not in an AND.
        Expression condition = Expressions.and(deferred.stream()
                .map(conjunct -> new Expression.Coalesce(List.of(conjunct, Expressions.FALSE), DataType.BOOLEAN))
                .toList());
        Expression fails = Plans.testError(condition);
        errorRows.add(new LogicalPlan.Aggregate(
                new Filter(candidates, fails),
                List.of(),
                List.of(AggregateCall.of(AggregateFunction.MAX, condition, DataType.BOOLEAN))));
        return new Filter(
                candidates, new Case(List.of(new When(fails, Expressions.FALSE)), condition, DataType.BOOLEAN));
    }

    private static boolean comparesColumns(Expression node) {
        return node instanceof Call call
                && (call.function().isComparison() || call.function() == ScalarFunction.IS_NOT_DISTINCT_FROM)
                && call.arguments().stream()
                        .allMatch(operand -> Expressions.containsNode(operand, ColumnReference.class::isInstance));
    }

    /** A possible join condition and a bound of {@code now()} must keep their form, or the planner could not index them. */
    private static boolean isDeferrable(Expression conjunct, boolean hasJoin) {
        return Expressions.isFallible(conjunct)
                && !(hasJoin && Expressions.containsNode(conjunct, DeferredErrors::comparesColumns))
                && !Expressions.containsNow(conjunct)
                && !Plans.containsErrorTest(conjunct);
    }
}
