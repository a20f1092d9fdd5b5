package dev.lockstep.query.read;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.lockstep.core.DataType;
import dev.lockstep.dataflow.index.IndexConditions;
import dev.lockstep.dataflow.read.Reduction;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.ExpressionCosts;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.optimizer.ScanRequest;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.AggregateFunction;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.plan.logical.SortKey;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Finds the aggregates and limits of an ad hoc query that directly follow a scan, so that the shards can apply them to their pages. */
final class ScanReductions {
    private static final int MAX_LIMIT = 4096;
    private static final Set<AggregateFunction> SUMMARIZED_FUNCTIONS =
            Set.of(AggregateFunction.COUNT, AggregateFunction.SUM, AggregateFunction.MIN, AggregateFunction.MAX);

    private final Map<Integer, ReducedScan> scansByRelation = new HashMap<>();

    /**
     * {@code reduction} is valid for the rows that pass {@code conjuncts} and {@code keyCheck}, and reads {@code expressions}.
     *
     * @param keyCheck true, or the error of a sort key that {@code reduction} does not evaluate
     */
    private record ReducedScan(
            List<Expression> conjuncts, Expression keyCheck, List<Expression> expressions, Reduction reduction) {}

    /** Assigns each part of an aggregate's arguments to the keys or the aggregated columns. */
    private static final class GroupAnalysis {
        final Set<Expression> keys = new LinkedHashSet<>();
        final Set<ColumnReference> columns = new LinkedHashSet<>();
        final Set<Integer> summedColumns = new TreeSet<>();

        void addKey(Expression key) {
            if (!ExpressionCosts.hasBoundedScanCost(key)) {
                Expressions.forEachNode(key, node -> {
                    if (node instanceof ColumnReference) {
                        keys.add(node);
                    }
                });
            } else if (!Expressions.getReferencedColumns(key).isEmpty()) {
                keys.add(key);
            }
        }

        void addArgument(Expression argument, boolean isSummed) {
            switch (removeCasts(argument)) {
                case ColumnReference column
                when !isSummed || column.type().isFixedPoint() -> {
                    columns.add(column);
                    if (isSummed) {
                        summedColumns.add(column.index());
                    }
                }
                case Expression.Cast(Expression operand, DataType type)
                when isSummed
                        && operand.type().isInteger()
                        && type.isFixedPoint()
                        && !Expressions.isFallible(argument) -> addArgument(operand, true);
                case Expression.Case choice -> {
                    choice.branches().forEach(branch -> addKey(branch.condition()));
                    choice.branches().forEach(branch -> addArgument(branch.result(), isSummed));
                    addArgument(choice.otherwise(), isSummed);
                }
                default -> addKey(argument);
            }
        }

        /** An aggregated column that a key reads must keep its values, and so becomes a key itself. */
        Reduction.Groups createReduction() {
            BitSet keyColumns = new BitSet();
            keys.forEach(key -> keyColumns.or(Expressions.getReferencedColumns(key)));
            columns.stream().filter(column -> keyColumns.get(column.index())).forEach(keys::add);
            columns.removeIf(column -> keyColumns.get(column.index()));
            return new Reduction.Groups(List.copyOf(keys), List.copyOf(columns), List.copyOf(summedColumns));
        }
    }

    /** {@code plan} must not contain {@code now()}. */
    ScanReductions(LogicalPlan plan) {
        Multiset<Integer> readCounts = HashMultiset.create();
        Set<LogicalPlan> usedNodes = Collections.newSetFromMap(new IdentityHashMap<>());
        for (LogicalPlan node : LogicalPlans.listNodes(plan)) {
            if (node.getInputs().isEmpty()) {
                readCounts.addAll(LogicalPlans.getScannedRelationIds(node));
            }
            for (LogicalPlan input : node.getInputs()) {
                boolean isShared = !usedNodes.add(input);
                ScanQuery scan = isShared || node instanceof LogicalPlan.Aggregate || node instanceof LogicalPlan.TopK
                        ? ScanQuery.match(input)
                        : null;
                if (scan != null && isShared) {
                    readCounts.add(scan.relationId());
                } else if (scan != null && scan.limit() == LogicalPlan.TopK.UNLIMITED && scan.canBeInlinedInto(node)) {
                    addScan(node, scan);
                }
            }
        }
        scansByRelation.keySet().removeIf(relationId -> readCounts.count(relationId) > 1);
    }

