package dev.lockstep.plan.catalog;

import com.google.common.collect.Lists;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.plan.collection.PersistentMap;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.plan.physical.PhysicalPlanCodec;
import java.util.List;
import java.util.stream.Stream;

/**
 * The plan of DDL that is about to commit. Workers backfill and maintain it beside the catalog's own plan, and activate it at the very
 * timestamp at which the next version adopts it. If it is discarded or fails instead, no view is affected.
 *
 * @param version the catalog version that introduced it
 * @param plan the default pool's part of the plan
 * @param newTables the tables that only this plan reads; they are empty, and their ids are reserved
 * @param replacedViewIds the materialized views that may have other rows under {@code plan}
 * @param expiryTimestamp after which any gateway discards it, unless its session has renewed it
 */
public record PreparedPlan(
        long version,
        PhysicalPlan plan,
        List<CatalogTable> newTables,
        List<Integer> replacedViewIds,
        long expiryTimestamp) {
    public PreparedPlan withExpiryTimestamp(long timestamp) {
        return new PreparedPlan(version, plan, newTables, replacedViewIds, timestamp);
    }

    boolean readsTable(int tableId) {
        return plan.nodes().stream()
                .anyMatch(node -> node.operator() instanceof Operator.Scan scan && scan.tableId() == tableId);
    }

    /** Writes all but the expiry, and of the plan only its difference from {@code basePlan}. */
    void writeTo(ByteWriter writer, PhysicalPlan basePlan) {
        List<PersistentMap.Change<Integer, PhysicalNode>> changes = plan.listChangesSince(basePlan);
        writer.writeVarint(version)
                .writeIntList(Lists.transform(changes, PersistentMap.Change::key))
                .writeList(
                        changes.stream()
                                .flatMap(change -> Stream.ofNullable(change.newValue()))
                                .toList(),
                        (node, _) -> writer.writeBytes(PhysicalPlanCodec.encodeNode(node)))
                .writeList(newTables, CatalogTable::writeTo)
                .writeIntList(replacedViewIds);
    }

    static PreparedPlan readFrom(ByteReader reader, int formatVersion, PhysicalPlan basePlan) {
        return new PreparedPlan(
                reader.readVarint(),
                basePlan.withNodes(
                        reader.readIntList(), reader.readList(_ -> PhysicalPlanCodec.decodeNode(reader.readBytes()))),
                reader.readList(_ -> CatalogTable.readFrom(reader, formatVersion)),
                reader.readIntList(),
                0);
    }
}
