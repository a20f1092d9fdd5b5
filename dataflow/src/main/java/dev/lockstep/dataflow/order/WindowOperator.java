package dev.lockstep.dataflow.order;

import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.runtime.ColumnEvaluator;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.expression.Expression;
import dev.lockstep.plan.logical.WindowCall;
import dev.lockstep.plan.physical.Operator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Window functions. A stored row is the input row followed by the calls' arguments and frame bounds, and a partition's summary also
 * has the results that were emitted. Each change affects a range of the sorted rows, which depends on the functions and their frames;
 * dOut = the removed rows' retractions, and an update for each row of those ranges whose results differ from the emitted ones. If the
 * input has no duplicates, no row is emitted twice at a timestamp.
 */
public final class WindowOperator extends DeferringPartitionOperator<SortedPartition> {
    private final int inputCount;
    private final ColumnEvaluator storedColumns;
    private final RowOrdering ordering;
    private final List<WindowColumn> functions;
    private final int[] orderingColumns;

    private final long[] oldOutput;
    private final long[] newOutput;

    /** The summaries that retain handles, cached or in use. */
    private final Set<SortedPartition> summaries = Sets.newIdentityHashSet();

    /** The rows of which only results change. They bypass consolidation, because there can be millions. */
    private Batch updates = new Batch(0);

    /** The affected rows from {@code from} up to {@code to}. */
    private record Range(int from, int to) {}

    private WindowOperator(OperatorContext context, Operator.Window window, List<Expression> columns) {
        super(
                context,
                context.getInputShape(0).withValueCount(columns.size()),
                Ints.toArray(window.partitionColumns()));
        inputCount = context.getInput(0).valueTypes().size();
        storedColumns = new ColumnEvaluator(columns, context);
        List<RowOrdering.Key> keys =
                window.ordering().stream().map(RowOrdering.Key::of).toList();
        ordering = new RowOrdering(keys, columns.stream().map(Expression::type).toList(), pool);
        functions = IntStream.range(0, window.calls().size())
                .mapToObj(index -> new WindowColumn(window.calls().get(index), index, columns, pool))
                .toList();
        oldOutput = new long[inputCount + functions.size()];
        newOutput = oldOutput.clone();
        context.addCleanup(() -> List.copyOf(summaries).forEach(this::releaseSummary));
        orderingColumns = Ints.concat(
                ordering.getSortColumns(),
                functions.stream().flatMapToInt(WindowColumn::listBoundColumns).toArray());
    }

    public static WindowOperator create(OperatorContext context, Operator.Window window) {
        Set<Expression> columns = new LinkedHashSet<>();
        for (DataType type : context.getInput(0).valueTypes()) {
            columns.add(new Expression.ColumnReference(columns.size(), type));
        }
        for (WindowCall call : window.calls()) {
            call.mapExpressions(expression -> {
                columns.add(expression);
                return expression;
            });
        }
        return new WindowOperator(context, window, List.copyOf(columns));
    }

    @Override
    protected void accept(int inputIndex, Batch rows) {
        Batch stored = new Batch(storedColumns.evaluate(rows), rows.getWeights(), rows.getRowCount());
        addInput(context.removeErrorRows(stored, orderingColumns));
    }

    @Override
    SortedPartition createSummary(Partition partition) {
        SortedPartition rows = new SortedPartition(ordering, functions.size(), partition.listRows(ordering), pool);
        summaries.add(rows);
        refreshResults(rows, 0, Math.min(rows.getSize(), getLimit(partition)), false);
        return rows;
    }

    @Override
    void releaseSummary(SortedPartition rows) {
        summaries.remove(rows);
        rows.release();
    }

    @Override
    long estimateSummaryBytes(long rowCount) {
        return super.estimateSummaryBytes(rowCount) + rowCount * functions.size() * Long.BYTES;
    }

    @Override
    void collectOutput(Runnable producer) {
        updates = scratch.allocateBatch(newOutput.length);
        super.collectOutput(producer);
        emit(updates);
    }

    @Override
    void updateSummary(Partition partition, SortedPartition rows) {
        List<SortedPartition.Change> changes = rows.sortChanges(partition);
        int oldSize = rows.getSize();
        int[] indexes = rows.applyChanges(changes, this::retractRemovedRow);
        int limit = Math.min(rows.getSize(), getLimit(partition));
        int insertedCount = (int) changes.stream()
                .mapToLong(change -> Math.max(0, change.weight()))
                .sum();
        // Removals move deferred rows down to this index at most.
        int emittedEnd = Math.clamp(getLimit(partition) - (oldSize + (long) insertedCount - rows.getSize()), 0, limit);
        List<Range> ranges = insertedCount > oldSize
                ? List.of(new Range(0, emittedEnd))
                : findAffectedRanges(rows, changes, indexes, emittedEnd);
        for (int index = 0; index < ranges.size(); index++) {
            refreshUntilStable(
                    rows,
                    ranges.get(index),
                    index + 1 < ranges.size() ? ranges.get(index + 1).from() : emittedEnd);
        }
        refreshResults(rows, emittedEnd, limit, true);
        retractResults(rows, limit, Math.min(rows.getSize(), limit + insertedCount));
    }

