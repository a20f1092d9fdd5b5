package dev.lockstep.dataflow.order;

import dev.lockstep.core.WorkBudget;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** A window partition's rows in order, duplicates repeated, with the searches that frames need. */
final class SortedPartition {
    static final long REFERENCE_BYTES = 4;
    private static final long SEARCH_UNITS = 8 * WorkBudget.UNITS_PER_ROW;

    private final RowOrdering ordering;
    private List<long[]> rows;

    /** The largest size that {@link #rows} has had, which its backing array retains. */
    private int peakRowCount;

    /** By function, the aggregate of a prefix of the rows, so that appending does not read the whole partition. */
    private final Map<WindowColumn, Prefix> prefixes = new HashMap<>();

    /** By column, for each of the leading rows, the index of the row with its {@link #findRunningMaximum}. */
    private final Map<Integer, IntArrayList> maximumIndexes = new HashMap<>();

    /** The aggregate of the first {@code length} rows; {@code value} is not a handle. */
    record Prefix(int length, long value, long count) {}

    /** A change of a row's weight. */
    @SuppressWarnings("ArrayRecordComponent")
    record Change(long[] row, long weight) {}

    SortedPartition(RowOrdering ordering, List<long[]> rows) {
        this.ordering = ordering;
        this.rows = rows;
        peakRowCount = rows.size();
    }

    int getSize() {
        return rows.size();
    }

    /** Returns the heap that the repetitions of the rows of {@code partition} take, including the array slots of deleted rows. */
    long estimateDuplicateBytes(Partition partition) {
        return (peakRowCount - partition.getSize()) * REFERENCE_BYTES;
    }

    long[] getRow(int index) {
        return rows.get(index);
    }

    RowOrdering getOrdering() {
        return ordering;
    }

    Map<WindowColumn, Prefix> getPrefixes() {
        return prefixes;
    }

    /** Returns the first index that satisfies a predicate that holds from some index on, or the size. */
    int findFirstIndex(IntPredicate predicate) {
        WorkBudget.chargeCurrent(SEARCH_UNITS);
        int low = 0;
        int high = rows.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (predicate.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** Returns the last word of {@code column}, in the order of the first sort key, among the rows through {@code row}. */
    long findRunningMaximum(int column, int row) {
        IntArrayList indexes = maximumIndexes.computeIfAbsent(column, _ -> new IntArrayList());
        for (int index = indexes.size(); index <= row; index++) {
            int previous = index == 0 ? 0 : indexes.getInt(index - 1);
            boolean movesBack = ordering.compareAsFirstKey(rows.get(index)[column], rows.get(previous)[column]) < 0;
            indexes.add(movesBack ? previous : index);
        }
        return rows.get(indexes.getInt(row))[column];
    }

    /** Returns the index after the last copy of {@code row}, or where it would be inserted. */
    int findRowEnd(long[] row) {
        return findFirstIndex(index -> ordering.compare(rows.get(index), row) > 0);
    }

    boolean isFirstPeer(int index) {
        return index == 0 || ordering.compareSortKeys(rows.get(index - 1), rows.get(index)) != 0;
    }

    int findPeerStart(int row) {
        return isFirstPeer(row)
                ? row
                : findFirstIndex(index -> ordering.compareSortKeys(rows.get(index), rows.get(row)) >= 0);
    }

    /** Returns the index after the row's last peer. */
    int findPeerEnd(int row) {
        return row + 1 == rows.size() || isFirstPeer(row + 1)
                ? row + 1
                : findFirstIndex(index -> ordering.compareSortKeys(rows.get(index), rows.get(row)) > 0);
    }

    /** Returns the changes of {@code partition} in the order of the rows. */
    List<Change> sortChanges(Partition partition) {
        List<Change> changes = new ArrayList<>();
        partition.forEachChange((words, weight) -> changes.add(new Change(words.clone(), weight)));
        changes.sort(Comparator.comparing(Change::row, ordering::compareCharged));
        return changes;
    }

    /** Applies sorted changes by rewriting the rows from the first change on. */
    void applyChanges(Partition partition, List<Change> changes) {
        int[] indexes = changes.stream()
                .mapToInt(change -> findRowEnd(change.row()) - (int) Math.max(0, -change.weight()))
                .toArray();
        int first = indexes[0];
        List<long[]> tail = new ArrayList<>(rows.subList(first, rows.size()));
        rows.subList(first, rows.size()).clear();
        int copiedCount = 0;
        for (int position = 0; position < indexes.length; position++) {
            Change change = changes.get(position);
            rows.addAll(tail.subList(copiedCount, indexes[position] - first));
            copiedCount = indexes[position] - first + (int) Math.max(0, -change.weight());
            partition.appendCopies(rows, change.row(), Math.max(0, change.weight()));
        }
        rows.addAll(tail.subList(copiedCount, tail.size()));
        prefixes.values().removeIf(prefix -> prefix.length() > first);
        maximumIndexes.values().forEach(maxima -> maxima.size(Math.min(maxima.size(), first)));
        trimArrays();
    }

    /** Frees the unused capacity once half of the rows are deleted, which amortizes the copy. */
    private void trimArrays() {
        peakRowCount = Math.max(peakRowCount, rows.size());
        if (rows.size() < peakRowCount / 2) {
            rows = new ArrayList<>(rows);
            maximumIndexes.values().forEach(IntArrayList::trim);
            peakRowCount = rows.size();
        }
    }
}
