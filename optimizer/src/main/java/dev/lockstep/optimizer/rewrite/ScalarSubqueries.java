package dev.lockstep.optimizer.rewrite;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.logical.LogicalPlan;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Merges scalar subqueries that one comparison reads, as in {@code amount > (SELECT avg ...) + 3 * (SELECT stddev ...)}. Joined one
 * after the other, each change of the first would rewrite every row on its way to the second.
 */
final class ScalarSubqueries {
    private ScalarSubqueries() {}

    /** Returns a graph with the same rows, in which the leaves that a predicate or one of {@code outputs} compares so are one. */
    static JoinGraph mergeLeaves(JoinGraph graph, List<Expression> outputs, Set<LogicalPlan> barriers) {
        if (graph.getLeaves().size() <= 2) {
            return graph;
        }
        Set<BitSet> comparedSources = new LinkedHashSet<>();
        Scalars.concatenate(graph.getPredicates(), Scalars.mapAll(outputs, graph::inline))
                .forEach(expression -> Expressions.forEachNode(expression, node -> {
                    if (node instanceof Expression.Call call && call.function().isComparison()) {
                        comparedSources.add(Scalars.getSources(call));
                    }
                }));
        for (BitSet sources : comparedSources) {
            int[] leaves = sources.stream().toArray();
            for (int index = leaves.length - 1; index > 0 && leaves.length > 2; index--) {
                JoinGraph merged = tryMerge(graph, leaves[index - 1], leaves[index], barriers);
                if (merged != null) {
                    return mergeLeaves(merged, outputs, barriers);
                }
            }
        }
        return graph;
    }

    private static @Nullable JoinGraph tryMerge(
            JoinGraph graph, int firstSource, int secondSource, Set<LogicalPlan> barriers) {
        JoinGraph.Leaf first = graph.getLeaves().get(firstSource);
        JoinGraph.Leaf second = graph.getLeaves().get(secondSource);
        int firstCount = first.plan().getColumnCount();
        if (first.plan() instanceof LogicalPlan.Aggregate left
                && second.plan() instanceof LogicalPlan.Aggregate right
                && !barriers.contains(left)
                && !barriers.contains(right)
                && first.kind() == second.kind()
                && (first.kind() == JoinKind.LEFT || left.groupKeys().isEmpty())
                && haveEqualGroups(left, right)) {
            int keyCount = left.groupKeys().size();
            IntUnaryOperator mapping = column -> column < keyCount ? column : column - keyCount + firstCount;
            List<Expression> condition = Scalars.mapAll(
                    second.condition(),
                    conjunct -> JoinGraph.moveColumns(conjunct, secondSource, firstSource, mapping));
            if (condition.equals(first.condition()) && equatesAllKeys(condition, firstSource, keyCount)) {
                LogicalPlan both = new LogicalPlan.Aggregate(
                        left.input(), left.groupKeys(), Scalars.concatenate(left.calls(), right.calls()));
                return graph.mergeLeaves(
                        firstSource, secondSource, new JoinGraph.Leaf(both, first.kind(), condition), mapping);
            }
        }
        if (firstSource == 0
                || !isUncorrelatedScalar(first, firstSource)
                || !isUncorrelatedScalar(second, secondSource)) {
            return null;
        }
        LogicalPlan both = joinLeaf(
                first.kind() == JoinKind.INNER
                        ? first.plan()
                        : joinLeaf(new LogicalPlan.ConstantRows(List.of(List.of()), List.of()), first),
                second);
        return graph.mergeLeaves(
                firstSource,
                secondSource,
                new JoinGraph.Leaf(both, JoinKind.LEFT, List.of()),
                column -> firstCount + column);
    }

    private static boolean haveEqualGroups(LogicalPlan.Aggregate left, LogicalPlan.Aggregate right) {
        return Scalars.concatenate(left.calls(), right.calls()).stream().allMatch(CompoundOperators::isAdditive)
                && left.groupKeys().equals(right.groupKeys())
                && Barriers.isStateless(left.input())
                && left.input().equals(right.input());
    }

    /** Returns whether {@code condition} selects at most one group of leaf {@code source}. */
    private static boolean equatesAllKeys(List<Expression> condition, int source, int keyCount) {
        List<Expression> equatedColumns = condition.stream()
                .filter(Conjuncts::isEquijoin)
                .flatMap(equality -> equality.getChildren().stream())
                .filter(Expression.ColumnReference.class::isInstance)
                .toList();
        return Scalars.getColumns(equatedColumns, source).containsAll(Scalars.listIndexes(keyCount));
    }

    private static boolean isUncorrelatedScalar(JoinGraph.Leaf leaf, int source) {
        return leaf.kind() == JoinKind.LEFT
                ? leaf.condition().stream().allMatch(conjunct -> Scalars.refersOnlyTo(conjunct, source))
                : leaf.kind() == JoinKind.INNER
                        && leaf.plan() instanceof LogicalPlan.Aggregate aggregate
                        && aggregate.groupKeys().isEmpty();
    }

    private static LogicalPlan joinLeaf(LogicalPlan left, JoinGraph.Leaf leaf) {
        int leftCount = left.getColumnCount();
        Expression condition = Expressions.remapColumns(
                Scalars.localize(Expressions.and(leaf.condition())), column -> leftCount + column);
        return new LogicalPlan.Join(leaf.kind(), left, leaf.plan(), condition);
    }
}
