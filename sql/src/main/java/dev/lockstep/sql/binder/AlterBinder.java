package dev.lockstep.sql.binder;

import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.evaluation.ConstantFolder;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.Grant;
import dev.lockstep.plan.catalog.Privilege;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.SqlLimits;
import dev.lockstep.sql.query.BindingContext;
import dev.lockstep.sql.query.RowExpressionBinder;
import dev.lockstep.sql.query.TransactionTime;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.syntax.Alteration;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.AlterRelation;
import dev.lockstep.sql.syntax.StatementSyntax.ColumnSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.DropObjects;
import dev.lockstep.sql.syntax.StatementSyntax.ObjectKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds the actions of one ALTER of a table or view. Each yields a catalog version, and they commit together. */
final class AlterBinder {
    private final BindingContext context;
    private final AccessRequirements access;
    private final AlterRelation alter;
    private final List<String> notices = new ArrayList<>();
    private Catalog catalog;

    /** By column index, the new values of the converted columns, for a row as it was before the statement. */
    private final Map<Integer, Expression> conversions = new HashMap<>();

    private boolean addsPrimaryKey;

    AlterBinder(BindingContext context, AccessRequirements access, AlterRelation alter) {
        this.context = context;
        this.access = access;
        this.alter = alter;
        this.catalog = context.getCatalog();
    }

    Statement bind() {
        context.deferZone();
        if (alter.ifExists() && catalog.findRelation(alter.name()) == null) {
            notices.add("relation \"%s\" does not exist, skipping".formatted(alter.name()));
        } else {
            checkAlterable(getRelation());
            AlterationOrder.sortActions(alter.alterations()).forEach(this::applyAlteration);
        }
        return new Statement.ChangeCatalog(
                "ALTER " + alter.kind().getKeywords(),
                catalog.getVersion() == context.getCatalog().getVersion() ? null : catalog,
                notices,
                addsPrimaryKey || !conversions.isEmpty() ? createRewrite() : null);
    }

    private Statement.TableRewrite createRewrite() {
        CatalogTable table = getTable();
        int storedCount = context.getCatalog().getTable(table.id()).columns().size();
        return new Statement.TableRewrite(
                table.id(),
                IntStream.range(0, table.columns().size())
                        .mapToObj(index ->
                                conversions.computeIfAbsent(index, _ -> getKeptValue(table, index, storedCount)))
                        .toList());
    }

    /** A dropped column may hold an error, which no statement can correct. A reserved one has its initial value. */
    private Expression getKeptValue(CatalogTable table, int index, int storedCount) {
        Column column = table.columns().get(index);
        return column.isDropped()
                        && index < table.columns().size() - table.evolution().reservedCount()
                ? createPlaceholder(column)
                : table.getColumnValue(index, storedCount);
    }

    /** As in PostgreSQL, ALTER TABLE also renames a view or its columns. */
    private CatalogRelation getRelation() {
        return alter.kind() == ObjectKind.TABLE && catalog.findRelation(alter.name()) instanceof CatalogView view
                ? view
                : SchemaBinder.getRelation(catalog, alter.kind(), alter.name());
    }

    private CatalogTable getTable() {
        return catalog.getUserTable(alter.name());
    }

    private void checkAlterable(CatalogRelation relation) {
        access.requireGrant(Privilege.ADMIN, relation.id());
        if (catalog.getViews().stream()
                .anyMatch(view -> view.hasOldBinding() && view.dependencyIds().contains(relation.id()))) {
            throw new LockstepException(
                    ErrorCode.UNAVAILABLE, "the views of an earlier release are being upgraded; retry");
        }
    }

    private void applyAlteration(Alteration alteration) {
        switch (alteration) {
            case Alteration.RenameRelation rename -> renameRelation(getRelation(), rename.newName());
            case Alteration.RenameColumn rename -> renameColumn(getRelation(), rename);
            case Alteration.AddColumn add -> addColumn(getTable(), add);
            case Alteration.DropColumn drop -> dropColumn(getTable(), drop);
            case Alteration.SetDefault set -> setDefault(getTable(), set);
            case Alteration.SetNullable set -> setNullable(getTable(), set);
            case Alteration.SetType set -> setType(getTable(), set);
            case Alteration.AddPrimaryKey add -> addPrimaryKey(getTable(), add);
        }
    }

    private void renameRelation(CatalogRelation relation, String newName) {
        access.requireGrant(Privilege.ADMIN, Grant.ALL_RELATIONS);
        SchemaBinder.checkRelationName(newName);
        if (catalog.hasName(newName)) {
            throw LockstepException.format(ErrorCode.DUPLICATE_TABLE, "relation \"%s\" already exists", newName);
        }
        ConnectorBinder.checkUnused(catalog, relation, "renaming");
        putRenamed(
                relation,
                switch (relation) {
                    case CatalogTable table -> table.withName(newName);
                    case CatalogView view -> view.withNames(newName, view.columns());
                });
    }

