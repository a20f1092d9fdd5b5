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
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * STRING_AGG, modes and percentiles by group, with any MIN and MAX beside them: dOut = new row - old row for each changed group. A stored row is the
 * keys followed by the calls' distinct arguments and sort keys. STRING_AGG reads a changed group as a whole, which is also the size
 * of its result. A percentile is a lookup in the group's sorted rows, and a mode visits their distinct values.
 */
public final class OrderedAggregateOperator extends DeferringPartitionOperator<OrderedAggregateOperator.Group> {
    /** A smaller group is sorted again at each change. */
    private static final int MIN_SORTED_ROWS = 32;

    /** Likewise for STRING_AGG, which reads the group anyway. */
    private static final int MIN_SORTED_ROWS_OF_CONCATENATION = 4096;

    private final int minSortedRowCount;

    private final int keyCount;
    private final ColumnEvaluator storedColumns;
    private final List<Call> calls = new ArrayList<>();

    /** The distinct orderings of the calls. */
    private final List<RowOrdering> orderings = new ArrayList<>();

    /** A call whose arguments are the stored columns {@code arguments}. */
    private record Call(AggregateFunction function, List<Integer> arguments, int orderingIndex) {}

    /** During a timestamp, a group's previous output row; and for a large group, its rows in each ordering. */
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
        Map<List<SortKey>, Integer> orderingIndexes = new LinkedHashMap<>();
        for (AggregateCall call : aggregate.calls()) {
            int orderingIndex = orderingIndexes.computeIfAbsent(listSortKeys(call), _ -> orderingIndexes.size());
            calls.add(new Call(
                    call.function(),
                    call.arguments().stream().map(columns::indexOf).toList(),
                    orderingIndex));
        }
        orderingIndexes.keySet().forEach(keys -> orderings.add(bindOrdering(keys, columns)));
        minSortedRowCount = calls.stream().anyMatch(call -> call.function() == AggregateFunction.STRING_AGG)
                ? MIN_SORTED_ROWS_OF_CONCATENATION
                : MIN_SORTED_ROWS;
    }

    /** Returns the operator for any ordered aggregate; one with only MIN and MAX has a faster one. */
    public static StreamOperator create(OperatorContext context, Operator.OrderedAggregate aggregate) {
        return aggregate.calls().stream().anyMatch(call -> !call.function().isExtremum())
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

    private static List<SortKey> listSortKeys(AggregateCall call) {
        List<SortKey> keys = new ArrayList<>(call.ordering());
        if (call.function().isExtremum() || call.function() == AggregateFunction.STRING_AGG) {
            call.arguments()
                    .forEach(argument ->
                            keys.add(new SortKey(argument, call.function() == AggregateFunction.MAX, false)));
        }
        return keys;
    }

    private RowOrdering bindOrdering(List<SortKey> keys, List<Expression> columns) {
        return new RowOrdering(
                keys.stream()
                        .map(key -> RowOrdering.Key.of(
                                columns.indexOf(key.expression()),
                                key.expression().type(),
                                key.descending(),
                                key.nullsFirst()))
                        .toList(),
                columns.stream().map(Expression::type).toList(),
                pool);
    }

    @Override
    protected void accept(int inputIndex, Batch rows) {
        addInput(new Batch(storedColumns.evaluate(rows), rows.getWeights(), rows.getRowCount()));
    }

    @Override
    long estimateSummaryBytes(long rowCount) {
        return super.estimateSummaryBytes(rowCount < minSortedRowCount ? 0 : rowCount * orderings.size());
    }

    @Override
    long estimateExtraBytes(Partition partition, Group group) {
        return group.sortedRows.isEmpty()
                ? 0
                : orderings.size() * group.sortedRows.getFirst().estimateDuplicateBytes(partition);
    }

    @Override
    Group createSummary(Partition partition) {
        return new Group();
    }

    @Override
    void prepareSummary(Partition partition, Group group) {
        if (group.sortedRows.isEmpty() && partition.getSize() >= minSortedRowCount) {
            group.sortedRows = sortRows(partition);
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

    private List<SortedPartition> sortRows(Partition partition) {
        return orderings.stream()
                .map(ordering -> new SortedPartition(ordering, partition.listRows(ordering)))
                .toList();
    }

    private long @Nullable [] computeRow(Partition partition, Group group) {
        if (partition.getSize() == 0) {
            return null;
        }
        long[] words = Arrays.copyOf(partition.getKey().words(), keyCount + calls.size());
        List<SortedPartition> sortedRows = group.sortedRows.isEmpty() ? sortRows(partition) : group.sortedRows;
        for (int index = 0; index < calls.size(); index++) {
            Call call = calls.get(index);
            SortedPartition rows = sortedRows.get(call.orderingIndex());
            words[keyCount + index] = switch (call.function()) {
                case STRING_AGG -> concatenate(call, rows);
                case MIN, MAX -> rows.getRow(0)[call.arguments().getFirst()];
                default -> OrderStatistics.selectValue(call.function(), call.arguments(), rows);
            };
        }
        return words;
    }

    private long concatenate(Call call, SortedPartition rows) {
        TextConcatenation text = new TextConcatenation(pool);
        int[] sortColumns = rows.getOrdering().getSortColumns();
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
