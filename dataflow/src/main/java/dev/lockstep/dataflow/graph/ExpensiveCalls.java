package dev.lockstep.dataflow.graph;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.lockstep.core.TypeKind;
import dev.lockstep.dataflow.control.OperatorExpressions;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ScalarFunction;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The calls in some operators that can take a thousand times as long as a usual row. Time is measured only after rows have been read, so these
 * counts bound the rows of a backfill step in advance, and raise the CPU allowance of the rows.
 *
 * <p>A backfill with such a call does not activate in its first timestamp, so the functions are part of the logged semantics.
 *
 * @param numericCount calls that sum a series or iterate in arbitrary precision, in about 60 µs once compiled
 * @param textCount calls whose time is not proportional to the size of their arguments
 */
record ExpensiveCalls(int numericCount, int textCount) {
    private static final ImmutableSet<ScalarFunction> NUMERIC_FUNCTIONS = Sets.immutableEnumSet(
            ScalarFunction.POWER, ScalarFunction.SQRT, ScalarFunction.EXP, ScalarFunction.LN, ScalarFunction.LOG);
    private static final ImmutableSet<ScalarFunction> TEXT_FUNCTIONS = Sets.immutableEnumSet(
            ScalarFunction.REPEAT,
            ScalarFunction.LPAD,
            ScalarFunction.RPAD,
            ScalarFunction.REGEXP_LIKE,
            ScalarFunction.REGEXP_ILIKE,
            ScalarFunction.REGEXP_REPLACE);

    static ExpensiveCalls countCalls(Iterable<StreamOperator> operators) {
        int numericCount = 0;
        int textCount = 0;
        for (StreamOperator operator : operators) {
            Deque<Expression> remaining = new ArrayDeque<>(OperatorExpressions.listExpressions(
                            operator.getContext().getNode().operator()));
            while (!remaining.isEmpty()) {
                Expression node = remaining.remove();
                remaining.addAll(node.getChildren());
                if (node instanceof Expression.Call call) {
                    numericCount += NUMERIC_FUNCTIONS.contains(call.function()) && call.type().kind() == TypeKind.NUMERIC ? 1 : 0;
                    textCount += TEXT_FUNCTIONS.contains(call.function()) ? 1 : 0;
                }
            }
        }
        return new ExpensiveCalls(numericCount, textCount);
    }

    int getTotalCount() {
        return numericCount + textCount;
    }
}
