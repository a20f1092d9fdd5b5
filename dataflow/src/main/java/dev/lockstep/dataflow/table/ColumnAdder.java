package dev.lockstep.dataflow.table;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.expression.value.FixedPoint;
import org.jspecify.annotations.Nullable;

/** Adds amounts to the cells of one column. A sum that does not fit is an error; a cell that is NULL or an error stays unchanged. */
public final class ColumnAdder {
    private final DataType type;
    private final ValuePool pool;

    /** Null for fixed-point types, whose words add as integers. */
    private final @Nullable Evaluator evaluator;

    public ColumnAdder(DataType type, ValuePool pool) {
        this.type = type;
        this.pool = pool;
        this.evaluator = type.isFixedPoint()
                ? null
                : Evaluator.create(
                        Calls.bind(ScalarFunction.ADD, new ColumnReference(0, type), new ColumnReference(1, type)),
                        pool);
    }

    DataType getType() {
        return type;
    }

    public long add(long cell, long amount) {
        if (evaluator != null) {
            return evaluator.evaluate(new long[] {cell, amount});
        }
        return Words.isNullOrError(cell) ? cell : FixedPoint.checkRange(FixedPoint.add(cell, amount, pool), type, pool);
    }
}
