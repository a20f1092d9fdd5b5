package dev.lockstep.dataflow.runtime;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.codegen.Kernel;
import dev.lockstep.expression.codegen.KernelCompiler;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates expressions over a chunk, one output column each. A column reference costs nothing, and a simple predicate is
 * a {@link VectorFunction}. Anything else is interpreted until it has seen enough rows to repay compiling it, so that short
 * queries start at once and idle views cost no compilation.
 */
public final class ColumnEvaluator {
    private static final int COMPILE_THRESHOLD_ROWS = Integer.getInteger("lockstep.compileThresholdRows", 1024);

    private final OperatorContext context;
    private final Scratch scratch;
    private final Batch noErrors = new Batch(1);

    /** By distinct expression: its fast path, if it has one. */
    private final @Nullable VectorFunction[] functions;

    /** By output column, the index of its expression among the distinct ones. */
    private final int[] distinctIndexes;

    /** By distinct expression, the input columns that it refers to. */
    private final int[][] referencedColumns;

    private final RowKernel otherExpressions;
    private final RowKernel allExpressions;

    /** Computes some of the distinct expressions row by row. */
    private final class RowKernel {
        private final int[] indexes;
        private final List<Expression> expressions;
        private @Nullable Kernel kernel;
        private long interpretedRowCount;

        RowKernel(List<Expression> distinct, IntPredicate isIncluded) {
            indexes = IntStream.range(0, distinct.size()).filter(isIncluded).toArray();
            expressions = Arrays.stream(indexes).mapToObj(distinct::get).toList();
        }

        /** Sets those of its elements of {@code columns} that are null. */
        void computeColumns(Batch rows, long[][] columns) {
            if (indexes.length > 0) {
                Batch output = scratch.allocateBatch(indexes.length);
                Kernel current = getKernel(rows.getRowCount());
                ValuePool pool = context.getShard().getPool();
                pool.beginTemporaryValues();
                try {
                    current.apply(rows, output, noErrors);
                } finally {
                    pool.freeTemporaryValues(output);
                }
                for (int index = 0; index < indexes.length; index++) {
                    if (columns[indexes[index]] == null) {
                        columns[indexes[index]] = output.getColumn(index);
                    }
                }
            }
        }

        private Kernel getKernel(int rowCount) {
            ValuePool pool = context.getShard().getPool();
            if (kernel == null) {
                kernel = KernelCompiler.interpret(Expressions.TRUE, expressions, pool);
            }
            if (interpretedRowCount < COMPILE_THRESHOLD_ROWS) {
                interpretedRowCount += rowCount;
                if (interpretedRowCount >= COMPILE_THRESHOLD_ROWS) {
                    kernel = KernelCompiler.compile(Expressions.TRUE, expressions, pool);
                    context.addCleanup(kernel::close);
                }
            }
            return kernel;
        }
    }

    public ColumnEvaluator(List<Expression> expressions, OperatorContext context) {
        this.context = context;
        this.scratch = context.getShard().scratch();
        List<Expression> distinct = expressions.stream().distinct().toList();
        distinctIndexes = expressions.stream().mapToInt(distinct::indexOf).toArray();
        functions = new VectorFunction[distinct.size()];
        for (int index = 0; index < functions.length; index++) {
            functions[index] = VectorFunction.tryCreate(
                    distinct.get(index), context.getShard().getPool());
        }
        referencedColumns = distinct.stream()
                .map(expression ->
                        Expressions.getReferencedColumns(expression).stream().toArray())
                .toArray(int[][]::new);
        otherExpressions = new RowKernel(distinct, index -> functions[index] == null);
        allExpressions = new RowKernel(distinct, index -> !(distinct.get(index) instanceof Expression.ColumnReference));
    }

    /** Returns the columns, which are those of {@code rows} or scratch arrays. */
    public long[][] evaluate(Batch rows) {
        return completeResults(rows, new long[functions.length][]);
    }

    /** Returns the old and the new columns. An expression of unchanged columns is unchanged. */
    public UpdateBatch evaluate(UpdateBatch updates) {
        long[][] results = new long[functions.length][];
        long[][] newColumns = completeResults(updates.getNewRows(), results);
        long[][] unchangedResults = new long[functions.length][];
        for (int index = 0; index < results.length; index++) {
            if (!updates.isAnyChanged(referencedColumns[index])) {
                unchangedResults[index] = results[index];
            }
        }
        return new UpdateBatch(completeResults(updates.getOldRows(), unchangedResults), newColumns, updates.count());
    }

    /** Computes the distinct expressions whose element of {@code results} is null, and returns the output columns. */
    private long[][] completeResults(Batch rows, long[][] results) {
        RowKernel kernel = null;
        for (int index = 0; index < functions.length; index++) {
            VectorFunction function = functions[index];
            long[] words =
                    results[index] != null || function == null ? results[index] : function.tryEvaluate(rows, scratch);
            if (words != null) {
                results[index] = words;
            } else if (function != null) {
                kernel = allExpressions;
            } else if (kernel == null) {
                kernel = otherExpressions;
            }
        }
        if (kernel != null) {
            kernel.computeColumns(rows, results);
        }
        return Batches.projectColumns(results, distinctIndexes);
    }
}
