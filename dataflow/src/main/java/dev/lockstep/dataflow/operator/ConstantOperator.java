package dev.lockstep.dataflow.operator;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.plan.physical.Operator;
import java.util.List;

/** Fixed rows, emitted once, when the graph that contains them is first filled. */
public final class ConstantOperator extends StreamOperator {
    private final List<List<Expression>> cells;

    public ConstantOperator(OperatorContext context, Operator.Constant constant) {
        super(context);
        cells = constant.rows();
    }

    /** Emits the rows if this shard owns them. */
    public void emitRows() {
        if (!context.getShard().ownsEmptyKey()) {
            return;
        }
        Batch rows = new Batch(context.getNode().valueTypes().size());
        for (List<Expression> row : cells) {
            rows.appendRow(
                    row.stream()
                            .mapToLong(cell -> Evaluator.evaluateConstant(cell, pool))
                            .toArray(),
                    1);
        }
        scratch.forEachChunk(rows, this::emit);
    }

    @Override
    protected void accept(int inputIndex, Batch rows) {
        throw new IllegalStateException("a constant has no inputIndex=" + inputIndex);
    }
}