    private void renameColumn(CatalogRelation relation, Alteration.RenameColumn rename) {
        int index = getColumnIndex(relation, rename.columnName());
        if (hasColumn(relation, rename.newName())) {
            throw createDuplicateError(relation, rename.newName());
        }
        putRenamed(relation, DependentViews.renameColumn(relation, index, rename.newName()));
    }

    private void addColumn(CatalogTable table, Alteration.AddColumn add) {
        Column column = TableBinder.bindColumn(add.column(), false);
        if (hasColumn(table, column.name())) {
            LockstepException duplicate = createDuplicateError(table, column.name());
            if (!add.ifNotExists()) {
                throw duplicate;
            }
            notices.add(duplicate.getMessage() + ", skipping");
            return;
        }
        Expression defaultValue = TableBinder.bindDefault(add.column().defaultValue(), column, context);
        Expression zoned =
                new BindingContext(catalog, List.of(), context.getZone()).finish(TransactionTime.bindNow(defaultValue));
        Literal initialValue = BindingContext.requireLiteral(ConstantFolder.fold(zoned), "default");
        CatalogTable altered = table.withAddedColumn(column, defaultValue, initialValue);
        SqlLimits.checkColumnCount(altered.columns().size());
        putRenamed(DependentViews.renameColumn(altered, getColumnIndex(altered, column.name()), ""), altered);
    }

    private void dropColumn(CatalogTable table, Alteration.DropColumn drop) {
        if (drop.ifExists() && !hasColumn(table, drop.columnName())) {
            notices.add("column \"%s\" of relation \"%s\" does not exist, skipping"
                    .formatted(drop.columnName(), table.name()));
            return;
        }
        int index = getColumnIndex(table, drop.columnName());
        if (table.definition().primaryKey().contains(index)) {
            throw SqlErrors.createUnsupported("dropping a column of the primary key");
        } else if (table.definition().listVisibleColumns().size() == 1) {
            throw SqlErrors.createUnsupported("dropping the last column of a table");
        } else if (table.retention() != null && table.retention().columnIndex() == index) {
            throw LockstepException.format(
                    ErrorCode.DEPENDENT_OBJECTS_EXIST,
                    "cannot drop column \"%s\" because it is the retention_column of table \"%s\"",
                    drop.columnName(),
                    table.name());
        }
        for (CatalogView view : new DependentViews(catalog, table).listColumnUsers(index)) {
            if (!drop.cascade()) {
                throw LockstepException.format(
                        ErrorCode.DEPENDENT_OBJECTS_EXIST,
                        "cannot drop column \"%s\" because view \"%s\" depends on it; use CASCADE",
                        drop.columnName(),
                        view.name());
            }
            dropView(view);
        }
        catalog = catalog.buildNextVersion()
                .removeIndexes(table.id(), other -> other.getColumns().contains(index))
                .build();
        Column column = table.columns().get(index);
        putTable(table.withColumn(index, column.withName(""), createPlaceholder(column)));
    }

    private void dropView(CatalogView view) {
        DropObjects drop = new DropObjects(SchemaBinder.getKind(view), List.of(view.name()), true, true);
        Statement.ChangeCatalog change = new DropBinder(catalog, access, drop).bind();
        if (change.catalog() != null) {
            catalog = change.catalog();
            notices.add("drop cascades to view \"%s\"".formatted(view.name()));
            notices.addAll(change.notices());
        }
    }

    /** Returns the value that new rows get in a dropped column. A dropped view's operators, which may rely on NOT NULL, run until a backfill ends. */
    private Expression createPlaceholder(Column column) {
        String text = switch (column.type().kind()) {
            case DATE, TIMESTAMP, TIMESTAMPTZ -> "infinity";
            case UUID -> new UUID(0, 0).toString();
            default -> "0";
        };
        return new RowExpressionBinder(context)
                .assignToColumn(new Literal(column.nullable() ? null : text, DataType.UNKNOWN), column);
    }

    private void setDefault(CatalogTable table, Alteration.SetDefault set) {
        int index = getColumnIndex(table, set.columnName());
        Column column = table.columns().get(index);
        Expression defaultValue = TableBinder.bindDefault(set.value(), column, context);
        TableBinder.checkRetentionZone(table, index, defaultValue);
        putTable(table.withDefault(index, defaultValue));
    }

