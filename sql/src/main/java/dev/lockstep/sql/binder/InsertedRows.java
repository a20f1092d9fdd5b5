package dev.lockstep.sql.binder;

import dev.lockstep.core.Column;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.ConstantRows;
import dev.lockstep.plan.logical.LogicalPlan.Filter;
import dev.lockstep.plan.logical.LogicalPlan.Project;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.sql.query.BindingContext;
import dev.lockstep.sql.query.BoundQuery;
import dev.lockstep.sql.query.QueryBinder;
import dev.lockstep.sql.query.RowExpressionBinder;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.ExpressionSyntax.DefaultMarker;
import dev.lockstep.sql.syntax.QuerySyntax.ValuesSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.QueryStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Binds the rows of one INSERT. Those of VALUES and of a simple query over constants are computed at once. */
final class InsertedRows {
    private final BindingContext context;
    private final RowExpressionBinder binder;
    private final CatalogTable table;
    private final List<Integer> columnIndexes;
    private final boolean namesColumns;
    private final boolean isOrdered;

    /** @param isOrdered whether the order of the rows decides the outcome, as it does with ON CONFLICT */
    InsertedRows(
            BindingContext context,
            CatalogTable table,
            List<Integer> columnIndexes,
            boolean namesColumns,
            boolean isOrdered) {
        this.isOrdered = isOrdered;
        this.context = context;
        this.binder = new RowExpressionBinder(context);
        this.table = table;
        this.columnIndexes = columnIndexes;
        this.namesColumns = namesColumns;
    }

    /** {@code conflictBinder} is called after {@code source} is bound. */
    Statement bindInsert(QueryStatement source, Supplier<Statement.@Nullable ConflictAction> conflictBinder) {
        Long asOfTimestamp = binder.evaluateTimestamp(source.asOf(), "AS OF");
        if (source.asOf() == null && source.query() instanceof ValuesSyntax values) {
            return new Statement.Insert(
                    table, values.rows().stream().map(this::bindValuesRow).toList(), conflictBinder.get());
        }
        BoundQuery query = QueryBinder.bind(source.query(), context);
        checkValueCount(query.names().size());
        if (source.asOf() == null
                && context.getReferencedRelationIds().isEmpty()
                && LogicalPlans.listNodes(query.plan()).stream()
                        .allMatch(node ->
                                node instanceof ConstantRows || node instanceof Project || node instanceof Filter)) {
            return new Statement.Insert(table, computeRows(query), conflictBinder.get());
        }
        List<Expression> values = fillRow(
                query.names().size(),
                (position, column) -> binder.assignToColumn(query.outputs().get(position), column));
        Statement.Select select = new Statement.Select(
                query.plan(), query.getColumns(), isOrdered ? query.ordering() : List.of(), asOfTimestamp);
        return new Statement.InsertSelect(table, select.withResult(values, table.columns()), conflictBinder.get());
    }

    private List<List<Expression>> computeRows(BoundQuery query) {
        List<List<Expression>> rows = new ArrayList<>();
        for (List<Expression> row :
                ConstantRowSorter.sortRows(evaluateRows(query.plan()), isOrdered ? query.ordering() : List.of())) {
            rows.add(fillRow(
                    query.names().size(),
                    (position, column) -> binder.assignToColumn(
                            Expressions.substituteColumns(query.outputs().get(position), row), column)));
        }
        return rows;
    }

    private List<Expression> bindValuesRow(List<ExpressionSyntax> values) {
        checkValueCount(values.size());
        context.getParameterUses().startList();
        return fillRow(
                values.size(),
                (position, column) -> values.get(position) instanceof DefaultMarker
                        ? table.defaults().get(columnIndexes.get(position))
                        : binder.bindColumnValue(values.get(position), column));
    }

    private List<Expression> fillRow(int valueCount, BiFunction<Integer, Column, Expression> valueBinder) {
        List<Expression> row = new ArrayList<>(table.defaults());
        for (int position = 0; position < valueCount; position++) {
            int index = columnIndexes.get(position);
            row.set(index, valueBinder.apply(position, table.columns().get(index)));
        }
        return row;
    }

    private void checkValueCount(int valueCount) {
        if (valueCount > columnIndexes.size() || (namesColumns && valueCount < columnIndexes.size())) {
            throw LockstepException.format(
                    ErrorCode.SYNTAX_ERROR,
                    "INSERT has %d expressions for %d target columns",
                    valueCount,
                    columnIndexes.size());
        }
    }

    private List<List<Expression>> evaluateRows(LogicalPlan plan) {
        return switch (plan) {
            case ConstantRows constant -> constant.rows();
            case Project project ->
                evaluateRows(project.input()).stream()
                        .map(row -> project.expressions().stream()
                                .map(expression -> evaluate(expression, row))
                                .toList())
                        .toList();
            case Filter filter ->
                evaluateRows(filter.input()).stream()
                        .filter(row -> BindingContext.requireLiteral(
                                        evaluate(filter.predicate(), row), "WHERE of an INSERT")
                                .equals(Expressions.TRUE))
                        .toList();
            default -> throw new IllegalArgumentException("plan is not constant: " + plan.getClass());
        };
    }

    private Expression evaluate(Expression expression, List<Expression> row) {
        return context.finish(Expressions.substituteColumns(expression, row));
    }
}
