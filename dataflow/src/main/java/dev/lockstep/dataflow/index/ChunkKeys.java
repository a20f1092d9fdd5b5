package dev.lockstep.dataflow.index;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.value.WordComparator;
import dev.lockstep.plan.catalog.CatalogIndex;
import dev.lockstep.state.chunk.KeyRanges;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;

/**
 * The keys by which a table without a primary key indexes the first column of each index. They are part of the stored format. An ordered type's
 * keys are its words, and any other's are hashes, which serve only equalities.
 */
public final class ChunkKeys {
    public static final long NULL_KEY = Long.MIN_VALUE;

    /** The key of errors, of numbers beyond 63 bits, and of values without a normal form. Every lookup includes it. */
    public static final long UNKNOWN_KEY = NULL_KEY + 1;

    private static final long MAX_KEY = Long.MAX_VALUE - 1;
    private static final int HASH_BITS = 40;

    private ChunkKeys() {}

    public static boolean isOrdered(DataType type) {
        return type.isFloatingPoint() || WordComparator.forType(type) == WordComparator.INTEGER;
    }

    /** Returns the function from a word of {@code type} to its key. */
    public static LongUnaryOperator createEncoder(DataType type, ValuePool pool) {
        WordComparator comparator = WordComparator.forType(type);
        boolean isOrdered = isOrdered(type);
        return word -> {
            if (isOrdered ? !Words.isInline(word) : Words.isNullOrError(word)) {
                return word == Words.NULL ? NULL_KEY : UNKNOWN_KEY;
            }
            long normalized;
            try {
                normalized = comparator.normalize(word, pool);
            } catch (LockstepException _) {
                return UNKNOWN_KEY;
            }
            return isOrdered
                    ? Math.min(normalized, MAX_KEY)
                    : Hashing.combine(Hashing.SEED, pool.hash(normalized)) >>> (Long.SIZE - HASH_BITS);
        };
    }

    /** Returns the indexes that {@link #findKeys} uses. {@code columns} are those of the table. */
    public static List<CatalogIndex> selectIndexes(
            List<CatalogIndex> indexes, List<Column> columns, IndexConditions conditions) {
        return selectLookups(indexes, columns, conditions).stream()
                .map(IndexConditions.Lookup::index)
                .distinct()
                .toList();
    }

    /** Returns an index that finds the first rows by {@code sortColumn}, unless an equality on an indexed column is more promising. */
    public static Optional<CatalogIndex> selectOrderedIndex(
            List<CatalogIndex> indexes, IndexConditions conditions, ColumnReference sortColumn) {
        return !isOrdered(sortColumn.type())
                        || indexes.stream()
                                .anyMatch(index -> conditions.fixesColumn(
                                        index.getColumns().getFirst()))
                ? Optional.empty()
                : indexes.stream()
                        .filter(index -> index.getColumns().getFirst() == sortColumn.index())
                        .findFirst();
    }

    /** Returns the keys, by column, of which each selected row has one; or nothing if no index applies. {@code pool} is that of the conditions. */
    public static Map<Integer, KeyRanges> findKeys(
            List<CatalogIndex> indexes, List<Column> columns, IndexConditions conditions, ValuePool pool) {
        Map<Integer, RangeSet<Long>> keysByColumn = new TreeMap<>();
        for (IndexConditions.Lookup lookup : selectLookups(indexes, columns, conditions)) {
            int column = lookup.index().getColumns().getFirst();
            RangeSet<Long> keys =
                    keysByColumn.computeIfAbsent(column, _ -> TreeRangeSet.create(List.of(selectKey(UNKNOWN_KEY))));
            lookup.values()
                    .getFirst()
                    .asRanges()
                    .forEach(range ->
                            keys.add(encodeRange(range, columns.get(column).type(), pool)));
        }
        return ImmutableMap.copyOf(Maps.transformValues(keysByColumn, KeyRanges::new));
    }

    /** Returns a range with the keys of the values that {@code conditions} allow in a column of an ordered type. */
    public static Range<Long> findValueKeys(IndexConditions conditions, ColumnReference column, ValuePool pool) {
        Range<IndexValue> range = IndexValue.selectValues(IndexValue.createOrder(column.type(), pool));
        RangeSet<IndexValue> values = conditions.findValues(column.index());
        return encodeRange(
                values == null || !values.intersects(range)
                        ? range
                        : values.subRangeSet(range).span(),
                column.type(),
                pool);
    }

    public static Range<Long> selectKey(long key) {
        return Range.closedOpen(key, key + 1);
    }

    private static List<IndexConditions.Lookup> selectLookups(
            List<CatalogIndex> indexes, List<Column> columns, IndexConditions conditions) {
        List<List<IndexConditions.Lookup>> plans = conditions.listPlans(
                indexes,
                lookup -> isOrdered(columns.get(lookup.index().getColumns().getFirst())
                                .type())
                        || IndexValue.arePoints(lookup.values().getFirst()));
        return plans.isEmpty() ? List.of() : plans.getFirst();
    }

    /** The result includes the keys of open bounds. */
    private static Range<Long> encodeRange(Range<IndexValue> range, DataType type, ValuePool pool) {
        LongUnaryOperator encoder = createEncoder(type, pool);
        long firstKey = encoder.applyAsLong(range.lowerEndpoint().word());
        if (IndexValue.isPoint(range)) {
            return selectKey(firstKey);
        }
        long lastKey = range.hasUpperBound()
                ? encoder.applyAsLong(range.upperEndpoint().word())
                : UNKNOWN_KEY;
        return Range.closedOpen(Math.max(firstKey, Words.MIN_INLINE), (lastKey == UNKNOWN_KEY ? MAX_KEY : lastKey) + 1);
    }
}
