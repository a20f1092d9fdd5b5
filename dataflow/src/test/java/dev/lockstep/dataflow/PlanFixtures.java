package dev.lockstep.dataflow;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import java.util.List;

/** Short forms of the expressions and operators that test plans are made of. */
final class PlanFixtures {
    private PlanFixtures() {}

    static Expression number(int column) {
        return new Expression.ColumnReference(column, DataType.BIGINT);
    }

    static Expression text(int column) {
        return new Expression.ColumnReference(column, DataType.TEXT);
    }

    static Expression column(PhysicalNode node, int index) {
        return new Expression.ColumnReference(index, node.valueTypes().get(index));
    }

    static Expression literal(long value) {
        return new Expression.Literal(value, DataType.BIGINT);
    }

    static Expression literal(String value) {
        return new Expression.Literal(value, DataType.TEXT);
    }

    static Expression call(String symbol, Expression left, Expression right) {
        return Calls.bindOperator(symbol, List.of(left, right));
    }

    static Expression toBigint(Expression operand) {
        return Coercions.coerce(operand, DataType.BIGINT, CoercionContext.EXPLICIT);
    }

    static Operator.Sink createSink(
            int viewId, List<Expression> columns, List<Integer> uniqueKey, boolean readsInputState) {
        List<Operator.Route> routes = List.of(new Operator.Route(viewId, List.of()));
        return new Operator.Sink(List.of(), routes, Expressions.TRUE, columns, uniqueKey, readsInputState);
    }
}
