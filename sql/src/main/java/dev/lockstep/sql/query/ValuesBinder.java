package dev.lockstep.sql.query;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Failure;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.ConstantRows;
import dev.lockstep.plan.logical.LogicalPlan.Project;
import dev.lockstep.plan.logical.LogicalPlan.UnionAll;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.sql.SqlLimits;
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.syntax.QuerySyntax.ValuesSyntax;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Binds VALUES. */
final class ValuesBinder {
    private ValuesBinder() {}

    static BoundQuery bindValues(ValuesSyntax values, Scope enclosingScope) {
        Scope scope = enclosingScope.enterLevel();
        List<List<Expression>> rows = values.rows().stream()
                .map(row -> row.stream()
                        .map(cell -> TypeModifiers.restrictToDeclared(scope.bind(cell), cell))
                        .toList())
                .toList();
        int columnCount = rows.getFirst().size();
        SqlLimits.checkColumnCount(columnCount);

        List<List<Expression>> columns = IntStream.range(0, columnCount)
                .mapToObj(index -> TypeModifiers.unifyColumn(
                        StringTypes.alignWithFirst(
                                rows.stream().map(row -> row.get(index)).toList(), scope.context()),
                        "VALUES"))
                .toList();
        List<List<Expression>> typedRows = IntStream.range(0, rows.size())
                .mapToObj(index -> columns.stream()
                        .map(column -> scope.context().finish(column.get(index)))
                        .toList())
                .toList();
        List<String> names = IntStream.rangeClosed(1, columnCount)
                .mapToObj(number -> "column" + number)
                .toList();
        if (rows.size() == 1 || !scope.context().registerRowGenerator()) {
            return BoundQuery.of(createRows(typedRows, scope), names);
        }
        LogicalPlan numbered = createRows(
                IntStream.range(0, rows.size())
                        .mapToObj(index ->
                                Plans.<Expression>concatenate(typedRows.get(index), List.of(Plans.createBigint(index))))
                        .toList(),
                scope);
        List<Expression> references = Plans.getColumns(numbered);
        return new BoundQuery(
                numbered,
                names,
                references.subList(0, columnCount),
                List.of(new SortKey(references.getLast(), false, false)));
    }

    private static LogicalPlan createRows(List<List<Expression>> rows, Scope scope) {
        if (rows.stream().flatMap(List::stream).allMatch(cell -> cell instanceof Literal || cell instanceof Failure)) {
            return new ConstantRows(
                    rows, rows.getFirst().stream().map(Expression::type).toList());
        }
        List<LogicalPlan> branches = new ArrayList<>();
        for (List<Expression> row : rows) {
            RowSource source = RowSource.of(scope, Plans.SINGLE_ROW, List.of());
            List<Expression> lowered = source.lowerAll(row);
            branches.add(new Project(source.getPlan(), lowered));
        }
        return branches.size() == 1 ? branches.getFirst() : new UnionAll(branches);
    }
}
