package dev.lockstep.plan.catalog;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Pools;
import dev.lockstep.plan.collection.PersistentMap;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.plan.physical.PhysicalPlanCodec;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The plan of DDL that is about to commit. Workers backfill and maintain it beside the catalog's own plan, and activate it at the very
 * timestamp at which the next version adopts it. If it is discarded or fails instead, no view is affected.
 *
 * @param version the catalog version that introduced it
 * @param plans by name, the part of the plan of each pool that must prepare it
 * @param newTables the tables that only this plan reads; they are empty, and their ids are reserved
 * @param replacedViewIds the materialized views that may have other rows under {@code plans}
 * @param expiryTimestamp after which any gateway discards it, unless its session has renewed it
 */
public record PreparedPlan(
        long version,
        Map<String, PhysicalPlan> plans,
        List<CatalogTable> newTables,
        List<Integer> replacedViewIds,
        long expiryTimestamp) {
    public PreparedPlan withExpiryTimestamp(long timestamp) {
        return new PreparedPlan(version, plans, newTables, replacedViewIds, timestamp);
    }

    boolean readsTable(int tableId) {
        return plans.values().stream()
                .flatMap(plan -> plan.nodes().stream())
                .anyMatch(node -> node.operator() instanceof Operator.Scan scan && scan.tableId() == tableId);
    }

    /** Writes all but the expiry. Of each plan it writes only the difference from {@code basePlan}. */
    void writeTo(ByteWriter writer, PhysicalPlan basePlan) {
        writePlan(writer.writeVarint(version), plans.getOrDefault(Pools.DEFAULT, basePlan), basePlan);
        writer.writeList(newTables, CatalogTable::writeTo)
                .writeIntList(replacedViewIds)
                .writeList(plans.entrySet(), (pool, _) -> {
                    writer.writeString(pool.getKey());
                    if (!Pools.isDefault(pool.getKey())) {
                        writePlan(writer, pool.getValue(), basePlan);
                    }
                });
    }

    static PreparedPlan readFrom(ByteReader reader, int formatVersion, PhysicalPlan basePlan) {
        long version = reader.readVarint();
        PhysicalPlan defaultPlan = readPlan(reader, basePlan);
        List<CatalogTable> newTables = reader.readList(_ -> CatalogTable.readFrom(reader, formatVersion));
        List<Integer> replacedViewIds = reader.readIntList();
        Map<String, PhysicalPlan> plans = reader.hasRemaining()
                ? ImmutableMap.copyOf(reader.readList(_ -> {
                    String pool = reader.readString();
                    return Map.entry(pool, Pools.isDefault(pool) ? defaultPlan : readPlan(reader, basePlan));
                }))
                : Map.of(Pools.DEFAULT, defaultPlan);
        return new PreparedPlan(version, plans, newTables, replacedViewIds, 0);
    }

    private static void writePlan(ByteWriter writer, PhysicalPlan plan, PhysicalPlan basePlan) {
        List<PersistentMap.Change<Integer, PhysicalNode>> changes = plan.listChangesSince(basePlan);
        writer.writeIntList(Lists.transform(changes, PersistentMap.Change::key))
                .writeList(
                        changes.stream()
                                .flatMap(change -> Stream.ofNullable(change.newValue()))
                                .toList(),
                        (node, _) -> writer.writeBytes(PhysicalPlanCodec.encodeNode(node)));
    }

    private static PhysicalPlan readPlan(ByteReader reader, PhysicalPlan basePlan) {
        return basePlan.withNodes(
                reader.readIntList(), reader.readList(_ -> PhysicalPlanCodec.decodeNode(reader.readBytes())));
    }
}
