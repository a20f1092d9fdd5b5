package dev.lockstep.optimizer.relation;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import java.util.List;
import java.util.stream.Stream;

/**
 * Recognizes the expressions whose work or result can be far larger than their operands. An operator that meets a limit suspends
 * all its views, so a chain with such an expression is merged with no other.
 */
public final class ChainCosts {
    private static final ImmutableSet<ScalarFunction> UNBOUNDED_FUNCTIONS = Sets.immutableEnumSet(
            ScalarFunction.REGEXP_LIKE,
            ScalarFunction.REGEXP_ILIKE,
            ScalarFunction.REGEXP_REPLACE,
            ScalarFunction.REPEAT,
            ScalarFunction.REPLACE,
            ScalarFunction.TRANSLATE,
            ScalarFunction.LPAD,
            ScalarFunction.RPAD);

    private ChainCosts() {}

    /** Returns whether no expression of {@code node} itself has an unbounded cost. */
    public static boolean isBounded(RelationNode.Chained node) {
        return Stream.of(node.listOutputExpressions(), node.chain().listFilterExpressions())
                .flatMap(List::stream)
                .noneMatch(expression -> Expressions.containsNode(expression, ChainCosts::isUnboundedCall));
    }

    private static boolean isUnboundedCall(Expression expression) {
        return expression instanceof Call call
                && switch (call.function()) {
                    case LIKE, ILIKE -> !(call.arguments().get(1) instanceof Literal);
                    case POWER, SQRT, EXP, LN, LOG -> call.type().kind() == TypeKind.NUMERIC;
                    default -> UNBOUNDED_FUNCTIONS.contains(call.function());
                };
    }
}
