package dev.lockstep.dataflow.runtime;

import dev.lockstep.core.Batch;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.codegen.Kernel;
import dev.lockstep.expression.codegen.KernelCompiler;
import java.util.ArrayList;
import java.util.List;

/**
 * Evaluates expressions over a chunk, one output column each. A column reference costs nothing. The other expressions
 * are interpreted until they have seen enough rows to repay compiling them, so that short queries start at once.
 */
public final class ColumnEvaluator {
    private static final int COMPUTED = -1;

    private final OperatorContext context;
    private final Scratch scratch;
    private final int[] inputColumns;
    private final List<Expression> computed = new ArrayList<>();
    private final Batch noErrors = new Batch(1);
    private Kernel kernel;
    private long interpretedRowCount;

    public ColumnEvaluator(List<Expression> expressions, OperatorContext context) {
        this.context = context;
        this.scratch = context.getShard().scratch();
        inputColumns = new int[expressions.size()];
        for (int index = 0; index < inputColumns.length; index++) {
            if (expressions.get(index) instanceof Expression.ColumnReference column) {
                inputColumns[index] = column.index();
            } else {
                inputColumns[index] = COMPUTED;
                computed.add(expressions.get(index));
            }
        }
        kernel = KernelCompiler.interpret(
                Expressions.TRUE, computed, context.getShard().getPool());
    }

    /** Returns the columns, which are those of {@code rows} or scratch arrays. */
    public long[][] evaluate(Batch rows) {
        Batch output = computed.isEmpty() ? rows : computeColumns(rows);
        long[][] columns = new long[inputColumns.length][];
        for (int index = 0, computedIndex = 0; index < columns.length; index++) {
            int column = inputColumns[index];
            columns[index] = column == COMPUTED ? output.getColumn(computedIndex++) : rows.getColumn(column);
        }
        return columns;
    }

    private Batch computeColumns(Batch rows) {
        if (interpretedRowCount < GeneratedLoop.COMPILE_THRESHOLD_ROWS) {
            interpretedRowCount += rows.getRowCount();
            if (interpretedRowCount >= GeneratedLoop.COMPILE_THRESHOLD_ROWS) {
                kernel = KernelCompiler.compile(
                        Expressions.TRUE, computed, context.getShard().getPool());
                context.addCleanup(kernel::close);
            }
        }
        Batch output = scratch.allocateBatch(computed.size());
        kernel.apply(rows, output, noErrors);
        return output;
    }
}
