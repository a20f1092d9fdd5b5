package dev.lockstep.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.AggregateFunction;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.plan.logical.SortKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Expands the logical operators that have no physical counterpart. Afterwards no join is FULL, no call is DISTINCT, each
 * aggregate has either only additive calls or only ordered ones, and an aggregate without keys that has only ordered
 * calls has no row for an empty input.
 */
final class CompoundOperators {
    /** Calls with equal classes are computed by one operator. {@code distinctColumns} is empty without DISTINCT. */
    private record CallClass(boolean additive, List<Expression> distinctColumns) {
        static final CallClass ADDITIVE = new CallClass(true, List.of());

        static CallClass of(AggregateCall call) {
            return new CallClass(
                    isAdditive(call),
                    call.distinct() && !call.function().isExtremum() ? listOperands(call) : List.of());
        }
    }

    private CompoundOperators() {}

    static LogicalPlan expand(LogicalPlan plan) {
        return LogicalPlans.transform(plan, node -> switch (node) {
            case LogicalPlan.Join join when join.kind() == JoinKind.FULL -> expandFullJoin(join);
            case LogicalPlan.Aggregate aggregate -> expandAggregate(aggregate);
            default -> node;
        });
    }

    static boolean isAdditive(AggregateCall call) {
        return call.function() == AggregateFunction.COUNT || call.function() == AggregateFunction.SUM;
    }

    /** Returns the arguments and the sort expressions of {@code call}. */
    static List<Expression> listOperands(AggregateCall call) {
        return Scalars.concatenate(call.arguments(), Scalars.mapAll(call.ordering(), SortKey::expression));
    }

    /** FULL = LEFT + (right ANTI left), padded with NULLs. */
    private static LogicalPlan expandFullJoin(LogicalPlan.Join join) {
        List<DataType> leftTypes = join.left().getColumnTypes();
        List<DataType> rightTypes = join.right().getColumnTypes();
        List<Expression> swapped = Scalars.createColumns(0, Scalars.concatenate(rightTypes, leftTypes));
        List<Expression> rightColumns = swapped.subList(0, rightTypes.size());
        Expression swappedCondition = Expressions.substituteColumns(
                join.condition(),
                Scalars.concatenate(swapped.subList(rightTypes.size(), swapped.size()), rightColumns));
        LogicalPlan unmatched = new LogicalPlan.Join(JoinKind.ANTI, join.right(), join.left(), swappedCondition);
        List<Expression> padded =
                Scalars.concatenate(Scalars.mapAll(leftTypes, type -> new Literal(null, type)), rightColumns);
        return new LogicalPlan.UnionAll(List.of(
                new LogicalPlan.Join(JoinKind.LEFT, join.left(), join.right(), join.condition()),
                new LogicalPlan.Project(unmatched, padded)));
    }

    /** Computes each class of calls separately and joins the parts on the group keys. */
    private static LogicalPlan expandAggregate(LogicalPlan.Aggregate aggregate) {
        Map<CallClass, List<AggregateCall>> classes = new LinkedHashMap<>();
        if (aggregate.groupKeys().isEmpty() && !aggregate.calls().stream().allMatch(CompoundOperators::isAdditive)) {
            classes.put(CallClass.ADDITIVE, new ArrayList<>());
        }
        aggregate
                .calls()
                .forEach(call -> classes.computeIfAbsent(CallClass.of(call), _ -> new ArrayList<>())
                        .add(call));
        if (classes.size() <= 1) {
            CallClass callClass = classes.keySet().stream().findFirst().orElse(CallClass.ADDITIVE);
            return createPart(aggregate, callClass, aggregate.calls());
        }
        return joinParts(aggregate, classes);
    }

    private static LogicalPlan joinParts(LogicalPlan.Aggregate aggregate, Map<CallClass, List<AggregateCall>> classes) {
        int keyCount = aggregate.groupKeys().size();
        Map<AggregateCall, Integer> callColumns = new HashMap<>();
        LogicalPlan joined = null;
        for (Map.Entry<CallClass, List<AggregateCall>> entry : classes.entrySet()) {
            int offset = joined == null ? 0 : joined.getColumnCount();
            List<AggregateCall> calls = entry.getValue();
            calls.forEach(call -> callColumns.put(call, offset + keyCount + calls.indexOf(call)));
            LogicalPlan part = createPart(aggregate, entry.getKey(), calls);
            joined = joined == null ? part : joinOnKeys(joined, part, keyCount);
        }
        List<Expression> columns =
                Scalars.createColumns(0, requireNonNull(joined).getColumnTypes());
        return new LogicalPlan.Project(
                joined,
                Scalars.concatenate(
                        columns.subList(0, keyCount),
                        Scalars.mapAll(aggregate.calls(), call -> columns.get(requireNonNull(callColumns.get(call))))));
    }

    private static LogicalPlan joinOnKeys(LogicalPlan left, LogicalPlan right, int keyCount) {
        List<Expression> columns =
                Scalars.createColumns(0, Scalars.concatenate(left.getColumnTypes(), right.getColumnTypes()));
        List<Expression> equalities = Scalars.mapAll(
                Scalars.listIndexes(keyCount),
                key -> Scalars.createPredicate(
                        ScalarFunction.IS_NOT_DISTINCT_FROM,
                        columns.get(key),
                        columns.get(left.getColumnCount() + key)));
        return new LogicalPlan.Join(
                keyCount == 0 ? JoinKind.LEFT : JoinKind.INNER, left, right, Expressions.and(equalities));
    }

    private static LogicalPlan createPart(
            LogicalPlan.Aggregate aggregate, CallClass callClass, List<AggregateCall> calls) {
        List<AggregateCall> plainCalls = Scalars.mapAll(
                calls,
                call -> new AggregateCall(call.function(), call.arguments(), false, call.ordering(), call.type()));
        if (callClass.distinctColumns().isEmpty()) {
            return new LogicalPlan.Aggregate(aggregate.input(), aggregate.groupKeys(), plainCalls);
        }
        List<Expression> columns = List.copyOf(
                new LinkedHashSet<>(Scalars.concatenate(aggregate.groupKeys(), callClass.distinctColumns())));
        UnaryOperator<Expression> toColumn = expression -> Scalars.referTo(expression, columns);
        return new LogicalPlan.Aggregate(
                new LogicalPlan.Aggregate(aggregate.input(), columns, List.of()),
                Scalars.mapAll(aggregate.groupKeys(), toColumn),
                Scalars.mapAll(plainCalls, call -> call.mapExpressions(toColumn)));
    }
}
