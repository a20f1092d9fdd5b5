package dev.lockstep.dataflow.index;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.value.WordComparator;
import it.unimi.dsi.fastutil.longs.LongComparator;

/** A word in the order of an index: NULL, the errors, and then the values as SQL compares them. */
record IndexValue(long word, LongComparator order) implements Comparable<IndexValue> {
    /** A word between the errors and the handles. */
    static final long LAST_ERROR = Words.NULL + Character.MAX_VALUE;

    static LongComparator createOrder(DataType type, ValuePool pool) {
        WordComparator comparator = WordComparator.forType(type);
        return (left, right) -> Words.isNullOrError(Math.min(left, right))
                ? Long.compare(left, right)
                : comparator.compare(left, right, pool);
    }

    /** Returns the range of all values, without NULL and the errors. */
    static Range<IndexValue> selectValues(LongComparator order) {
        return Range.greaterThan(new IndexValue(LAST_ERROR, order));
    }

    static Range<IndexValue> selectWord(long word, LongComparator order) {
        return Range.singleton(new IndexValue(word, order));
    }

    static boolean isPoint(Range<IndexValue> range) {
        return range.hasUpperBound() && range.lowerEndpoint().compareTo(range.upperEndpoint()) == 0;
    }

    static boolean arePoints(RangeSet<IndexValue> ranges) {
        return ranges.asRanges().stream().allMatch(IndexValue::isPoint);
    }

    @Override
    public int compareTo(IndexValue other) {
        return order.compare(word, other.word);
    }
}
