package dev.lockstep.sql.binder;

import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.And;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Case;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.Or;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.sql.statement.Statement.KeySelection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the primary keys that a WHERE clause names, so that a write looks them up instead of scanning its table, and an
 * update of an absent one is reported. A condition is reduced to a set of partial keys, each a map from column index to
 * value, of which every matching row has one. Null stands for a condition that does not restrict the key.
 */
final class KeyExtractor {
    /** Bounds the work on conjunctions of lists, whose partial keys multiply. */
    private static final long MAX_COMBINATION_COUNT = 250_000;

    private final List<Integer> primaryKey;
    private final boolean keepsImpossibleKeys;
    private long combinationCount;
    private boolean isExact = true;
    private boolean omitsPaddedKeys;

    private KeyExtractor(List<Integer> primaryKey, boolean keepsImpossibleKeys) {
        this.keepsImpossibleKeys = keepsImpossibleKeys;
        this.primaryKey = primaryKey;
    }

    /** Returns null unless {@code predicate} restricts every column of {@code primaryKey} to constants.
     *
     * @param keepsImpossibleKeys whether a key may exceed its column's length, range or scale; the selection is then not exact
     */
    static @Nullable KeySelection extractKeys(
            List<Integer> primaryKey, Expression predicate, boolean keepsImpossibleKeys) {
        return new KeyExtractor(primaryKey, keepsImpossibleKeys).selectKeys(predicate);
    }

    private @Nullable KeySelection selectKeys(Expression predicate) {
        Set<Map<Integer, Literal>> partialKeys = reduceCondition(predicate);
        if (partialKeys == null) {
            return null;
        }
        List<List<Literal>> keys = new ArrayList<>();
        for (Map<Integer, Literal> valuesByColumn : partialKeys) {
            if (valuesByColumn.size() < primaryKey.size()) {
                return null;
            }
            keys.add(primaryKey.stream().map(valuesByColumn::get).toList());
        }
        return new KeySelection(keys, isExact, omitsPaddedKeys);
    }

    private @Nullable Set<Map<Integer, Literal>> reduceCondition(Expression condition) {
        Set<Map<Integer, Literal>> partialKeys = switch (condition) {
            case And and -> reduceConjunction(and.operands());
            case Or or -> reduceDisjunction(or.operands());
            case Case search when !Expressions.isFallible(search) -> reduceSearch(search);
            case Call call when call.function() == ScalarFunction.EQUAL -> reduceEquality(call.arguments());
            default -> null;
        };
        isExact &= partialKeys != null;
        return partialKeys;
    }

    private @Nullable Set<Map<Integer, Literal>> reduceConjunction(List<Expression> operands) {
        Set<Map<Integer, Literal>> product = null;
        for (Expression operand : operands) {
            Set<Map<Integer, Literal>> partialKeys = reduceCondition(operand);
            if (partialKeys == null) {
                continue;
            }
            combinationCount += product == null ? 0 : (long) product.size() * partialKeys.size();
            if (combinationCount > MAX_COMBINATION_COUNT) {
                return null;
            }
            product = product == null ? partialKeys : combineKeys(product, partialKeys);
        }
        return product;
    }

    private @Nullable Set<Map<Integer, Literal>> reduceDisjunction(List<Expression> operands) {
        Set<Map<Integer, Literal>> union = new LinkedHashSet<>();
        for (Expression operand : operands) {
            Set<Map<Integer, Literal>> partialKeys = reduceCondition(operand);
            if (partialKeys == null) {
                return null;
            }
            union.addAll(partialKeys);
        }
        return union;
    }

    /** A long IN list is bound as a binary search in nested CASE expressions. */
    private @Nullable Set<Map<Integer, Literal>> reduceSearch(Case search) {
        isExact = false;
        List<Expression> results = new ArrayList<>();
        search.branches().forEach(branch -> results.add(branch.result()));
        results.add(search.otherwise());
        return reduceDisjunction(results);
    }

