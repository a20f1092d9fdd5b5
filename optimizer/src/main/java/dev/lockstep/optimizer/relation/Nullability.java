package dev.lockstep.optimizer.relation;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Case;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expression.Coalesce;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.ScalarFunction;
import java.util.function.Predicate;

/** Proves that expressions are never NULL, which saves a count beside each sum and a filter before each join. */
final class Nullability {
    /** Functions whose result is NULL only if an argument is. */
    private static final ImmutableSet<ScalarFunction> TOTAL_FUNCTIONS = Sets.immutableEnumSet(
            ScalarFunction.NOT,
            ScalarFunction.NORMALIZE,
            ScalarFunction.ADD,
            ScalarFunction.SUBTRACT,
            ScalarFunction.MULTIPLY,
            ScalarFunction.DIVIDE,
            ScalarFunction.MODULO,
            ScalarFunction.NEGATE,
            ScalarFunction.ABS,
            ScalarFunction.ROUND,
            ScalarFunction.DATE_TRUNC);

    private Nullability() {}

    static boolean isNonNull(Expression expression, Predicate<ColumnReference> isNonNullColumn) {
        Predicate<Expression> isNonNull = operand -> isNonNull(operand, isNonNullColumn);
        return switch (expression) {
            case ColumnReference column -> isNonNullColumn.test(column);
            case Literal literal -> literal.value() != null;
            case Cast cast -> isNonNull.test(cast.operand());
            case Call call ->
                TOTAL_FUNCTIONS.contains(call.function())
                        && call.arguments().stream().allMatch(isNonNull);
            case Case choice ->
                isNonNull.test(choice.otherwise())
                        && choice.branches().stream().map(When::result).allMatch(isNonNull);
            case Coalesce coalesce -> coalesce.operands().stream().anyMatch(isNonNull);
            default -> false;
        };
    }
}
