package dev.lockstep.sql.query;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Case;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.binding.ScaledValue;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.AggregateFunction;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.plan.logical.WindowCall;
import dev.lockstep.plan.logical.WindowFunction;
import dev.lockstep.sql.SqlLimits;
import dev.lockstep.sql.decorrelation.Plans;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Speeds up sums of numerics that have one of a few known scales, such as {@code sum(CASE WHEN c THEN amount ELSE 0 END)}.
 * Such a sum has the largest scale among its terms, so it becomes a fixed-point sum and a count of the terms of each scale.
 */
final class ScaledSums {
    private static final int MAX_SCALE_COUNT = 4;
    private static final Literal ZERO = new Literal(0L, DataType.INTEGER);

    private final Catalog catalog;
    private final IdentityHashMap<LogicalPlan, Map<Integer, Optional<ImmutableSortedSet<Integer>>>> knownScales =
            new IdentityHashMap<>();

    private ScaledSums(Catalog catalog) {
        this.catalog = catalog;
    }

    static LogicalPlan rewrite(LogicalPlan root, Catalog catalog) {
        ScaledSums sums = new ScaledSums(catalog);
        return LogicalPlans.transform(root, node -> switch (node) {
            case LogicalPlan.Aggregate aggregate -> sums.rewriteAggregate(aggregate);
            case LogicalPlan.Window window -> sums.rewriteWindow(window);
            default -> node;
        });
    }

    private LogicalPlan rewriteAggregate(LogicalPlan.Aggregate aggregate) {
        int keyCount = aggregate.groupKeys().size();
        List<AggregateCall> calls = new ArrayList<>();
        List<Expression> outputs = new ArrayList<>(Plans.getColumns(aggregate, 0, keyCount));
        for (AggregateCall call : aggregate.calls()) {
            Aggregates.PrimitiveFactory primitives = (function, arguments, type) -> {
                calls.add(new AggregateCall(function, arguments, call.distinct(), call.ordering(), type));
                return new ColumnReference(keyCount + calls.size() - 1, type);
            };
            outputs.add(
                    !call.distinct()
                            ? createCall(aggregate.input(), call.function(), call.arguments(), call.type(), primitives)
                            : primitives.create(call.function(), call.arguments(), call.type()));
        }
        return Plans.project(new LogicalPlan.Aggregate(aggregate.input(), aggregate.groupKeys(), calls), outputs);
    }

    private LogicalPlan rewriteWindow(LogicalPlan.Window window) {
        List<Expression> outputs = Plans.getColumns(window.input());
        int inputCount = outputs.size();
        List<WindowCall> calls = new ArrayList<>();
        Function<WindowCall, Expression> addCall = call -> {
            calls.add(call);
            return new ColumnReference(inputCount + calls.size() - 1, call.type());
        };
        for (WindowCall call : window.calls()) {
            outputs.add(
                    call.function() == WindowFunction.SUM || call.function() == WindowFunction.COUNT
                            ? createCall(
                                    window.input(),
                                    AggregateFunction.valueOf(call.function().name()),
                                    call.arguments(),
                                    call.type(),
                                    (function, arguments, type) -> addCall.apply(new WindowCall(
                                            WindowFunction.valueOf(function.name()), arguments, call.frame(), type)))
                            : addCall.apply(call));
        }
        return Plans.project(
                new LogicalPlan.Window(window.input(), window.partitionKeys(), window.ordering(), calls), outputs);
    }

    private Expression createCall(
            LogicalPlan input,
            AggregateFunction function,
            List<Expression> arguments,
            DataType type,
            Aggregates.PrimitiveFactory primitives) {
        boolean isCandidate = (function == AggregateFunction.SUM || function == AggregateFunction.COUNT)
                && arguments.size() == 1
                && arguments.getFirst().type().equals(DataType.NUMERIC);
        ScaledValue parts = isCandidate ? split(arguments.getFirst(), input).orElse(null) : null;
        if (parts == null || parts.scales().isEmpty() || parts.scales().size() > MAX_SCALE_COUNT) {
            return primitives.create(function, arguments, type);
        }
        return function == AggregateFunction.COUNT
                ? primitives.create(function, List.of(parts.value()), type)
                : createSum(arguments.getFirst(), parts, primitives);
    }

    private static Expression createSum(Expression term, ScaledValue parts, Aggregates.PrimitiveFactory primitives) {
        Expression value = parts.value();
        Expression sum = primitives.create(AggregateFunction.SUM, List.of(value), Calls.getSumType(value.type()));
        int smallestScale = parts.scales().first();
        List<When> branches = new ArrayList<>();
        for (int scale : parts.scales().tailSet(smallestScale, false).descendingSet()) {
            Literal scaleConstant = new Literal(scale, DataType.INTEGER);
            Expression indicator = parts.scales().size() == 2 && selectsOneSign(term, smallestScale)
                    ? sum
                    : primitives.create(
                            AggregateFunction.COUNT,
                            List.of(SqlLimits.checkExpressionSize(Plans.restrict(
                                    Calls.bind(
                                            ScalarFunction.EQUAL, parts.scale().get(), scaleConstant),
                                    value))),
                            DataType.BIGINT);
            branches.add(new When(Calls.bind(ScalarFunction.NOT_EQUAL, indicator, ZERO), scaleConstant));
        }
        return ScaledValue.combine(sum, Calls.bindCase(branches, new Literal(smallestScale, DataType.INTEGER)));
    }

    /** Recognizes {@code CASE WHEN x > 0 THEN x ELSE 0 END} with either sign, whose sum is 0 only if no row takes the branch. */
    private static boolean selectsOneSign(Expression term, int zeroScale) {
        if (!(term instanceof Case choice)
                || choice.branches().size() != 1
                || !choice.otherwise().equals(new Literal(BigDecimal.valueOf(0, zeroScale), DataType.NUMERIC))
                || !(choice.branches().getFirst()
                        instanceof When(Expression condition, Cast(Expression result, DataType _)))) {
            return false;
        }
        Expression operand = result instanceof Call call
                        && (call.function() == ScalarFunction.NEGATE || call.function() == ScalarFunction.ABS)
                ? call.arguments().getFirst()
                : result;
        return Stream.of(ScalarFunction.LESS, ScalarFunction.GREATER)
                .anyMatch(test -> condition.equals(Calls.bind(test, operand, ZERO)));
    }

    private Optional<ScaledValue> split(Expression expression, LogicalPlan input) {
        return ScaledValue.split(expression, column -> findScales(input, column));
    }

    private Optional<ImmutableSortedSet<Integer>> findScales(LogicalPlan plan, int column) {
        return knownScales.computeIfAbsent(plan, _ -> new HashMap<>()).computeIfAbsent(column, _ -> switch (plan) {
            case LogicalPlan.Project project ->
                split(project.expressions().get(column), project.input()).map(ScaledValue::scales);
            case LogicalPlan.Filter filter -> findScales(filter.input(), column);
            case LogicalPlan.Join join ->
                column < join.left().getColumnCount()
                        ? findScales(join.left(), column)
                        : findScales(join.right(), column - join.left().getColumnCount());
            case LogicalPlan.UnionAll union ->
                union.inputs().stream()
                        .map(input -> findScales(input, column))
                        .reduce(
                                Optional.of(ImmutableSortedSet.of()),
                                (left, right) -> left.flatMap(first ->
                                        right.map(second -> ImmutableSortedSet.copyOf(Sets.union(first, second)))));
            case LogicalPlan.ViewScan scan ->
                findScales(((CatalogView) catalog.getRelation(scan.viewId())).plan(), column);
            default -> Optional.empty();
        });
    }
}
