package dev.lockstep.dataflow.join;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import dev.lockstep.core.Words;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntConsumer;

/**
 * Finds the stored rows whose interval may overlap a given one. Intervals are sorted by their start, separately for each
 * power of two of their length, so a search reads about twice the intervals that it returns. An interval that starts at
 * the lowest word is sorted by its end instead, and one with an end that is not inline is always returned.
 */
final class IntervalIndex {
    private static final int OPEN_START = -1;
    private static final int UNORDERED = -2;

    private final Map<Integer, NavigableSet<Entry>> entriesByClass = new TreeMap<>();

    private record Entry(long word, int row) implements Comparable<Entry> {
        @Override
        public int compareTo(Entry other) {
            return word != other.word ? Long.compare(word, other.word) : Integer.compare(row, other.row);
        }
    }

    void addRow(long start, long end, int row) {
        int lengthClass = classify(start, end);
        entriesByClass
                .computeIfAbsent(lengthClass, _ -> new TreeSet<>())
                .add(createEntry(lengthClass, start, end, row));
    }

    void removeRow(long start, long end, int row) {
        int lengthClass = classify(start, end);
        requireNonNull(entriesByClass.get(lengthClass)).remove(createEntry(lengthClass, start, end, row));
    }

    /** Visits the rows that may start at or before {@code end} and end at or after {@code start}; both are inline. */
    void forEachCandidate(long start, long end, IntConsumer visitor) {
        entriesByClass.forEach((lengthClass, entries) -> {
            long from = lengthClass == OPEN_START ? start : Long.MIN_VALUE;
            if (lengthClass >= 0 && lengthClass < Long.SIZE) {
                from = LongMath.saturatedSubtract(start, (1L << lengthClass) - 1);
            }
            long to = lengthClass < 0 ? Long.MAX_VALUE : end;
            if (from <= to) {
                entries.subSet(new Entry(from, 0), true, new Entry(to, Integer.MAX_VALUE), true)
                        .forEach(entry -> visitor.accept(entry.row()));
            }
        });
    }

    /** Returns the number of bits of the interval's length, or one of the two special classes. */
    private static int classify(long start, long end) {
        if (!Words.isInline(Math.min(start, end))) {
            return UNORDERED;
        }
        if (start == Words.MIN_INLINE) {
            return OPEN_START;
        }
        return end < start ? 0 : Long.SIZE - Long.numberOfLeadingZeros(end - start);
    }

    private static Entry createEntry(int lengthClass, long start, long end, int row) {
        return switch (lengthClass) {
            case UNORDERED -> new Entry(0, row);
            case OPEN_START -> new Entry(end, row);
            default -> new Entry(start, row);
        };
    }
}
