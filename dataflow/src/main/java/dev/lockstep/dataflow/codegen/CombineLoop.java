package dev.lockstep.dataflow.codegen;

import static dev.lockstep.dataflow.codegen.SourceTemplates.repeat;

import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.codegen.ClassCompiler;
import dev.lockstep.expression.codegen.ConstantTable;
import dev.lockstep.expression.codegen.ExpressionEmitter;
import dev.lockstep.expression.codegen.JavaSource;
import dev.lockstep.expression.value.Measures;
import dev.lockstep.plan.physical.Measure;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A combine's expressions and its merging of adjacent rows in one generated loop, with the open row in local variables. */
public abstract class CombineLoop {
    private static final String TEMPLATE = """
            public void combineRows(Batch input, Batch output, long[] constants, ValuePool pool) {
                long[] weights = input.getWeights();
                long[] outputWeights = output.getWeights();
                $declarations
                long openWeight = 0L;
                int count = 0;
                int rowCount = input.getRowCount();
                for (int row = 0; row < rowCount; row++) {
                    long weight = weights[row];
                    $evaluation
                    if ((0L $compareKeys) == 0L) {
                        $addMeasures
                        openWeight = Math.addExact(openWeight, weight);
                    } else {
                        $closeRow
                        $openRow
                        openWeight = weight;
                    }
                }
                $closeRow
                output.setRowCount(count);
            }
            """;

    /** Writes the open row, and keeps it unless its weight and measures are 0, as they are before the first row. */
    private static final String CLOSE_ROW = """
            {
                $writeColumns
                outputWeights[count] = openWeight;
                long bits = openWeight $orMeasures;
                count += (int) ((bits | -bits) >>> 63);
            }
            """;

    /** Returns the loop, or null if the expressions are too large for one method. */
    public static @Nullable CombineLoop compile(
            Operator.Combine combine, List<Expression> expressions, PhysicalNode input, ConstantTable constants) {
        int keyCount = combine.keys().size();
        int width = keyCount + combine.measures().size();
        int inputWidth = input.valueTypes().size() + input.measureTypes().size();
        if (!ExpressionEmitter.fitsInMethod(expressions) || width + inputWidth > SourceTemplates.MAX_COLUMN_COUNT) {
            return null;
        }
        String declarations = repeat("long[] in# = input.getColumn(#);", 0, inputWidth)
                + repeat("long[] out# = output.getColumn(#); long open# = 0L;", 0, width);
        String source = TEMPLATE.replace("$closeRow", CLOSE_ROW)
                .replace("$declarations", declarations)
                .replace("$compareKeys", repeat(" | (open# ^ word#)", 0, keyCount))
                .replace("$addMeasures", repeat("open# = Measures.add(open#, word#, pool);", keyCount, width))
                .replace("$openRow", repeat("open# = word#;", 0, width))
                .replace("$writeColumns", repeat("out#[count] = open#;", 0, width))
                .replace("$orMeasures", repeat(" | open#", keyCount, width))
                .replace(
                        "$evaluation",
                        emitEvaluation(combine, input.valueTypes().size(), constants));
        return ClassCompiler.createInstance(CombineLoop.class, SourceTemplates.qualifyNames(source));
    }

    private static String emitEvaluation(Operator.Combine combine, int inputValueCount, ConstantTable constants) {
        StringBuilder source = new StringBuilder();
        ExpressionEmitter emitter = new ExpressionEmitter(source, column -> "in" + column + "[row]", constants);
        int column = 0;
        for (Expression key : combine.keys()) {
            String word = emitter.emitExpression(key);
            source.append("long word%s = %s;\n".formatted(column++, word));
        }
        for (Measure measure : combine.measures()) {
            String term = switch (measure.term()) {
                case Measure.Weight _ -> "weight";
                case Measure.InputMeasure(int index) -> "in" + (inputValueCount + index) + "[row]";
                case Measure.Value(Expression value) -> formatProduct(emitter.emitExpression(value), value.type());
            };
            if (!measure.condition().equals(Expressions.TRUE)) {
                term = "applyCondition(%s, %s, weight, pool)"
                        .formatted(term, emitter.emitExpression(measure.condition()));
            }
            source.append("long word%s = %s;\n".formatted(column++, term));
        }
        return source.toString();
    }

    private static String formatProduct(String word, DataType type) {
        return type.isFixedPoint()
                ? "multiplyFixedPoint(%s, weight, pool)".formatted(word)
                : "Measures.multiply(Measures.fromValue(%s, %s, pool), weight, pool)"
                        .formatted(word, JavaSource.formatConstant(type));
    }

    /** Returns {@code term} if {@code condition} is true, the measure of its error if it is one, and otherwise 0. */
    public static long applyCondition(long term, long condition, long weight, ValuePool pool) {
        return Words.isError(condition) ? multiplyFixedPoint(condition, weight, pool) : term & -(condition & 1);
    }

    public static long multiplyFixedPoint(long word, long weight, ValuePool pool) {
        boolean isUnitWeight = ((weight + 1) & ~2L) == 0;
        return isUnitWeight && Words.isInline(Math.min(word, -word))
                ? word * weight
                : Measures.multiply(Measures.fromFixedPoint(word, pool), weight, pool);
    }

    public abstract void combineRows(Batch input, Batch output, long[] constants, ValuePool pool);
}
