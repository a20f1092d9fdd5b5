package dev.lockstep.gateway.ingest;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Longs;
import dev.lockstep.change.TransactionHashes.TableIdentity;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.TableEvolution;
import dev.lockstep.plan.collection.PersistentMap;
import dev.lockstep.sequencer.ClusterHistory;
import dev.lockstep.sequencer.RemovedTables;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The earlier definitions of the tables that were dropped or altered while the sequencers still retain transactions for them, so that the retry of such a
 * transaction can be parsed and compared, and AS OF can read them. For the latter it also has the recently dropped or changed views. Immutable.
 *
 * @param catalogVersion the version up to which every dropped table is included
 * @param lastTimestamp the timestamp of the newest drop that is included, or 0
 */
public record DroppedTables(
        long catalogVersion,
        long lastTimestamp,
        List<Entry> tables,
        ImmutableListMultimap<Integer, Entry> entriesById,
        ImmutableListMultimap<String, Entry> entriesByName,
        List<ViewEntry> views) {
    static final DroppedTables EMPTY =
            new DroppedTables(0, 0, List.of(), ImmutableListMultimap.of(), ImmutableListMultimap.of(), List.of());

    /** A table, and the last timestamp at which it could be written. */
    public record Entry(CatalogTable table, long dropTimestamp) {}

    /** A dropped view, which is decoded when a read first needs it. */
    public record ViewEntry(Supplier<Catalog.RelationEntry> definition, long dropTimestamp) {}

    public boolean hasTable(String name) {
        return entriesByName.containsKey(name);
    }

    /** Returns the first table with this name that was dropped at or after timestamp, if any. */
    public @Nullable CatalogTable findTable(String name, long timestamp) {
        return entriesByName.get(name).stream()
                .filter(entry -> entry.dropTimestamp() >= timestamp)
                .map(Entry::table)
                .findFirst()
                .orElse(null);
    }

    /** Returns {@code catalog} with the relations that were dropped after {@code timestamp}. A name goes to the one that was dropped first. */
    public Catalog restoreRelations(Catalog catalog, long timestamp) {
        Stream<Map.Entry<Long, Catalog.RelationEntry>> tableDrops = tables.stream()
                .filter(entry -> entry.dropTimestamp > timestamp)
                .map(entry ->
                        Map.entry(entry.dropTimestamp, new Catalog.RelationEntry(entry.table, catalog.getVersion())));
        Stream<Map.Entry<Long, Catalog.RelationEntry>> viewDrops = views.stream()
                .filter(entry -> entry.dropTimestamp > timestamp)
                .map(entry -> Map.entry(entry.dropTimestamp, entry.definition.get()))
                // An earlier release's plan and rows may be wrong.
                .filter(drop -> !(drop.getValue().relation() instanceof CatalogView view && view.hasOldBinding()));
        List<Catalog.RelationEntry> dropped = Stream.concat(tableDrops, viewDrops)
                .sorted(Map.Entry.comparingByKey(Comparator.reverseOrder()))
                .map(Map.Entry::getValue)
                .toList();
        return dropped.isEmpty() ? catalog : catalog.withRestoredRelations(dropped);
    }

    /** Returns the retained tables with those of removed, which was read after newCatalogVersion was committed. */
    DroppedTables withRemovedTables(long newCatalogVersion, RemovedTables removed) {
        Stream<Entry> addedEntries = removed.entries().stream()
                .map(entry -> new Entry(CatalogCodec.decodeTable(entry.value()), entry.timestamp()));
        List<Entry> entries = Stream.concat(tables.stream(), addedEntries)
                .filter(entry -> entry.dropTimestamp() > removed.truncatedTimestamp())
                .toList();
        Stream<ViewEntry> addedViews = removed.views().stream()
                .map(entry -> new ViewEntry(
                        Suppliers.memoize(() -> CatalogCodec.decodeView(entry.value())), entry.timestamp()));
        List<ViewEntry> retainedViews = Stream.concat(views.stream(), addedViews)
                .filter(entry -> entry.dropTimestamp() >= removed.firstViewTimestamp())
                .toList();
        return new DroppedTables(
                newCatalogVersion,
                Longs.max(
                        lastTimestamp,
                        entries.isEmpty() ? 0 : entries.getLast().dropTimestamp(),
                        retainedViews.isEmpty() ? 0 : retainedViews.getLast().dropTimestamp()),
                entries,
                Multimaps.index(entries, entry -> entry.table().id()),
                Multimaps.index(entries, entry -> entry.table().name()),
                retainedViews);
    }

    /**
     * Returns whether a write to these tables, however recent, may have been encoded with a definition whose differences {@link #getIdentity} does not
     * hide for a replay with {@code givenColumns}.
     */
    boolean hasAmbiguousTable(Set<Integer> tableIds, Catalog catalog, PersistentMap<Integer, BitSet> givenColumns) {
        return streamVersions(catalog)
                .filter(table -> tableIds.contains(table.id()))
                .anyMatch(table -> {
                    BitSet given = givenColumns.get(table.id());
                    List<TableEvolution.EarlierDefault> defaults =
                            table.evolution().earlierDefaults();
                    return table.columns().stream().anyMatch(Column::isDropped)
                            || defaults.size() == TableEvolution.MAX_DEFAULT_COUNT
                            || defaults.stream()
                                    .anyMatch(replaced -> given == null || given.get(replaced.columnIndex()));
                });
    }

    /**
     * Returns whether release 0.2.0 may have applied a write to these tables at {@code timestamp}, with a default that no definition records. An upgrade
     * begins an epoch, so a write in the last one of {@code history} is newer.
     */
    boolean hasUnrecordedDefault(Set<Integer> tableIds, long timestamp, Catalog catalog, ClusterHistory history) {
        return (history.epochs().isEmpty()
                        || timestamp <= history.epochs().getLast().previousTimestamp())
                && streamVersions(catalog)
                        .anyMatch(table -> tableIds.contains(table.id())
                                && table.evolution().hasUnrecordedChanges());
    }

    /** Returns whether one of the tables, or a table with its name, has had other columns or defaults since {@code timestamp}. */
    boolean hasChangedTable(Set<Integer> tableIds, long timestamp, Catalog catalog) {
        return tableIds.stream().anyMatch(id -> {
            List<CatalogTable> versions = entriesById.get(id).stream()
                    .filter(entry -> entry.dropTimestamp() >= timestamp)
                    .map(Entry::table)
                    .toList();
            if (versions.size() != 1 || catalog.findRelation(id) != null) {
                return !versions.isEmpty();
            }
            CatalogTable dropped = versions.getFirst();
            // After a rewrite, an insert has words for the added columns that it could omit before.
            if (streamVersions(catalog)
                    .anyMatch(version -> version.id() != id && version.getOriginalId() == dropped.getOriginalId())) {
                return true;
            }
            return catalog.findRelation(dropped.name()) instanceof CatalogTable successor
                    && (!successor.columns().equals(dropped.columns())
                            || !successor.declaredDefaults().equals(dropped.declaredDefaults())
                            || successor.getOriginalSchemaHash() != dropped.getOriginalSchemaHash());
        });
    }

    /**
     * Returns an identity that is equal for a dropped table and its recreation with the same columns, and that no ALTER TABLE changes.
     *
     * @param givenColumns null, unless a retry may be encoded with a later definition than its original, and so lack the dropped columns and have other
     *     defaults; see {@link ClientStream#givenColumns}
     */
    TableIdentity getIdentity(int tableId, Catalog catalog, @Nullable PersistentMap<Integer, BitSet> givenColumns) {
        Entry dropped = Iterables.getFirst(entriesById.get(tableId), null);
        if (!((dropped == null ? catalog.findRelation(tableId) : dropped.table()) instanceof CatalogTable table)) {
            return new TableIdentity(tableId);
        }
        if (givenColumns == null) {
            return new TableIdentity(table.getOriginalSchemaHash());
        }
        List<CatalogTable> versions = streamVersions(catalog)
                .filter(version -> version.getOriginalId() == table.getOriginalId())
                .toList();
        // The retries of an unchanged table keep their full strictness and speed.
        if (versions.size() == 1 && !hasEarlierEncoding(table)) {
            return new TableIdentity(table.getOriginalSchemaHash());
        }
        CatalogTable widest = versions.stream()
                .filter(version -> version.id() == tableId)
                .toList()
                .getLast();
        return new TableIdentity(
                table.getOriginalSchemaHash(),
                listDroppedColumns(versions),
                hashDefaults(versions, givenColumns),
                findConvertedTypes(widest, versions),
                widest.definition().primaryKey());
    }

    private Stream<CatalogTable> streamVersions(Catalog catalog) {
        return Stream.concat(tables.stream().map(Entry::table), catalog.getTables().stream());
    }

    /** A producer's definition stays valid for longer than the sequencers retain it, with its defaults and its dropped columns. */
    private static boolean hasEarlierEncoding(CatalogTable table) {
        return !table.evolution().earlierDefaults().isEmpty()
                || table.columns().stream().anyMatch(Column::isDropped);
    }

    private static Map<Integer, DataType> findConvertedTypes(CatalogTable table, List<CatalogTable> versions) {
        Map<Integer, DataType> convertedTypes = new HashMap<>();
        for (CatalogTable version : versions) {
            for (int index = 0;
                    index < Math.min(table.columns().size(), version.columns().size());
                    index++) {
                DataType type = table.columns().get(index).type();
                if ((type.isInteger() || type.kind() == TypeKind.NUMERIC)
                        && !type.removeBounds()
                                .equals(version.columns().get(index).type().removeBounds())) {
                    convertedTypes.put(index, type);
                }
            }
        }
        return convertedTypes;
    }

    private static Set<Integer> listDroppedColumns(List<CatalogTable> versions) {
        CatalogTable newest = versions.getLast();
        return IntStream.range(0, newest.columns().size())
                .filter(index -> newest.columns().get(index).isDropped())
                .boxed()
                .collect(Collectors.toSet());
    }

    /** A default is encoded like a given value, so only a column that the replay is known to omit may have any of its defaults. */
    private static SetMultimap<Integer, Long> hashDefaults(
            List<CatalogTable> versions, PersistentMap<Integer, BitSet> givenColumns) {
        List<BitSet> declarations = versions.stream()
                .map(CatalogTable::id)
                .distinct()
                .map(givenColumns::get)
                .filter(Objects::nonNull)
                .toList();
        IntPredicate isOmitted =
                index -> !declarations.isEmpty() && declarations.stream().noneMatch(columns -> columns.get(index));
        SetMultimap<Integer, Long> hashesByColumn = HashMultimap.create();
        ValuePool pool = new ValuePool();
        ObjIntConsumer<Expression> collector = (value, index) -> {
            if (isOmitted.test(index) && !Expressions.containsNow(value)) {
                hashesByColumn.put(index, pool.hash(Evaluator.evaluateConstant(value, pool)));
            }
        };
        for (CatalogTable version : versions) {
            List<Expression> defaults = version.defaults();
            for (int index = 0; index < defaults.size(); index++) {
                collector.accept(defaults.get(index), index);
            }
            version.evolution()
                    .earlierDefaults()
                    .forEach(replaced -> collector.accept(replaced.value(), replaced.columnIndex()));
        }
        return hashesByColumn;
    }
}
