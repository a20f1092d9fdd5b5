package dev.lockstep.dataflow.operator;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Handles;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.runtime.ColumnEvaluator;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.runtime.Sums;
import dev.lockstep.dataflow.runtime.UpdateBatch;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.physical.Operator;
import java.util.List;

/** dOut = the rows of dIn for which the predicate is true. */
public final class FilterOperator extends StreamOperator {
    private final ColumnEvaluator predicate;

    private final boolean keepErrors;

    public FilterOperator(OperatorContext context, Operator.Filter filter) {
        super(context);
        predicate = new ColumnEvaluator(List.of(Expressions.rejectNullConjuncts(filter.predicate())), context);

        keepErrors = filter.keepErrors();
    }

    @Override
    protected void accept(int inputIndex, Batch rows) {
        long[] results = predicate.evaluate(rows)[0];
        int rowCount = rows.getRowCount();
        int[] selection = scratch.allocateIndexes();
        int count;
        if (!Handles.areInline(results, 0, rowCount)) {
            count = selectRows(rows, results, selection);
        } else if (Sums.containsZero(results, rowCount)) {
            count = Scratch.listNonzeroRows(results, rowCount, selection);
        } else {
            count = rowCount;
        }

        if (count > 0) {
            emit(count == rows.getRowCount() ? rows : gatherReadColumns(rows, selection, count));
        }
    }

    @Override
    protected void acceptUpdates(int inputIndex, UpdateBatch updates) {
        UpdateBatch results = predicate.evaluate(updates);
        if (results.isInline(0)) {
            emitUpdates(updates.retainColumns(this::isColumnRead)
                    .filterRows(results.oldColumns()[0], results.newColumns()[0], scratch, this::emit));
        } else {
            super.acceptUpdates(inputIndex, updates);
        }
    }

    private Batch gatherReadColumns(Batch rows, int[] selection, int count) {
        long[][] columns = rows.getColumns().clone();
        for (int column = 0; column < columns.length; column++) {
            if (isColumnRead(column)) {
                columns[column] = scratch.gatherWords(columns[column], selection, 0, count);
            }
        }
        return new Batch(columns, scratch.gatherWords(rows.getWeights(), selection, 0, count), count);
    }

    private boolean isColumnRead(int column) {
        for (Edge edge : getConsumers()) {
            if (edge.operator().readsColumn(column)) {
                return true;
            }
        }
        return false;
    }

    /** The general path, which handles NULL and errors. */
    private int selectRows(Batch rows, long[] results, int[] selection) {
        int count = 0;
        for (int row = 0; row < rows.getRowCount(); row++) {
            long result = results[row];
            selection[count] = row;
            if (!Words.isError(result)) {
                count += (int) result & 1;
            } else if (keepErrors) {
                count++;
            } else {
                context.addError(result, rows.getWeight(row));
            }
        }
        return count;
    }
}
