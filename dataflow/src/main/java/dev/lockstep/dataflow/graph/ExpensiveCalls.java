package dev.lockstep.dataflow.graph;

import dev.lockstep.core.TypeKind;
import dev.lockstep.dataflow.control.OperatorExpressions;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCosts;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The {@linkplain ExpressionCosts#isExpensiveCall expensive calls} in some operators, which can take a thousand times as long as a usual row.
 * Time is measured only after rows have been read, so these counts bound the rows of a backfill step in advance, and raise their CPU allowance.
 *
 * @param numericCount those that sum a series or iterate in arbitrary precision, in about 60 µs once compiled
 */
record ExpensiveCalls(int totalCount, int numericCount) {
    static ExpensiveCalls countCalls(Iterable<StreamOperator> operators) {
        int numericCount = 0;
        int totalCount = 0;
        for (StreamOperator operator : operators) {
            Deque<Expression> remaining = new ArrayDeque<>(OperatorExpressions.listExpressions(
                    operator.getContext().getNode().operator()));
            while (!remaining.isEmpty()) {
                Expression node = remaining.remove();
                remaining.addAll(node.getChildren());
                if (ExpressionCosts.isExpensiveCall(node)) {
                    totalCount++;
                    numericCount += node.type().kind() == TypeKind.NUMERIC ? 1 : 0;
                }
            }
        }
        return new ExpensiveCalls(totalCount, numericCount);
    }
}
