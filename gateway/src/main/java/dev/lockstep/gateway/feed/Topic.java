package dev.lockstep.gateway.feed;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.RowFilter;
import dev.lockstep.query.feed.FeedView;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A view with a filter, which a {@link TopicIndex} can hold if it has a key. */
final class Topic {
    final FeedView view;
    final @Nullable FilterKey key;
    final List<DeltaBuffer> buffers = new ArrayList<>(1);

    private final @Nullable RowFilter residual;

    Topic(FeedView view, @Nullable FilterKey key) {
        this.view = view;
        this.key = key;
        Expression predicate = key == null ? view.filter() : key.residual();
        this.residual = predicate == null || predicate.equals(Expressions.TRUE) ? null : new RowFilter(predicate);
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

    /** Returns whether the filter is the predicate of a one-word key. A row matches at most one such topic for each operand. */
    boolean isPlainEquality() {
        return key != null && key.isEquality() && key.createPredicate().equals(view.filter());
    }
}
