package dev.lockstep.sql.query;

import com.google.common.collect.Sets;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.AggregateFunction;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.Aggregate;
import dev.lockstep.plan.logical.LogicalPlan.Join;
import dev.lockstep.plan.logical.LogicalPlan.Window;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.plan.logical.WindowCall;
import dev.lockstep.plan.logical.WindowFrame;
import dev.lockstep.plan.logical.WindowFunction;
import dev.lockstep.sql.decorrelation.Plans;
import java.util.List;
import java.util.Set;

/** Builds the plan for the calls of one window. */
final class WindowPlans {
    private static final Set<WindowFunction> UNORDERED_AGGREGATES =
            Sets.immutableEnumSet(WindowFunction.COUNT, WindowFunction.SUM, WindowFunction.MIN, WindowFunction.MAX);

    private WindowPlans() {}

    /**
     * Returns the input columns followed by the calls' results. Aggregates over whole partitions become a join with a
     * grouping, which sorts nothing and does no work for a partition's other rows while its results stay the same.
     */
    static LogicalPlan create(
            LogicalPlan input, List<Expression> writtenKeys, List<SortKey> ordering, List<WindowCall> calls) {
        List<Expression> keys = Plans.normalizeKeys(writtenKeys);
        if (!ordering.isEmpty() || !calls.stream().allMatch(WindowPlans::aggregatesWholePartition)) {
            return new Window(input, keys, ordering, calls);
        }
        List<AggregateCall> aggregates = calls.stream()
                .map(call -> new AggregateCall(
                        AggregateFunction.valueOf(call.function().name()),
                        call.arguments(),
                        false,
                        List.of(),
                        call.type()))
                .toList();
        LogicalPlan groups = new Aggregate(input, keys, aggregates);
        int inputCount = input.getColumnCount();
        List<Expression> columns = Plans.getColumns(new Join(JoinKind.INNER, input, groups, Expressions.TRUE));
        List<Expression> groupKeys = columns.subList(inputCount, inputCount + keys.size());
        LogicalPlan join =
                new Join(JoinKind.INNER, input, groups, Expressions.and(Plans.matchIdentical(keys, groupKeys)));
        groupKeys.clear();
        return Plans.project(join, columns);
    }

    /** Makes a window without ORDER BY take its rows in {@code inputOrdering}, while they all remain peers. */
    static Window applyInputOrdering(Window window, List<SortKey> inputOrdering) {
        if (inputOrdering.isEmpty()
                || !window.ordering().isEmpty()
                || window.calls().stream().allMatch(WindowPlans::aggregatesWholePartition)) {
            return window;
        }
        List<WindowCall> calls = window.calls().stream()
                .map(call -> switch (call.function()) {
                    case ROW_NUMBER, LAG, LEAD -> call;
                    case RANK, DENSE_RANK ->
                        new WindowCall(
                                WindowFunction.FIRST_VALUE,
                                List.of(Plans.createBigint(1)),
                                WindowFrame.DEFAULT,
                                call.type());
                    default ->
                        call.frame().unit() == WindowFrame.Unit.ROWS
                                ? call
                                : new WindowCall(call.function(), call.arguments(), WindowFrame.PARTITION, call.type());
                })
                .toList();
        return new Window(window.input(), window.partitionKeys(), inputOrdering, calls);
    }

    /** Without an ordering all rows of a partition are peers, so the default frame holds them all. */
    private static boolean aggregatesWholePartition(WindowCall call) {
        return UNORDERED_AGGREGATES.contains(call.function()) && call.frame().equals(WindowFrame.DEFAULT);
    }
}
