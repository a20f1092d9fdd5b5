package dev.lockstep.sql.binder;

import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Parameter;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.expression.value.WordComparator;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.sql.query.BindingContext;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Applies the ORDER BY of an INSERT's query to its rows of constants. */
final class ConstantRowSorter {
    private ConstantRowSorter() {}

    /** Returns {@code rows} in {@code ordering}; ties keep their order. Throws if a sort key is an error or depends on {@code now()}. */
    static List<List<Expression>> sortRows(List<List<Expression>> rows, List<SortKey> ordering) {
        ValuePool pool = new ValuePool();
        return ordering.stream()
                .map(key -> compareByKey(rows, key, pool))
                .reduce(Comparator::thenComparing)
                .map(comparator -> IntStream.range(0, rows.size())
                        .boxed()
                        .sorted(comparator)
                        .map(rows::get)
                        .toList())
                .orElse(rows);
    }

    /** Returns a comparator of row indexes. */
    private static Comparator<Integer> compareByKey(List<List<Expression>> rows, SortKey key, ValuePool pool) {
        long[] words = rows.stream()
                .mapToLong(row -> evaluateKey(Expressions.substituteColumns(key.expression(), row), pool))
                .toArray();
        WordComparator comparator = WordComparator.forType(key.expression().type());
        return (left, right) -> {
            if (words[left] == Words.NULL || words[right] == Words.NULL) {
                int order = Boolean.compare(words[left] == Words.NULL, words[right] == Words.NULL);
                return key.nullsFirst() ? -order : order;
            }
            int order = comparator.compare(words[left], words[right], pool);
            return key.descending() ? -order : order;
        };
    }

    /** A parameter has no value while the statement is only described. */
    private static long evaluateKey(Expression key, ValuePool pool) {
        return Expressions.containsNode(key, Parameter.class::isInstance)
                ? Words.NULL
                : Evaluator.evaluateConstant(
                        BindingContext.requireLiteral(key, "ORDER BY of an INSERT with ON CONFLICT"), pool);
    }
}
