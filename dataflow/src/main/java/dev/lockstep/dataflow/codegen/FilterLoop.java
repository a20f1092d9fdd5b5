package dev.lockstep.dataflow.codegen;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.codegen.ClassCompiler;
import dev.lockstep.expression.codegen.ConstantTable;
import dev.lockstep.expression.codegen.ExpressionEmitter;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A predicate in a generated loop that selects rows without branching on the result. */
public abstract class FilterLoop {
    private static final String TEMPLATE = """
            public int selectRows(Batch input, int[] selection, long[] constants, ValuePool pool) {
                $declarations
                int count = 0;
                int rowCount = input.getRowCount();
                for (int row = 0; row < rowCount; row++) {
                    $evaluation
                    if (Words.isError(result)) return -1;
                    selection[count] = row;
                    count += (int) result & 1;
                }
                return count;
            }
            """;

    /** Returns the loop, or null if the predicate is too large for one method. */
    public static @Nullable FilterLoop compile(Expression predicate, ConstantTable constants) {
        if (!ExpressionEmitter.fitsInMethod(List.of(predicate))) {
            return null;
        }
        StringBuilder evaluation = new StringBuilder();
        String result = new ExpressionEmitter(evaluation, column -> "in" + column + "[row]", constants)
                .emitExpression(predicate);
        String declarations = Expressions.getReferencedColumns(predicate).stream()
                .mapToObj("long[] in%1$s = input.getColumn(%1$s);"::formatted)
                .collect(Collectors.joining());
        String source = TEMPLATE.replace("$declarations", declarations)
                .replace("$evaluation", evaluation + "long result = " + result + ";");
        return ClassCompiler.createInstance(FilterLoop.class, SourceTemplates.qualifyNames(source));
    }

    /** Lists the rows for which the predicate is true and returns their number, or -1 if it is an error for any row. */
    public abstract int selectRows(Batch input, int[] selection, long[] constants, ValuePool pool);
}
