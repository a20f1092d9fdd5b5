package dev.lockstep.dataflow.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.evaluation.Evaluator;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The columns that a filter requires to equal a constant, or one of a list. Equality compares words, so a constant's word
 * is a key.
 */
final class Equalities {
    private static final int MAX_PREFIX_COUNT = 1024;

    private final Map<Integer, List<Expression>> constantsByColumn = new HashMap<>();

    /** The words that one column may have. */
    record KeySet(int column, LongSet words) {}

    private record Equality(int column, Expression constant) {}

    Equalities(Expression filter) {
        for (Expression conjunct : Expressions.splitConjuncts(filter)) {
            List<Expression> alternatives = conjunct instanceof Expression.Or or ? or.operands() : List.of(conjunct);
            List<Equality> equalities = alternatives.stream()
                    .flatMap(alternative -> matchEquality(alternative).stream())
                    .toList();
            if (equalities.size() == alternatives.size()
                    && equalities.stream().map(Equality::column).distinct().count() == 1) {
                constantsByColumn.merge(
                        equalities.getFirst().column(),
                        Lists.transform(equalities, Equality::constant),
                        (first, second) -> first.size() <= second.size() ? first : second);
            }
        }
    }

    /**
     * Returns the distinct values that the filter allows for the longest prefix of {@code key} that it fixes, up to
     * {@code maxLength} elements. There is at least one, and all have the same length, which may be 0.
     */
    List<long[]> listPrefixes(List<Expression> key, int maxLength, ValuePool pool) {
        List<List<Long>> wordsByElement = new ArrayList<>();
        long prefixCount = 1;
        for (Expression element : key.subList(0, Math.min(maxLength, key.size()))) {
            List<Expression> constants = element instanceof ColumnReference column
                    ? constantsByColumn.getOrDefault(column.index(), List.of())
                    : List.of(element);
            prefixCount *= constants.size();
            if (prefixCount == 0 || prefixCount > MAX_PREFIX_COUNT || !isConstant(constants.getFirst())) {
                break;
            }
            List<Long> words = constants.stream()
                    .map(constant -> Evaluator.evaluateConstant(constant, pool))
                    .distinct()
                    .toList();
            // An error matches no key, but the filter must report it for the rows that it is compared with.
            if (words.stream().anyMatch(Words::isError)) {
                break;
            }
            wordsByElement.add(words);
        }
        return Lists.cartesianProduct(wordsByElement).stream()
                .map(Longs::toArray)
                .toList();
    }

    /** Returns the keys of a filter that only compares one column with constants, none of them NULL or an error. */
    static @Nullable KeySet findKeySet(Expression filter, ValuePool pool) {
        Map<Integer, List<Expression>> constants = new Equalities(filter).constantsByColumn;
        if (filter instanceof Expression.And || constants.isEmpty()) {
            return null;
        }
        int column = constants.keySet().iterator().next();
        LongSet words = LongOpenHashSet.toSet(requireNonNull(constants.get(column)).stream()
                .mapToLong(constant -> Evaluator.evaluateConstant(constant, pool)));
        return words.longStream().anyMatch(Words::isNullOrError) ? null : new KeySet(column, words);
    }

    private static Optional<Equality> matchEquality(Expression expression) {
        if (expression instanceof Call call && call.function() == ScalarFunction.EQUAL) {
            for (int side = 0; side < 2; side++) {
                Expression other = call.arguments().get(1 - side);
                if (call.arguments().get(side) instanceof ColumnReference column && isConstant(other)) {
                    return Optional.of(new Equality(column.index(), other));
                }
            }
        }
        return Optional.empty();
    }

    private static boolean isConstant(Expression expression) {
        return Expressions.getReferencedColumns(expression).isEmpty() && !Expressions.containsNow(expression);
    }
}
