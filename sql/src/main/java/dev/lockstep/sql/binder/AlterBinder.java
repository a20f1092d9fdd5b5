package dev.lockstep.sql.binder;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogConnector;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.Privilege;
import dev.lockstep.plan.logical.ColumnUsage;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.SqlLimits;
import dev.lockstep.sql.query.BindingContext;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.syntax.StatementSyntax.AddColumn;
import dev.lockstep.sql.syntax.StatementSyntax.AlterAction;
import dev.lockstep.sql.syntax.StatementSyntax.AlterRelation;
import dev.lockstep.sql.syntax.StatementSyntax.DropColumn;
import dev.lockstep.sql.syntax.StatementSyntax.DropObjects;
import dev.lockstep.sql.syntax.StatementSyntax.ObjectKind;
import dev.lockstep.sql.syntax.StatementSyntax.RenameColumn;
import dev.lockstep.sql.syntax.StatementSyntax.RenameRelation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Binds one ALTER of a relation's name or columns. Ids and column indexes never change, so plans, grants and logged changes stay valid. */
final class AlterBinder {
    /** Bounds a table's catalog entry, and the search for the definition that a producer uses. */
    private static final int MAX_ALTERATION_COUNT = 5000;

    private final BindingContext context;
    private final AccessRequirements access;
    private final AlterRelation alter;
    private final List<String> notices = new ArrayList<>();
    private Catalog catalog;

    AlterBinder(BindingContext context, AccessRequirements access, AlterRelation alter) {
        this.context = context;
        this.access = access;
        this.alter = alter;
        this.catalog = context.getCatalog();
    }

    Statement bind() {
        if (alter.ifExists() && catalog.findRelation(alter.name()) == null) {
            notices.add("relation \"%s\" does not exist, skipping".formatted(alter.name()));
        } else {
            int id = findTarget().id();
            access.requireGrant(Privilege.ADMIN, id);
            if (catalog.getViews().stream().anyMatch(view -> view.bindingRevision() < CatalogView.BINDING_REVISION)) {
                throw new LockstepException(
                        ErrorCode.UNAVAILABLE,
                        "the views of an earlier release are being upgraded; repeat the statement");
            }
            // As in PostgreSQL, drops precede the other actions.
            alter.actions().stream()
                    .sorted(Comparator.comparing(action -> !(action instanceof DropColumn)))
                    .forEach(action -> applyAction(catalog.getRelation(id), action));
        }
        boolean hasChanged = catalog.getVersion() != context.getCatalog().getVersion();
        return new Statement.ChangeCatalog("ALTER " + alter.kind().getKeywords(), hasChanged ? catalog : null, notices);
    }

    /** Returns the relation. As in PostgreSQL, ALTER TABLE also renames views and their columns. */
    private CatalogRelation findTarget() {
        AlterAction action = alter.actions().getFirst();
        return alter.kind() == ObjectKind.TABLE
                        && (action instanceof RenameRelation || action instanceof RenameColumn)
                        && catalog.findRelation(alter.name()) instanceof CatalogView view
                ? view
                : SchemaBinder.getRelation(catalog, alter.kind(), alter.name());
    }

    private void applyAction(CatalogRelation relation, AlterAction action) {
        switch (action) {
            case AddColumn add -> addColumn((CatalogTable) relation, add);
            case DropColumn drop -> dropColumn((CatalogTable) relation, drop);
            case RenameColumn(String name, String newName) -> {
                int index = findColumn(relation, name, false);
                checkNameIsFree(relation, newName, false);
                putRelation(
                        relation.withColumn(index, relation.columns().get(index).withName(newName)));
            }
            case RenameRelation(String newName) -> {
                SchemaBinder.checkNewName(newName, access);
                if (catalog.findRelation(newName) != null) {
                    throw LockstepException.format(
                            ErrorCode.DUPLICATE_TABLE, "relation \"%s\" already exists", newName);
                }
                putRelation(relation.withName(newName));
            }
        }
    }

    private void addColumn(CatalogTable table, AddColumn add) {
        if (!checkNameIsFree(table, add.column().name(), add.ifNotExists())) {
            return;
        }
        SqlLimits.checkColumnCount(table.columns().size() + 1);
        Column column = TableBinder.bindColumn(add.column(), false);
        Expression defaultValue = TableBinder.bindDefault(add.column(), column, context);
        Literal evaluated = BindingContext.requireLiteral(
                new BindingContext(catalog, List.of(), context.getZone())
                        .finish(Expressions.bindNow(defaultValue, context.getNowTimestamp())),
                "default of column \"%s\"".formatted(column.name()));
        Expression initialValue = evaluated;
        if (CatalogConnector.findMirror(catalog, table.id()).isPresent()) {
            initialValue = new Expression.Failure(ErrorCode.SOURCE_UNAVAILABLE, column.type());
        } else if (evaluated.value() == null && !column.nullable()) {
            initialValue = new Expression.Failure(ErrorCode.NOT_NULL_VIOLATION, column.type());
        }
        putRelation(table.withAddedColumn(column, defaultValue, initialValue));
    }

