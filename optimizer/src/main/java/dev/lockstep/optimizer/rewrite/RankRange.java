package dev.lockstep.optimizer.rewrite;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.WindowFunction;
import org.jspecify.annotations.Nullable;

/** The values of a window's only call, a ranking function, that predicates admit: {@code first} through {@code last}. */
record RankRange(long first, long last) {
    private static final ImmutableSet<WindowFunction> RANKING_FUNCTIONS =
            Sets.immutableEnumSet(WindowFunction.ROW_NUMBER, WindowFunction.RANK, WindowFunction.DENSE_RANK);

    static final RankRange ALL = new RankRange(1, LogicalPlan.TopK.UNLIMITED);

    /** Returns the range that {@code predicate} admits, or null if it is not an upper bound on the row number. */
    static @Nullable RankRange match(LogicalPlan.Window window, Expression predicate) {
        if (window.calls().size() != 1
                || !RANKING_FUNCTIONS.contains(window.calls().getFirst().function())
                || !(predicate instanceof Call call)
                || !call.function().isComparison()
                || !(call.arguments().getFirst() instanceof ColumnReference column)
                || column.index() != window.input().getColumnCount()
                || !(call.arguments().getLast() instanceof Literal(Long bound, DataType _))
                || bound < 1) {
            return null;
        }
        return switch (call.function()) {
            case LESS_OR_EQUAL -> new RankRange(1, bound);
            case LESS -> new RankRange(1, bound - 1);
            case EQUAL -> new RankRange(bound, bound);
            default -> null;
        };
    }

    RankRange intersect(RankRange other) {
        return new RankRange(Math.max(first, other.first), Math.min(last, other.last));
    }

    long getRowCount() {
        return Math.max(0, last - first + 1);
    }
}
