package dev.lockstep.sql.decorrelation;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.Aggregate;
import dev.lockstep.plan.logical.LogicalPlan.Filter;
import dev.lockstep.plan.logical.LogicalPlan.Project;
import dev.lockstep.plan.logical.LogicalPlans;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a subquery's correlated condition on group keys below the grouping, if a filter there can fail. Only the groups that
 * the outer query asks for are then evaluated.
 */
final class KeyFilterPushdown {
    private KeyFilterPushdown() {}

    static LogicalPlan rewrite(LogicalPlan subplan) {
        return LogicalPlans.transform(subplan, node -> node instanceof Filter filter ? pushConjuncts(filter) : node);
    }

    private static LogicalPlan pushConjuncts(Filter filter) {
        LogicalPlan input = filter.input();
        for (Expression conjunct : Expressions.splitConjuncts(filter.predicate())) {
            LogicalPlan guarded =
                    Variables.collect(List.of(conjunct)).isEmpty() ? null : guardFilter(input, conjunct, false);
            input = guarded == null ? input : guarded;
        }
        return LogicalPlans.replaceInputs(filter, List.of(input));
    }

    /** Returns {@code plan} with {@code conjunct} added to a fallible filter below a grouping, or null if there is none to reach. */
    private static @Nullable LogicalPlan guardFilter(LogicalPlan plan, Expression conjunct, boolean isBelowGrouping) {
        if (Expressions.isFallible(conjunct) || Expressions.containsNow(conjunct)) {
            return null;
        }
        LogicalPlan input = switch (plan) {
            case Filter filter
            when isBelowGrouping && Expressions.isFallible(filter.predicate()) -> new Filter(filter.input(), conjunct);
            case Filter filter -> guardFilter(filter.input(), conjunct, isBelowGrouping);
            case Project project ->
                guardFilter(
                        project.input(),
                        Selection.substituteInputColumns(conjunct, project.expressions()),
                        isBelowGrouping);
            case Aggregate aggregate
            when readsOnlyKeys(conjunct, aggregate) ->
                guardFilter(aggregate.input(), Selection.substituteInputColumns(conjunct, aggregate.groupKeys()), true);
            default -> null;
        };
        return input == null ? null : LogicalPlans.replaceInputs(plan, List.of(input));
    }

    private static boolean readsOnlyKeys(Expression conjunct, Aggregate aggregate) {
        return !aggregate.groupKeys().isEmpty()
                && !Expressions.containsNode(
                        conjunct,
                        node -> node instanceof Expression.ColumnReference column
                                && !Variables.isVariable(column)
                                && column.index() >= aggregate.groupKeys().size());
    }
}
