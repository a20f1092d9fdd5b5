package dev.lockstep.dataflow.operator;

import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.dataflow.codegen.CombineLoop;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.ColumnEvaluator;
import dev.lockstep.dataflow.runtime.GeneratedLoop;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.RowAccumulator;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.value.Measures;
import dev.lockstep.plan.physical.Measure;
import dev.lockstep.plan.physical.Operator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Stateless partial aggregation: each row becomes its keys and measures, and adjacent rows with equal keys add up, so an
 * update that changes only summed columns becomes one row of weight 0. A hashed combine also adds up all rows of a
 * timestamp, unless its only consumer does that itself; it stops for a while whenever that removes few rows.
 */
public final class CombineOperator extends StreamOperator {
    private static final int MIN_SAMPLE_ROWS = 64;
    private static final double MAX_DISTINCT_FRACTION = 0.75;
    private static final int BYPASS_STEP_COUNT = 50;

    private final int keyCount;
    private final int inputValueCount;
    private final List<Measure> measures;
    /** The keys, then each measure's condition and value. */
    private final ColumnEvaluator evaluator;

    private final RowAccumulator sums;
    private final GeneratedLoop<CombineLoop> generated;
    /** Whether every output column is an input column and no measure is dropped, which could leave a row of zeros. */
    private final boolean isProjection;

    private final BitSet readColumns = new BitSet();
    private boolean isHashed;
    private long summedRowCount;
    private int bypassStepCount;

    public CombineOperator(OperatorContext context, Operator.Combine combine) {
        super(context);
        keyCount = combine.keys().size();
        inputValueCount = context.getInput(0).valueTypes().size();
        measures = combine.measures();
        List<Expression> expressions = new ArrayList<>(combine.keys());
        for (Measure measure : measures) {
            if (!measure.condition().equals(Expressions.TRUE)) {
                expressions.add(measure.condition());
            }
            if (measure.term() instanceof Measure.Value(Expression value)) {
                expressions.add(value);
            }
        }
        expressions.forEach(expression -> readColumns.or(Expressions.getReferencedColumns(expression)));
        for (Measure measure : measures) {
            if (measure.term() instanceof Measure.InputMeasure(int index)) {
                readColumns.set(inputValueCount + index);
            }
        }
        evaluator = new ColumnEvaluator(expressions, context);
        generated = new GeneratedLoop<>(
                context, constants -> CombineLoop.compile(combine, expressions, context.getInput(0), constants));
        isProjection = expressions.size() == keyCount
                && measures.size() >= context.getInput(0).measureTypes().size()
                && expressions.stream().allMatch(Expression.ColumnReference.class::isInstance);
        sums = context.createAccumulator(keyCount, measures.size());
    }

    @Override
    public boolean readsColumn(int column) {
        return readColumns.get(column);
    }

    /** Sets whether all of a timestamp's rows are summed before they are emitted. */
    public void setHashed(boolean isHashed) {
        this.isHashed = isHashed;
    }

    @Override
    protected void accept(int inputIndex, Batch rows) {
        Batch combined = combineRows(rows);
        if (isHashed && bypassStepCount == 0) {
            summedRowCount += combined.getRowCount();
            sums.addRows(combined);
        } else {
            emit(combined);
        }
    }

    @Override
    protected void flush() {
        if (sums.isEmpty()) {
            bypassStepCount = Math.max(0, bypassStepCount - 1);
            return;
        }
        sums.drain(this::emit);
        if (summedRowCount >= MIN_SAMPLE_ROWS && sums.getDrainedKeyCount() > MAX_DISTINCT_FRACTION * summedRowCount) {
            bypassStepCount = BYPASS_STEP_COUNT;
        }
        summedRowCount = 0;
    }

    private Batch combineRows(Batch rows) {
        // Without retractions there are no updates to merge.
        if (isProjection && !Batches.containsRetraction(rows)) {
            return evaluateRows(rows);
        }
        CombineLoop loop = generated.getLoop(rows.getRowCount());
        if (loop == null) {
            return mergeAdjacentRows(evaluateRows(rows));
        }
        Batch combined = scratch.allocateBatch(keyCount + measures.size());
        loop.combineRows(rows, combined, generated.getConstants(), pool);
        return combined;
    }

    /** Returns the keys and measures of each row of a chunk, without adding up any rows. */
    public Batch evaluateRows(Batch rows) {
        long[][] evaluated = evaluator.evaluate(rows);
        long[][] columns = Arrays.copyOf(evaluated, keyCount + measures.size());
        int next = keyCount;
        for (int index = 0; index < measures.size(); index++) {
            Measure measure = measures.get(index);
            long[] conditions = measure.condition().equals(Expressions.TRUE) ? null : evaluated[next++];
            long[] terms = switch (measure.term()) {
                case Measure.Weight _ -> rows.getWeights();
                case Measure.InputMeasure(int input) -> rows.getColumn(inputValueCount + input);
                case Measure.Value(Expression value) -> multiplyValues(evaluated[next++], value.type(), rows);
            };
            columns[keyCount + index] = conditions == null ? terms : applyConditions(terms, conditions, rows);
        }
        return new Batch(columns, rows.getWeights(), rows.getRowCount());
    }

    private long[] multiplyValues(long[] values, DataType type, Batch rows) {
        long[] terms = scratch.allocateColumn();
        for (int row = 0; row < rows.getRowCount(); row++) {
            terms[row] = Measures.multiply(Measures.fromValue(values[row], type, pool), rows.getWeight(row), pool);
        }
        return terms;
    }

    private long[] applyConditions(long[] terms, long[] conditions, Batch rows) {
        long[] selected = scratch.allocateColumn();
        for (int row = 0; row < rows.getRowCount(); row++) {
            selected[row] = CombineLoop.applyCondition(terms[row], conditions[row], rows.getWeight(row), pool);
        }
        return selected;
    }

    private Batch mergeAdjacentRows(Batch rows) {
        Batch merged = scratch.allocateBatch(rows.getColumnCount());
        long[][] source = rows.getColumns();
        long[][] target = merged.getColumns();
        long[] weights = merged.getWeights();
        int count = 0;
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (count == 0 || !hasKey(target, count - 1, source, row)) {
                for (int column = 0; column < source.length; column++) {
                    target[column][count] = column < keyCount ? source[column][row] : 0;
                }
                weights[count++] = 0;
            }
            weights[count - 1] = Math.addExact(weights[count - 1], rows.getWeight(row));
            long bits = weights[count - 1];
            for (int column = keyCount; column < source.length; column++) {
                target[column][count - 1] = Measures.add(target[column][count - 1], source[column][row], pool);
                bits |= target[column][count - 1];
            }
            count -= bits == 0 ? 1 : 0;
        }
        merged.setRowCount(count);
        return merged;
    }

    private boolean hasKey(long[][] left, int leftRow, long[][] right, int rightRow) {
        for (int column = 0; column < keyCount; column++) {
            if (left[column][leftRow] != right[column][rightRow]) {
                return false;
            }
        }
        return true;
    }
}
