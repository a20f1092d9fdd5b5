package dev.lockstep.dataflow.read;

import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.core.Handles;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.value.WordComparator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Replaces each group of a page by a few weighted rows with the same {@link Reduction.Groups aggregates}: one with the minima, one with the maxima,
 * and the others with the mean of the remaining values, rounded up or down. These are valid rows of the relation, so the query's plan needs no
 * partial aggregates.
 */
final class GroupReducer {
    /** A page is not reduced unless its groups have this many rows on average. */
    private static final int MIN_GROUP_ROW_COUNT = 4;

    private final Batch rows;
    private final ValuePool pool;
    private final List<long[]> keyColumns = new ArrayList<>();
    private final List<Summary> summaries = new ArrayList<>();

    /** The first row of each group. */
    private final IntArrayList firstRows = new IntArrayList();

    private final int[] groupByRow;

    /** One aggregated column. A word that is not {@linkplain #isSummarized summarized} is part of the group's key. */
    private final class Summary {
        final int column;
        final long[] words;
        final WordComparator comparator;
        final boolean isSummed;
        long[] minima = {};
        long[] maxima = {};

        /** The sums without the minimum and the maximum. */
        long[] sums = {};

        Summary(int column, DataType type, boolean isSummed) {
            this.column = column;
            this.words = rows.getColumn(column);
            this.comparator = WordComparator.forType(type);
            this.isSummed = isSummed;
        }

        boolean isSummarized(long word) {
            return isSummed ? Words.isInline(word) : !Words.isNullOrError(word);
        }

        void aggregateRows() {
            minima = firstRows.intStream().mapToLong(row -> words[row]).toArray();
            maxima = minima.clone();
            sums = new long[minima.length];
            for (int row = 0; row < groupByRow.length; row++) {
                int group = groupByRow[row];
                long word = words[row];
                if (isSummarized(word)) {
                    minima[group] = comparator.compareTotal(word, minima[group], pool) < 0 ? word : minima[group];
                    maxima[group] = comparator.compareTotal(word, maxima[group], pool) > 0 ? word : maxima[group];
                    sums[group] =
                            isSummed ? Math.addExact(sums[group], Math.multiplyExact(word, rows.getWeight(row))) : 0;
                }
            }
            Arrays.setAll(
                    sums,
                    group -> hasSum(group)
                            ? Math.subtractExact(Math.subtractExact(sums[group], minima[group]), maxima[group])
                            : 0);
        }

        boolean hasSum(int group) {
            return isSummed && isSummarized(minima[group]);
        }

        /** Returns the word of row {@code index} among the {@code count} that replace the group. */
        long getWord(int group, long index, long count) {
            if (index < 2 || !hasSum(group)) {
                return index == 0 ? minima[group] : maxima[group];
            }
            return Math.floorDiv(sums[group], count - 2) + (index < getRoundingLimit(group, count) ? 1 : 0);
        }

        /** Returns the index of the first row that has the mean rounded down. */
        long getRoundingLimit(int group, long count) {
            return count <= 2 ? count : 2 + Math.floorMod(sums[group], count - 2);
        }
    }

    GroupReducer(PageReducer page, Reduction.Groups groups) {
        rows = page.rows();
        pool = page.pool();
        groupByRow = new int[rows.getRowCount()];
        groups.keys().forEach(key -> keyColumns.add(page.evaluateColumn(key)));
        for (ColumnReference column : groups.columns()) {
            Summary summary = new Summary(
                    page.columns().indexOf(column.index()),
                    column.type(),
                    groups.summedColumns().contains(column.index()));
            summaries.add(summary);
            if (!Handles.areInline(summary.words, 0, groupByRow.length)) {
                keyColumns.add(Arrays.stream(summary.words, 0, groupByRow.length)
                        .map(word -> summary.isSummarized(word) ? 0 : word)
                        .toArray());
            }
        }
    }

    /** Returns the page as it is if it has too many groups, or a sum beyond 64 bits. */
    Batch reduceRows() {
        if (!tryAssignGroups()) {
            return rows;
        }
        long[] counts = new long[firstRows.size()];
        try {
            for (int row = 0; row < groupByRow.length; row++) {
                counts[groupByRow[row]] = Math.addExact(counts[groupByRow[row]], rows.getWeight(row));
            }
            summaries.forEach(Summary::aggregateRows);
        } catch (ArithmeticException _) {
            return rows;
        }
        Batch reduced = new Batch(rows.getColumnCount());
        for (int group = 0; group < counts.length; group++) {
            appendGroup(group, counts[group], reduced);
        }
        return reduced;
    }

    private void appendGroup(int group, long count, Batch reduced) {
        long[] words = rows.copyRow(firstRows.getInt(group));
        for (long index = 0, end; index < count; index = end) {
            end = index < 2 && !summaries.isEmpty() ? index + 1 : count;
            for (Summary summary : summaries) {
                words[summary.column] = summary.getWord(group, index, count);
                long limit = summary.getRoundingLimit(group, count);
                end = limit > index ? Math.min(end, limit) : end;
            }
            reduced.appendRow(words, end - index);
        }
    }

    private boolean tryAssignGroups() {
        long[] hashes = new long[groupByRow.length];
        for (long[] words : keyColumns) {
            Arrays.setAll(hashes, row -> Hashing.combine(hashes[row], words[row]));
        }
        Long2IntOpenHashMap groupByHash = new Long2IntOpenHashMap();
        groupByHash.defaultReturnValue(-1);
        for (int row = 0; row < groupByRow.length; row++) {
            int group = groupByHash.putIfAbsent(hashes[row], firstRows.size());
            groupByRow[row] = group < 0 ? firstRows.size() : group;
            if (group < 0 && firstRows.add(row) && firstRows.size() * MIN_GROUP_ROW_COUNT > groupByRow.length) {
                return false;
            }
        }
        // Different keys may have one hash.
        return keyColumns.stream()
                .allMatch(words -> IntStream.range(0, groupByRow.length)
                        .allMatch(row -> words[row] == words[firstRows.getInt(groupByRow[row])]));
    }
}
