package dev.lockstep.optimizer.rewrite;

import com.google.common.math.LongMath;
import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.optimizer.relation.JoinChain;
import dev.lockstep.optimizer.relation.Relation;
import dev.lockstep.optimizer.relation.RelationNode;
import dev.lockstep.optimizer.relation.Relations;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.plan.logical.WindowCall;
import dev.lockstep.plan.logical.WindowFunction;
import dev.lockstep.plan.physical.Operator;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Normalizes top-k, windows and ordered aggregates, whose keys become columns of their input. */
final class PartitionedPlanner {
    /** Normalizes an input: {@code outputs} over its rows that satisfy {@code predicates}; {@code rowLimit} rows suffice. */
    interface InputPlanner {
        Relation select(LogicalPlan plan, List<Expression> predicates, List<Expression> outputs, long rowLimit);
    }

    private static final long UNLIMITED = LogicalPlan.TopK.UNLIMITED;

    private final Relations relations;
    private final InputPlanner inputPlanner;

    PartitionedPlanner(Relations relations, InputPlanner inputPlanner) {
        this.relations = relations;
        this.inputPlanner = inputPlanner;
    }

    /** Returns the keys followed by the calls. */
    Relation planOrderedAggregate(
            LogicalPlan input, List<Expression> predicates, List<Expression> keys, List<AggregateCall> calls) {
        List<Expression> operands = calls.stream()
                .flatMap(call -> CompoundOperators.listOperands(call).stream())
                .filter(operand -> !keys.contains(operand))
                .distinct()
                .toList();
        List<Expression> columns = Scalars.concatenate(keys, operands);
        Operator operator = new Operator.OrderedAggregate(
                keys.size(),
                Scalars.mapAll(calls, call -> call.mapExpressions(operand -> Scalars.referTo(operand, columns))));
        return relations.intern(new RelationNode.Partitioned(
                inputPlanner.select(input, predicates, columns, UNLIMITED),
                Scalars.listIndexes(keys.size()),
                operator));
    }

    Relation planTopK(LogicalPlan.TopK topK, List<Expression> predicates, List<Expression> outputs) {
        List<Expression> columns = listColumns(outputs, topK.partitionKeys(), topK.ordering());
        boolean takesAnyRows = topK.partitionKeys().isEmpty() && topK.ordering().isEmpty();
        long rowLimit = takesAnyRows ? LongMath.saturatedAdd(topK.offset(), topK.limit()) : UNLIMITED;
        Relation input = inputPlanner.select(topK.input(), predicates, columns, rowLimit);
        List<Integer> partitionColumns = findColumns(topK.partitionKeys(), columns);
        Operator operator = new Operator.TopK(
                partitionColumns, referTo(topK.ordering(), columns), topK.offset(), topK.limit(), false);
        Relation selected = relations.intern(new RelationNode.Partitioned(input, partitionColumns, operator));
        return relations.select(
                JoinChain.of(selected), Scalars.mapAll(outputs, output -> Scalars.referTo(output, columns)));
    }

    /** A bound on {@code row_number()} becomes a top-k, which replaces the window if the number itself is unused. */
    Relation planWindow(LogicalPlan.Window window, List<Expression> predicates, List<Integer> columns) {
        RankRange range = predicates.stream()
                .map(predicate -> RankRange.match(window, predicate))
                .filter(Objects::nonNull)
                .reduce(RankRange.ALL, RankRange::intersect);
        List<Expression> rankPredicates = predicates.stream()
                .filter(predicate -> RankRange.match(window, predicate) != null)
                .toList();
        List<Expression> inputPredicates = predicates.stream()
                .filter(predicate -> !rankPredicates.contains(predicate))
                .toList();
        List<Expression> outputs = Scalars.mapAll(columns, Scalars.createColumns(0, window.getColumnTypes())::get);
        boolean admitsPeers =
                !rankPredicates.isEmpty() && window.calls().getFirst().function() != WindowFunction.ROW_NUMBER;
        if (!admitsPeers
                && columns.stream().allMatch(column -> column < window.input().getColumnCount())) {
            LogicalPlan input = rankPredicates.isEmpty()
                    ? window.input()
                    : limitRanks(window, range.first() - 1, range.getRowCount());
            return inputPlanner.select(input, inputPredicates, outputs, UNLIMITED);
        }
        LogicalPlan input = window.input();
        if (!rankPredicates.isEmpty()) {
            input = admitsPeers ? limitPeerRanks(window, range.last()) : limitRanks(window, 0, range.last());
        }
        return planWindowCalls(
                new LogicalPlan.Window(input, window.partitionKeys(), window.ordering(), window.calls()),
                inputPredicates,
                rankPredicates,
                outputs);
    }

