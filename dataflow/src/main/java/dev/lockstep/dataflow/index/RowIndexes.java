package dev.lockstep.dataflow.index;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.BoundType;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.read.ViewSource;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.plan.catalog.CatalogIndex;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.state.RowIndex;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.index.OrderedEntries;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongComparator;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The indexes of one keyed table or view on one shard. They find <i>candidates</i>: the ids of at least the stored rows that a statement needs. */
public final class RowIndexes {
    private final StateStore store;
    private final ViewSource source;
    private final Map<CatalogIndex, RowIndex> indexes = new LinkedHashMap<>();

    /** {@code orderedRows} have not changed their keys, and precede all rows that are in neither set. {@code isComplete} if there is no such row. */
    public record FirstRows(IntSet orderedRows, IntSet otherRows, boolean isComplete) {}

    /** Reads keys that are stored columns, or else derives the view's rows. */
    private record SourceKeyReader(ViewSource source, List<Integer> columns, List<Integer> storedColumns)
            implements RowIndex.KeyReader {
        @Override
        public IntPredicate getColumnFilter() {
            IntSet read = new IntOpenHashSet(storedColumns);
            return read.contains(-1) ? _ -> true : read::contains;
        }

        @Override
        public Batch readKeys(int[] rows) {
            boolean isDerived = storedColumns.contains(-1);
            Batch stored = new Batch(
                    isDerived ? source.table().getLayout().getWidth() : Collections.max(storedColumns) + 1,
                    rows.length);
            source.table().readRows(rows, rows.length, stored);
            for (int index = 0; index < rows.length; index++) {
                stored.getWeights()[index] = rows[index] + 1L;
            }
            return Batches.projectColumns(
                    isDerived ? source.deriveRows(stored) : stored, Ints.toArray(isDerived ? columns : storedColumns));
        }
    }

    RowIndexes(StateStore store, ViewSource source) {
        this.store = store;
        this.source = source;
    }

    /** Returns the indexes that {@link #findCandidates} tries first. */
    public static List<CatalogIndex> selectIndexes(List<CatalogIndex> indexes, IndexConditions conditions) {
        return conditions.listPlans(indexes, _ -> true).stream()
                .limit(1)
                .flatMap(List::stream)
                .map(IndexConditions.Lookup::index)
                .distinct()
                .toList();
    }

    /** Returns the index with the longest prefix of columns that have one value each and are followed by {@code sortColumn}. */
    public static Optional<CatalogIndex> selectOrderedIndex(
            Collection<CatalogIndex> indexes, IndexConditions conditions, int sortColumn) {
        return indexes.stream()
                .filter(index -> index.getColumns().contains(sortColumn)
                        && index.getColumns().stream()
                                .takeWhile(column -> column != sortColumn)
                                .allMatch(column -> conditions.fixesColumn(column)
                                        && requireNonNull(conditions.findValues(column))
                                                        .asRanges()
                                                        .size()
                                                == 1))
                .max(Comparator.comparingInt(index -> index.getColumns().indexOf(sortColumn)));
    }

    /** Returns the candidates at {@code timestamp}, some of which may no longer exist, or null unless an index finds at most {@code maxCount}. */
    public @Nullable IntSet findCandidates(IndexConditions conditions, long timestamp, int maxCount) {
        for (List<IndexConditions.Lookup> plan : conditions.listPlans(List.copyOf(indexes.keySet()), _ -> true)) {
            IntSet rows = new IntOpenHashSet();
            Predicate<long[]> collector = entry -> !rows.add(getRow(entry)) || rows.size() <= maxCount;
            if (plan.stream()
                            .map(IndexConditions.Lookup::index)
                            .distinct()
                            .allMatch(index -> tryAddUnorderedRows(getIndex(index), timestamp, maxCount, rows))
                    && plan.stream().allMatch(lookup -> visitEntries(lookup, collector))) {
                return rows;
            }
        }
        return null;
    }

