package dev.lockstep.plan.catalog;

import dev.lockstep.core.ByteReader;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.plan.physical.PhysicalPlanCodec;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Reads catalog format 2, in which release 0.1.0 stored each version whole and planned all views together.
 *
 * <pre>
 * format version | catalog version | next id | tables | views | users | connectors | physical plan |
 * creation version of each relation | CRC32C (4 bytes)
 * </pre>
 */
final class WholeCatalogReader {
    private static final int FORMAT_VERSION = 2;

    private WholeCatalogReader() {}

    static Catalog readCatalog(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        reader.checkVersion("catalog", FORMAT_VERSION);
        Catalog.Builder builder =
                new Catalog.Builder().setVersion(reader.readVarint()).setNextId(reader.readVarintAsInt());
        List<CatalogTable> tables = reader.readList(_ -> CatalogTable.readFrom(reader, FORMAT_VERSION));
        List<CatalogView> views = reader.readList(_ -> CatalogView.readFrom(reader, FORMAT_VERSION));
        reader.readList(_ -> CatalogUser.readFrom(reader, FORMAT_VERSION)).forEach(builder::putUser);
        reader.readList(_ -> CatalogConnector.readFrom(reader, FORMAT_VERSION)).forEach(builder::putConnector);
        PhysicalPlan plan = PhysicalPlanCodec.decodePlan(reader.readBytes());
        Stream.<CatalogRelation>concat(tables.stream(), views.stream())
                .sorted(Comparator.comparingInt(CatalogRelation::id))
                .forEachOrdered(relation ->
                        builder.setRelation(relation.id(), new Catalog.RelationEntry(relation, reader.readVarint())));
        ViewGroup group = new ViewGroup(
                0,
                views.stream()
                        .filter(CatalogView::materialized)
                        .map(CatalogView::id)
                        .toList(),
                tables.stream().map(CatalogTable::id).toList());
        return builder.setPhysicalPlan(
                        plan, ViewGroups.EMPTY.withGroup(0, group.viewIds().isEmpty() ? null : group))
                .markStoredWhole()
                .build();
    }
}