    /** Retracts the output of the rows that insertions have moved beyond the limit. */
    private void retractResults(SortedPartition rows, int from, int to) {
        for (int row = from; row < to; row++) {
            if (readOldOutput(rows, row)) {
                addOutput(oldOutput, -1);
                for (int function = 0; function < functions.size(); function++) {
                    rows.setResult(row, function, SortedPartition.NO_RESULT);
                }
            }
        }
    }

    @Override
    int beginDeferral(Partition partition, SortedPartition rows) {
        return rows.getSize();
    }

    @Override
    int countRows(Partition partition, SortedPartition rows) {
        return rows.getSize();
    }

    @Override
    void addDeferredOutput(Partition partition, SortedPartition rows, int from, int to) {
        refreshResults(rows, from, to, true);
    }

    /** Returns disjoint, ascending ranges below {@code limit}, for the changes that were applied at {@code indexes}. */
    private List<Range> findAffectedRanges(
            SortedPartition rows, List<SortedPartition.Change> changes, int[] indexes, int limit) {
        List<Range> ranges = new ArrayList<>();
        for (int position = 0; position < indexes.length; position++) {
            int index = indexes[position];
            int endIndex = index + (int) Math.max(0, changes.get(position).weight());
            int from = index;
            int to = endIndex;
            for (WindowColumn function : functions) {
                from = Math.min(from, function.findFirstAffected(rows, index));
                to = Math.max(to, function.findAffectedEnd(rows, index, endIndex));
            }
            if (!ranges.isEmpty() && from <= ranges.getLast().to()) {
                Range last = ranges.removeLast();
                from = last.from();
                to = Math.max(to, last.to());
            }
            ranges.add(new Range(Math.min(from, limit), Math.min(to, limit)));
            if (to >= limit) {
                break;
            }
        }
        return ranges;
    }

    /** Refreshes {@code range}, and then ever more rows up to {@code end} while cumulative results still change. */
    private void refreshUntilStable(SortedPartition rows, Range range, int end) {
        int from = range.from();
        for (int to = range.to();
                !refreshResults(rows, from, to, true);
                to = Math.min(end, to + 2 * (to - range.from()))) {
            from = to;
        }
    }

    /** Recomputes the results of some rows, and returns whether the last one's cumulative results are as they were. */
    private boolean refreshResults(SortedPartition rows, int from, int to, boolean emitsNewRows) {
        if (from >= to) {
            return true;
        }
        IntToLongFunction[] evaluators = new IntToLongFunction[functions.size()];
        Arrays.setAll(evaluators, function -> functions.get(function).createEvaluator(rows, from, to));
        for (int row = from; row < to; row++) {
            scratch.chargeRows(1);
            boolean wasEmitted = readOldOutput(rows, row);
            System.arraycopy(oldOutput, 0, newOutput, 0, inputCount);
            long differences = 0;
            for (int function = 0; function < evaluators.length; function++) {
                long result = evaluators[function].applyAsLong(row);
                differences |= result ^ oldOutput[inputCount + function];
                newOutput[inputCount + function] = result;
                rows.setResult(row, function, result);
            }
            if (differences != 0 && wasEmitted) {
                emitRow(updates, oldOutput, -1);
                emitRow(updates, newOutput, 1);
            } else if (!wasEmitted && emitsNewRows) {
                addOutput(newOutput, 1);
            }
        }
        for (int function = 0; function < evaluators.length; function++) {
            long result = newOutput[inputCount + function];
            if (functions.get(function).isCumulative()
                    && (result != oldOutput[inputCount + function] || Words.isError(result))) {
                return false;
            }
        }
        return true;
    }

    /** Sets {@link #oldOutput} to a row's input columns and results, and returns whether it has been emitted. */
    private boolean readOldOutput(SortedPartition rows, int row) {
        for (int column = 0; column < oldOutput.length; column++) {
            oldOutput[column] =
                    column < inputCount ? rows.getWord(row, column) : rows.getResult(row, column - inputCount);
        }
        return oldOutput[inputCount] != SortedPartition.NO_RESULT;
    }

    private void retractRemovedRow(long[] words) {
        System.arraycopy(words, 0, oldOutput, 0, inputCount);
        System.arraycopy(words, ordering.getWidth(), oldOutput, inputCount, functions.size());
        if (oldOutput[inputCount] != SortedPartition.NO_RESULT) {
            addOutput(oldOutput, -1);
        }
    }
}
