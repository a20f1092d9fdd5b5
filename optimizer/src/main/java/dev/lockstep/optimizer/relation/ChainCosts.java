package dev.lockstep.optimizer.relation;

import dev.lockstep.expression.ExpressionCosts;
import dev.lockstep.expression.Expressions;
import java.util.List;
import java.util.stream.Stream;

/**
 * Recognizes the expressions whose work or result can be far larger than their operands. An operator that meets a limit suspends
 * all its views, so a chain with such an expression is merged with no other.
 */
public final class ChainCosts {
    private ChainCosts() {}

    /** Returns whether no expression of {@code node} itself has an unbounded cost. */
    public static boolean isBounded(RelationNode.Chained node) {
        return Stream.of(node.listOutputExpressions(), node.chain().listFilterExpressions())
                .flatMap(List::stream)
                .noneMatch(expression -> Expressions.containsNode(expression, ExpressionCosts::isExpensiveCall));
    }
}