    private @Nullable Set<Map<Integer, Literal>> reduceEquality(List<Expression> arguments) {
        for (int side = 0; side < 2; side++) {
            if (Expressions.findPaddedOperand(arguments.get(side)) instanceof ColumnReference column
                    && primaryKey.contains(column.index())
                    && column.type().kind() == TypeKind.VARCHAR
                    && arguments.get(1 - side) instanceof Literal(String text, DataType _)) {
                isExact = false;
                omitsPaddedKeys = true;
                return reduceEquality(List.of(column, new Literal(text, DataType.TEXT))) == null
                        ? null
                        : Set.of(Map.of(column.index(), new Literal(text, DataType.PADDED_TEXT)));
            }
            if (stripWideningCasts(arguments.get(side)) instanceof ColumnReference column
                    && primaryKey.contains(column.index())) {
                Literal value = convertExactly(arguments.get(1 - side), column.type());
                if (value == null && keepsImpossibleKeys) {
                    isExact = false;
                    value = convertExactly(
                            arguments.get(1 - side), column.type().removeBounds());
                    if (value == null
                            && arguments.get(1 - side) instanceof Literal literal
                            && KeySelection.exceedsScale(literal, column.type())) {
                        value = literal;
                    }
                }
                return value == null ? null : Set.of(Map.of(column.index(), value));
            }
        }
        return null;
    }

    /** Removes the casts of an exact number that keep each of its values. */
    private static Expression stripWideningCasts(Expression operand) {
        if (operand instanceof Expression.Cast(Expression source, DataType type)
                && source.type().isFixedPoint()) {
            boolean isWidening = type.equals(DataType.NUMERIC)
                    || (type.equals(DataType.BIGINT) && source.type().isInteger())
                    || (type.isFixedPoint()
                            && type.equals(type.removeBounds())
                            && type.scale() >= source.type().scale());
            return isWidening ? stripWideningCasts(source) : operand;
        }
        return operand;
    }

    /** Returns the unions of the pairs that agree on their common columns. */
    private Set<Map<Integer, Literal>> combineKeys(
            Set<Map<Integer, Literal>> leftKeys, Set<Map<Integer, Literal>> rightKeys) {
        Set<Map<Integer, Literal>> combinedKeys = new LinkedHashSet<>();
        for (Map<Integer, Literal> left : leftKeys) {
            for (Map<Integer, Literal> right : rightKeys) {
                Map<Integer, Literal> combined = new HashMap<>(left);
                right.forEach((column, value) -> combined.merge(column, value, this::findCommonValue));
                if (combined.keySet().containsAll(left.keySet())) {
                    combinedKeys.add(combined);
                }
            }
        }
        return combinedKeys;
    }

    /** Returns the value of a column that equals both operands, or null. A bpchar has no trailing spaces, and matches any. */
    private @Nullable Literal findCommonValue(Literal left, Literal right) {
        if (left.value() instanceof String leftText && right.value() instanceof String rightText) {
            if (left.type().isPaddedText() && leftText.equals(KeySelection.trimPadding(rightText))) {
                return right;
            }
            if (right.type().isPaddedText() && rightText.equals(KeySelection.trimPadding(leftText))) {
                return left;
            }
        }
        return left.equals(right) ? left : null;
    }

    /** Returns a constant as a value of {@code type}, or null if it is NULL or the type cannot hold it unchanged. */
    private static @Nullable Literal convertExactly(Expression value, DataType type) {
        boolean isConstant = value instanceof Literal literal && literal.value() != null;
        if (isConstant
                && Coercions.coerce(value, type, CoercionContext.ASSIGNMENT) instanceof Literal converted
                && ((type.isInteger() && value.type().isInteger())
                        || converted.equals(value)
                        || Calls.bind(ScalarFunction.EQUAL, converted, value).equals(Expressions.TRUE))) {
            return converted;
        }
        return null;
    }
}
