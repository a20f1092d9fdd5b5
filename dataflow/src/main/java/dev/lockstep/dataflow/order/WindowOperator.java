package dev.lockstep.dataflow.order;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.dataflow.runtime.ColumnEvaluator;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.expression.Expression;
import dev.lockstep.plan.logical.WindowCall;
import dev.lockstep.plan.physical.Operator;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntToLongFunction;

/**
 * Window functions. Each change of a partition affects a range of its sorted rows, which depends on the functions and
 * their frames; dOut = the results of those ranges after the change - their results before it. A stored row is the input
 * row followed by the calls' arguments and frame bounds.
 */
public final class WindowOperator extends DeferringPartitionOperator<SortedPartition> {
    private final int inputCount;
    private final ColumnEvaluator storedColumns;
    private final RowOrdering ordering;
    private final List<WindowColumn> functions;
    private final int[] orderingColumns;

    /** The affected rows from {@code from} up to {@code to}, whose number changes by {@code growth}. */
    private record Range(int from, int to, int growth) {}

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
        functions = window.calls().stream()
                .map(call -> new WindowColumn(call, columns, pool))
                .toList();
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
        return new SortedPartition(ordering, partition.listRows(ordering));
    }

    @Override
    long estimateExtraBytes(Partition partition, SortedPartition rows) {
        return rows.estimateDuplicateBytes(partition);
    }

    @Override
    void updateSummary(Partition partition, SortedPartition rows) {
        List<SortedPartition.Change> changes = rows.sortChanges(partition);
        int limit = getLimit(partition);
        List<Range> ranges = limit == 0 ? List.of() : findAffectedRanges(rows, changes);
        if (limit != UNLIMITED) {
            addShiftedResults(rows, ranges, limit);
        }
        for (Range range : ranges) {
            addResults(rows, range.from(), Math.min(range.to(), limit), -1);
        }
        rows.applyChanges(partition, changes);
        int shift = 0;
        for (Range range : ranges) {
            addResults(rows, range.from() + shift, Math.min(range.to() + shift + range.growth(), limit), 1);
            shift += range.growth();
        }
    }

    /** Retracts the unaffected rows that the changes move beyond {@code limit}, and inserts those that move below it. */
    private void addShiftedResults(SortedPartition rows, List<Range> ranges, int limit) {
        int shift = 0;
        for (int index = 0; index < ranges.size(); index++) {
            shift += ranges.get(index).growth();
            int from = ranges.get(index).to();
            int to = index + 1 < ranges.size() ? ranges.get(index + 1).from() : rows.getSize();
            addResults(rows, Math.max(from, limit - shift), Math.min(to, limit), -1);
            addResults(rows, Math.max(from, limit), Math.min(to, limit - shift), 1);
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
        addResults(rows, from, to, 1);
    }

    private List<Range> findAffectedRanges(SortedPartition rows, List<SortedPartition.Change> changes) {
        List<Range> ranges = new ArrayList<>();
        for (SortedPartition.Change change : changes) {
            int growth = Math.toIntExact(change.weight());
            // Copies are interchangeable, so changing the last ones leaves the results of the others as they are.
            int endIndex = rows.findRowEnd(change.row());
            int index = endIndex - Math.max(0, -growth);
            int from = index;
            int to = endIndex;
            for (WindowColumn function : functions) {
                from = Math.min(from, function.findFirstAffected(rows, index));
                to = Math.max(to, function.findAffectedEnd(rows, change.row(), index, endIndex));
            }
            if (!ranges.isEmpty() && from <= ranges.getLast().to()) {
                Range last = ranges.removeLast();
                ranges.add(new Range(last.from(), Math.max(to, last.to()), Math.addExact(last.growth(), growth)));
            } else {
                ranges.add(new Range(from, to, growth));
            }
        }
        return ranges;
    }

    private void addResults(SortedPartition rows, int from, int to, long weight) {
        if (from >= to) {
            return;
        }
        List<IntToLongFunction> evaluators = functions.stream()
                .map(function -> function.createEvaluator(rows, from))
                .toList();
        long[] words = new long[inputCount + functions.size()];
        for (int row = from; row < to; row++) {
            System.arraycopy(rows.getRow(row), 0, words, 0, inputCount);
            for (int index = 0; index < evaluators.size(); index++) {
                words[inputCount + index] = evaluators.get(index).applyAsLong(row);
            }
            addOutput(words, weight);
        }
    }
}