    private void setNullable(CatalogTable table, Alteration.SetNullable set) {
        int index = getColumnIndex(table, set.columnName());
        if (set.isNullable() && table.definition().primaryKey().contains(index)) {
            throw LockstepException.format(
                    ErrorCode.INVALID_TABLE_DEFINITION, "column \"%s\" is in a primary key", set.columnName());
        }
        putTable(table.withColumn(index, table.columns().get(index).withNullable(set.isNullable())));
    }

    private void setType(CatalogTable table, Alteration.SetType set) {
        int index = getColumnIndex(table, set.columnName());
        Column column = table.columns().get(index);
        Column altered = TableBinder.bindColumn(
                new ColumnSyntax(column.name(), set.type(), !column.nullable(), null),
                table.definition().primaryKey().contains(index));
        List<CatalogView> users = new DependentViews(catalog, table).listColumnUsers(index);
        if (!users.isEmpty()) {
            throw LockstepException.format(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "cannot alter the type of column \"%s\" because view \"%s\" depends on it",
                    column.name(),
                    users.getFirst().name());
        }
        if (set.conversion() != null || !isWidening(column.type(), altered.type())) {
            convertColumn(table, index, altered, set.conversion());
        }
        Expression defaultValue = table.declaredDefaults().get(index);
        putTable(table.withColumn(
                index,
                altered,
                CatalogTable.isNull(defaultValue)
                        ? new Literal(null, altered.type())
                        : new RowExpressionBinder(context).assignToColumn(defaultValue, altered)));
    }

    private void convertColumn(CatalogTable table, int index, Column altered, @Nullable ExpressionSyntax conversion) {
        ConnectorBinder.checkUnused(catalog, table, "converting a column of");
        List<Column> stored = context.getCatalog().getTable(table.id()).columns();
        if (index >= stored.size() || stored.get(index).isDropped() || conversions.containsKey(index)) {
            throw SqlErrors.createUnsupported("converting a column that the same statement adds or converts");
        } else if (table.retention() != null && table.retention().columnIndex() == index) {
            throw SqlErrors.createUnsupported("converting the retention_column");
        }
        RowExpressionBinder binder = new RowExpressionBinder(
                new BindingContext(catalog, List.of(), context.getZone()), stored, List.of(table.name()));
        conversions.put(
                index,
                TransactionTime.bindNow(
                        conversion == null
                                ? binder.assignToColumn(
                                        new Expression.ColumnReference(
                                                index, stored.get(index).type()),
                                        altered)
                                : binder.bindColumnValue(conversion, altered)));
    }

    /** Returns whether each word of {@code from} is the same value of {@code to}. Only a varchar key has an index of its trailing spaces. */
    private static boolean isWidening(DataType from, DataType to) {
        return from.removeBounds().equals(to.removeBounds())
                && getCapacity(from) <= getCapacity(to)
                && (from.kind() == TypeKind.VARCHAR || to.kind() != TypeKind.VARCHAR);
    }

    /** Returns the most characters or decimal digits of a value. */
    private static double getCapacity(DataType type) {
        return switch (type.kind()) {
            case SMALLINT -> Math.log10(Short.MAX_VALUE);
            case INTEGER -> Math.log10(Integer.MAX_VALUE);
            case BIGINT -> Math.log10((double) Long.MAX_VALUE);
            default -> type.precision() == DataType.UNSPECIFIED ? Double.POSITIVE_INFINITY : type.precision();
        };
    }

    private void addPrimaryKey(CatalogTable table, Alteration.AddPrimaryKey add) {
        ConnectorBinder.checkUnused(catalog, table, "adding a primary key to");
        putTable(TableBinder.addPrimaryKey(table, add.columnNames()));
        addsPrimaryKey = true;
    }

    private void putTable(CatalogTable table) {
        catalog = ConnectorBinder.recordAlteration(catalog, table)
                .putRelation(table)
                .build();
    }

    private void putRenamed(CatalogRelation before, CatalogRelation after) {
        catalog = new DependentViews(catalog, before)
                .putRelation(ConnectorBinder.recordAlteration(catalog, before), after)
                .build();
    }

    private static boolean hasColumn(CatalogRelation relation, String name) {
        return relation.columns().stream().anyMatch(column -> column.name().equals(name));
    }

    static int getColumnIndex(CatalogRelation relation, String name) {
        return new TableDefinition(relation.id(), relation.name(), relation.columns(), List.of()).getColumnIndex(name);
    }

    private static LockstepException createDuplicateError(CatalogRelation relation, String name) {
        return LockstepException.format(
                ErrorCode.DUPLICATE_COLUMN, "column \"%s\" of relation \"%s\" already exists", name, relation.name());
    }
}
