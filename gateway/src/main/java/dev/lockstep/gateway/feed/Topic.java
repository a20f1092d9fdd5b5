package dev.lockstep.gateway.feed;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.evaluation.ConstantFolder;
import dev.lockstep.expression.evaluation.RowFilter;
import dev.lockstep.query.feed.FeedView;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A view with a filter. An equality between a column and a constant becomes the topic's key in an index. */
final class Topic {
    /** The rows whose column at columnIndex holds word, which are those that pass equality. */
    record Key(int columnIndex, long word, Expression equality) {}

    final FeedView view;
    final @Nullable Key key;
    final List<DeltaBuffer> buffers = new ArrayList<>(1);

    private final @Nullable RowFilter residual;

    Topic(FeedView view, ValuePool pool) {
        this.view = view;
        Expression filter = view.filter() == null ? Expressions.TRUE : view.filter();
        List<Expression> conjuncts = Expressions.splitConjuncts(filter);
        this.key = findKey(view, pool);
        this.residual = conjuncts.size() > (key == null ? 0 : 1) ? new RowFilter(filter) : null;
    }

    boolean isUnfiltered() {
        return key == null && residual == null;
    }

    private LockstepException createFilterFailure(ErrorCode code) {
        return LockstepException.format(
                code, "the filter of view \"%s\" failed on a row: %s", view.name(), code.getWireName());
    }

    /** Returns the filter's word, which may be an error, for a row that is known to have the topic's key. */
    long evaluateRow(Batch rows, int rowIndex, ValuePool pool) {
        return residual == null ? Words.TRUE : residual.evaluateRow(rows, rowIndex, pool);
    }

    /** Tests a row that is known to have the topic's key, and throws if the filter fails for it. */
    boolean matchesRow(Batch rows, int rowIndex, ValuePool pool) {
        long result = evaluateRow(rows, rowIndex, pool);
        if (Words.isError(result)) {
            throw createFilterFailure(Words.toError(result));
        }
        return result == Words.TRUE;
    }

    /** A fallible conjunct needs no special care: where the key is false, AND discards its error. */
    static @Nullable Key findKey(FeedView view, ValuePool pool) {
        return view.filter() == null
                ? null
                : Expressions.splitConjuncts(view.filter()).stream()
                        .map(conjunct -> findKey(conjunct, pool))
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
    }

    private static @Nullable Key findKey(Expression conjunct, ValuePool pool) {
        if (!(conjunct instanceof Expression.Call call) || call.function() != ScalarFunction.EQUAL) {
            return null;
        }
        for (int side = 0; side < 2; side++) {
            if (call.arguments().get(side) instanceof Expression.ColumnReference column
                    && ConstantFolder.fold(call.arguments().get(1 - side)) instanceof Expression.Literal literal
                    && literal.value() != null) {
                return new Key(column.index(), Values.toWord(literal.value(), literal.type(), pool), call);
            }
        }
        return null;
    }
}
