package dev.lockstep.dataflow.join;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.RowAccumulator;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.runtime.StreamShape;
import dev.lockstep.dataflow.runtime.UniqueTable;
import dev.lockstep.plan.physical.Operator;
import java.util.function.UnaryOperator;

/**
 * The right side of any number of {@link LookupJoin}s. It consolidates a timestamp's input and then passes each chunk to
 * its joins, the latest in the plan first, so that no join receives a left chunk before it has joined the right one.
 */
public final class IndexOperator extends StreamOperator {
    private final int[] keyColumns;
    private final UniqueTable rows;
    private final RowAccumulator delta;

    public IndexOperator(OperatorContext context, Operator.Index index) {
        super(context);
        StreamShape shape = context.getInputShape(0);
        keyColumns = Ints.toArray(index.keyColumns());
        rows = new UniqueTable(context, "rows", shape, keyColumns, UnaryOperator.identity());
        delta = context.createAccumulator(shape);
    }

    UniqueTable getRows() {
        return rows;
    }

    @Override
    protected void accept(int inputIndex, Batch chunk) {
        delta.addRows(context.removeErrorRows(chunk, keyColumns));
    }

    @Override
    protected void flush() {
        if (!delta.isEmpty()) {
            rows.applyDelta(
                    delta,
                    chunk -> getConsumers()
                            .reversed()
                            .forEach(edge -> edge.operator().push(edge.inputIndex(), chunk)));
        }
    }
}
