package dev.lockstep.optimizer.lowering;

import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Case;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.evaluation.ConstantFolder;
import dev.lockstep.optimizer.relation.Scalars;
import java.math.BigDecimal;
import java.util.List;

/**
 * One part of the argument of a sum: {@code value}, or its negation, on the rows that satisfy {@code conditions}. Sums that
 * differ only in conditions and signs, such as inflow, outflow and volume, then share one measure below a join.
 */
record SumTerm(List<Expression> conditions, Expression value, boolean isNegated) {
    /** Returns terms whose sum over any rows is the sum of {@code argument}, if NULL counts as 0. */
    static List<SumTerm> split(Expression argument) {
        if (!argument.type().isFixedPoint()) {
            return List.of(new SumTerm(List.of(), argument, false));
        }
        boolean isNumeric = argument.type().kind() == TypeKind.NUMERIC;
        return switch (argument) {
            case Cast cast
            when isNumeric
                    && cast.type().precision() == DataType.UNSPECIFIED
                    && cast.operand().type().kind() == TypeKind.NUMERIC
                    && cast.operand().type().scale() == cast.type().scale() -> split(cast.operand());
            case Call call
            when isNumeric && call.function() == ScalarFunction.NEGATE ->
                Scalars.mapAll(split(call.arguments().getFirst()), SumTerm::negate);
            case Call call
            when isNumeric
                    && call.function() == ScalarFunction.ABS
                    && Scalars.getSources(call).cardinality() == 1 ->
                splitBySign(call.arguments().getFirst());
            case Case choice
            when choice.branches().size() == 1 && isZeroOrNull(choice.otherwise()) ->
                splitBranch(choice, choice.branches().getFirst());
            default -> List.of(new SumTerm(List.of(), argument, false));
        };
    }

    /** Returns whether {@code condition} is one of the two tests by which {@link #split} separates {@code value} by sign. */
    static boolean isSignTest(Expression condition, Expression value) {
        return value.type().kind() == TypeKind.NUMERIC
                && value.type().isFixedPoint()
                && (condition.equals(createIsNegative(value))
                        || condition.equals(Expressions.not(createIsNegative(value))));
    }

    private static Expression createIsNegative(Expression value) {
        return ConstantFolder.fold(Calls.bind(ScalarFunction.LESS, value, new Literal(0L, DataType.INTEGER)));
    }

    /** A conjunction does not guard its operands as a CASE does, so an inner condition that can fail prevents the split. */
    private static List<SumTerm> splitBranch(Case choice, When branch) {
        List<SumTerm> terms = split(branch.result());
        return terms.stream().flatMap(term -> term.conditions().stream()).anyMatch(Expressions::isFallible)
                ? List.of(new SumTerm(List.of(), choice, false))
                : Scalars.mapAll(terms, term -> term.addCondition(branch.condition()));
    }

    private static List<SumTerm> splitBySign(Expression value) {
        Expression isNegative = createIsNegative(value);
        return List.of(
                new SumTerm(List.of(Expressions.not(isNegative)), value, false),
                new SumTerm(List.of(isNegative), value, true));
    }

    SumTerm negate() {
        return new SumTerm(conditions, value, !isNegated);
    }

    private SumTerm addCondition(Expression condition) {
        return new SumTerm(Scalars.concatenate(conditions, List.of(normalizeSignTest(condition))), value, isNegated);
    }

    /** A row whose value is 0 adds nothing, so strict and non-strict comparisons of the value with 0 are equivalent. */
    private Expression normalizeSignTest(Expression condition) {
        if (value.type().kind() != TypeKind.NUMERIC
                || !(condition instanceof Call call)
                || !call.function().isComparison()
                || !call.arguments().getFirst().equals(value)
                || !isZero(call.arguments().getLast())) {
            return condition;
        }
        return switch (call.function()) {
            case LESS, LESS_OR_EQUAL -> createIsNegative(value);
            case GREATER, GREATER_OR_EQUAL -> Expressions.not(createIsNegative(value));
            default -> condition;
        };
    }

    static boolean isZeroOrNull(Expression expression) {
        return isZero(expression) || (expression instanceof Literal literal && literal.value() == null);
    }

    private static boolean isZero(Expression expression) {
        return expression instanceof Literal(Number number, DataType _)
                && new BigDecimal(number.toString()).signum() == 0;
    }
}
