package dev.lockstep.dataflow.join;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ObjectArrays;
import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.runtime.Arrangement;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.ColumnEvaluator;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.runtime.UpdateBatch;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.value.Measures;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.physical.Operator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What both joins share. A chunk of pairs has the left value columns, the right columns and then the left measures, and
 * each pair's weight and measures are multiplied by the right row's weight.
 */
abstract class JoinOperator extends StreamOperator {
    static final int LEFT_INPUT = 0;

    static final long[] NULLS =
            LongStream.generate(() -> Words.NULL).limit(Scratch.CHUNK_ROWS).toArray();

    protected final JoinKind kind;
    protected final int[] leftKeys;
    protected final int[] rightKeys;
    protected final int leftCount;
    protected final int rightCount;
    protected final int measureCount;
    private final @Nullable ColumnEvaluator residual;
    private final Operator.Join join;
    private final @Nullable ColumnEvaluator comparisons;

    /** Indexes into the columns of a chunk of pairs, followed by the comparisons. */
    private final int[] outputColumns;

    JoinOperator(OperatorContext context, Operator.Join join) {
        super(context);
        kind = join.kind();
        leftKeys = Ints.toArray(join.leftKeys());
        rightKeys = Ints.toArray(join.rightKeys());
        leftCount = context.getInput(0).valueTypes().size();
        rightCount = context.getInput(1).valueTypes().size();
        measureCount = context.getInput(0).measureTypes().size();
        residual = join.residual().equals(Expressions.TRUE)
                ? null
                : new ColumnEvaluator(List.of(Expressions.rejectNullConjuncts(join.residual())), context);
        int firstMeasure = leftCount + rightCount;
        outputColumns = Ints.concat(
                join.outputColumns().stream()
                        .mapToInt(column -> column < firstMeasure ? column : column + measureCount)
                        .toArray(),
                Batches.listRange(firstMeasure, firstMeasure + measureCount));
        this.join = join;
        comparisons = join.outputColumns().stream().allMatch(column -> column < firstMeasure)
                ? null
                : new ColumnEvaluator(join.comparisons(), context);
    }

    /** Returns a side that stores {@code rows}, sorted if the join has a predicate to search by. */
    final StoredSide createSide(Arrangement rows, boolean isLeft) {
        JoinPredicates predicates = new JoinPredicates(
                join.residual(), comparisons == null ? List.of() : join.comparisons(), leftCount, isLeft);
        return predicates.getStoredOperands().isEmpty()
                ? new IndexedSide(rows, scratch)
                : new SortedSide(context, rows, isLeft ? leftKeys : rightKeys, predicates, listVisibleColumns(!isLeft));
    }

    /** Returns the columns of one input that affect the output other than through predicates. */
    private int[] listVisibleColumns(boolean isLeft) {
        if (isLeft && (kind != JoinKind.INNER || measureCount > 0)) {
            // Each left row needs the count of all its matches, or has measures of its own.
            return Batches.listRange(0, leftCount);
        }
        IntStream visible = Arrays.stream(outputColumns)
                .map(column -> isLeft ? column : column - leftCount)
                .filter(column -> column >= 0 && column < (isLeft ? leftCount : rightCount));
        return Ints.concat(isLeft ? leftKeys : rightKeys, visible.toArray());
    }

    final boolean hasResidual() {
        return residual != null;
    }

    /** Returns whether the output has the results of comparisons. */
    final boolean emitsComparisons() {
        return comparisons != null;
    }

    /** Returns whether the output contains the matching pairs. */
    final boolean emitsPairs() {
        return kind.hasRightColumns();
    }

    /** Returns the pairs of left rows with the right columns at the same indexes, without copying. */
    final Batch createPairs(Batch left, long[][] rightColumns) {
        long[][] columns = Arrays.copyOf(left.getColumns(), leftCount + rightCount + measureCount);
        System.arraycopy(rightColumns, 0, columns, leftCount, rightCount);
        System.arraycopy(left.getColumns(), leftCount, columns, leftCount + rightCount, measureCount);
        return new Batch(columns, left.getWeights(), left.getRowCount());
    }

    /** Returns left rows paired with NULLs. */
    final Batch padRows(Batch left) {
        long[][] rightColumns = new long[rightCount][];
        Arrays.fill(rightColumns, NULLS);
        return createPairs(left, rightColumns);
    }

