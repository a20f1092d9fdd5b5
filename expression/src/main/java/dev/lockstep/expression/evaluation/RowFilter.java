package dev.lockstep.expression.evaluation;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import java.util.BitSet;

/** Evaluates a predicate one row at a time in a pool of its own, so that intermediate values never accumulate. */
public final class RowFilter {
    private final ValuePool pool = new ValuePool();
    private final Evaluator predicate;
    private final int[] columnIndexes;
    private final long[] row;

    public RowFilter(Expression predicate) {
        BitSet columns = Expressions.getReferencedColumns(predicate);
        this.predicate = Evaluator.create(Expressions.rejectNullConjuncts(predicate), pool);
        this.columnIndexes = columns.stream().toArray();
        this.row = new long[columns.length()];
    }

    /** Returns the predicate's word for a row whose handles belong to {@code rowPool}. */
    public long evaluateRow(Batch rows, int rowIndex, ValuePool rowPool) {
        long units = WorkBudget.UNITS_PER_ROW;
        for (int columnIndex : columnIndexes) {
            long word = rows.getWord(columnIndex, rowIndex);
            row[columnIndex] = pool.importWord(word, rowPool);
            units += Words.isHandle(word) ? rowPool.getByteCount(word) : 0;
        }
        WorkBudget.chargeCurrent(units);
        long result = predicate.evaluate(row);
        pool.sweep();
        return result;
    }

    /** Returns the rows for which the predicate is true, and throws the error of a row for which it fails. */
    public Batch selectRows(Batch rows, ValuePool rowPool) {
        Batch selected = new Batch(rows.getColumnCount());
        for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
            long result = evaluateRow(rows, rowIndex, rowPool);
            if (result == Words.TRUE) {
                selected.appendRow(rows, rowIndex, rows.getWeight(rowIndex));
            } else if (Words.isError(result)) {
                throw createFailure(result);
            }
        }
        return selected;
    }

    /** Appends the leading columns of the rows that {@link #selectRows} returns to a batch of another pool. */
    public void importMatches(Batch rows, ValuePool rowPool, Batch target, ValuePool targetPool) {
        Batch matches = selectRows(rows, rowPool);
        for (int rowIndex = 0; rowIndex < matches.getRowCount(); rowIndex++) {
            int targetIndex = target.addRow(matches.getWeight(rowIndex));
            for (int column = 0; column < target.getColumnCount(); column++) {
                target.getColumn(column)[targetIndex] =
                        targetPool.importWord(matches.getWord(column, rowIndex), rowPool);
            }
        }
    }

    /** Returns the exception for a row on which a filter yields {@code errorWord}. */
    public static LockstepException createFailure(long errorWord) {
        ErrorCode code = Words.toError(errorWord);
        return LockstepException.format(
                code, "%s: an expression fails for a row with error=%s", code.getDescription(), code.getWireName());
    }
}
