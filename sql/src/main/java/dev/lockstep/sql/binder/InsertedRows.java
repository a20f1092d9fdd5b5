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
import dev.lockstep.sql.decorrelation.Plans;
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
import org.jspecify.annotations.Nullable;

/** Computes the rows of one INSERT from VALUES or a simple query of constants, or else binds the query that yields them. */
final class InsertedRows {
    private final BindingContext context;
    private final RowExpressionBinder binder;
    private final CatalogTable table;
    private final List<Integer> columnIndexes;
    private final boolean namesColumns;

    InsertedRows(BindingContext context, CatalogTable table, List<Integer> columnIndexes, boolean namesColumns) {
        this.context = context;
        this.binder = new RowExpressionBinder(context);
        this.table = table;
        this.columnIndexes = columnIndexes;
        this.namesColumns = namesColumns;
    }

    Statement bind(QueryStatement source, Statement.@Nullable ConflictAction conflict) {
        if (source.query() instanceof ValuesSyntax values && source.asOf() == null) {
            return new Statement.Insert(
                    table, values.rows().stream().map(this::bindValuesRow).toList(), conflict);
        }
        BoundQuery query = QueryBinder.bind(source.query(), context);
        checkValueCount(query.names().size());
        if (source.asOf() != null
                || !LogicalPlans.listNodes(query.plan()).stream()
                        .allMatch(node ->
                                node instanceof ConstantRows || node instanceof Project || node instanceof Filter)) {
            return bindQuery(query, source.asOf(), conflict);
        }
        return new Statement.Insert(
                table,
                evaluateRows(query.plan()).stream()
                        .map(row -> assignOutputs(query, row))
                        .toList(),
                conflict);
    }

    /** Returns the insertion of a query's rows, converted to the table's columns. */
    Statement.InsertQuery bindQuery(
            BoundQuery query, @Nullable ExpressionSyntax asOf, Statement.@Nullable ConflictAction conflict) {
        LogicalPlan rows = query.plan() instanceof Project project
                ? new Project(project.input(), assignOutputs(query, project.expressions()))
                : new Project(query.plan(), assignOutputs(query, Plans.getColumns(query.plan())));
        return new Statement.InsertQuery(
                table,
                new Statement.Select(rows, table.columns(), List.of(), binder.evaluateTimestamp(asOf, "AS OF")),
                conflict);
    }

    /** Returns the table's row for one {@code row} of the query's plan. */
    private List<Expression> assignOutputs(BoundQuery query, List<Expression> row) {
        return fillRow(
                query.names().size(),
                (position, column) -> binder.assignToColumn(
                        Expressions.substituteColumns(query.outputs().get(position), row), column));
    }

    private List<Expression> bindValuesRow(List<ExpressionSyntax> values) {
        checkValueCount(values.size());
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
            default -> throw new IllegalArgumentException("plan=" + plan + " is not constant");
        };
    }

    private Expression evaluate(Expression expression, List<Expression> row) {
        return context.finish(Expressions.substituteColumns(expression, row));
    }
}
