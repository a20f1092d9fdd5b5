package dev.lockstep.optimizer.lowering;

import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.optimizer.relation.Scalars;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A summed term as {@code base} times {@code factors}. Multiplication of exact numerics distributes over addition, so the
 * base can be summed below the joins that supply the factors. A change of a factor, such as an exchange rate, then touches
 * one row per group instead of one per fact.
 */
record Factorization(Expression base, List<Expression> factors) {
    /** Returns {@code term} without factors, and then ever smaller bases, each the operand from the earliest source. */
    static List<Factorization> listAll(Expression term) {
        List<Factorization> all = new ArrayList<>(List.of(new Factorization(term, List.of())));
        while (isExactProduct(all.getLast().base)) {
            Factorization last = all.getLast();
            List<Expression> operands = last.base.getChildren().stream()
                    .sorted(Comparator.comparingInt(Factorization::getFirstSource))
                    .toList();
            all.add(new Factorization(
                    stripIntegerCast(operands.getFirst()), Scalars.concatenate(last.factors, operands.subList(1, 2))));
        }
        return all;
    }

    /** Returns the operands of nested exact products, of which one is NULL if and only if {@code term} is. */
    static List<Expression> listOperands(Expression term) {
        return isExactProduct(term)
                ? term.getChildren().stream()
                        .flatMap(operand -> listOperands(operand).stream())
                        .toList()
                : List.of(term);
    }

    /**
     * Returns whether the base may be summed under a condition. An error in a factor counts once for each summed row, including
     * the rows that the condition rejects, so the condition must be applied after a factor that can fail.
     */
    boolean allowsFilteredBase() {
        return factors.stream().noneMatch(Expressions::isFallible);
    }

    static boolean isExactProduct(Expression expression) {
        return expression instanceof Call call
                && call.function() == ScalarFunction.MULTIPLY
                && call.type().kind() == TypeKind.NUMERIC
                && call.type().isFixedPoint();
    }

    static int getFirstSource(Expression expression) {
        return Scalars.getSources(expression).stream().findFirst().orElse(Integer.MAX_VALUE);
    }

    /** The measure of an integer serves its product too. */
    private static Expression stripIntegerCast(Expression expression) {
        return expression instanceof Cast cast
                        && cast.operand().type().isInteger()
                        && cast.type().equals(DataType.numericWithScale(0))
                ? cast.operand()
                : expression;
    }
}
