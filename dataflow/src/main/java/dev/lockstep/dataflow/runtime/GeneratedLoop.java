package dev.lockstep.dataflow.runtime;

import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.codegen.ConstantTable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An operator's generated code, compiled once the operator has seen enough rows to repay that, so that short queries and
 * idle views cost no compilation. Until then the operator interprets its expressions.
 *
 * @param <T> the generated class's supertype
 */
public final class GeneratedLoop<T> {
    static final int COMPILE_THRESHOLD_ROWS = Integer.getInteger("lockstep.compileThresholdRows", 1024);

    private final OperatorContext context;
    private final Function<ConstantTable, @Nullable T> compiler;
    private long remainingRowCount;
    private @Nullable T loop;
    private long[] constants = new long[0];

    /** @param compiler returns null if the operator must keep interpreting */
    public GeneratedLoop(OperatorContext context, Function<ConstantTable, @Nullable T> compiler) {
        this.context = context;
        this.compiler = compiler;
        this.remainingRowCount = COMPILE_THRESHOLD_ROWS;
    }

    /** Returns the code for a chunk of {@code rowCount} rows, or null to interpret it. */
    public @Nullable T getLoop(int rowCount) {
        if (remainingRowCount > 0) {
            remainingRowCount -= rowCount;
            if (remainingRowCount <= 0) {
                compileLoop();
            }
        }
        return loop;
    }

    public long[] getConstants() {
        return constants;
    }

    private void compileLoop() {
        ValuePool pool = context.getShard().getPool();
        ConstantTable table = new ConstantTable();
        loop = compiler.apply(table);
        constants = table.retainWords(pool);
        context.addCleanup(() -> ConstantTable.releaseWords(constants, pool));
    }
}
