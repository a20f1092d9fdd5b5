package dev.lockstep.expression.codegen;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.Evaluator;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates {@link Kernel}s. */
public final class KernelCompiler {
    private static final System.Logger LOGGER = System.getLogger(KernelCompiler.class.getName());

    /** The generated class's interface. */
    public interface Loop {
        void run(Batch input, Batch output, Batch errors, long[] constants, ValuePool pool);
    }

    private KernelCompiler() {}

    /**
     * Returns a generated kernel, or an interpreted one if the expressions are too large for one method or the compiler fails.
     * Both give the same results, so replicas need not agree on the choice.
     */
    public static Kernel compile(Expression predicate, List<Expression> projections, ValuePool pool) {
        return compile(
                predicate,
                projections,
                pool,
                cause -> LOGGER.log(Level.WARNING, "Interpreting an expression that cannot be compiled", cause));
    }

    /** Passes a failure of the compiler to {@code failureHandler} before it falls back to the interpreter. */
    public static Kernel compile(
            Expression predicate, List<Expression> projections, ValuePool pool, Consumer<Throwable> failureHandler) {
        List<Expression> expressions = new ArrayList<>(projections);
        expressions.add(predicate);
        ConstantTable constants = new ConstantTable();
        String source = ExpressionEmitter.fitsInMethod(expressions)
                ? emitLoop(predicate, projections, declareColumns(expressions, projections.size()), constants)
                : null;
        Loop loop = source == null ? null : compileLoop(source, failureHandler);
        return loop == null
                ? interpret(predicate, projections, pool)
                : new GeneratedKernel(loop, constants.retainWords(pool), pool);
    }

    /** Returns a kernel with no compilation cost, for short inputs. */
    public static Kernel interpret(Expression predicate, List<Expression> projections, ValuePool pool) {
        Evaluator filter = Evaluator.create(predicate, pool);
        List<Evaluator> columns = projections.stream()
                .map(projection -> Evaluator.create(projection, pool))
                .toList();
        return (input, output, errors) -> {
            for (int rowIndex = 0; rowIndex < input.getRowCount(); rowIndex++) {
                long[] row = input.copyRow(rowIndex);
                long condition = filter.evaluate(row);
                if (condition == Words.TRUE) {
                    int outputIndex = output.addRow(input.getWeight(rowIndex));
                    for (int index = 0; index < columns.size(); index++) {
                        output.getColumn(index)[outputIndex] =
                                columns.get(index).evaluate(row);
                    }
                } else if (Words.isError(condition)) {
                    errors.appendRow(new long[] {condition}, input.getWeight(rowIndex));
                }
            }
        };
    }

    private static @Nullable Loop compileLoop(String source, Consumer<Throwable> failureHandler) {
        try {
            return ClassCompiler.createInstance(Loop.class, source);
        } catch (RuntimeException | LinkageError | StackOverflowError cause) {
            failureHandler.accept(cause);
            return null;
        }
    }

    private static String formatLoop(String declarations, String rowStatements) {
        return """
                public void run(dev.lockstep.core.Batch input, dev.lockstep.core.Batch output,
                        dev.lockstep.core.Batch errors, long[] constants, dev.lockstep.core.ValuePool pool) {
                    int rowCount = input.getRowCount();
                    int outputCount = output.getRowCount();
                    output.ensureCapacity(outputCount + rowCount);
                    long[] weights = input.getWeights();
                    long[] outputWeights = output.getWeights();
                    %s
                    for (int row = 0; row < rowCount; row++) {
                        %s
                        outputWeights[outputCount++] = weights[row];
                    }
                    output.setRowCount(outputCount);
                }
                """.formatted(declarations, rowStatements);
    }

    private static String declareColumns(List<Expression> expressions, int outputColumnCount) {
        BitSet inputColumns = new BitSet();
        expressions.forEach(expression -> inputColumns.or(Expressions.getReferencedColumns(expression)));
        return Stream.concat(
                        inputColumns.stream().mapToObj("long[] in%1$s = input.getColumn(%1$s);\n"::formatted),
                        IntStream.range(0, outputColumnCount)
                                .mapToObj("long[] out%1$s = output.getColumn(%1$s);\n"::formatted))
                .collect(Collectors.joining());
    }

    /** Returns null if the statements are too long for one method. */
    private static @Nullable String emitLoop(
            Expression predicate, List<Expression> projections, String declarations, ConstantTable constants) {
        StringBuilder source = new StringBuilder();
        ExpressionEmitter emitter = new ExpressionEmitter(source, index -> "in" + index + "[row]", constants);
        source.append("""
                long condition = %s;
                if (condition != 1L) {
                    if (dev.lockstep.core.Words.isError(condition)) errors.appendRow(new long[] {condition}, weights[row]);
                    continue;
                }
                """.formatted(emitter.emitExpression(predicate)));
        for (int index = 0; index < projections.size(); index++) {
            source.append(
                    "out%s[outputCount] = %s;\n".formatted(index, emitter.emitExpression(projections.get(index))));
        }
        return emitter.isTooLong() ? null : formatLoop(declarations + emitter.declareCaches(), source.toString());
    }

    private record GeneratedKernel(Loop loop, long[] constants, ValuePool pool) implements Kernel {
        @Override
        public void apply(Batch input, Batch output, Batch errors) {
            loop.run(input, output, errors, constants, pool);
        }

        @Override
        public void close() {
            ConstantTable.releaseWords(constants, pool);
        }
    }
}
