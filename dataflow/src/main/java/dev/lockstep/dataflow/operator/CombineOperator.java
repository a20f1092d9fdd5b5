package dev.lockstep.dataflow.operator;

import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.runtime.AccumulatingOperator;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.ColumnEvaluator;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.RowAccumulator;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.runtime.Sums;
import dev.lockstep.dataflow.runtime.UpdateBatch;
import dev.lockstep.dataflow.runtime.Updates;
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
public final class CombineOperator extends StreamOperator implements AccumulatingOperator {
    private static final int MIN_SAMPLE_ROWS = 64;
    private static final double MAX_DISTINCT_FRACTION = 0.75;

    /** An aggregate sums rows about as cheaply as this operator, whereas a join stores each one. */
    private static final double MAX_DISTINCT_FRACTION_BEFORE_AGGREGATE = 0.55;

    private static final int BYPASS_STEP_COUNT = 50;

    /** A larger timestamp is no longer like the sample, and the exchange would hold all rows of a fan-out on the heap. */
    private static final int MAX_BYPASSED_ROW_COUNT = 1 << 18;

    private final int keyCount;
    private final int[] keyColumns;
    private final int inputValueCount;
    private final List<Measure> measures;
    /** The keys, then each measure's condition and value. */
    private final ColumnEvaluator evaluator;

    private final RowAccumulator sums;

    private final BitSet readColumns = new BitSet();
    private final boolean mergesAdjacentRows;
    private boolean isHashed;
    private long summedRowCount;
    private long bypassedRowCount;
    private int bypassStepCount;

