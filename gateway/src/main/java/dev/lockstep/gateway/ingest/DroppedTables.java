package dev.lockstep.gateway.ingest;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Longs;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.sequencer.RemovedTables;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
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

    /** Returns a function of table ids that is equal for a dropped table and its recreation with the same columns, and that no ALTER TABLE changes. */
    IntToLongFunction createTableHasher(Catalog catalog) {
        return tableId -> {
            Entry dropped = Iterables.getFirst(entriesById.get(tableId), null);
            CatalogRelation relation = dropped == null ? catalog.findRelation(tableId) : dropped.table();
            return relation instanceof CatalogTable table ? table.getOriginalSchemaHash() : tableId;
        };
    }
}
