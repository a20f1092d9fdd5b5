package dev.lockstep.expression.codegen;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.Evaluator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Creates {@link Kernel}s. */
public final class KernelCompiler {
    /** The generated class's interface. */
    public interface Loop {
        void run(Batch input, Batch output, Batch errors, long[] constants, ValuePool pool);
    }

    private KernelCompiler() {}

    /** Returns a generated kernel, or an interpreted one if the expressions are too large for one method. */
    public static Kernel compile(Expression predicate, List<Expression> projections, ValuePool pool) {
        List<Expression> expressions = new ArrayList<>(projections);
        expressions.add(predicate);
        if (!ExpressionEmitter.fitsInMethod(expressions)) {
            return interpret(predicate, projections, pool);
        }
        ConstantTable constants = new ConstantTable();
        StringBuilder row = new StringBuilder();
        ExpressionEmitter emitter = new ExpressionEmitter(row, index -> "in" + index + "[row]", constants);
        emitRow(predicate, projections, emitter, row);
        String source =
                formatLoop(declareColumns(expressions, projections.size()) + emitter.declareCaches(), row.toString());
        return new GeneratedKernel(ClassCompiler.createInstance(Loop.class, source), constants.retainWords(pool), pool);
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

    private static void emitRow(
            Expression predicate, List<Expression> projections, ExpressionEmitter emitter, StringBuilder source) {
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
