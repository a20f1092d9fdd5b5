package dev.lockstep.gateway.feed;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.ExpressionCosts;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.value.WordComparator;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Derives a filter's {@link FilterKey keys} from its comparisons of columns with constants. */
final class FilterKeyFinder {
    /** Bounds the time of an analysis, which runs on shared threads. It suffices for a list of about 2,500 numbers. */
    private static final long MAX_ANALYZED_BYTES = 512 << 10;

    private static final int MAX_KEY_COUNT = 8;

    /** A predicate is true only if an operand is in ranges and, if isExact, whenever it is. */
    private record Restriction(RangeSet<OrderedWord> ranges, boolean isExact) {
        /** Modifies this restriction's ranges. */
        Restriction intersect(Restriction other) {
            ranges.removeAll(other.ranges.complement());
            return new Restriction(ranges, isExact && other.isExact);
        }

        /** Modifies this restriction's ranges. */
        Restriction unite(Restriction other) {
            ranges.addAll(other.ranges);
            return new Restriction(ranges, isExact && other.isExact);
        }
    }

    private final ValuePool pool;

    private FilterKeyFinder(ValuePool pool) {
        this.pool = pool;
    }

    /** Returns alternative keys, ordered by {@link FilterKey.Kind}. Their words are not retained in pool. */
    static List<FilterKey> findKeys(@Nullable Expression filter, ValuePool pool) {
        List<Expression> conjuncts = filter == null ? List.of() : Expressions.splitConjuncts(filter);
        FilterKeyFinder finder = new FilterKeyFinder(pool);
        List<Map<Expression, Restriction>> byConjunct = new ArrayList<>();
        long remainingBytes = MAX_ANALYZED_BYTES;
        for (Expression conjunct : conjuncts) {
            long sizeBytes = ExpressionCosts.estimateSizeBytes(conjunct);
            // A conjunct that is false or NULL discards the errors of the others, but not its own.
            boolean isAnalyzed = sizeBytes <= remainingBytes && !Expressions.isFallible(conjunct);
            remainingBytes -= sizeBytes <= remainingBytes ? sizeBytes : 0;
            byConjunct.add(isAnalyzed ? finder.findRestrictions(conjunct) : Map.of());
        }
        return intersectAll(byConjunct).entrySet().stream()
                .limit(MAX_KEY_COUNT)
                .map(entry -> new FilterKey(
                        entry.getKey(),
                        List.copyOf(entry.getValue().ranges().asRanges()),
                        Expressions.and(IntStream.range(0, conjuncts.size())
                                .filter(index -> !isExact(byConjunct.get(index).get(entry.getKey())))
                                .mapToObj(conjuncts::get)
                                .toList())))
                .sorted(Comparator.comparing(FilterKey::getKind))
                .toList();
    }

    private static boolean isExact(@Nullable Restriction restriction) {
        return restriction != null && restriction.isExact();
    }

    /** Returns the restrictions of a predicate that cannot fail, by operand. */
    private Map<Expression, Restriction> findRestrictions(Expression predicate) {
        return switch (predicate) {
            case Expression.And and ->
                intersectAll(and.operands().stream().map(this::findRestrictions).toList());
            case Expression.Or or ->
                uniteAll(or.operands().stream()
                        .filter(operand -> !(operand instanceof Literal) || operand.equals(Expressions.TRUE))
                        .map(this::findRestrictions)
                        .toList());
            case Expression.Case search when search.branches().size() == 1 -> findSearchRestrictions(search);
            case Call call
            when call.function() == ScalarFunction.EQUAL || call.function().isOrderComparison() ->
                findComparisonRestrictions(call);
            default -> Map.of();
        };
    }

    private static Map<Expression, Restriction> intersectAll(List<Map<Expression, Restriction>> conjuncts) {
        Map<Expression, Restriction> result = new LinkedHashMap<>();
        for (Map<Expression, Restriction> conjunct : conjuncts) {
            conjunct.forEach((operand, restriction) -> result.merge(operand, restriction, Restriction::intersect));
        }
        result.replaceAll((operand, restriction) -> new Restriction(
                restriction.ranges(), conjuncts.stream().allMatch(conjunct -> isExact(conjunct.get(operand)))));
        return result;
    }