    /** Returns the reduction of a scan that the optimizer has planned, provided that it has the whole filter and all columns. */
    @Nullable
    Reduction findReduction(ScanRequest request) {
        ReducedScan scan = scansByRelation.get(request.relationId());

        return scan != null
                        && Set.copyOf(Expressions.splitConjuncts(request.filter()))
                                .containsAll(scan.conjuncts)
                        && scan.expressions.stream()
                                .allMatch(expression -> Expressions.getReferencedColumns(expression).stream()
                                        .allMatch(request.columns()::contains))
                ? scan.reduction
                : null;
    }

    /** Returns the filter with which the shards must run {@code request}, so that its reduction discards no row whose sort key fails. */
    Expression getCheckedFilter(ScanRequest request) {
        ReducedScan scan = scansByRelation.get(request.relationId());
        return scan == null || scan.keyCheck.equals(Expressions.TRUE) || findReduction(request) == null
                ? request.filter()
                : Expressions.and(request.filter(), scan.keyCheck);
    }

    private void addScan(LogicalPlan consumer, ScanQuery scan) {
        UnaryOperator<Expression> inliner = expression -> Expressions.substituteColumns(expression, scan.projections());
        LogicalPlan inlined = LogicalPlans.mapExpressions(consumer, inliner);
        Reduction reduction = switch (inlined) {
            case LogicalPlan.Aggregate aggregate -> reduceAggregate(aggregate);
            case LogicalPlan.TopK top
            when top.partitionKeys().isEmpty() && top.limit() <= MAX_LIMIT - top.offset() ->
                reduceRows(top.ordering(), (int) (top.offset() + top.limit()));
            default -> null;
        };
        if (reduction != null) {
            List<Expression> expressions = switch (reduction) {
                case Reduction.FirstRows first -> Lists.transform(first.ordering(), SortKey::expression);
                case Reduction.Groups groups -> ImmutableList.copyOf(Iterables.concat(groups.keys(), groups.columns()));
            };
            Expression keyCheck = inlined instanceof LogicalPlan.TopK top
                    ? createKeyCheck(top.ordering()
                            .subList(expressions.size(), top.ordering().size()))
                    : Expressions.TRUE;
            scansByRelation.put(
                    scan.relationId(),
                    new ReducedScan(Expressions.splitConjuncts(scan.filter()), keyCheck, expressions, reduction));
        }
    }

    /** Returns a predicate that is true unless one of {@code keys} fails. As part of a filter, its work for each page is bounded. */
    private static Expression createKeyCheck(List<SortKey> keys) {
        return Expressions.and(keys.stream()
                .map(SortKey::expression)
                .filter(ScanReductions::hasDataError)
                // ErrorChecks.createCheck would evaluate the key twice.
                .map(key -> Expressions.not(Expressions.isNull(Expressions.isNull(key))))
                .toList());
    }

    /** Returns whether {@code key} can fail other than at the length limit of a concatenation, which bounds only the memory of its evaluation. */
    private static boolean hasDataError(Expression key) {
        return Expressions.isFallible(Expressions.transform(
                key,
                node -> node instanceof Expression.Call call && call.function() == ScalarFunction.CONCATENATE
                        ? new Expression.Coalesce(call.arguments(), call.type())
                        : node));
    }

    /** Returns the column whose words {@code expression} yields, or else the expression. */
    private static Expression removeCasts(Expression expression) {
        return expression instanceof Expression.Cast
                ? Objects.requireNonNullElse(IndexConditions.findColumn(expression), expression)
                : expression;
    }

    private static @Nullable Reduction reduceRows(List<SortKey> ordering, int limit) {
        List<SortKey> prefix = ordering.stream()
                .map(key -> key.mapExpression(ScanReductions::removeCasts))
                .takeWhile(key -> ExpressionCosts.hasBoundedScanCost(key.expression()))
                .toList();
        return prefix.isEmpty() || limit == 0 ? null : new Reduction.FirstRows(prefix, limit);
    }

    private static @Nullable Reduction reduceAggregate(LogicalPlan.Aggregate aggregate) {
        GroupAnalysis analysis = new GroupAnalysis();
        aggregate.groupKeys().forEach(analysis::addKey);
        for (AggregateCall call : aggregate.calls()) {
            boolean isMaximum = call.function() == AggregateFunction.MAX;
            if ((isMaximum || call.function() == AggregateFunction.MIN) && aggregate.getColumnCount() == 1) {
                return reduceRows(List.of(new SortKey(call.arguments().getFirst(), isMaximum, false)), 1);
            } else if (call.distinct() || !SUMMARIZED_FUNCTIONS.contains(call.function())) {
                call.arguments().forEach(analysis::addKey);
                call.ordering().forEach(key -> analysis.addKey(key.expression()));
            } else {
                call.arguments()
                        .forEach(argument -> analysis.addArgument(argument, call.function() == AggregateFunction.SUM));
            }
        }
        return analysis.createReduction();
    }
}
