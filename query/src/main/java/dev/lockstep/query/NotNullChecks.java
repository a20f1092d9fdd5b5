package dev.lockstep.query;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.ShardStatistics;
import dev.lockstep.dataflow.ShardStatistics.TableStatistics;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.query.read.QueryRunner;
import dev.lockstep.query.write.PendingStatement;
import dev.lockstep.query.write.PendingWrites;
import dev.lockstep.query.write.WriteTranslator;
import dev.lockstep.sql.statement.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Verifies that the committed rows have no NULL in the columns that a transaction makes NOT NULL. A column is scanned while its table is
 * written. Directly before the commit, the workers then only confirm that no NULL has been written since.
 */
final class NotNullChecks {
    private final Backend backend;
    private final Waiter waiter;

    /** Has only committed columns, because the index of an added one can pass to another by ROLLBACK TO or concurrent DDL. */
    private final Map<TableColumn, Long> scanTimestamps = new HashMap<>();

    /** The columns that a statement among the transaction's writes checks instead. */
    private final Set<TableColumn> delegatedColumns = new HashSet<>();

    record TableColumn(int tableId, int columnIndex) {}

    NotNullChecks(Backend backend, Waiter waiter) {
        this.backend = backend;
        this.waiter = waiter;
    }

    /** Returns the NOT NULL columns of {@code next} in which the rows of {@code base} may have NULL. */
    List<TableColumn> listColumns(Catalog base, Catalog next) {
        List<TableColumn> columns = new ArrayList<>();
        for (int id : next.listChangedTableIds(base)) {
            if (base.findRelation(id) instanceof CatalogTable before
                    && next.findRelation(id) instanceof CatalogTable after) {
                for (int index : after.definition().listVisibleColumns()) {
                    // A column that a rewrite of a new table has added has no initial value, and no rows.
                    boolean mayBeNull = index < before.columns().size()
                            ? before.columns().get(index).nullable()
                            : index >= after.getOriginalColumnCount()
                                    && CatalogTable.isNull(after.getInitialValue(index));
                    // The statement that checks a written table also finds the duplicates of a new key.
                    boolean isNewKey = !before.definition().hasPrimaryKey()
                            && after.definition().primaryKey().contains(index);
                    if ((mayBeNull || isNewKey) && !after.columns().get(index).nullable()) {
                        columns.add(new TableColumn(id, index));
                    }
                }
            }
        }
        return columns;
    }

    /** Throws if a row has NULL in the column after {@code writes}, by a further statement whose row count must be 0 at the commit too. */
    void delegateColumn(TableColumn column, CatalogTable table, PendingWrites writes) {
        Expression value = new Expression.ColumnReference(
                column.columnIndex, table.columns().get(column.columnIndex).type());
        PendingStatement check = new WriteTranslator(writes, () -> 0)
                .addDelete(new Statement.Delete(table, Expressions.isNull(value), null));
        writes.resolveStatements();
        if (requireNonNull(check.findRowCount()) > 0) {
            throw createViolation(column, table);
        }
        delegatedColumns.add(column);
    }

    /** Must follow the rollback of the transaction's writes. */
    void clearDelegations() {
        delegatedColumns.clear();
    }

    /**
     * Throws NOT_NULL_VIOLATION unless the rows at {@code snapshot} satisfy the new constraints of {@code next}.
     *
     * @param statistics supplies those of all shards, as of the snapshot or later
     */
    void checkColumns(
            Snapshot snapshot, List<TableColumn> columns, Catalog next, Supplier<List<ShardStatistics>> statistics) {
        for (TableColumn column : columns) {
            Long scanTimestamp = scanTimestamps.get(column);
            if (!delegatedColumns.contains(column)
                    && (scanTimestamp == null
                            || statistics.get().stream()
                                    .anyMatch(shard -> getNullTimestamp(shard, column) > scanTimestamp))) {
                scanColumn(snapshot, column, next.getTable(column.tableId));
                if (column.columnIndex
                        < snapshot.catalog().getTable(column.tableId).columns().size()) {
                    scanTimestamps.put(column, snapshot.timestamp());
                }
            }
        }
    }

    private static long getNullTimestamp(ShardStatistics shard, TableColumn column) {
        TableStatistics table = shard.tables().get(column.tableId);
        return table != null && column.columnIndex < table.nullTimestamps().size()
                ? table.nullTimestamps().get(column.columnIndex)
                : Long.MAX_VALUE;
    }

    private void scanColumn(Snapshot snapshot, TableColumn column, CatalogTable table) {
        List<DataType> storedTypes = snapshot.catalog().getTable(table.id()).getColumnTypes();
        Expression isNull =
                Expressions.isNull(table.listColumnValues(storedTypes.size()).get(column.columnIndex));
        LogicalPlan rows = new LogicalPlan.Project(
                new LogicalPlan.Filter(new LogicalPlan.TableScan(table.id(), storedTypes), isNull), List.of());
        try (RowCursor cursor = new QueryRunner(backend, waiter, snapshot)
                .run(new Statement.Select(rows, List.of(), List.of(), null))) {
            if (cursor.fetchBatch() != null) {
                throw createViolation(column, table);
            }
        }
    }

    private static LockstepException createViolation(TableColumn column, CatalogTable table) {
        return LockstepException.format(
                ErrorCode.NOT_NULL_VIOLATION,
                "column \"%s\" of relation \"%s\" contains null values",
                table.columns().get(column.columnIndex).name(),
                table.name());
    }
}
