package dev.lockstep.dataflow.operator;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.runtime.ColumnEvaluator;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.runtime.UpdateBatch;
import dev.lockstep.plan.physical.Operator;
import java.util.Arrays;

/** dOut = dIn with one value column per expression. Column references and measures are not copied. */
public final class ProjectOperator extends StreamOperator {
    private final ColumnEvaluator evaluator;
    private final int measureCount;

    public ProjectOperator(OperatorContext context, Operator.Project project) {
        super(context);
        evaluator = new ColumnEvaluator(project.expressions(), context);
        measureCount = context.getNode().measureTypes().size();
    }

    @Override
    protected void accept(int inputIndex, Batch rows) {
        long[][] values = evaluator.evaluate(rows);
        long[][] columns = Arrays.copyOf(values, values.length + measureCount);
        System.arraycopy(rows.getColumns(), rows.getColumnCount() - measureCount, columns, values.length, measureCount);
        emit(new Batch(columns, rows.getWeights(), rows.getRowCount()));
    }

    @Override
    protected void acceptUpdates(int inputIndex, UpdateBatch updates) {
        emitUpdates(evaluator.evaluate(updates));
    }
}
