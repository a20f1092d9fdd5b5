package dev.lockstep.optimizer.rewrite;

import com.google.common.collect.Sets;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Finds the subplans that are planned once, with all their rows, instead of being merged into each consumer:
 * shared subplans that need state, and projections whose inlining would grow expressions exponentially or make them too deep.
 */
final class Barriers {
    private static final long MAX_INLINED_SIZE = 1_000;

    private Barriers() {}

    /** Returns an identity set of nodes of {@code root}. */
    static Set<LogicalPlan> find(LogicalPlan root) {
        List<LogicalPlan> nodes = LogicalPlans.listNodes(root);
        Set<LogicalPlan> consumed = Sets.newIdentityHashSet();
        Set<LogicalPlan> barriers = Sets.newIdentityHashSet();
        for (LogicalPlan node : nodes) {
            node.getInputs().stream()
                    .filter(input -> !consumed.add(input) && !isStateless(input))
                    .forEach(barriers::add);
        }
        IdentityHashMap<LogicalPlan, Long> columnSizes = new IdentityHashMap<>();
        for (LogicalPlan node : nodes) {
            long size = node.getInputs().stream()
                    .mapToLong(input -> columnSizes.getOrDefault(input, 1L))
                    .max()
                    .orElse(1);
            if (node instanceof LogicalPlan.Project project) {
                size *= project.expressions().stream()
                        .mapToInt(Barriers::countColumnReferences)
                        .max()
                        .orElse(1);
            }
            if (size > MAX_INLINED_SIZE) {
                barriers.add(node);
            }
            columnSizes.put(node, barriers.contains(node) ? 1 : Math.max(1, size));
        }
        InlinedDepths.addBarriers(nodes, barriers);
        return barriers;
    }

    /** Returns whether the rows of {@code plan} can depend on which of its columns are read. */
    static boolean breaksTies(LogicalPlan plan) {
        return LogicalPlans.listNodes(plan).stream().anyMatch(LogicalPlans::breaksTies);
    }

    static boolean isStateless(LogicalPlan plan) {
        return switch (plan) {
            case LogicalPlan.Project project -> isStateless(project.input());
            case LogicalPlan.Filter filter -> isStateless(filter.input());
            case LogicalPlan.UnionAll union ->
                withholdsFailingRows(union) && isStateless(union.inputs().getFirst());
            default -> plan.getInputs().isEmpty();
        };
    }

    /**
     * Recognizes the binder's guard of a subquery's input, whose semi join stores only the rows that fail. A barrier above it would raise
     * errors that the conditions of its consumers hide in the unguarded subquery.
     */
    private static boolean withholdsFailingRows(LogicalPlan.UnionAll union) {
        return union.inputs().size() == 2
                && union.inputs().getFirst() instanceof LogicalPlan.Filter passing
                && union.inputs().getLast() instanceof LogicalPlan.Join join
                && join.kind() == JoinKind.SEMI
                && join.left() instanceof LogicalPlan.Filter failing
                && failing.input() == passing.input();
    }

    private static int countColumnReferences(Expression expression) {
        return expression instanceof ColumnReference
                ? 1
                : expression.getChildren().stream()
                        .mapToInt(Barriers::countColumnReferences)
                        .sum();
    }
}
