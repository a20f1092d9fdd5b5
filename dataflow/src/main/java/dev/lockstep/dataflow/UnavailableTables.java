package dev.lockstep.dataflow;

import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.dataflow.table.BaseTables;
import dev.lockstep.dataflow.table.KeyedTable;
import dev.lockstep.expression.text.TextOutput;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogConnector;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.ConnectorTable;
import dev.lockstep.plan.catalog.Dependencies;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reports an error for each table in this shard's rows of {@link ConnectorTable#UNAVAILABLE_TABLES}, and for the views
 * that read it. A source can thus load a table over many timestamps and reveal it at one. The same errors start with a retention that
 * would have kept a mirror's expired rows, and last until the source has copied them again.
 */
final class UnavailableTables {
    private static final int TABLE_ID_COLUMN = 1;
    private static final int SOURCE_ID_COLUMN = 0;
    private static final int POSITION_NAME_COLUMN = 1;
    private static final int POSITION_VALUE_COLUMN = 2;

    private final BaseTables tables;
    private List<Integer> cachedTableIds = List.of();
    private long cachedCatalogVersion;
    private List<ViewError> cachedErrors = List.of();

    UnavailableTables(BaseTables tables) {
        this.tables = tables;
    }

    /**
     * Returns the step's segments, and one that lists the tables of each source with a snapshot that its catalog creates. They are then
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
            if (startsHidden(source, previous)) {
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

    /** The log of a release before 0.3.0 lacks the option, and replays by that release's rule. */
    private static boolean startsHidden(CatalogConnector source, Catalog previous) {
        return source.options().containsKey(CatalogConnector.STARTS_HIDDEN)
                ? previous.getConnectors().stream().noneMatch(other -> other.id() == source.id())
                : source.isMirror() && source.id() >= previous.getNextId();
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
        List<Integer> tableIds = new ArrayList<>();
        KeyedTable listedTables = findNonEmptyTable(catalog, ConnectorTable.UNAVAILABLE_TABLES);
        if (listedTables != null) {
            listedTables.scanRange(0, listedTables.getPositionLimit(), rows -> {
                for (int row = 0; row < rows.getRowCount(); row++) {
                    tableIds.add((int) rows.getColumn(TABLE_ID_COLUMN)[row]);
                }
            });
        }
        for (CatalogConnector source : catalog.getConnectors()) {
            if (source.getRetentionRevision() > 0) {
                addIncompleteTables(catalog, source, tableIds);
            }
        }
        tableIds.removeIf(tableId -> tables.findTable(tableId) == null);
        return tableIds;
    }

    /** Adds the source's tables if this shard has its handled revision, and that precedes its retention revision. */
    private void addIncompleteTables(Catalog catalog, CatalogConnector source, List<Integer> tableIds) {
        KeyedTable positions = findNonEmptyTable(catalog, ConnectorTable.POSITIONS);
        if (positions == null) {
            return;
        }
        positions.scanRange(0, positions.getPositionLimit(), rows -> {
            for (int row = 0; row < rows.getRowCount(); row++) {
                if (rows.getWord(SOURCE_ID_COLUMN, row) == source.id()
                        && TextOutput.format(rows.getWord(POSITION_NAME_COLUMN, row), DataType.TEXT, tables.getPool())
                                .equals(ConnectorTable.HANDLED_REVISION)
                        && rows.getWord(POSITION_VALUE_COLUMN, row) < source.getRetentionRevision()) {
                    tableIds.addAll(source.relationIds());
                }
            }
        });
    }

    private @Nullable KeyedTable findNonEmptyTable(Catalog catalog, ConnectorTable systemTable) {
        CatalogRelation relation = catalog.findRelation(systemTable.getTableName());
        return relation != null
                        && tables.findTable(relation.id()) instanceof KeyedTable table
                        && table.getRowCount() > 0
                ? table
                : null;
    }
}
