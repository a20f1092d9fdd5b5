package dev.lockstep.dataflow.table;

import dev.lockstep.change.ValueChecker;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.IntegerWords;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.evaluation.Evaluator;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** Adds amounts to the cells of one column. A sum that does not fit is an error; NULL and errors absorb any amount. */
final class ColumnAdder {
    private final ValueChecker checker;
    private final ValuePool pool;

    /** Null for fixed-point types, whose words add as integers. */
    private final @Nullable Evaluator evaluator;

    ColumnAdder(TableDefinition table, int column, ValuePool pool) {
        DataType type = table.columns().get(column).type();
        this.checker = new ValueChecker(table, column);
        this.pool = pool;
        this.evaluator = type.isFixedPoint()
                ? null
                : Evaluator.create(
                        Calls.bind(ScalarFunction.ADD, new ColumnReference(0, type), new ColumnReference(1, type)),
                        pool);
    }

    long add(long cell, long amount) {
        long sum = cell + amount;
        boolean isExact = Words.isInline(Math.min(cell, amount)) && ((cell ^ sum) & (amount ^ sum)) >= 0;
        return evaluator == null && isExact && checker.isInRange(sum) ? sum : addSlowly(cell, amount);
    }

    private long addSlowly(long cell, long amount) {
        if (Words.isNullOrError(cell)) {
            return cell;
        }
        if (evaluator != null) {
            return evaluator.evaluate(new long[] {cell, amount});
        }
        BigInteger sum = IntegerWords.toBigInteger(cell, pool).add(IntegerWords.toBigInteger(amount, pool));
        long word = IntegerWords.fromBigInteger(sum, pool);
        return checker.fitsFixedPoint(word, pool) ? word : Words.fromError(ErrorCode.NUMERIC_OUT_OF_RANGE);
    }
}
