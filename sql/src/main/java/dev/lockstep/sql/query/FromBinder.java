package dev.lockstep.sql.query;

import dev.lockstep.core.Column;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.TableScan;
import dev.lockstep.plan.logical.LogicalPlan.ViewScan;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.query.Namespace.NamedValue;
import dev.lockstep.sql.syntax.TableSyntax;
import dev.lockstep.sql.syntax.TableSyntax.AliasedTable;
import dev.lockstep.sql.syntax.TableSyntax.DerivedTable;
import dev.lockstep.sql.syntax.TableSyntax.JoinedTable;
import dev.lockstep.sql.syntax.TableSyntax.NamedTable;
import dev.lockstep.sql.syntax.TableSyntax.TableFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Binds the FROM clause of one SELECT. */
final class FromBinder {
    /** The rows of a FROM item, the names that it makes visible, and the ORDER BY of its query, if any. */
    record FromItem(RowSource rows, Namespace namespace, List<SortKey> ordering) {
        FromItem(RowSource rows, Namespace namespace) {
            this(rows, namespace, List.of());
        }
    }

    /** The scope of the SELECT without any of its FROM items. */
    private final Scope scope;

    FromBinder(Scope scope) {
        this.scope = scope;
    }

    FromItem bindFrom(List<TableSyntax> tables) {
        if (tables.isEmpty()) {
            return new FromItem(RowSource.of(scope, Plans.SINGLE_ROW, List.of()), Namespace.EMPTY);
        }
        FromItem product = bindTable(tables.getFirst(), Namespace.EMPTY);
        for (TableSyntax table : tables.subList(1, tables.size())) {
            FromItem next = bindTable(table, product.namespace());
            product = new JoinBinder(scope, product, next).bindCrossJoin();
        }
        return product;
    }

    /** Binds one item; {@code lateralNames} holds the items to its left, which only LATERAL subqueries can see. */
    private FromItem bindTable(TableSyntax table, Namespace lateralNames) {
        scope.context().countTableReference();
        return scope.context().bindNested(() -> switch (table) {
            case NamedTable named -> bindNamedTable(named);
            case DerivedTable derived ->
                createItem(
                        "",
                        QueryBinder.bindQuery(
                                derived.query(), derived.lateral() ? scope.withNamespace(lateralNames) : scope),
                        List.of());
            case TableFunction function ->
                createItem(
                        SetReturningCalls.removeSchema(function.name()),
                        SetReturningCalls.bindTable(function, scope.withNamespace(lateralNames)),
                        List.of());
            case AliasedTable aliased -> applyAlias(bindTable(aliased.table(), lateralNames), aliased);
            case JoinedTable join -> {
                FromItem left = bindTable(join.left(), lateralNames);
                FromItem right = bindTable(join.right(), lateralNames.addLateral(left.namespace()));
                yield new JoinBinder(scope, left, right).bindJoin(join);
            }
        });
    }

    private FromItem bindNamedTable(NamedTable table) {
        BoundQuery commonTable = table.isQualified() ? null : scope.findCommonTable(table, scope.level());
        if (commonTable != null) {
            scope.context().markShared(commonTable.plan());
            return createItem(table.name(), GeneratedRows.restoreOrder(commonTable, scope.context()), List.of());
        }
        String alias = table.name().substring(table.name().indexOf('.') + 1);
        BoundQuery systemView = scope.context().referenceSystemView(table.name());
        if (systemView != null) {
            return createItem(alias, systemView, List.of());
        }
        CatalogRelation relation = scope.context().referenceRelation(table.name());
        LogicalPlan plan = switch (relation) {
            case CatalogTable _ -> new TableScan(relation.id(), relation.getColumnTypes());
            case CatalogView view ->
                view.materialized()
                        ? new ViewScan(view.id(), view.getColumnTypes())
                        : scope.context().getInlinedPlan(view);
        };
        scope.context().markShared(plan);
        List<Integer> primaryKey =
                relation instanceof CatalogTable base ? base.definition().primaryKey() : List.of();
        BoundQuery query = new BoundQuery(
                plan,
                relation.columns().stream().map(Column::name).toList(),
                Plans.getColumns(plan),
                relation instanceof CatalogView view ? view.ordering() : List.of());
        FromItem item = createItem(alias, GeneratedRows.restoreOrder(query, scope.context()), primaryKey);
        scope.context()
                .findColumnQualifier()
                .ifPresent(qualifier ->
                        qualifier.recordRelation(relation, item.namespace().columns()));
        return item;
    }

    private FromItem createItem(String alias, BoundQuery query, List<Integer> primaryKey) {
        List<Expression> variables = new ArrayList<>();
        List<Expression> keyVariables = new ArrayList<>();
        List<NamedValue> columns = new ArrayList<>();
        for (Column column : query.getColumns()) {
            variables.add(scope.context()
                    .createVariable(
                            new VariableDefinition.InputColumn(scope.level(), column.name(), keyVariables),
                            column.type()));
            if (!column.isDropped()) {
                columns.add(new NamedValue(column.name(), variables.getLast()));
            }
        }
        primaryKey.forEach(index -> keyVariables.add(variables.get(index)));
        for (Expression hidden :
                Plans.getColumns(query.plan(), variables.size(), query.plan().getColumnCount())) {
            variables.add(scope.context()
                    .createVariable(new VariableDefinition.InputColumn(scope.level(), "", List.of()), hidden.type()));
        }
        List<SortKey> ordering = query.ordering().stream()
                .map(key -> key.mapExpression(column -> Expressions.substituteColumns(column, variables)))
                .toList();
        Namespace namespace = alias.isEmpty() ? new Namespace(Map.of(), columns) : Namespace.ofTable(alias, columns);
        return new FromItem(RowSource.of(scope, query.plan(), variables), namespace, ordering);
    }

    private static FromItem applyAlias(FromItem item, AliasedTable aliased) {
        List<NamedValue> columns = item.namespace().columns();
        boolean namesColumn = aliased.table() instanceof TableFunction
                && aliased.columnNames().isEmpty()
                && columns.size() == 1;
        List<String> names = Namespace.applyAliases(
                columns.stream().map(NamedValue::name).toList(),
                namesColumn ? List.of(aliased.alias()) : aliased.columnNames(),
                aliased.alias());
        List<NamedValue> renamed = IntStream.range(0, names.size())
                .mapToObj(index ->
                        new NamedValue(names.get(index), columns.get(index).value()))
                .toList();
        return new FromItem(item.rows(), Namespace.ofTable(aliased.alias(), renamed), item.ordering());
    }
}