    /** Emits the left rows that have an error in a key, with that error in all right columns, and returns the others. */
    final Batch passErrorKeys(Batch left) {
        if (!Batches.containsError(left, leftKeys)) {
            return left;
        }
        long[] errors = scratch.allocateColumn();
        IntArrayList errorRows = new IntArrayList();
        Batch valid = Batches.removeErrorRows(left, leftKeys, scratch, (error, row) -> {
            errors[row] = error;
            errorRows.add(row);
        });
        long[][] rightColumns = new long[rightCount][];
        Arrays.fill(rightColumns, errors);
        emitPairs(createPairs(left, rightColumns), errorRows.elements(), errorRows.size());
        return valid;
    }

    /** Returns left rows whose weights and measures are multiplied by {@code factors}. */
    final Batch multiplyRows(Batch left, long[] factors) {
        int count = left.getRowCount();
        long[][] columns = left.getColumns().clone();
        long[] weights = scratch.allocateColumn();
        for (int row = 0; row < count; row++) {
            weights[row] = Math.multiplyExact(left.getWeight(row), factors[row]);
        }
        for (int column = leftCount; column < columns.length; column++) {
            long[] products = scratch.allocateColumn();
            for (int row = 0; row < count; row++) {
                products[row] = Measures.multiply(columns[column][row], factors[row], pool);
            }
            columns[column] = products;
        }
        return new Batch(columns, weights, count);
    }

    /**
     * Narrows {@code selection[0..count)} to the pairs that satisfy the residual, and returns their number. A pair
     * whose residual is an error matches in an inner join, and otherwise moves to the error collection.
     */
    final int selectMatches(Batch pairs, int[] selection, int count) {
        countRows(count);
        if (residual == null || count == 0) {
            return count;
        }
        long[] results = residual.evaluate(pairs)[0];
        if (!Words.containsError(results, pairs.getRowCount())) {
            return selectTrueRows(results, selection, count);
        }
        int matchCount = 0;
        for (int index = 0; index < count; index++) {
            int row = selection[index];
            if (results[row] == Words.TRUE || (kind == JoinKind.INNER && Words.isError(results[row]))) {
                selection[matchCount++] = row;
            } else if (Words.isError(results[row])) {
                context.addError(results[row], pairs.getWeight(row));
            }
        }
        return matchCount;
    }

    /** Narrows {@code selection[0..count)} to the rows whose condition, which is no error, is true, and returns their number. */
    static int selectTrueRows(long[] conditions, int[] selection, int count) {
        int trueCount = 0;
        for (int index = 0; index < count; index++) {
            int row = selection[index];
            selection[trueCount] = row;
            trueCount += (int) conditions[row] & 1;
        }
        return trueCount;
    }

    /** Visits the indexes of the pairs whose residual is true or an error. */
    final void forEachCandidate(Batch pairs, IntConsumer visitor) {
        countRows(pairs.getRowCount());
        long[] results = requireNonNull(residual).evaluate(pairs)[0];
        for (int row = 0; row < pairs.getRowCount(); row++) {
            if (results[row] == Words.TRUE || Words.isError(results[row])) {
                visitor.accept(row);
            }
        }
    }

    /** Emits the output columns of the pairs {@code selection[0..count)}. */
    final void emitPairs(Batch pairs, int[] selection, int count) {
        if (count > 0 && comparisons == null) {
            emit(scratch.selectRows(Batches.projectColumns(pairs, outputColumns), selection, count));
        } else if (count > 0 && comparisons != null) {
            Batch selected = scratch.selectRows(pairs, selection, count);
            long[][] columns = ObjectArrays.concat(selected.getColumns(), comparisons.evaluate(selected), long[].class);
            emit(Batches.projectColumns(new Batch(columns, selected.getWeights(), count), outputColumns));
        }
    }

    /** Like {@link #emitPairs}, for updates of pairs, unless the join {@link #emitsComparisons}. */
    final void emitPairUpdates(UpdateBatch pairs, int[] selection, int count) {
        emitUpdates(pairs.projectColumns(outputColumns).selectUpdates(selection, count, scratch));
    }

    /** Returns a scratch array whose first {@code count} elements are their own indexes. */
    final int[] selectAll(int count) {
        int[] selection = scratch.allocateIndexes();
        Scratch.listAllRows(selection, count);
        return selection;
    }
}
