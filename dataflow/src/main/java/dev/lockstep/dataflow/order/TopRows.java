package dev.lockstep.dataflow.order;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.runtime.HeapLedger;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The first {@code limit} rows of one partition in an ordering, duplicates counted, and a reserve of the rows that follow.
 *
 * <p>Invariant: the selection and the reserve together are all of the partition's rows up to a bound, so a change beyond
 * the bound costs one comparison. When the reserve runs out the partition is scanned again, and the reserve's capacity
 * doubles until it is a fixed fraction of the partition; a scan therefore costs amortized constant time per change. The
 * fraction is smaller if the heap has little room for caches. The selection does not depend on the capacity.
 */
final class TopRows {
    static final int INITIAL_RESERVE = 8;
    private static final int ROWS_PER_RESERVED_ROW = 32;
    private static final int MAX_ROWS_PER_RESERVED_ROW = 1024;

    /** One reserve takes at most one part in this many of the heap's room for caches. */
    private static final int CACHE_ROOM_DIVISOR = 64;

    private final RowOrdering ordering;
    private final long limit;
    private final SortedRows selection;
    private final SortedRows reserve;
    private long selectedWeight;
    private int reserveCapacity = INITIAL_RESERVE;
    /** The last row that is held, or null if the whole partition is. */
    private long @Nullable [] bound;

    TopRows(RowOrdering ordering, long limit) {
        this(ordering, null, limit);
    }

    private TopRows(RowOrdering ordering, @Nullable ValuePool retainingPool, long limit) {
        this.ordering = ordering;
        this.limit = limit;
        this.selection = new SortedRows(ordering, retainingPool);
        this.reserve = new SortedRows(ordering, retainingPool);
    }

    TopRows(RowOrdering ordering, long limit, RowSource partition) {
        this(ordering, limit, partition, null);
    }

    /** With {@code retainingPool}, the held rows keep their handles valid until they leave or {@link #releaseRows} is called. */
    TopRows(RowOrdering ordering, long limit, RowSource partition, @Nullable ValuePool retainingPool) {
        this(ordering, retainingPool, limit);
        partition.forEachRow((words, weight) -> addChange(words, weight, TopRows::ignoreChange));
        fillSelection(TopRows::ignoreChange);
    }

    /** Releases the handles of all held rows. The instance must not be used afterward. */
    void releaseRows() {
        selection.removeAllRows();
        reserve.removeAllRows();
    }

    /** Adds a chunk of insertions. */
    void addRows(Batch rows) {
        WordRange range = getHeldRange();
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (!range.excludes(rows.getColumns(), row)) {
                addChange(rows.copyRow(row), rows.getWeight(row), TopRows::ignoreChange);
            }
        }
        fillSelection(TopRows::ignoreChange);
    }

    void forEachSelectedRow(ObjLongConsumer<long[]> visitor) {
        selection.forEachRow(visitor);
    }

    /** Returns a range that excludes only rows beyond the bound. */
    WordRange getHeldRange() {
        return ordering.getRangeUpTo(bound);
    }

    /** Returns the heap of the reserve's capacity beyond {@link #INITIAL_RESERVE}, which the owner must charge. */
    long estimateReserveGrowthBytes() {
        return (reserveCapacity - INITIAL_RESERVE) * reserve.estimateRowBytes();
    }

    long @Nullable [] getFirstRow() {
        return selection.isEmpty() ? null : selection.copyFirstRow();
    }

    /** Applies the partition's changes, which are already stored, and reports each change of the selection. */
    void applyChanges(Partition partition, HeapLedger heap, ObjLongConsumer<long[]> listener) {
        partition.forEachChange(getHeldRange(), (words, weight) -> addChange(words, weight, listener));
        finishChanges(partition, heap, listener);
    }

    void finishChanges(RowSource partition, HeapLedger heap, ObjLongConsumer<long[]> listener) {
        fillSelection(listener);
        if (selectedWeight < limit && bound != null) {
            resizeReserve(partition.getSize(), heap.getCacheRoomBytes());
            reloadReserve(partition);
            fillSelection(listener);
        }
        // The old bound may have been deleted, and its handles are then about to be freed.
        if (bound != null) {
            bound = reserve.isEmpty() ? selection.copyLastRow() : reserve.copyLastRow();
        }
    }

    /** A listener for callers that need only the selection. */
    static void ignoreChange(long[] words, long weight) {}

    /** Applies one change; {@link #finishChanges} must follow the last of a timestamp. */
    void addChange(long[] row, long weight, ObjLongConsumer<long[]> listener) {
        if (bound != null && ordering.compare(row, bound) > 0) {
            return;
        }

        if (weight < 0) {
            long fromReserve = Math.min(-weight, reserve.getWeight(row));
            reserve.addWeight(row, -fromReserve);
            select(row, weight + fromReserve, listener);
        } else if (selection.endsAfter(row)) {
            select(row, weight, listener);
            trimSelection(listener);
        } else {
            reserve.addWeight(row, weight);
        }
        trimReserve();
    }

    private void select(long[] row, long weight, ObjLongConsumer<long[]> listener) {
        if (weight != 0) {
            selection.addWeight(row, weight);
            selectedWeight = Math.addExact(selectedWeight, weight);
            listener.accept(row, weight);
        }
    }

    private void trimSelection(ObjLongConsumer<long[]> listener) {
        while (selectedWeight > limit) {
            long[] last = selection.copyLastRow();
            long weight = Math.min(selection.getLastWeight(), selectedWeight - limit);
            select(last, -weight, listener);
            reserve.addWeight(last, weight);
        }
    }

    private void fillSelection(ObjLongConsumer<long[]> listener) {
        while (selectedWeight < limit && !reserve.isEmpty()) {
            long[] first = reserve.copyFirstRow();
            long weight = Math.min(reserve.getFirstWeight(), limit - selectedWeight);
            reserve.addWeight(first, -weight);
            select(first, weight, listener);
        }
    }

    /** Keeps enough rows to fill the selection, and {@link #reserveCapacity} more. */
    private void trimReserve() {
        while (reserve.getSize() - reserveCapacity > limit - selectedWeight) {
            reserve.removeLastRow();
            bound = reserve.copyLastRow();
        }
    }

    private void resizeReserve(int partitionSize, long cacheRoomBytes) {
        long capacity = Math.clamp(
                cacheRoomBytes / CACHE_ROOM_DIVISOR / reserve.estimateRowBytes(),
                partitionSize / MAX_ROWS_PER_RESERVED_ROW,
                partitionSize / ROWS_PER_RESERVED_ROW);
        reserveCapacity = Math.clamp(capacity, INITIAL_RESERVE, 2 * reserveCapacity);
    }

    /** Called with an empty reserve, so the selection holds every copy of every row up to its last. */
    private void reloadReserve(RowSource partition) {
        long[] lastSelected = selection.isEmpty() ? null : selection.copyLastRow();
        bound = null;
        partition.forEachRow((words, weight) -> {
            if (lastSelected == null || ordering.compare(words, lastSelected) > 0) {
                addChange(words, weight, TopRows::ignoreChange);
            }
        });
    }
}
