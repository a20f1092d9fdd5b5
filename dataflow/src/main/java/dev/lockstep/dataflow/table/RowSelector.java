package dev.lockstep.dataflow.table;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.codegen.Kernel;
import dev.lockstep.expression.codegen.KernelCompiler;
import java.util.List;
import java.util.stream.LongStream;

/** Evaluates a scan's predicate over chunks of rows, with generated code if the scan is long enough to pay for it. */
public final class RowSelector implements AutoCloseable {
    /** Interpreting this many rows takes about as long as compiling, which is cached by the predicate's structure. */
    private static final long MIN_COMPILED_ROW_COUNT = 50_000;

    private final Expression predicate;
    private final ValuePool pool;
    private final Batch matches = new Batch(0);
    private final Batch errors = new Batch(1);
    private long[] rowIndexes = new long[0];
    private Kernel kernel;

    /** The rows that are still to be interpreted before the predicate is compiled. */
    private long remainingRowCount;

    /** {@code predicate} must not contain {@code now()}; {@code rowCount} is the size of the whole scan, or 0 if that is unknown. */
    public RowSelector(Expression predicate, long rowCount, ValuePool pool) {
        this.predicate = predicate;
        this.pool = pool;
        remainingRowCount = rowCount >= MIN_COMPILED_ROW_COUNT ? 0 : MIN_COMPILED_ROW_COUNT;
        kernel = remainingRowCount == 0
                ? KernelCompiler.compile(predicate, List.of(), pool)
                : KernelCompiler.interpret(predicate, List.of(), pool);
    }

    /** Evaluates a chunk, and returns whether the predicate is true or an error for any row. */
    public boolean selectRows(Batch rows) {
        if (rowIndexes.length < rows.getRowCount()) {
            rowIndexes = LongStream.range(0, 2L * rows.getRowCount()).toArray();
        }
        if (remainingRowCount > 0 && remainingRowCount <= rows.getRowCount()) {
            Kernel interpreted = kernel;
            kernel = KernelCompiler.compile(predicate, List.of(), pool);
            interpreted.close();
        }
        remainingRowCount -= rows.getRowCount();
        matches.clear();
        errors.clear();
        kernel.apply(new Batch(rows.getColumns(), rowIndexes, rows.getRowCount()), matches, errors);
        return !matches.isEmpty() || !errors.isEmpty();
    }

    /** Returns the last chunk's rows for which the predicate is true; each weight is the index of one. */
    public Batch getMatches() {
        return matches;
    }

    /** Returns the last chunk's error values; each weight is the index of the row that has it. */
    public Batch getErrors() {
        return errors;
    }

    @Override
    public void close() {
        kernel.close();
    }
}
