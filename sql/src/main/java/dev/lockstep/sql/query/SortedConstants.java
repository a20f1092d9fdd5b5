package dev.lockstep.sql.query;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Case;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.expression.value.WordComparator;
import dev.lockstep.sql.decorrelation.Plans;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Tests membership in a long list of constants by binary search, as nested CASE expressions. */
final class SortedConstants {
    /** Up to this many equalities stay a plain OR, which the optimizer understands and which is as fast. */
    private static final int MAX_PLAIN_COUNT = 64;

    private static final int LEAF_SIZE = 4;

    private SortedConstants() {}

    /** Returns the disjunction of {@code comparisons}. */
    static Expression createDisjunction(List<Expression> comparisons) {
        if (comparisons.size() <= MAX_PLAIN_COUNT || !isEqualityWithConstant(comparisons.getFirst())) {
            return Expressions.or(comparisons);
        }
        Expression operand = comparisons.getFirst().getChildren().getFirst();
        Map<Boolean, List<Expression>> bySearchability = comparisons.stream()
                .collect(Collectors.partitioningBy(comparison -> isEqualityWithConstant(comparison)
                        && comparison.getChildren().getFirst().equals(operand)));
        ValuePool pool = new ValuePool();
        WordComparator comparator = WordComparator.forType(operand.type());
        Map<Long, Expression> equalities = new TreeMap<>((left, right) -> comparator.compare(left, right, pool));
        for (Expression equality : bySearchability.getOrDefault(true, List.of())) {
            equalities.put(Evaluator.evaluateConstant(equality.getChildren().getLast(), pool), equality);
        }
        return Expressions.or(Plans.concatenate(
                List.of(createSearch(List.copyOf(equalities.values()))),
                bySearchability.getOrDefault(false, List.of())));
    }

    private static Expression createSearch(List<Expression> sortedEqualities) {
        if (sortedEqualities.size() <= LEAF_SIZE) {
            return Expressions.or(sortedEqualities);
        }
        int middle = sortedEqualities.size() / 2;
        Expression isBelow =
                new Call(ScalarFunction.LESS, sortedEqualities.get(middle).getChildren(), DataType.BOOLEAN);
        When lowerHalf = new When(isBelow, createSearch(sortedEqualities.subList(0, middle)));
        return new Case(
                List.of(lowerHalf),
                createSearch(sortedEqualities.subList(middle, sortedEqualities.size())),
                DataType.BOOLEAN);
    }

    private static boolean isEqualityWithConstant(Expression comparison) {
        return comparison instanceof Call call
                && call.function() == ScalarFunction.EQUAL
                && call.arguments().getLast() instanceof Literal literal
                && literal.value() != null;
    }
}
