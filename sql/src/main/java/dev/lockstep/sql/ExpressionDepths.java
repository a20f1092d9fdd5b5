package dev.lockstep.sql;

import static java.util.Objects.requireNonNull;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.binding.LenientBinding;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Bounds the depth of expressions by a fixed limit. Without one, the outcome would depend on the JIT compiler: a session's stack holds
 * between 500 and 750 levels of interpreted {@code equals} and {@code hashCode}, and more once they are compiled.
 */
public final class ExpressionDepths {
    private static final int MAX_DEPTH = 500;

    private ExpressionDepths() {}

    /** Throws LIMIT_EXCEEDED if {@code depth} is too large. A stored view is exempt, because earlier releases accepted more. */
    static void checkDepth(int depth) {
        if (depth > MAX_DEPTH && !LenientBinding.isEnabled()) {
            SqlLimits.checkLimit("expression depth", depth, MAX_DEPTH);
        }
    }

    /** Checks the depth that each expression of {@code plan} has once the planner has inlined the columns that it reads. */
    public static void checkInlinedDepths(LogicalPlan plan) {
        IdentityHashMap<LogicalPlan, List<Integer>> columnDepths = new IdentityHashMap<>();
        for (LogicalPlan node : LogicalPlans.listNodes(plan)) {
            List<Integer> inputDepths = new ArrayList<>();
            node.getInputs().forEach(input -> inputDepths.addAll(requireNonNull(columnDepths.get(input))));
            List<Integer> expressionDepths = LogicalPlans.getExpressions(node).stream()
                    .map(expression -> computeDepth(expression, inputDepths))
                    .toList();
            expressionDepths.forEach(ExpressionDepths::checkDepth);
            List<Integer> sourceDepths = switch (node) {
                case LogicalPlan.Project _ -> expressionDepths;
                case LogicalPlan.Aggregate aggregate ->
                    expressionDepths.subList(0, aggregate.groupKeys().size());
                default -> inputDepths;
            };
            List<Integer> depths = new ArrayList<>(Collections.nCopies(node.getColumnCount(), 1));
            int sourceCount = node instanceof LogicalPlan.UnionAll
                    ? sourceDepths.size()
                    : Math.min(sourceDepths.size(), depths.size());
            for (int index = 0; index < sourceCount; index++) {
                int column = index % depths.size();
                depths.set(column, Math.max(depths.get(column), sourceDepths.get(index)));
            }
            columnDepths.put(node, depths);
        }
    }

    private static int computeDepth(Expression expression, List<Integer> inputDepths) {
        if (expression instanceof ColumnReference column && column.index() < inputDepths.size()) {
            return inputDepths.get(column.index());
        }
        int operandDepth = 0;
        for (Expression operand : expression.getChildren()) {
            operandDepth = Math.max(operandDepth, computeDepth(operand, inputDepths));
        }
        return operandDepth + 1;
    }
}
