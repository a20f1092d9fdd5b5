package dev.lockstep.sql.query;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.And;
import dev.lockstep.expression.Expression.Case;
import dev.lockstep.expression.Expression.Coalesce;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Or;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.SqlLimits;
import dev.lockstep.sql.decorrelation.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Applies binary operators to rows, field by field. A scalar is a row with one field. */
final class Comparisons {
    private Comparisons() {}

    static Expression applyOperator(String symbol, List<Expression> left, List<Expression> right) {
        checkEqualSizes(left, right);
        if (left.size() == 1) {
            return applyToField(symbol, left, right, 0);
        }
        return SqlLimits.checkExpressionSize(
                switch (symbol) {
                    case "=" -> new And(applyToFields(symbol, left, right));
                    case "<>" -> new Or(applyToFields(symbol, left, right));
                    case "<", "<=", ">", ">=" -> compareLexicographically(symbol, left, right);
                    default -> throw SqlErrors.createUnsupported("the operator " + symbol + " on rows");
                });
    }

    /** Applies an operator that must yield a boolean, as under ANY and ALL. */
    static Expression applyPredicate(String symbol, List<Expression> left, List<Expression> right) {
        return Coercions.coerceToBoolean(applyOperator(symbol, left, right), "ANY or ALL");
    }

    /** Applies an operator under ANY or ALL to each of {@code elements}, which are those of an array or of an IN list. */
    static Expression applyQuantified(
            String symbol, boolean isAll, List<Expression> operand, List<List<Expression>> elements, boolean isArray) {
        // The operand does not change the type of an array, which decides whether trailing spaces count, and
        // whether its elements are rounded to real.
        boolean keepsTypes = isArray
                && (operand.getFirst().type().equals(DataType.REAL)
                        || Coercions.containsPaddedText(operand)
                        || elements.stream().anyMatch(Coercions::containsPaddedText));
        List<Expression> comparisons = (keepsTypes ? elements : unifyConstants(operand, elements))
                .stream()
                        .map(element -> applyPredicate(symbol, operand, element))
                        .toList();
        return SqlLimits.checkExpressionSize(
                isAll ? Expressions.and(comparisons) : SortedConstants.createDisjunction(comparisons));
    }

    /** As in PostgreSQL, several constants in the list of an IN take their common type with the operand. */
    private static List<List<Expression>> unifyConstants(List<Expression> operand, List<List<Expression>> elements) {
        Predicate<List<Expression>> isConstant = element ->
                element.size() == 1 && !Expressions.containsNode(element.getFirst(), ColumnReference.class::isInstance);
        List<Expression> constants =
                elements.stream().filter(isConstant).map(List::getFirst).toList();
        if (operand.size() > 1 || constants.size() < 2) {
            return elements;
        }
        List<List<Expression>> unified = Coercions.unify(Plans.concatenate(operand, constants), "IN").stream()
                .skip(1)
                .map(List::of)
                .toList();
        return Plans.concatenate(
                unified, elements.stream().filter(isConstant.negate()).toList());
    }

    /** Returns IS NOT DISTINCT FROM. */
    static Expression compareNullSafe(List<Expression> left, List<Expression> right) {
        checkEqualSizes(left, right);
        return Expressions.and(IntStream.range(0, left.size())
                .mapToObj(index -> Calls.bind(ScalarFunction.IS_NOT_DISTINCT_FROM, left.get(index), right.get(index)))
                .toList());
    }

    /** The first pair of fields that is not equal decides. */
    private static Expression compareLexicographically(String symbol, List<Expression> left, List<Expression> right) {
        int lastIndex = left.size() - 1;
        List<When> branches = new ArrayList<>();
        for (int index = 0; index < lastIndex; index++) {
            Expression isEqual =
                    new Coalesce(List.of(applyToField("=", left, right, index), Expressions.FALSE), DataType.BOOLEAN);
            branches.add(new When(Expressions.not(isEqual), applyToField(symbol, left, right, index)));
        }
        return new Case(branches, applyToField(symbol, left, right, lastIndex), DataType.BOOLEAN);
    }

    private static List<Expression> applyToFields(String symbol, List<Expression> left, List<Expression> right) {
        return IntStream.range(0, left.size())
                .mapToObj(index -> applyToField(symbol, left, right, index))
                .toList();
    }

    private static Expression applyToField(String symbol, List<Expression> left, List<Expression> right, int index) {
        return Calls.bindOperator(symbol, List.of(left.get(index), right.get(index)));
    }

    private static void checkEqualSizes(List<Expression> left, List<Expression> right) {
        if (left.size() != right.size()) {
            throw LockstepException.format(
                    ErrorCode.SYNTAX_ERROR, "cannot compare %d values with %d values", left.size(), right.size());
        }
    }
}
