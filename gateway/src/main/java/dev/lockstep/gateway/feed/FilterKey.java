package dev.lockstep.gateway.feed;

import com.google.common.collect.BoundType;
import com.google.common.collect.Range;
import dev.lockstep.core.DataType;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * The part of a filter that an index answers. The filter is true, or fails, exactly for the rows whose operand is in one of
 * the ranges and for which the residual is true, or fails.
 *
 * @param operand a column, or a conversion of one that cannot fail
 * @param ranges ascending, disjoint and not empty; there may be none
 */
record FilterKey(Expression operand, List<Range<OrderedWord>> ranges, Expression residual) {
    /** Workers look up at most this many equalities of one read in an index. */
    static final int MAX_LOOKUP_COUNT = 1024;

    /** In the order of their presumed selectivity. */
    enum Kind {
        WORDS,
        BOUNDED_RANGES,
        UNBOUNDED_RANGES
    }

    Kind getKind() {
        if (!ranges.isEmpty() && ranges.stream().allMatch(FilterKey::isSingleWord)) {
            return Kind.WORDS;
        }
        return ranges.stream().allMatch(range -> range.hasLowerBound() && range.hasUpperBound())
                ? Kind.BOUNDED_RANGES
                : Kind.UNBOUNDED_RANGES;
    }

    boolean isEquality() {
        return ranges.size() == 1 && isSingleWord(ranges.getFirst());
    }

    /** Returns whether range contains no word but its lower endpoint. */
    static boolean isSingleWord(Range<OrderedWord> range) {
        return range.hasLowerBound()
                && range.hasUpperBound()
                && range.lowerEndpoint().word() == range.upperEndpoint().word()
                && range.lowerEndpoint().comparator().isEqualityIdentity();
    }

    void forEachEndpoint(LongConsumer visitor) {
        for (Range<OrderedWord> range : ranges) {
            if (range.hasLowerBound()) {
                visitor.accept(range.lowerEndpoint().word());
            }
            if (range.hasUpperBound()) {
                visitor.accept(range.upperEndpoint().word());
            }
        }
    }

    /** Returns the test of the operand without the residual: equalities that workers can look up, or else a binary search. */
    Expression createPredicate() {
        return ranges.size() <= (getKind() == Kind.WORDS ? MAX_LOOKUP_COUNT : 1)
                ? Expressions.or(ranges.stream().map(this::createRangeTest).toList())
                : createSearch(ranges);
    }

    private Expression createSearch(List<Range<OrderedWord>> searched) {
        if (searched.size() == 1) {
            return createRangeTest(searched.getFirst());
        }
        int middle = searched.size() / 2;
        var lowerHalf = new Expression.When(
                createUpperBoundTest(searched.get(middle - 1)), createSearch(searched.subList(0, middle)));
        return new Expression.Case(
                List.of(lowerHalf), createSearch(searched.subList(middle, searched.size())), DataType.BOOLEAN);
    }

    private Expression createRangeTest(Range<OrderedWord> range) {
        if (isSingleWord(range)) {
            return createComparison(ScalarFunction.EQUAL, range.lowerEndpoint());
        }
        List<Expression> tests = new ArrayList<>();
        if (range.hasLowerBound()) {
            boolean isOpen = range.lowerBoundType() == BoundType.OPEN;
            tests.add(createComparison(
                    isOpen ? ScalarFunction.GREATER : ScalarFunction.GREATER_OR_EQUAL, range.lowerEndpoint()));
        }
        if (range.hasUpperBound()) {
            tests.add(createUpperBoundTest(range));
        }
        return tests.isEmpty() ? Expressions.not(Expressions.isNull(operand)) : Expressions.and(tests);
    }

    private Expression createUpperBoundTest(Range<OrderedWord> range) {
        boolean isOpen = range.upperBoundType() == BoundType.OPEN;
        return createComparison(isOpen ? ScalarFunction.LESS : ScalarFunction.LESS_OR_EQUAL, range.upperEndpoint());
    }

    private Expression createComparison(ScalarFunction function, OrderedWord constant) {
        // The bound of an integer column may exceed every integer type. A numeric of scale 0 has the same words.
        DataType type = operand.type().isInteger() && !Words.isInline(constant.word())
                ? DataType.numericWithScale(0)
                : operand.type();
        Expression literal = new Expression.Literal(Values.toObject(constant.word(), type, constant.pool()), type);
        return new Expression.Call(function, List.of(operand, literal), DataType.BOOLEAN);
    }
}
