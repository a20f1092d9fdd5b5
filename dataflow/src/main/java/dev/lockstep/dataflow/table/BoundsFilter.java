package dev.lockstep.dataflow.table;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCosts;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.expression.value.WordComparator;
import dev.lockstep.state.chunk.ColumnBounds;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tells from the bounds of stored rows whether a predicate can be true, or fail, for any of them. One thread owns an instance. */
public final class BoundsFilter implements Predicate<ColumnBounds> {
    /** What is known of an expression's results for all rows within some bounds, from the most to the least. */
    private enum Outcome {
        FALSE,
        FALSE_OR_NULL,
        NO_ERROR,
        UNKNOWN
    }

    private interface Check {
        Outcome checkBounds(ColumnBounds bounds);
    }

    private final Supplier<Check> check;
    private ColumnBounds lastBounds = ColumnBounds.NONE;
    private boolean lastResult = true;

    public BoundsFilter(Expression predicate) {
        check = Suppliers.memoize(() -> createCheck(predicate, new ValuePool()));
    }

    @Override
    public boolean test(ColumnBounds bounds) {
        if (!bounds.equals(lastBounds)) {
            lastResult = check.get().checkBounds(bounds).compareTo(Outcome.FALSE_OR_NULL) > 0;
            lastBounds = bounds;
        }
        return lastResult;
    }

    private static Check createCheck(Expression expression, ValuePool pool) {
        List<Expression> operands = expression.getChildren();
        if (expression instanceof Expression.Connective && !operands.isEmpty()) {
            List<Check> checks = new ArrayList<>();
            for (Expression operand : operands) {
                checks.add(createCheck(operand, pool));
            }
            return bounds -> combineChecks(checks, expression instanceof Expression.And, bounds);
        }
        if (expression instanceof Expression.Coalesce
                && operands.size() == 2
                && operands.getLast().equals(Expressions.FALSE)) {
            Check operand = createCheck(operands.getFirst(), pool);
            return bounds -> {
                Outcome outcome = operand.checkBounds(bounds);
                return outcome == Outcome.FALSE_OR_NULL ? Outcome.FALSE : outcome;
            };
        }
        Check comparison = expression instanceof Expression.Call call ? tryCreateComparison(call, pool) : null;
        return comparison == null ? _ -> Outcome.UNKNOWN : comparison;
    }

    private static Outcome combineChecks(List<Check> checks, boolean isConjunction, ColumnBounds bounds) {
        Outcome strongest = Outcome.UNKNOWN;
        Outcome weakest = Outcome.FALSE;
        for (Check operand : checks) {
            Outcome outcome = operand.checkBounds(bounds);
            strongest = Comparators.min(strongest, outcome);
            weakest = Comparators.max(weakest, outcome);
        }
        // A false conjunct hides the errors of the others, but a NULL one does not.
        return isConjunction && (strongest == Outcome.FALSE || weakest != Outcome.UNKNOWN) ? strongest : weakest;
    }

    private static @Nullable Check tryCreateComparison(Expression.Call call, ValuePool pool) {
        ScalarFunction function = call.function();
        if (function != ScalarFunction.EQUAL
                && !(function.isOrderComparison()
                        && WordComparator.forType(call.arguments().getFirst().type())
                                .isInlineOrdered())) {
            return null;
        }
        for (int side = 0; side < 2; side++) {
            Expression other = call.arguments().get(1 - side);
            if (call.arguments().get(side) instanceof Expression.ColumnReference column && isCheapConstant(other)) {
                long word = Evaluator.evaluateConstant(other, pool);
                boolean isColumnFirst = side == 0;
                return Words.isInline(word)
                        ? bounds -> compareColumn(bounds, column.index(), function, isColumnFirst, word)
                        : null;
            }
        }
        return null;
    }

    private static Outcome compareColumn(
            ColumnBounds bounds, int column, ScalarFunction function, boolean isColumnFirst, long word) {
        if (!bounds.hasColumn(column)) {
            return Outcome.UNKNOWN;
        }
        long minimum = bounds.getMinimum(column);
        long maximum = bounds.getMaximum(column);
        boolean mayBeTrue = switch (function) {
            case LESS -> isColumnFirst ? minimum < word : word < maximum;
            case LESS_OR_EQUAL -> isColumnFirst ? minimum <= word : word <= maximum;
            case GREATER -> isColumnFirst ? maximum > word : word > minimum;
            case GREATER_OR_EQUAL -> isColumnFirst ? maximum >= word : word >= minimum;
            default -> minimum <= word && word <= maximum;
        };
        if (mayBeTrue) {
            return Outcome.NO_ERROR;
        }
        return bounds.hasNull(column) ? Outcome.FALSE_OR_NULL : Outcome.FALSE;
    }

    public static boolean isCheapConstant(Expression expression) {
        return Expressions.getReferencedColumns(expression).isEmpty()
                && !Expressions.containsNow(expression)
                && ExpressionCosts.hasBoundedCost(expression);
    }
}
