package dev.lockstep.dataflow.order;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.ColumnEvaluator;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.expression.Expression;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.AggregateFunction;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.plan.physical.Operator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * STRING_AGG by group, with any MIN and MAX beside it: dOut = new row - old row for each changed group. A stored row is the
 * keys followed by the calls' distinct arguments and sort keys. A changed group is read as a whole, which is also the size
 * of its result.
 */
public final class OrderedAggregateOperator extends DeferringPartitionOperator<OrderedAggregateOperator.Group> {
    /** A smaller group is sorted again at each change. */
    private static final int MIN_SORTED_ROWS = 4096;

    private final int keyCount;
    private final ColumnEvaluator storedColumns;
    private final List<Call> calls = new ArrayList<>();

    /** A call whose arguments are the stored columns {@code arguments}. */
    private record Call(boolean isConcatenation, List<Integer> arguments, RowOrdering ordering) {}

    /** During a timestamp, a group's previous output row; and for a large group, its rows in the order of each call. */
    static final class Group {
        private List<SortedPartition> sortedRows = List.of();
        private long @Nullable [] oldRow;
    }

    private OrderedAggregateOperator(
            OperatorContext context, Operator.OrderedAggregate aggregate, List<Expression> columns) {
        super(
                context,
                context.getInputShape(0).withValueCount(columns.size()).withoutUniqueKey(),
                Batches.listRange(0, aggregate.keyCount()));
        keyCount = aggregate.keyCount();
        storedColumns = new ColumnEvaluator(columns, context);
        for (AggregateCall call : aggregate.calls()) {
            calls.add(bindCall(call, columns));
        }
    }

    /** Returns the operator for any ordered aggregate; one without STRING_AGG has a faster one. */
    public static StreamOperator create(OperatorContext context, Operator.OrderedAggregate aggregate) {
        return aggregate.calls().stream().anyMatch(call -> call.function() == AggregateFunction.STRING_AGG)
                ? new OrderedAggregateOperator(context, aggregate, listStoredColumns(context, aggregate))
                : new ExtremumOperator(context, aggregate);
    }

    static List<Expression> listStoredColumns(OperatorContext context, Operator.OrderedAggregate aggregate) {
        Set<Expression> columns = new LinkedHashSet<>();
        for (int column = 0; column < aggregate.keyCount(); column++) {
            columns.add(new Expression.ColumnReference(
                    column, context.getInput(0).valueTypes().get(column)));
        }
        for (AggregateCall call : aggregate.calls()) {
            columns.addAll(call.arguments());
            call.ordering().forEach(key -> columns.add(key.expression()));
        }
        return List.copyOf(columns);
    }

    private Call bindCall(AggregateCall call, List<Expression> columns) {
        List<RowOrdering.Key> keys = new ArrayList<>();
        for (SortKey key : call.ordering()) {
            Expression expression = key.expression();
            keys.add(RowOrdering.Key.of(
                    columns.indexOf(expression), expression.type(), key.descending(), key.nullsFirst()));
        }
        for (Expression argument : call.arguments()) {
            boolean isDescending = call.function() == AggregateFunction.MAX;
            keys.add(RowOrdering.Key.of(columns.indexOf(argument), argument.type(), isDescending, false));
        }
        return new Call(
                call.function() == AggregateFunction.STRING_AGG,
                call.arguments().stream().map(columns::indexOf).toList(),
                new RowOrdering(keys, columns.stream().map(Expression::type).toList(), pool));
    }

    @Override
    protected void accept(int inputIndex, Batch rows) {
        addInput(new Batch(storedColumns.evaluate(rows), rows.getWeights(), rows.getRowCount()));
    }

    @Override
    long estimateSummaryBytes(long rowCount) {
        return super.estimateSummaryBytes(rowCount < MIN_SORTED_ROWS ? 0 : rowCount * calls.size());
    }

    @Override
    long estimateExtraBytes(Partition partition, Group group) {
        return group.sortedRows.isEmpty()
                ? 0
                : calls.size() * group.sortedRows.getFirst().estimateDuplicateBytes(partition);
    }

    @Override
    Group createSummary(Partition partition) {
        return new Group();
    }

    @Override
    void prepareSummary(Partition partition, Group group) {
        if (group.sortedRows.isEmpty() && partition.getSize() >= MIN_SORTED_ROWS) {
            group.sortedRows =
                    calls.stream().map(call -> sortRows(call, partition)).toList();
        }
        super.prepareSummary(partition, group);
        group.oldRow = getLimit(partition) == UNLIMITED ? computeRow(partition, group) : null;
    }

    @Override
    void updateSummary(Partition partition, Group group) {
        group.sortedRows.forEach(rows -> rows.applyChanges(partition, rows.sortChanges(partition)));
        if (getLimit(partition) == UNLIMITED) {
            addRow(group.oldRow, -1);
            addRow(computeRow(partition, group), 1);
        }
    }

    /** The only output row needs all rows, so a deferred group has none. */
    @Override
    int beginDeferral(Partition partition, Group group) {
        addRow(computeRow(partition, group), -1);
        return 0;
    }

    @Override
    int countRows(Partition partition, Group group) {
        return partition.getSize();
    }

    @Override
    void addDeferredOutput(Partition partition, Group group, int from, int to) {
        if (to == partition.getSize()) {
            addRow(computeRow(partition, group), 1);
        }
    }

    private void addRow(long @Nullable [] row, long weight) {
        if (row != null) {
            addOutput(row, weight);
        }
    }

    private static SortedPartition sortRows(Call call, Partition partition) {
        return new SortedPartition(call.ordering(), partition.listRows(call.ordering()));
    }

    private long @Nullable [] computeRow(Partition partition, Group group) {
        if (partition.getSize() == 0) {
            return null;
        }
        long[] words = Arrays.copyOf(partition.getKey().words(), keyCount + calls.size());
        for (int index = 0; index < calls.size(); index++) {
            Call call = calls.get(index);
            SortedPartition rows = group.sortedRows.isEmpty() ? sortRows(call, partition) : group.sortedRows.get(index);
            words[keyCount + index] = call.isConcatenation()
                    ? concatenate(call, rows)
                    : rows.getRow(0)[call.arguments().getFirst()];
        }
        return words;
    }

    private long concatenate(Call call, SortedPartition rows) {
        TextConcatenation text = new TextConcatenation(pool);
        int[] sortColumns = call.ordering().getSortColumns();
        for (int index = 0; index < rows.getSize(); index++) {
            long[] row = rows.getRow(index);
            for (int column : sortColumns) {
                if (Words.isError(row[column])) {
                    return row[column];
                }
            }
            text.append(row[call.arguments().getFirst()], row[call.arguments().getLast()]);
        }
        return text.toWord();
    }
}
