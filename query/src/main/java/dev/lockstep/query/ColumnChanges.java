package dev.lockstep.query;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.logical.ColumnUsage;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.query.read.QueryRunner;
import dev.lockstep.query.write.PendingStatement;
import dev.lockstep.query.write.PendingWrites;
import dev.lockstep.query.write.WriteTranslator;
import dev.lockstep.sql.statement.Statement;
import java.util.List;
import java.util.function.BiConsumer;

/** The checks of added and dropped columns between two catalogs that need more than the catalogs. */
record ColumnChanges(Backend backend, Waiter waiter, Catalog base, Catalog next) {
    /** Throws unless each table that gets a NOT NULL column without a default is empty, and makes that a condition of the commit. */
    void checkRequiredColumns(PendingWrites writes) {
        forEachAlteredTable((before, after) -> {
            for (int column = before.columns().size(); column < after.columns().size(); column++) {
                if (after.getInitialValue(column) instanceof Expression.Failure failure
                        && failure.code() == ErrorCode.NOT_NULL_VIOLATION
                        && hasRows(after, writes)) {
                    throw LockstepException.format(
                            ErrorCode.NOT_NULL_VIOLATION,
                            "column \"%s\" of relation \"%s\" contains null values",
                            after.columns().get(column).name(),
                            after.name());
                }
            }
        });
    }

    /** Waits or throws, so that no column is dropped while the old query of a replaced view may still be publishing it. */
    void checkDroppedColumns() {
        forEachAlteredTable((before, after) -> {
            for (int column : before.definition().listVisibleColumns()) {
                if (after.columns().get(column).isDropped()) {
                    next.listReplacedViewIds(base)
                            .forEach(id -> checkUnused((CatalogView) base.getRelation(id), before, column));
                    waiter.await(backend.awaitCatalogVersion(base.getVersion()));
                }
            }
        });
    }

    private static void checkUnused(CatalogView view, CatalogTable table, int column) {
        if (ColumnUsage.usesColumn(view.plan(), table.id(), column)) {
            throw LockstepException.format(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "dropping column \"%s\" in the transaction that replaces view \"%s\", which reads it, is not supported; commit first",
                    table.columns().get(column).name(),
                    view.name());
        }
    }

    /** Returns whether the table has rows. If not, {@code writes} has a DELETE of all rows, whose count the commit checks. */
    private boolean hasRows(CatalogTable table, PendingWrites writes) {
        Snapshot snapshot = waiter.await(backend.acquireSnapshot(ReadOptions.STRICT));
        if (!writes.getWrittenTableIds().contains(table.id())
                && snapshot.catalog().findRelation(table.id()) != null) {
            LogicalPlan plan = new LogicalPlan.Project(
                    new LogicalPlan.TableScan(table.id(), table.getColumnTypes()), List.of(Expressions.TRUE));
            Statement.Select select =
                    new Statement.Select(plan, List.of(new Column("found", DataType.BOOLEAN, false)), List.of(), null);
            try (RowCursor rows = new QueryRunner(backend, waiter, snapshot).run(select)) {
                if (rows.fetchBatch() != null) {
                    return true;
                }
            }
        }
        PendingStatement deletion =
                new WriteTranslator(writes, 0).addDelete(new Statement.Delete(table, Expressions.TRUE, null));
        writes.resolveStatements();
        return requireNonNull(deletion.findRowCount()) > 0;
    }

    private void forEachAlteredTable(BiConsumer<CatalogTable, CatalogTable> consumer) {
        for (int id : next.listChangedTableIds(base)) {
            if (base.findRelation(id) instanceof CatalogTable before
                    && next.findRelation(id) instanceof CatalogTable after) {
                consumer.accept(before, after);
            }
        }
    }
}
