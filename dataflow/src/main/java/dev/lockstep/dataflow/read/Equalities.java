package dev.lockstep.dataflow.read;

import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.evaluation.Evaluator;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The columns that a filter requires to equal a constant. Equality compares words, so a constant's word is a key. */
final class Equalities {
    private final Map<Integer, Expression> constantByColumn = new HashMap<>();

    Equalities(Expression filter) {
        for (Expression conjunct : Expressions.splitConjuncts(filter)) {
            if (conjunct instanceof Call call && call.function() == ScalarFunction.EQUAL) {
                addEquality(call.arguments().getFirst(), call.arguments().getLast());
                addEquality(call.arguments().getLast(), call.arguments().getFirst());
            }
        }
    }

    /** Returns the words of the longest prefix of {@code key} whose elements are constants or fixed columns. */
    long[] evaluatePrefix(List<Expression> key, ValuePool pool) {
        LongArrayList words = new LongArrayList();
        for (Expression element : key) {
            Expression value =
                    element instanceof ColumnReference column ? constantByColumn.get(column.index()) : element;
            if (value == null || !isConstant(value)) {
                break;
            }
            words.add(Evaluator.evaluateConstant(value, pool));
        }
        return words.toLongArray();
    }

    private void addEquality(Expression left, Expression right) {
        if (left instanceof ColumnReference column && isConstant(right)) {
            constantByColumn.put(column.index(), right);
        }
    }

    private static boolean isConstant(Expression expression) {
        return Expressions.getReferencedColumns(expression).isEmpty() && !Expressions.containsNow(expression);
    }
}