    /** Which rows are adjacent differs between replicas. Without {@code mergesAdjacentRows}, their unconsolidated outputs stay equal. */
    public CombineOperator(OperatorContext context, Operator.Combine combine, boolean mergesAdjacentRows) {
        super(context);
        this.mergesAdjacentRows = mergesAdjacentRows;
        keyCount = combine.keys().size();
        keyColumns = Batches.listRange(0, keyCount);
        inputValueCount = context.getInput(0).valueTypes().size();
        measures = combine.measures();
        List<Expression> expressions = new ArrayList<>(combine.keys());
        for (Measure measure : measures) {
            if (!measure.condition().equals(Expressions.TRUE)) {
                expressions.add(measure.condition());
            }
            switch (measure.term()) {
                case Measure.Weight _ -> {}
                case Measure.Value(Expression value) -> expressions.add(value);
                case Measure.InputMeasure(int index) -> readColumns.set(inputValueCount + index);
                case Measure.Product(int index, Expression factor) -> {
                    readColumns.set(inputValueCount + index);
                    expressions.add(factor);
                }
            }
        }
        expressions.forEach(expression -> readColumns.or(Expressions.getReferencedColumns(expression)));
        evaluator = new ColumnEvaluator(expressions, context);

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
    public RowAccumulator getAccumulator() {
        return sums;
    }

    @Override
    protected void accept(int inputIndex, Batch rows) {
        sumOrEmit(combineRows(rows));
    }

    /** An update that keeps its keys becomes one row of weight 0, with the differences of its measures. */
    @Override
    protected void acceptUpdates(int inputIndex, UpdateBatch updates) {
        UpdateBatch evaluated = evaluator.evaluate(updates).removeKeyChanges(keyColumns, scratch, this::passKeyChanges);
        if (measures.isEmpty() || evaluated.isEmpty()) {
            return;
        }
        int count = evaluated.count();
        Batch oldRows = computeMeasures(evaluated.oldColumns(), evaluated.getOldRows());
        long[][] columns =
                computeMeasures(evaluated.newColumns(), evaluated.getNewRows()).getColumns();
        for (int column = keyCount; column < columns.length; column++) {
            long[] differences = scratch.allocateColumn();
            Sums.addMeasures(oldRows.getColumn(column), columns[column], count, differences, pool);
            columns[column] = differences;
        }
        sumOrEmit(Sums.dropZeroRows(new Batch(columns, Sums.ZEROS, count), keyCount, scratch));
    }

    private void passKeyChanges(UpdateBatch evaluated) {
        if (!measures.isEmpty()) {
            sumOrEmit(computeMeasures(evaluated.oldColumns(), evaluated.getOldRows()));
            sumOrEmit(computeMeasures(evaluated.newColumns(), evaluated.getNewRows()));
        } else if (isSumming()) {
            evaluated.forEachChunk(scratch, this::sumOrEmit);
        } else {
            emitUpdates(evaluated);
        }
    }

    private boolean isSumming() {
        return isHashed && bypassStepCount == 0;
    }

    private void sumOrEmit(Batch combined) {
        if (isSumming()) {
            summedRowCount += combined.getRowCount();
            sums.addRows(combined);
        } else {
            bypassedRowCount += combined.getRowCount();
            bypassStepCount = bypassedRowCount > MAX_BYPASSED_ROW_COUNT ? 0 : bypassStepCount;
            emit(combined);
        }
    }

    @Override
    protected void flush() {
        bypassedRowCount = 0;
        if (sums.isEmpty()) {
            bypassStepCount = Math.max(0, bypassStepCount - 1);
            return;
        }
        sums.drain(this::emit);
        if (summedRowCount >= MIN_SAMPLE_ROWS
                && sums.getDrainedKeyCount() > getMaxDistinctFraction() * summedRowCount) {
            bypassStepCount = BYPASS_STEP_COUNT;
        }
        summedRowCount = 0;
    }

    private double getMaxDistinctFraction() {
        for (Edge exchange : getConsumers()) {
            for (Edge consumer : exchange.operator().getConsumers()) {
                if (!(consumer.operator() instanceof AggregateOperator)) {
                    return MAX_DISTINCT_FRACTION;
                }
            }
        }
        return MAX_DISTINCT_FRACTION_BEFORE_AGGREGATE;
    }

    private Batch combineRows(Batch rows) {
        Batch combined = evaluateRows(rows);
        if (mergesAdjacentRows && Updates.areOppositePairs(combined, keyCount)) {
            combined = mergeUpdates(combined);
        } else if (mergesAdjacentRows && Batches.containsRetraction(combined)) {
            combined = mergeAdjacentRows(combined);
        }
        return Sums.dropZeroRows(combined, keyCount, scratch);
    }

    /** Returns the keys and measures of each row of a chunk, without adding up any rows. */
    public Batch evaluateRows(Batch rows) {
        return computeMeasures(evaluator.evaluate(rows), rows);
    }

    /** @param rows supplies the weights and the input's measures */
    private Batch computeMeasures(long[][] evaluated, Batch rows) {
        long[][] columns = Arrays.copyOf(evaluated, keyCount + measures.size());
        int next = keyCount;
        for (int index = 0; index < measures.size(); index++) {
            Measure measure = measures.get(index);
            long[] conditions = measure.condition().equals(Expressions.TRUE) ? null : evaluated[next++];
            long[] terms = switch (measure.term()) {
                case Measure.Weight _ -> rows.getWeights();
                case Measure.InputMeasure(int input) -> rows.getColumn(inputValueCount + input);
                case Measure.Value(Expression value) -> multiplyValues(evaluated[next++], value.type(), rows);
                case Measure.Product product ->
                    multiplyMeasures(rows.getColumn(inputValueCount + product.index()), evaluated[next++], rows);
            };
            columns[keyCount + index] = conditions == null ? terms : applyConditions(terms, conditions, rows);
        }
        return new Batch(columns, rows.getWeights(), rows.getRowCount());
    }

    private long[] multiplyValues(long[] values, DataType type, Batch rows) {
        long[] terms = scratch.allocateColumn();
        Sums.multiplyValues(values, type, rows, terms, pool);
        return terms;
    }

    private long[] multiplyMeasures(long[] inputMeasures, long[] factors, Batch rows) {
        long[] terms = scratch.allocateColumn();
        Sums.multiplyMeasures(inputMeasures, factors, rows, terms, pool);
        return terms;
    }

    /** Returns each term if its condition is true, the measure of its error if it is one, and otherwise 0. */
    private long[] applyConditions(long[] terms, long[] conditions, Batch rows) {
        int count = rows.getRowCount();
        long[] selected = scratch.allocateColumn();
        for (int row = 0; row < count; row++) {
            selected[row] = terms[row] & -(conditions[row] & 1);
        }
        if (Words.containsError(conditions, count)) {
            for (int row = 0; row < count; row++) {
                if (Words.isError(conditions[row])) {
                    selected[row] = Measures.multiply(
                            Measures.fromFixedPoint(conditions[row], pool), rows.getWeight(row), pool);
                }
            }
        }
        return selected;
    }

    private Batch mergeUpdates(Batch rows) {
        int count = rows.getRowCount() / 2;
        long[][] columns = Arrays.copyOf(Updates.selectNewKeys(rows, keyCount, scratch), rows.getColumnCount());

        for (int column = keyCount; column < columns.length; column++) {
            columns[column] = scratch.allocateColumn();
            Sums.addPairs(rows.getColumn(column), count, columns[column], pool);
        }
        return new Batch(columns, scratch.allocateZeros(count), count);
    }

    private Batch mergeAdjacentRows(Batch rows) {
        int rowCount = rows.getRowCount();
        long[] differences = Updates.compareAdjacentRows(rows, keyCount, scratch);
        if (!Sums.containsZero(differences, rowCount)) {
            return rows;
        }
        int[] groups = scratch.allocateIndexes();
        int[] lastRows = scratch.allocateIndexes();
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            groups[row] = count;
            lastRows[count] = row;
            count += (int) ((differences[row] | -differences[row]) >>> (Long.SIZE - 1));
        }
        long[][] columns = new long[rows.getColumnCount()][];
        for (int column = 0; column < keyCount; column++) {
            columns[column] = scratch.gatherWords(rows.getColumn(column), lastRows, 0, count);
        }
        for (int column = keyCount; column < columns.length; column++) {
            columns[column] = scratch.allocateZeros(count);
            Sums.addMeasures(rows.getColumn(column), groups, rowCount, columns[column], pool);
        }
        long[] weights = scratch.allocateZeros(count);
        Sums.addWeights(rows.getWeights(), groups, rowCount, weights);
        return new Batch(columns, weights, count);
    }
}
