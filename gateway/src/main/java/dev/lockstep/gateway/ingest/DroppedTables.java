package dev.lockstep.gateway.ingest;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.sequencer.RemovedTables;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tables that were dropped while the sequencers still retain transactions for them, so that the retry of such a
 * transaction can be parsed and compared, and AS OF can read them. Immutable.
 *
 * @param catalogVersion the version up to which every dropped table is included
 * @param lastTimestamp the timestamp of the newest drop that is included, or 0
 */
public record DroppedTables(
        long catalogVersion,
        long lastTimestamp,
        ImmutableMap<Integer, Entry> entriesById,
        ImmutableListMultimap<String, Entry> entriesByName) {
    static final DroppedTables EMPTY = new DroppedTables(0, 0, ImmutableMap.of(), ImmutableListMultimap.of());

    /** A table, and the last timestamp at which it could be written. */
    public record Entry(CatalogTable table, long dropTimestamp) {}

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

    /** Returns {@code catalog} with the tables that were dropped after {@code timestamp}. */
    public Catalog restoreTables(Catalog catalog, long timestamp) {
        List<CatalogTable> tables = entriesByName.keySet().stream()
                .map(name -> findTable(name, timestamp + 1))
                .filter(Objects::nonNull)
                .toList();
        return tables.isEmpty() ? catalog : catalog.withRestoredTables(tables);
    }

    /** Returns the retained tables with those of removed, which was read after newCatalogVersion was committed. */
    DroppedTables withRemovedTables(long newCatalogVersion, RemovedTables removed) {
        Stream<Entry> addedEntries = removed.entries().stream()
                .map(entry -> new Entry(CatalogCodec.decodeTable(entry.value()), entry.timestamp()));
        List<Entry> entries = Stream.concat(entriesById.values().stream(), addedEntries)
                .filter(entry -> entry.dropTimestamp() > removed.truncatedTimestamp())
                .toList();
        return new DroppedTables(
                newCatalogVersion,
                entries.isEmpty() ? lastTimestamp : entries.getLast().dropTimestamp(),
                Maps.uniqueIndex(entries, entry -> entry.table().id()),
                Multimaps.index(entries, entry -> entry.table().name()));
    }

    /** Returns a function of table ids that is equal for a dropped table and its recreation with the same columns. */
    IntToLongFunction createTableHasher(Catalog catalog) {
        return tableId -> {
            Entry dropped = entriesById.get(tableId);
            CatalogRelation relation = dropped == null ? catalog.findRelation(tableId) : dropped.table();
            return relation instanceof CatalogTable table ? table.definition().computeSchemaHash() : tableId;
        };
    }
}
