package dev.lockstep.sql.binder;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.Privilege;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.query.BindingContext;
import dev.lockstep.sql.query.RowExpressionBinder;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.statement.Statement.Assignment;
import dev.lockstep.sql.syntax.ExpressionSyntax.DefaultMarker;
import dev.lockstep.sql.syntax.StatementSyntax.AssignmentSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.ConflictSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.CopyFromSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.DeleteSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.InsertSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.TruncateSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.UpdateSyntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Binds INSERT, UPDATE, DELETE, TRUNCATE and COPY FROM. Their expressions see only the row that they change. */
final class WriteBinder {
    private final BindingContext context;
    private final Catalog targetCatalog;
    private final AccessRequirements access;

    WriteBinder(BindingContext context, Catalog targetCatalog, AccessRequirements access) {
        this.targetCatalog = targetCatalog;
        this.context = context;
        this.access = access;
    }

    Statement bindCopyFrom(CopyFromSyntax copy) {
        CatalogTable table = getWritableTable(copy.tableName());
        List<Integer> indexes = resolveColumns(table, copy.columnNames());
        return new Statement.CopyFrom(
                table,
                indexes,
                CopyOptionsBinder.bind(
                        copy.options(),
                        indexes.stream().map(table.columns()::get).toList(),
                        true));
    }

    Statement bindTruncate(TruncateSyntax truncate) {
        return new Statement.Truncate(truncate.tableNames().stream()
                .distinct()
                .map(this::getWritableTable)
                .toList());
    }

    Statement bindInsert(InsertSyntax insert) {
        CatalogTable table = getWritableTable(insert.table().name());
        ConflictSyntax conflict = insert.conflict();
        Supplier<Statement.@Nullable ConflictAction> conflictBinder = () ->
                conflict == null ? null : bindConflict(table, insert.table().alias(), conflict);
        return insert.source() == null
                ? new Statement.Insert(table, List.of(table.defaults()), conflictBinder.get())
                : new InsertedRows(
                                context,
                                table,
                                resolveColumns(table, insert.columnNames()),
                                !insert.columnNames().isEmpty(),
                                conflict != null)
                        .bindInsert(insert.source(), conflictBinder);
    }

    Statement bindUpdate(UpdateSyntax update) {
        CatalogTable table = getWritableTable(update.table().name());
        RowExpressionBinder binder = new RowExpressionBinder(
                context, table.columns(), List.of(update.table().alias()));
        Expression predicate = binder.bindPredicate(update.where());
        List<Assignment> assignments = bindAssignments(table, update.assignments(), binder);
        requireReadAccess(table, predicate);
        assignments.forEach(assignment -> requireReadAccess(table, assignment.value()));
        return new Statement.Update(
                table,
                assignments,
                predicate,
                KeyExtractor.extractKeys(table.definition().primaryKey(), predicate, true));
    }

    Statement bindDelete(DeleteSyntax delete) {
        CatalogTable table = getWritableTable(delete.table().name());
        Expression predicate = new RowExpressionBinder(
                        context, table.columns(), List.of(delete.table().alias()))
                .bindPredicate(delete.where());
        requireReadAccess(table, predicate);
        return new Statement.Delete(
                table, predicate, KeyExtractor.extractKeys(table.definition().primaryKey(), predicate, false));
    }

    private Statement.@Nullable ConflictAction bindConflict(CatalogTable table, String alias, ConflictSyntax conflict) {
        List<Integer> primaryKey = table.definition().primaryKey();
        if (!conflict.keyColumnNames().isEmpty()
                && !Set.copyOf(resolveColumns(table, conflict.keyColumnNames())).equals(Set.copyOf(primaryKey))) {
            throw LockstepException.format(
                    ErrorCode.INVALID_COLUMN_REFERENCE,
                    "ON CONFLICT columns %s are not the primary key of \"%s\"",
                    conflict.keyColumnNames(),
                    table.name());
        } else if (primaryKey.isEmpty()) {
            return null;
        }
        // DO UPDATE, which may read any column, always names the key columns.
        if (!conflict.keyColumnNames().isEmpty()) {
            access.requireGrant(Privilege.READ, table.id());
        }
        if (conflict.assignments().isEmpty()) {
            return new Statement.ConflictAction(List.of(), Expressions.FALSE);
        }
        RowExpressionBinder binder = new RowExpressionBinder(context, table.columns(), List.of(alias, "excluded"));
        List<Assignment> assignments = bindAssignments(table, conflict.assignments(), binder);
        Expression predicate = binder.bindPredicate(conflict.where());
        // FALSE without assignments means DO NOTHING, which unlike DO UPDATE allows a key to be proposed twice.
        return new Statement.ConflictAction(
                assignments,
                predicate.equals(Expressions.FALSE) ? new Expression.Literal(null, DataType.BOOLEAN) : predicate);
    }

    /** Requires the READ privilege if {@code expression} reads a column, which results, counts and errors would reveal. */
    private void requireReadAccess(CatalogTable table, Expression expression) {
        if (!Expressions.getReferencedColumns(expression).isEmpty()) {
            access.requireGrant(Privilege.READ, table.id());
        }
    }

    /** Drops an assignment of a key column to itself or to its proposed value, and refuses any other. */
    private List<Assignment> bindAssignments(
            CatalogTable table, List<AssignmentSyntax> syntaxes, RowExpressionBinder binder) {
        SchemaBinder.checkDistinctColumns(
                syntaxes.stream().map(AssignmentSyntax::columnName).toList());
        context.getParameterUses().startList();
        List<Assignment> assignments = new ArrayList<>();
        for (AssignmentSyntax syntax : syntaxes) {
            int index = table.definition().getColumnIndex(syntax.columnName());
            Expression value = syntax.value() instanceof DefaultMarker
                    ? table.defaults().get(index)
                    : binder.bindColumnValue(syntax.value(), table.columns().get(index));
            if (!table.definition().primaryKey().contains(index)) {
                assignments.add(new Assignment(index, value));
            } else if (!(value instanceof ColumnReference source
                    && source.index() % table.columns().size() == index)) {
                throw SqlErrors.createUnsupported(
                        "an update of the primary key column \"%s\"".formatted(syntax.columnName()));
            }
        }
        return assignments;
    }

    /** Returns the table, with the session's time zone applied to its defaults. */
    private CatalogTable getWritableTable(String name) {
        CatalogTable table = targetCatalog.getWritableTable(name);
        access.requireGrant(Privilege.WRITE, table.id());
        return context.getZone().isUtc()
                ? table
                : new CatalogTable(table.definition(), table.listDefaults(context.getZone()), table.retention());
    }

    /** Returns the indexes of the named columns, or of all columns if none is named. */
    private static List<Integer> resolveColumns(CatalogTable table, List<String> names) {
        SchemaBinder.checkDistinctColumns(names);
        return names.isEmpty()
                ? table.definition().listVisibleColumns()
                : names.stream().map(table.definition()::getColumnIndex).toList();
    }
}