    private static Map<Expression, Restriction> uniteAll(List<Map<Expression, Restriction>> alternatives) {
        Map<Expression, Restriction> result = new LinkedHashMap<>();
        for (Map<Expression, Restriction> alternative : alternatives) {
            alternative.forEach((operand, restriction) -> result.merge(operand, restriction, Restriction::unite));
        }
        alternatives.forEach(alternative -> result.keySet().retainAll(alternative.keySet()));
        return result;
    }

    /** The binder turns a long IN list into a binary search of nested CASE expressions. */
    private Map<Expression, Restriction> findSearchRestrictions(Expression.Case search) {
        Expression.When branch = search.branches().getFirst();
        Map<Expression, Restriction> condition = findRestrictions(branch.condition());
        Map<Expression, Restriction> otherwise = new LinkedHashMap<>(findRestrictions(search.otherwise()));
        otherwise.replaceAll((operand, restriction) -> {
            Restriction excluded = condition.get(operand);
            return excluded != null && excluded.isExact()
                    ? restriction.intersect(new Restriction(excluded.ranges().complement(), true))
                    : new Restriction(restriction.ranges(), false);
        });
        return uniteAll(List.of(intersectAll(List.of(findRestrictions(branch.result()), condition)), otherwise));
    }

    private Map<Expression, Restriction> findComparisonRestrictions(Call call) {
        boolean isConstantFirst = call.arguments().getFirst() instanceof Literal;
        Expression operand = findOperand(call.arguments().get(isConstantFirst ? 1 : 0));
        if (operand == null
                || !(call.arguments().get(isConstantFirst ? 0 : 1) instanceof Literal constant)
                || constant.value() == null
                || !ExpressionCosts.hasBoundedCost(constant)) {
            return Map.of();
        }
        OrderedWord floor = convertConstant(constant, operand.type(), RoundingMode.FLOOR);
        OrderedWord ceiling = convertConstant(constant, operand.type(), RoundingMode.CEILING);
        RangeSet<OrderedWord> ranges = TreeRangeSet.create();
        ranges.add(
                switch (call.function()) {
                    case LESS -> isConstantFirst ? Range.greaterThan(floor) : Range.lessThan(ceiling);
                    case LESS_OR_EQUAL -> isConstantFirst ? Range.atLeast(ceiling) : Range.atMost(floor);
                    case GREATER -> isConstantFirst ? Range.lessThan(ceiling) : Range.greaterThan(floor);
                    case GREATER_OR_EQUAL -> isConstantFirst ? Range.atMost(floor) : Range.atLeast(ceiling);
                    default -> floor.equals(ceiling) ? Range.singleton(floor) : Range.closedOpen(floor, floor);
                });
        return Map.of(operand, new Restriction(ranges, true));
    }

    /** Removes the conversions that keep the value, so that bounds of different scales restrict the same operand. */
    private static @Nullable Expression findOperand(Expression compared) {
        return switch (compared) {
            case ColumnReference column -> column;
            case Call call
            when call.function() == ScalarFunction.NORMALIZE ->
                findOperand(call.arguments().getFirst());
            case Call call when Expressions.findPaddedOperand(call) instanceof ColumnReference -> call;
            case Cast(ColumnReference column, DataType type) when isWidening(column.type(), type) -> column;
            case Cast(ColumnReference _, DataType type)
            when type.kind() != TypeKind.NUMERIC && !type.isText() -> compared;
            default -> null;
        };
    }

    private static boolean isWidening(DataType source, DataType target) {
        return source.isFixedPoint()
                && target.kind() == TypeKind.NUMERIC
                && (!target.isFixedPoint() || target.scale() >= getStaticScale(source));
    }

    private static int getStaticScale(DataType type) {
        return type.isInteger() ? 0 : Math.max(0, type.scale());
    }

    private OrderedWord convertConstant(Literal constant, DataType type, RoundingMode rounding) {
        long word = constant.value() instanceof BigDecimal number && type.isFixedPoint()
                ? Values.fromBigDecimal(
                        number.setScale(getStaticScale(type), rounding),
                        DataType.numericWithScale(getStaticScale(type)),
                        pool)
                : Values.toWord(constant.value(), constant.type(), pool);
        return new OrderedWord(word, WordComparator.forType(type), pool);
    }
}