    private static LogicalPlan limitRanks(LogicalPlan.Window window, long offset, long limit) {
        return new LogicalPlan.TopK(window.input(), window.partitionKeys(), window.ordering(), offset, limit);
    }

    /**
     * Returns the input rows whose {@code rank()} or {@code dense_rank()} is at most {@code lastRank}: the peers of the first
     * that many rows, or distinct sort keys, of each partition. This plans the input twice, with different columns, so
     * it returns all rows of an input that breaks ties on its columns.
     */
    private static LogicalPlan limitPeerRanks(LogicalPlan.Window window, long lastRank) {
        List<Expression> keys =
                Scalars.mapAll(listColumns(List.of(), window.partitionKeys(), window.ordering()), Calls::normalizeKey)
                        .stream()
                        .distinct()
                        .toList();
        if (keys.isEmpty() || Barriers.breaksTies(window.input())) {
            return window.input();
        }
        boolean isDense = window.calls().getFirst().function() == WindowFunction.DENSE_RANK;
        LogicalPlan candidates = isDense
                ? new LogicalPlan.Aggregate(window.input(), keys, List.of())
                : new LogicalPlan.Project(window.input(), keys);
        UnaryOperator<Expression> findKey =
                key -> new Expression.ColumnReference(keys.indexOf(Calls.normalizeKey(key)), key.type());
        LogicalPlan leaders = new LogicalPlan.TopK(
                candidates,
                Scalars.mapAll(window.partitionKeys(), findKey),
                Scalars.mapAll(window.ordering(), key -> key.mapExpression(findKey)),
                0,
                lastRank);
        int inputCount = window.input().getColumnCount();
        List<Expression> matches = Scalars.mapAll(
                keys,
                key -> new Expression.Call(
                        ScalarFunction.IS_NOT_DISTINCT_FROM,
                        List.of(key, new Expression.ColumnReference(inputCount + keys.indexOf(key), key.type())),
                        DataType.BOOLEAN));
        return new LogicalPlan.Join(JoinKind.SEMI, window.input(), leaders, Expressions.and(matches));
    }

    private Relation planWindowCalls(
            LogicalPlan.Window window,
            List<Expression> inputPredicates,
            List<Expression> outputPredicates,
            List<Expression> outputs) {
        int inputCount = window.input().getColumnCount();
        List<Expression> allColumns = Scalars.createColumns(0, window.getColumnTypes());
        List<Integer> usedColumns = Scalars.getColumns(
                Scalars.concatenate(
                        Scalars.concatenate(outputs, outputPredicates), LogicalPlans.getExpressions(window)),
                0);
        List<Expression> columns = listColumns(
                usedColumns.stream()
                        .filter(column -> column < inputCount)
                        .map(allColumns::get)
                        .toList(),
                window.partitionKeys(),
                window.ordering());
        List<Integer> callColumns =
                usedColumns.stream().filter(column -> column >= inputCount).toList();
        List<WindowCall> calls = Scalars.mapAll(
                callColumns,
                column -> window.calls().get(column - inputCount).mapExpressions(operand -> {
                    TemporalPredicates.checkClockFree(operand);
                    // The operator reads an offset from its literal, so a constant key must not replace that.
                    return operand instanceof Expression.Literal ? operand : Scalars.referTo(operand, columns);
                }));
        List<Integer> partitionColumns = findColumns(window.partitionKeys(), columns);
        Relation computed = relations.intern(new RelationNode.Partitioned(
                inputPlanner.select(window.input(), inputPredicates, columns, UNLIMITED),
                partitionColumns,
                new Operator.Window(partitionColumns, referTo(window.ordering(), columns), calls)));
        List<Expression> computedColumns = Scalars.concatenate(columns, Scalars.mapAll(callColumns, allColumns::get));
        UnaryOperator<Expression> translate = expression -> Scalars.referTo(expression, computedColumns);
        return relations.select(
                ChainBuilder.createChain(computed, List.of(), Scalars.mapAll(outputPredicates, translate)),
                Scalars.mapAll(outputs, translate));
    }

    private static List<Expression> listColumns(
            List<Expression> outputs, List<Expression> partitionKeys, List<SortKey> ordering) {
        return Stream.of(outputs, partitionKeys, Scalars.<SortKey, Expression>mapAll(ordering, SortKey::expression))
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    private static List<Integer> findColumns(List<Expression> keys, List<Expression> columns) {
        return keys.stream().map(columns::indexOf).distinct().toList();
    }

    private static List<SortKey> referTo(List<SortKey> ordering, List<Expression> columns) {
        return Scalars.mapAll(ordering, key -> key.mapExpression(expression -> Scalars.referTo(expression, columns)));
    }
}
