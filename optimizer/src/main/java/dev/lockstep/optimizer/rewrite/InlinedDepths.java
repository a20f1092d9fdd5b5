package dev.lockstep.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.lockstep.expression.Expressions;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** Finds the subplans whose columns cannot be inlined, because an expression would exceed {@link Expressions#MAX_DEPTH}. */
final class InlinedDepths {
    private InlinedDepths() {}

    /** Adds them to {@code barriers}. In {@code nodes}, each node follows its inputs. */
    static void addBarriers(List<LogicalPlan> nodes, Set<LogicalPlan> barriers) {
        IdentityHashMap<LogicalPlan, List<Integer>> columnDepths = new IdentityHashMap<>();
        for (LogicalPlan node : nodes) {
            List<Integer> inputDepths = new ArrayList<>();
            node.getInputs().forEach(input -> inputDepths.addAll(requireNonNull(columnDepths.get(input))));
            if (computeDepths(node, inputDepths).stream().anyMatch(depth -> depth > Expressions.MAX_DEPTH)) {
                node.getInputs().stream()
                        .filter(input -> !input.getInputs().isEmpty())
                        .forEach(barriers::add);
                Collections.fill(inputDepths, 1);
            }
            List<Integer> sourceDepths = switch (node) {
                case LogicalPlan.Project _ -> computeDepths(node, inputDepths);
                case LogicalPlan.Aggregate aggregate ->
                    computeDepths(node, inputDepths)
                            .subList(0, aggregate.groupKeys().size());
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

    private static List<Integer> computeDepths(LogicalPlan node, List<Integer> inputDepths) {
        return Scalars.mapAll(
                LogicalPlans.getExpressions(node), expression -> Expressions.computeDepth(expression, inputDepths));
    }
}
