package dev.lockstep.dataflow.table;

import com.google.common.collect.Iterables;
import com.google.common.collect.TreeBasedTable;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The names that the existing tables have given up, which identify the table of a row of {@link MissedUpdates}. Tables have their
 * {@link CatalogTable#getOriginalId}, so a rewrite changes nothing. All shards have the same content.
 */
public final class FormerTableNames {
    /** By name and the timestamp at which a table lost it, that table. */
    private final TreeBasedTable<String, Long, Integer> tableIds = TreeBasedTable.create();

    /** The tables that the current timestamp drops. */
    private final Set<Integer> droppedIds = new HashSet<>();

    public void writeTo(ByteWriter writer) {
        writer.writeVarint(tableIds.size());
        tableIds.rowMap()
                .forEach((name, idsByTimestamp) -> idsByTimestamp.forEach((timestamp, tableId) ->
                        writer.writeString(name).writeVarint(timestamp).writeVarint(tableId)));
    }

    public static FormerTableNames readFrom(ByteReader reader) {
        FormerTableNames names = new FormerTableNames();
        for (int count = reader.readVarintAsInt(); count > 0; count--) {
            names.tableIds.put(reader.readString(), reader.readVarint(), reader.readVarintAsInt());
        }
        return names;
    }

    public FormerTableNames copy() {
        FormerTableNames copy = new FormerTableNames();
        copy.tableIds.putAll(tableIds);
        return copy;
    }

    /** Records the tables that {@code next} renames or drops at {@code timestamp}, and returns whether it drops any. */
    boolean recordChange(Catalog previous, Catalog next, long timestamp) {
        Map<Integer, String> nextNames = listChangedNames(next, previous);
        listChangedNames(previous, next).forEach((tableId, name) -> {
            if (!name.equals(nextNames.get(tableId))) {
                tableIds.put(name, timestamp, tableId);
            }
            if (!nextNames.containsKey(tableId)) {
                droppedIds.add(tableId);
            }
        });
        return !droppedIds.isEmpty();
    }

    /** Returns whether the current timestamp drops the table that had {@code name} at {@code timestamp}. */
    boolean isDropped(String name, long timestamp) {
        return droppedIds.contains(
                Iterables.getFirst(tableIds.row(name).tailMap(timestamp + 1).values(), null));
    }

    /** Must follow the deletion of the dropped tables' rows. */
    void removeDroppedTables() {
        tableIds.values().removeAll(droppedIds);
        droppedIds.clear();
    }

    /** Returns, by original id, the names of the tables of {@code catalog} that differ in {@code other}. */
    private static Map<Integer, String> listChangedNames(Catalog catalog, Catalog other) {
        Map<Integer, String> names = new TreeMap<>();
        for (int tableId : catalog.listChangedTableIds(other)) {
            if (catalog.findRelation(tableId) instanceof CatalogTable table) {
                names.put(table.getOriginalId(), table.name());
            }
        }
        return names;
    }
}
