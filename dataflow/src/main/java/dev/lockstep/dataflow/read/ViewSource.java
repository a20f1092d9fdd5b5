package dev.lockstep.dataflow.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.table.TableDelta;
import dev.lockstep.expression.Expression;
import dev.lockstep.state.RowTable;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * How to derive a relation's rows from a versioned table, which may be an operator's state and serve several views.
 *
 * @param keyPrefix for as many leading columns of {@code table} as possible, the column of the view that equals it,
 *     as a {@code ColumnReference}, or the {@code Literal} that it has in all rows of the view
 * @param toViewRows maps a chunk of stored rows, which it may modify, to weighted rows of the view; the result needs
 *     to stay valid only until the next call
 */
public record ViewSource(RowTable table, List<Expression> keyPrefix, UnaryOperator<Batch> toViewRows) {
    /** Returns the column of {@link #table} that is known to equal one of the relation, or -1. */
    public int findStoredColumn(int column) {
        return Iterables.indexOf(
                keyPrefix,
                stored -> stored instanceof Expression.ColumnReference reference && reference.index() == column);
    }

    /** Like {@link #toViewRows}, for any number of stored rows. */
    public Batch deriveRows(Batch rows) {
        if (rows.getRowCount() <= TableDelta.MAX_ROW_COUNT) {
            return toViewRows.apply(rows);
        }
        Batch chunk = new Batch(rows.getColumnCount());
        Batch derived = null;
        for (int row = 0; row < rows.getRowCount(); row++) {
            chunk.appendRow(rows, row, 1);
            if (chunk.getRowCount() == TableDelta.MAX_ROW_COUNT || row == rows.getRowCount() - 1) {
                Batch part = toViewRows.apply(chunk);
                derived = derived != null ? derived : new Batch(part.getColumnCount());
                derived.appendAll(part);
                chunk.clear();
            }
        }
        return requireNonNull(derived);
    }
}
