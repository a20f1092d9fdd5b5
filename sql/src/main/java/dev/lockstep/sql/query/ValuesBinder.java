package dev.lockstep.sql.query;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Failure;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.ConstantRows;
import dev.lockstep.plan.logical.LogicalPlan.Project;
import dev.lockstep.plan.logical.LogicalPlan.UnionAll;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.SqlLimits;
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.syntax.QuerySyntax.ValuesSyntax;
import dev.lockstep.sql.syntax.TableSyntax.TableFunction;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Binds the row sources that read no table: VALUES and {@code generate_series}. */
final class ValuesBinder {
    private static final int MAX_SERIES_LENGTH = 100_000;

    private ValuesBinder() {}

    static BoundQuery bindValues(ValuesSyntax values, Scope enclosingScope) {
        Scope scope = enclosingScope.enterLevel();
        List<List<Expression>> rows = values.rows().stream().map(scope::bindAll).toList();
        int columnCount = rows.getFirst().size();
        SqlLimits.checkColumnCount(columnCount);

        List<List<Expression>> columns = IntStream.range(0, columnCount)
                .mapToObj(index ->
                        Coercions.unify(rows.stream().map(row -> row.get(index)).toList(), "VALUES"))
                .toList();
        List<List<Expression>> typedRows = IntStream.range(0, rows.size())
                .mapToObj(index -> columns.stream()
                        .map(column -> scope.context().finish(column.get(index)))
                        .toList())
                .toList();
        List<String> names = IntStream.rangeClosed(1, columnCount)
                .mapToObj(number -> "column" + number)
                .toList();
        return BoundQuery.of(createRows(typedRows, scope), names);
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

    static LogicalPlan bindSeries(TableFunction function, Scope scope) {
        List<Expression> arguments = scope.bindAll(function.arguments());
        boolean isSeries =
                Set.of("generate_series", "pg_catalog.generate_series").contains(function.name());
        if (!isSeries || arguments.size() < 2 || arguments.size() > 3) {
            throw SqlErrors.createUnsupported(
                    "the table function %s with %d arguments".formatted(function.name(), arguments.size()));
        }
        List<Expression> unified = Coercions.unify(
                Plans.concatenate(arguments, List.of(new Literal(1L, DataType.INTEGER))), function.name());
        DataType type = unified.getFirst().type();
        if (!type.isInteger()) {
            throw SqlErrors.createUnsupported("generate_series over " + type);
        }
        Long start = scope.context().evaluateBigint(unified.get(0), "argument of generate_series");
        Long stop = scope.context().evaluateBigint(unified.get(1), "argument of generate_series");
        Long step = scope.context().evaluateBigint(unified.get(2), "argument of generate_series");
        LongStream values =
                start == null || stop == null || step == null ? LongStream.empty() : generateSeries(start, stop, step);
        return new ConstantRows(
                values.mapToObj(value -> List.<Expression>of(new Literal(value, type)))
                        .toList(),
                List.of(type));
    }

    private static LongStream generateSeries(long start, long stop, long step) {
        if (step == 0) {
            throw new LockstepException(ErrorCode.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
        } else if (step > 0 ? start > stop : start < stop) {
            return LongStream.empty();
        }
        BigInteger stepCount =
                BigInteger.valueOf(stop).subtract(BigInteger.valueOf(start)).divide(BigInteger.valueOf(step));
        long length = stepCount
                .add(BigInteger.ONE)
                .min(BigInteger.valueOf(Long.MAX_VALUE))
                .longValueExact();
        SqlLimits.checkLimit("generate_series length", length, MAX_SERIES_LENGTH);
        return LongStream.range(0, length).map(index -> start + index * step);
    }
}
