package dev.lockstep.dataflow.operator;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.runtime.ColumnEvaluator;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.plan.physical.Operator;
import java.util.List;

/** dOut = the rows of dIn for which the predicate is true. */
public final class FilterOperator extends StreamOperator {
    private final ColumnEvaluator predicate;
    private final boolean keepErrors;

    public FilterOperator(OperatorContext context, Operator.Filter filter) {
        super(context);
        predicate = new ColumnEvaluator(List.of(filter.predicate()), context);
        keepErrors = filter.keepErrors();
    }

    @Override
    protected void accept(int inputIndex, Batch rows) {
        long[] results = predicate.evaluate(rows)[0];
        int[] selection = scratch.allocateIndexes();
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
        if (count > 0) {
            emit(scratch.selectRows(rows, selection, count));
        }
    }
}
