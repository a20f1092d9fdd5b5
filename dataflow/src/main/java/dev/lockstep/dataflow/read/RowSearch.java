package dev.lockstep.dataflow.read;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.index.IndexConditions;
import dev.lockstep.dataflow.index.RowIndexes;
import dev.lockstep.dataflow.table.KeyedTable;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.value.WordComparator;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.state.RowSnapshot;
import dev.lockstep.state.StateStore;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tries to answer a read of a keyed table or a view with few of its stored rows, in one page. */
final class RowSearch {
    /** Bounds the time of the page to a few milliseconds. */
    private static final int MAX_CANDIDATE_COUNT = 1 << 15;

    private static final int MAX_OVERFLOWED_CELL_COUNT = 1024;
    private static final int GROWTH_FACTOR = 8;
    private static final int FILTERED_SCAN_ROW_COUNT = 4096;

    private final StateStore store;
    private final ViewSource source;
    private final ReadRequest request;
    private final @Nullable KeyedTable table;

    /** The filter or a sort key may fail for these rows, wherever an index or the order puts them. */
    private IntSet overflowedRows = IntSet.of();

    private boolean isPending;

    /** {@code table} is that of {@code source}, or null for a view. */
    RowSearch(StateStore store, ViewSource source, @Nullable KeyedTable table, ReadRequest request) {
        this.table = table;
        this.store = store;
        this.source = source;
        this.request = request;
    }

    /** Returns at least the stored rows that the request needs, or null if the search {@link #isPending} or all rows must be scanned. */
    @Nullable
    Batch findRows(@Nullable RowIndexes indexes, SearchCache<ExtremeRowScan> scans) {
        IntSet found = table == null
                ? overflowedRows
                : table.findOverflowedRows(request.timestamp(), MAX_OVERFLOWED_CELL_COUNT);
        if (found == null) {
            return null;
        }
        overflowedRows = found;
        Reduction.FirstRows first = Reduction.findColumnOrder(request.reduction(), request.filter());
        Batch rows = indexes == null ? null : lookUpRows(indexes, first);
        return rows != null || first == null ? rows : scanFirstRows(first, scans);
    }

    /** Returns whether the request must be repeated. */
    boolean isPending() {
        return isPending;
    }

    /** A filter that selects few rows is preferred to an order. */
    private @Nullable Batch lookUpRows(RowIndexes indexes, Reduction.@Nullable FirstRows first) {
        IndexConditions conditions = IndexConditions.forRead(request.filter(), store.getPool());
        for (int count = first == null ? MAX_CANDIDATE_COUNT : first.limit();
                first != null && count < MAX_CANDIDATE_COUNT;
                count *= GROWTH_FACTOR) {
            Batch rows = lookUpCandidates(indexes, conditions, count);
            RowIndexes.FirstRows found = rows != null
                    ? null
                    : indexes.findFirstRows(
                            conditions, first.ordering().getFirst(), request.timestamp(), count, MAX_CANDIDATE_COUNT);
            rows = found == null ? rows : readFirstRows(found, first.limit());
            if (rows != null) {
                return rows;
            } else if (found == null) {
                break;
            }
        }
        return lookUpCandidates(indexes, conditions, MAX_CANDIDATE_COUNT);
    }

    private @Nullable Batch lookUpCandidates(RowIndexes indexes, IndexConditions conditions, int maxCount) {
        IntSet candidates = indexes.findCandidates(conditions, request.timestamp(), maxCount);
        return candidates == null ? null : readWithOverflowedRows(candidates);
    }

    private @Nullable Batch scanFirstRows(Reduction.FirstRows first, SearchCache<ExtremeRowScan> scans) {
        SortKey sortKey = first.ordering().getFirst();
        int column = source.findStoredColumn(((ColumnReference) sortKey.expression()).index());
        int count = request.filter().equals(Expressions.TRUE)
                ? GROWTH_FACTOR * first.limit() + FILTERED_SCAN_ROW_COUNT / GROWTH_FACTOR
                : first.limit() + FILTERED_SCAN_ROW_COUNT;
        if (column < 0
                || source.table().getRowCount() < 2 * count
                || !WordComparator.forType(sortKey.expression().type()).isInlineOrdered()) {
            return null;
        }
        ExtremeRowScan scan = Objects.requireNonNullElseGet(
                scans.takeSearch(request), () -> new ExtremeRowScan(source.table(), column, sortKey, count));
        if (!scan.advanceScan()) {
            isPending = scans.tryKeepSearch(request, scan);
            return null;
        }
        RowIndexes.FirstRows found = scan.findFirstRows(request.timestamp(), MAX_CANDIDATE_COUNT);
        return found == null ? null : readFirstRows(found, first.limit());
    }

    /** Returns null unless the rows are certain to include the first {@code limit} matches. */
    private @Nullable Batch readFirstRows(RowIndexes.FirstRows found, int limit) {
        try (PageBuilder page = new PageBuilder(request, null, 0, store.getPool())) {
            Batch ordered =
                    found.isComplete() ? null : page.tryCall(() -> source.deriveRows(readRows(found.orderedRows())));
            if (!found.isComplete() && (ordered == null || page.countMatches(ordered, _ -> true) < limit)) {
                return null;
            }
        }
        found.otherRows().addAll(found.orderedRows());
        return readWithOverflowedRows(found.otherRows());
    }

    private Batch readWithOverflowedRows(IntSet rowIds) {
        rowIds.addAll(overflowedRows);
        return readRows(rowIds);
    }

    private Batch readRows(IntSet rowIds) {
        Batch rows = new Batch(source.table().getLayout().getWidth());
        if (!rowIds.isEmpty()) {
            RowSnapshot.readRows(store, source.table(), request.timestamp(), rowIds, rows);
        }
        return rows;
    }
}
