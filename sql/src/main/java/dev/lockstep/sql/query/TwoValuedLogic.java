package dev.lockstep.sql.query;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.And;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.Or;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import java.util.List;
import java.util.Objects;

/**
 * Simplifies a predicate of which only "true or not" matters. This removes the branches through which IN and ALL
 * subqueries yield NULL, and exposes their EXISTS tests as conjuncts.
 */
final class TwoValuedLogic {
    private TwoValuedLogic() {}

    /** Returns a predicate that is true exactly when {@code predicate} is. */
    static Expression simplify(Expression predicate) {
        return simplify(predicate, false);
    }

    private static Expression simplify(Expression predicate, boolean negated) {
        return switch (predicate) {
            case Call call
            when call.function() == ScalarFunction.NOT ->
                simplify(call.arguments().getFirst(), !negated);
            case Literal literal -> Objects.equals(literal.value(), !negated) ? Expressions.TRUE : Expressions.FALSE;
            case And and -> combine(and.operands(), negated, !negated);
            case Or or -> combine(or.operands(), negated, negated);
            default -> negated ? Expressions.not(predicate) : predicate;
        };
    }

    private static Expression combine(List<Expression> operands, boolean negated, boolean isConjunction) {
        Expression neutral = isConjunction ? Expressions.TRUE : Expressions.FALSE;
        Expression absorbing = isConjunction ? Expressions.FALSE : Expressions.TRUE;
        List<Expression> simplified = operands.stream()
                .map(operand -> simplify(operand, negated))
                .filter(operand -> !operand.equals(neutral))
                .toList();
        if (simplified.contains(absorbing)) {
            return absorbing;
        }
        return isConjunction ? Expressions.and(simplified) : Expressions.or(simplified);
    }
}
