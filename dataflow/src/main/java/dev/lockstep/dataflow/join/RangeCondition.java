package dev.lockstep.dataflow.join;

import dev.lockstep.core.DataType;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.value.WordComparator;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The part of a join's residual that an ordered index can use: {@code lower <= point <= upper}, where the point is an
 * expression of one input and the bounds are expressions of the other. Strict comparisons are widened, since the whole
 * residual is evaluated on each candidate anyway. Each expression refers to the columns of its own input.
 */
record RangeCondition(
        boolean isPointOnLeft,
        Expression point,
        @Nullable Expression lower,
        @Nullable Expression upper) {
    /** Returns a condition with both bounds if there is one, else any, else null. */
    static @Nullable RangeCondition extract(Expression residual, int leftCount) {
        Map<List<Object>, RangeCondition> conditions = new LinkedHashMap<>();
        for (Expression conjunct : Expressions.splitConjuncts(residual)) {
            for (RangeCondition condition : listReadings(conjunct, leftCount)) {
                conditions.merge(
                        List.of(condition.isPointOnLeft, condition.point), condition, RangeCondition::addBounds);
            }
        }
        return conditions.values().stream()
                .max(Comparator.comparing(condition -> condition.lower != null && condition.upper != null))
                .orElse(null);
    }

    /** Reads {@code a <= b} both as an upper bound of a and as a lower bound of b. */
    private static List<RangeCondition> listReadings(Expression conjunct, int leftCount) {
        if (!(conjunct instanceof Expression.Call call)) {
            return List.of();
        }
        List<Expression> ascending = switch (call.function()) {
            case LESS, LESS_OR_EQUAL -> call.arguments();
            case GREATER, GREATER_OR_EQUAL -> call.arguments().reversed();
            default -> List.of();
        };
        if (ascending.isEmpty()
                || !WordComparator.forType(ascending.getFirst().type()).isInlineOrdered()) {
            return List.of();
        }
        boolean isSmallerOnLeft = refersOnlyTo(ascending.getFirst(), true, leftCount);
        if (!refersOnlyTo(ascending.getFirst(), isSmallerOnLeft, leftCount)
                || !refersOnlyTo(ascending.getLast(), !isSmallerOnLeft, leftCount)) {
            return List.of();
        }
        Expression smaller = toOwnColumns(ascending.getFirst(), leftCount);
        Expression larger = toOwnColumns(ascending.getLast(), leftCount);
        return List.of(
                new RangeCondition(isSmallerOnLeft, smaller, null, larger),
                new RangeCondition(!isSmallerOnLeft, larger, smaller, null));
    }

    private static boolean refersOnlyTo(Expression expression, boolean isLeft, int leftCount) {
        BitSet columns = Expressions.getReferencedColumns(expression);
        return !columns.isEmpty() && columns.stream().allMatch(column -> (column < leftCount) == isLeft);
    }

    private static Expression toOwnColumns(Expression expression, int leftCount) {
        return Expressions.remapColumns(expression, column -> column < leftCount ? column : column - leftCount);
    }

    private RangeCondition addBounds(RangeCondition other) {
        return new RangeCondition(
                isPointOnLeft, point, lower == null ? other.lower : lower, upper == null ? other.upper : upper);
    }

    /** Returns the ends of the interval of a row of one input; a pair can match only if its two intervals overlap. */
    List<Expression> getInterval(boolean isLeft) {
        if (isLeft == isPointOnLeft) {
            return List.of(point, point);
        }
        return List.of(
                lower == null ? new Expression.Literal(Words.MIN_INLINE, DataType.BIGINT) : lower,
                upper == null ? new Expression.Literal(Long.MAX_VALUE, DataType.BIGINT) : upper);
    }
}