    /** Returns the first {@code count} candidates by {@code sortKey}, a column, with their ties; or null unless an index finds at most {@code maxCount}. */
    public @Nullable FirstRows findFirstRows(
            IndexConditions conditions, SortKey sortKey, long timestamp, int count, int maxCount) {
        ColumnReference column = (ColumnReference) sortKey.expression();
        CatalogIndex selected =
                selectOrderedIndex(indexes.keySet(), conditions, column.index()).orElse(null);
        IntSet otherRows = new IntOpenHashSet();
        if (selected == null || !tryAddUnorderedRows(getIndex(selected), timestamp, maxCount, otherRows)) {
            return null;
        }
        int keyIndex = selected.getColumns().indexOf(column.index());
        List<Range<IndexValue>> prefix = Lists.transform(
                selected.getColumns().subList(0, keyIndex),
                fixed -> requireNonNull(conditions.findValues(fixed)).span());
        LongComparator order = IndexValue.createOrder(column.type(), store.getPool());
        IntSet rows = new IntOpenHashSet();
        long[] lastWord = new long[1];
        Predicate<long[]> collector = entry -> {
            if (rows.size() >= count && order.compare(entry[keyIndex], lastWord[0]) != 0) {
                return false;
            }
            lastWord[0] = entry[keyIndex];
            return otherRows.contains(getRow(entry)) || (rows.add(getRow(entry)) && rows.size() <= maxCount);
        };
        boolean isComplete = sortRanges(conditions.findValues(column.index()), sortKey, order).stream()
                .allMatch(range -> visitRange(
                        getIndex(selected),
                        ImmutableList.copyOf(Iterables.concat(prefix, List.of(range))),
                        sortKey.descending(),
                        collector));
        return rows.size() > maxCount ? null : new FirstRows(rows, otherRows, isComplete);
    }

    ViewSource getSource() {
        return source;
    }

    Map<CatalogIndex, RowIndex> getIndexes() {
        return indexes;
    }

    /** Creates and drops indexes until they are {@code definitions}. {@code types} are those of the relation's columns. */
    void setIndexes(List<CatalogIndex> definitions, List<DataType> types) {
        Maps.filterKeys(indexes, index -> !definitions.contains(index)).values().forEach(store::dropRowIndex);
        indexes.keySet().retainAll(definitions);
        for (CatalogIndex definition : definitions) {
            List<Integer> columns = definition.getColumns();
            indexes.computeIfAbsent(
                    definition,
                    _ -> store.createRowIndex(
                            source.table(),
                            Lists.transform(
                                    columns, column -> IndexValue.createOrder(types.get(column), store.getPool())),
                            new SourceKeyReader(
                                    source,
                                    columns,
                                    columns.stream()
                                            .map(source::findStoredColumn)
                                            .toList())));
        }
    }

    private RowIndex getIndex(CatalogIndex definition) {
        return requireNonNull(indexes.get(definition));
    }

    private static List<Range<IndexValue>> sortRanges(
            @Nullable RangeSet<IndexValue> values, SortKey sortKey, LongComparator order) {
        Range<IndexValue> nulls = IndexValue.selectWord(Words.NULL, order);
        List<Range<IndexValue>> ranges =
                new ArrayList<>(values == null ? List.of(nulls, IndexValue.selectValues(order)) : values.asRanges());
        boolean hasNulls = ranges.removeIf(nulls::encloses);
        if (hasNulls) {
            ranges.add(sortKey.nullsFirst() == sortKey.descending() ? ranges.size() : 0, nulls);
        }
        return sortKey.descending() ? ranges.reversed() : ranges;
    }

    /** Adds the rows whose entries are stale or have an error. */
    private static boolean tryAddUnorderedRows(RowIndex index, long timestamp, int maxCount, IntSet rows) {
        IntSet staleRows = index.findStaleRows(timestamp, maxCount);
        if (staleRows == null) {
            return false;
        }
        rows.addAll(staleRows);
        return index.getEntries()
                .visitEntries(
                        new long[] {Words.NULL, OrderedEntries.AFTER},
                        new long[] {IndexValue.LAST_ERROR, OrderedEntries.AFTER},
                        false,
                        entry -> !rows.add(getRow(entry)) || rows.size() <= maxCount);
    }

    private boolean visitEntries(IndexConditions.Lookup lookup, Predicate<long[]> visitor) {
        return Lists.cartesianProduct(Lists.transform(lookup.values(), values -> List.copyOf(values.asRanges())))
                .stream()
                .allMatch(ranges -> visitRange(getIndex(lookup.index()), ranges, false, visitor));
    }

    /** All but the last of {@code ranges} are points. */
    private static boolean visitRange(
            RowIndex index, List<Range<IndexValue>> ranges, boolean isDescending, Predicate<long[]> visitor) {
        Range<IndexValue> last = ranges.getLast();
        LongArrayList lower = LongArrayList.toList(
                ranges.stream().mapToLong(range -> range.lowerEndpoint().word()));
        LongArrayList upper = new LongArrayList(lower.subList(0, ranges.size() - 1));
        lower.add(last.lowerBoundType() == BoundType.CLOSED ? OrderedEntries.BEFORE : OrderedEntries.AFTER);
        if (last.hasUpperBound()) {
            upper.add(last.upperEndpoint().word());
        }
        upper.add(
                last.hasUpperBound() && last.upperBoundType() == BoundType.OPEN
                        ? OrderedEntries.BEFORE
                        : OrderedEntries.AFTER);
        return index.getEntries().visitEntries(lower.toLongArray(), upper.toLongArray(), isDescending, visitor);
    }

    private static int getRow(long[] entry) {
        return (int) entry[entry.length - 1];
    }
}
