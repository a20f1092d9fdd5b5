package dev.lockstep.dataflow.read;

import dev.lockstep.core.Batch;
import dev.lockstep.expression.Expression;
import dev.lockstep.state.RowTable;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * How to derive a relation's rows from a versioned table, which may be an operator's state and serve several views.
 *
 * @param keyPrefix for as many leading key columns of {@code table} as possible, the column of the view that equals it,
 *     as a {@code ColumnReference}, or the {@code Literal} that it has in all rows of the view
 * @param toViewRows maps a chunk of stored rows, which it may modify, to weighted rows of the view; the result needs
 *     to stay valid only until the next call
 */
public record ViewSource(RowTable table, List<Expression> keyPrefix, UnaryOperator<Batch> toViewRows) {}