    private void dropColumn(CatalogTable table, DropColumn drop) {
        int index = findColumn(table, drop.name(), drop.ifExists());
        if (index < 0) {
            return;
        } else if (table.definition().primaryKey().contains(index)) {
            throw SqlErrors.createUnsupported("dropping the primary key column \"%s\"".formatted(drop.name()));
        } else if (table.definition().listVisibleColumns().size() == 1) {
            throw SqlErrors.createUnsupported("dropping the last column of a table");
        } else if (table.retention() != null && table.retention().columnIndex() == index) {
            throw LockstepException.format(
                    ErrorCode.DEPENDENT_OBJECTS_EXIST,
                    "cannot drop column \"%s\" because it is the retention_column of \"%s\"",
                    drop.name(),
                    table.name());
        }
        for (CatalogView view : catalog.getViews()) {
            if (catalog.findRelation(view.id()) != null
                    && view.dependencyIds().contains(table.id())
                    && ColumnUsage.usesColumn(view.plan(), table.id(), index)) {
                dropDependent(view, drop);
            }
        }
        putRelation(table.withColumn(index, table.columns().get(index).toDropped()));
    }

    private void dropDependent(CatalogView view, DropColumn drop) {
        if (!drop.cascade()) {
            throw LockstepException.format(
                    ErrorCode.DEPENDENT_OBJECTS_EXIST,
                    "cannot drop column \"%s\" because view \"%s\" depends on it; use CASCADE",
                    drop.name(),
                    view.name());
        }
        Statement.ChangeCatalog change = new DropBinder(
                        catalog, access, new DropObjects(SchemaBinder.getKind(view), List.of(view.name()), false, true))
                .bind();
        catalog = requireNonNull(change.catalog());
        notices.add("drop cascades to view \"%s\"".formatted(view.name()));
        notices.addAll(change.notices());
    }

    /** Returns the index of a column, or -1 if it is absent and {@code ifExists}. */
    private int findColumn(CatalogRelation relation, String name, boolean ifExists) {
        int index =
                Iterables.indexOf(relation.columns(), column -> column.name().equals(name));
        if (index < 0) {
            skipOrThrow(
                    ifExists,
                    ErrorCode.UNDEFINED_COLUMN,
                    "column \"%s\" of relation \"%s\" does not exist".formatted(name, relation.name()));
        }
        return index;
    }

    /** Returns whether no column has the name. If one has, it throws unless {@code ifNotExists}. */
    private boolean checkNameIsFree(CatalogRelation relation, String name, boolean ifNotExists) {
        boolean exists =
                relation.columns().stream().anyMatch(column -> column.name().equals(name));
        if (exists) {
            skipOrThrow(
                    ifNotExists,
                    ErrorCode.DUPLICATE_COLUMN,
                    "column \"%s\" of relation \"%s\" already exists".formatted(name, relation.name()));
        }
        return !exists;
    }

    private void skipOrThrow(boolean skips, ErrorCode code, String message) {
        if (!skips) {
            throw new LockstepException(code, message);
        }
        notices.add(message + ", skipping");
    }

    /** Stores an altered relation. Its sources restart, and its sinks keep the names of their tables. */
    private void putRelation(CatalogRelation altered) {
        if (altered instanceof CatalogTable table) {
            SqlLimits.checkLimit(
                    "alteration count of a table", table.alterations().size(), MAX_ALTERATION_COUNT);
        }
        Catalog.Builder next = altered instanceof CatalogView renamed
                ? catalog.buildNextVersion().putRenamedRelation(renamed)
                : catalog.buildNextVersion().putRelation(altered);
        for (CatalogConnector connector : catalog.getConnectors()) {
            if (!connector.relationIds().contains(altered.id())) {
                continue;
            }
            if (catalog.getRelation(altered.id()) instanceof CatalogView view) {
                next.putConnector(connector.withTargetNames(view));
            } else {
                next.putConnector(connector.withRequest(CatalogConnector.Request.RETRY));
            }
            if (connector.isMirror()) {
                // The names decide what the source reads with its upstream credentials.
                access.requireSuperuser();
            }
        }
        catalog = next.build();
    }
}
