package dev.lockstep.dataflow.order;

import dev.lockstep.core.Batch;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The first {@code limit} rows of one partition in an ordering, duplicates counted, and a reserve of the rows that follow.
 *
 * <p>Invariant: the selection and the reserve together are all of the partition's rows up to a bound, so a change beyond
 * the bound costs one comparison. When the reserve runs out the partition is scanned again, and the reserve's capacity
 * doubles until it is a fixed fraction of the partition; a scan therefore costs amortized constant time per change.
 */
final class TopRows {
    private static final int INITIAL_RESERVE = 8;
    private static final int ROWS_PER_RESERVED_ROW = 8;

    private final RowOrdering ordering;
    private final long limit;
    private final TreeMap<long[], Long> selection;
    private final TreeMap<long[], Long> reserve;
    private long selectedWeight;
    private int reserveCapacity = INITIAL_RESERVE;
    /** The last row that is held, or null if the whole partition is. */
    private long @Nullable [] bound;

    TopRows(RowOrdering ordering, long limit) {
        this.ordering = ordering;
        this.limit = limit;
        this.selection = new TreeMap<>(ordering);
        this.reserve = new TreeMap<>(ordering);
    }

    TopRows(RowOrdering ordering, long limit, RowSource partition) {
        this(ordering, limit);
        partition.forEachRow((words, weight) -> addChange(words, weight, TopRows::ignoreChange));
        fillSelection(TopRows::ignoreChange);
    }

    /** Adds a chunk of insertions. */
    void addRows(Batch rows) {
        WordRange range = ordering.getRangeUpTo(bound);
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (!range.excludes(rows.getColumns(), row)) {
                addChange(rows.copyRow(row), rows.getWeight(row), TopRows::ignoreChange);
            }
        }
        fillSelection(TopRows::ignoreChange);
    }

    void forEachSelectedRow(ObjLongConsumer<long[]> visitor) {
        selection.forEach(visitor::accept);
    }

    long @Nullable [] getFirstRow() {
        return selection.isEmpty() ? null : selection.firstKey();
    }

    /** Applies the partition's changes, which are already stored, and reports each change of the selection. */
    void applyChanges(Partition partition, ObjLongConsumer<long[]> listener) {
        partition.forEachChange(ordering.getRangeUpTo(bound), (words, weight) -> addChange(words, weight, listener));
        finishChanges(partition, listener);
    }

    void finishChanges(RowSource partition, ObjLongConsumer<long[]> listener) {
        fillSelection(listener);
        if (selectedWeight < limit && bound != null) {
            reloadReserve(partition);
            fillSelection(listener);
        }
        // The old bound may have been deleted, and its handles are then about to be freed.
        if (bound != null) {
            bound = reserve.isEmpty() ? selection.lastKey() : reserve.lastKey();
        }
    }

    /** A listener for callers that need only the selection. */
    static void ignoreChange(long[] words, long weight) {}

    /** Applies one change; {@link #finishChanges} must follow the last of a timestamp. */
    void addChange(long[] words, long weight, ObjLongConsumer<long[]> listener) {
        if (bound != null && ordering.compare(words, bound) > 0) {
            return;
        }
        long[] row = words.clone();
        if (weight < 0) {
            long fromReserve = Math.min(-weight, reserve.getOrDefault(row, 0L));
            addWeight(reserve, row, -fromReserve);
            select(row, weight + fromReserve, listener);
        } else if (!selection.isEmpty() && ordering.compare(row, selection.lastKey()) < 0) {
            select(row, weight, listener);
            trimSelection(listener);
        } else {
            addWeight(reserve, row, weight);
        }
        trimReserve();
    }

    private void select(long[] row, long weight, ObjLongConsumer<long[]> listener) {
        if (weight != 0) {
            addWeight(selection, row, weight);
            selectedWeight = Math.addExact(selectedWeight, weight);
            listener.accept(row, weight);
        }
    }

    private void trimSelection(ObjLongConsumer<long[]> listener) {
        while (selectedWeight > limit) {
            Map.Entry<long[], Long> last = selection.lastEntry();
            long weight = Math.min(last.getValue(), selectedWeight - limit);
            select(last.getKey(), -weight, listener);
            addWeight(reserve, last.getKey(), weight);
        }
    }

    private void fillSelection(ObjLongConsumer<long[]> listener) {
        while (selectedWeight < limit && !reserve.isEmpty()) {
            Map.Entry<long[], Long> first = reserve.firstEntry();
            long weight = Math.min(first.getValue(), limit - selectedWeight);
            addWeight(reserve, first.getKey(), -weight);
            select(first.getKey(), weight, listener);
        }
    }

    /** Keeps enough rows to fill the selection, and {@link #reserveCapacity} more. */
    private void trimReserve() {
        while (reserve.size() - reserveCapacity > limit - selectedWeight) {
            reserve.pollLastEntry();
            bound = reserve.lastKey();
        }
    }

    /** Called with an empty reserve, so the selection holds every copy of every row up to its last. */
    private void reloadReserve(RowSource partition) {
        reserveCapacity = Math.clamp(partition.getSize() / ROWS_PER_RESERVED_ROW, INITIAL_RESERVE, 2 * reserveCapacity);
        long[] lastSelected = selection.isEmpty() ? null : selection.lastKey();
        bound = null;
        partition.forEachRow((words, weight) -> {
            if (lastSelected == null || ordering.compare(words, lastSelected) > 0) {
                addChange(words, weight, TopRows::ignoreChange);
            }
        });
    }

    private static void addWeight(Map<long[], Long> rows, long[] row, long weight) {
        if (weight != 0) {
            rows.merge(row, weight, (sum, addend) -> sum + addend == 0 ? null : sum + addend);
        }
    }
}
