package dev.lockstep.dataflow;

import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.dataflow.table.BaseTables;
import dev.lockstep.dataflow.table.KeyedTable;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogConnector;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.ConnectorTable;
import dev.lockstep.plan.catalog.Dependencies;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Reports an error for each table in this shard's rows of {@link ConnectorTable#UNAVAILABLE_TABLES}, and for the views
 * that read it. A source can thus load a table over many timestamps and reveal it at one.
 */
final class UnavailableTables {
    private static final int TABLE_ID_COLUMN = 1;

    private final BaseTables tables;
    private List<Integer> cachedTableIds = List.of();
    private long cachedCatalogVersion;
    private List<ViewError> cachedErrors = List.of();

    UnavailableTables(BaseTables tables) {
        this.tables = tables;
    }

    /**
     * Returns the step's segments, and one that lists the tables of each mirror that its catalog creates. They are then
     * unavailable from the timestamp of CREATE SOURCE on. One shard calls this, before it applies the catalog.
     */
    static List<InputSegment> addNewMirrors(StepInput input, Catalog previous) {
        Catalog catalog = input.catalog();
        if (catalog == null || !ConnectorTable.hasAllTables(catalog)) {
            return input.segments();
        }
        ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
        ChangeDraft draft = new ChangeDraft(ConnectorTable.UNAVAILABLE_TABLES.getDefinition(catalog), builder);
        for (CatalogConnector source : catalog.getConnectors()) {
            if (source.isMirror() && source.id() >= previous.getNextId()) {
                for (int tableId : source.relationIds()) {
                    List<Object> row = List.of(
                            (long) source.id(),
                            (long) tableId,
                            catalog.getTable(tableId).name(),
                            false,
                            "the first snapshot has not started");
                    for (int column = 0; column < row.size(); column++) {
                        draft.putValue(ChangeDraft.Role.VALUE, column, row.get(column));
                    }
                    draft.appendInsert();
                }
            }
        }
        List<InputSegment> segments = new ArrayList<>(input.segments());
        if (builder.getChangeCount() > 0) {
            segments.addFirst(new InputSegment(0, builder.buildChunk(), 0));
        }
        return segments;
    }

    /** Returns operatorErrors together with the errors of the unavailable tables and of their active views. */
    List<ViewError> addErrors(List<ViewError> operatorErrors, Catalog active, Catalog latest) {
        List<Integer> tableIds = listTableIds(latest);
        if (tableIds.isEmpty()) {
            return operatorErrors;
        }
        if (!tableIds.equals(cachedTableIds) || active.getVersion() != cachedCatalogVersion) {
            cachedTableIds = tableIds;
            cachedCatalogVersion = active.getVersion();
            // Each row counts separately, so that the sum over the shards does not depend on the layout.
            cachedErrors = tableIds.stream()
                    .flatMap(tableId -> Dependencies.findDependents(active, List.of(tableId)).stream())
                    .map(relationId -> new ViewError(relationId, ErrorCode.SOURCE_UNAVAILABLE, 1))
                    .toList();
        }
        return ViewError.combine(
                Stream.concat(cachedErrors.stream(), operatorErrors.stream()).toList());
    }

    private List<Integer> listTableIds(Catalog catalog) {
        CatalogRelation relation = catalog.findRelation(ConnectorTable.UNAVAILABLE_TABLES.getTableName());
        if (relation == null
                || !(tables.findTable(relation.id()) instanceof KeyedTable table)
                || table.getRowCount() == 0) {
            return List.of();
        }
        List<Integer> tableIds = new ArrayList<>();
        table.scanRange(0, table.getPositionLimit(), rows -> {
            for (int row = 0; row < rows.getRowCount(); row++) {
                tableIds.add((int) rows.getColumn(TABLE_ID_COLUMN)[row]);
            }
        });
        tableIds.removeIf(tableId -> tables.findTable(tableId) == null);
        return tableIds;
    }
}
