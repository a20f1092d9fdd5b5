package dev.lockstep.dataflow.order;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.value.WordComparator;
import dev.lockstep.plan.logical.SortKey;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A total order on rows of words: by the sort keys, and then by every column, ascending with NULLs last. Error values
 * sort before everything else. It depends only on contents, so all replicas agree on it.
 */
final class RowOrdering implements Comparator<long[]> {
    private final ValuePool pool;
    private final Key[] keys;
    private final int sortKeyCount;

    /** The column of the first key if its inline words compare as numbers, which decides most comparisons; otherwise -1. */
    private final int inlineOrderedColumn;

    /** All ones if the first key is descending, otherwise 0. */
    private final long descendingMask;

    /** One column of an ordering. */
    record Key(int column, WordComparator comparator, boolean isDescending, boolean areNullsFirst) {
        static Key of(int column, DataType type, boolean isDescending, boolean areNullsFirst) {
            return new Key(column, WordComparator.forType(type), isDescending, areNullsFirst);
        }

        /** Converts a sort key that is a column reference. */
        static Key of(SortKey key) {
            int column = ((Expression.ColumnReference) key.expression()).index();
            return of(column, key.expression().type(), key.descending(), key.nullsFirst());
        }
    }

    RowOrdering(List<Key> sortKeys, List<DataType> columnTypes, ValuePool pool) {
        this.pool = pool;
        this.sortKeyCount = sortKeys.size();
        Stream<Key> tieBreakers = IntStream.range(0, columnTypes.size())
                .mapToObj(column -> Key.of(column, columnTypes.get(column), false, false));
        this.keys = Stream.concat(sortKeys.stream(), tieBreakers).toArray(Key[]::new);
        this.inlineOrderedColumn = keys.length > 0 && keys[0].comparator.isInlineOrdered() ? keys[0].column : -1;
        this.descendingMask = keys.length > 0 && keys[0].isDescending ? -1 : 0;
    }

    int[] getSortColumns() {
        return Arrays.stream(keys, 0, sortKeyCount).mapToInt(Key::column).toArray();
    }

    @Override
    public int compare(long[] left, long[] right) {
        return compareAt(left, 0, right);
    }

    /** Like {@link #compare}, for a sort of any length, which the current {@link WorkBudget} can abort. */
    int compareCharged(long[] left, long[] right) {
        WorkBudget.chargeCurrent(WorkBudget.UNITS_PER_ROW);
        return compare(left, right);
    }

    /** Like {@link #compare}, for a left row that starts at {@code leftOffset}. */
    int compareAt(long[] left, int leftOffset, long[] right) {
        if (inlineOrderedColumn >= 0) {
            long leftWord = left[leftOffset + inlineOrderedColumn];
            long rightWord = right[inlineOrderedColumn];
            if (leftWord != rightWord && Words.isInline(leftWord) && Words.isInline(rightWord)) {
                return (leftWord ^ descendingMask) < (rightWord ^ descendingMask) ? -1 : 1;
            }
        }
        return compareAllColumns(left, leftOffset, right);
    }

    private int compareAllColumns(long[] left, int leftOffset, long[] right) {
        int order = compareKeys(left, leftOffset, right, keys.length);
        // Values such as 1.0 and 1.00 compare as equal without being identical.
        for (int column = 0; order == 0 && column < getWidth(); column++) {
            if (left[leftOffset + column] != right[column]) {
                order = Long.compare(pool.hash(left[leftOffset + column]), pool.hash(right[column]));
            }
        }
        return order;
    }

    /** Returns the number of columns of a row. */
    int getWidth() {
        return keys.length - sortKeyCount;
    }

    /** Compares two rows of one column. */
    int compareSingleColumn(long left, long right) {
        int order = left == right ? 0 : compareWords(keys[0], left, right);
        return order != 0 ? order : Long.compare(pool.hash(left), pool.hash(right));
    }

    /** Returns a range that excludes only rows that sort after {@code bound}. */
    WordRange getRangeUpTo(long @Nullable [] bound) {
        if (bound == null
                || keys.length == 0
                || !keys[0].comparator.isInlineOrdered()
                || !Words.isInline(bound[keys[0].column])) {
            return WordRange.ALL;
        }
        long word = bound[keys[0].column];
        return keys[0].isDescending
                ? new WordRange(keys[0].column, word, Long.MAX_VALUE)
                : new WordRange(keys[0].column, Long.MIN_VALUE, word);
    }

    /** Compares by the sort keys alone; rows that are equal in this order are peers. */
    int compareSortKeys(long[] left, long[] right) {
        return compareKeys(left, 0, right, sortKeyCount);
    }

    /** Compares a row's first sort key with {@code word}. */
    int compareFirstKey(long[] row, long word) {
        return compareAsFirstKey(row[keys[0].column], word);
    }

    /** Compares two words in the order of the first sort key. */
    int compareAsFirstKey(long left, long right) {
        return left == right ? 0 : compareWords(keys[0], left, right);
    }

    private int compareKeys(long[] left, int leftOffset, long[] right, int keyCount) {
        for (int index = 0; index < keyCount; index++) {
            Key key = keys[index];
            if (left[leftOffset + key.column] != right[key.column]) {
                int order = compareWords(key, left[leftOffset + key.column], right[key.column]);
                if (order != 0) {
                    return order;
                }
            }
        }
        return 0;
    }

    private int compareWords(Key key, long left, long right) {
        if (!Words.isNullOrError(Math.min(left, right))) {
            int order = key.comparator.compare(left, right, pool);
            return key.isDescending ? -order : order;
        }
        if (Words.isError(left) || Words.isError(right)) {
            return Long.compare(left - 1, right - 1);
        }
        return (left == Words.NULL) == key.areNullsFirst ? -1 : 1;
    }
}
