package dev.lockstep.sql.query;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Interval;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TypeKind;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Failure;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.Parameter;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.ExpressionCosts;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.expression.binding.SessionZones;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.expression.value.TimeZoneNames;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.ConstantRows;
import dev.lockstep.plan.logical.LogicalPlan.Filter;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.SqlLimits;
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.decorrelation.Variables;
import dev.lockstep.sql.syntax.TableSyntax.TableFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Expands {@code generate_series} over constant numbers or timestamps, or over a few integers, into its rows. */
final class SeriesBinder {
    private static final int MAX_SERIES_LENGTH = 100_000;

    private static final int MAX_VARIABLE_LENGTH = 100;

    private SeriesBinder() {}

    static BoundQuery bindSeries(TableFunction function, String columnName, Scope scope) {
        List<Expression> arguments = scope.bindAll(function.arguments());
        boolean isSeries =
                Set.of("generate_series", "pg_catalog.generate_series").contains(function.name());
        if (!isSeries || arguments.size() < 2 || arguments.size() > 3) {
            throw SqlErrors.createUnsupported(
                    "the table function %s with %d arguments".formatted(function.name(), arguments.size()));
        }
        List<Expression> operands = convertArguments(arguments).stream()
                .map(scope.context()::finish)
                .toList();
        LogicalPlan plan = createPlan(operands, arguments.size(), scope);
        List<Expression> columns = Plans.getColumns(plan);
        return new BoundQuery(
                plan,
                List.of(columnName),
                columns,
                scope.context().registerRowGenerator()
                        ? List.of(new SortKey(columns.getFirst(), !isAscending(operands.getLast()), false))
                        : List.of());
    }

    private static boolean isAscending(Expression step) {
        return Calls.bind(ScalarFunction.GREATER, step, Constants.createUntyped("0"))
                .equals(Expressions.TRUE);
    }

    private static LogicalPlan createPlan(List<Expression> operands, int argumentCount, Scope scope) {
        if (operands.subList(0, 2).stream().allMatch(SeriesBinder::isLocalTime)
                && operands.getLast() instanceof Literal(Interval step, DataType _)
                && step.microseconds() == 0) {
            return bindCalendarDays(operands);
        }
        if (argumentCount == 2
                && operands.getFirst().type().isInteger()
                && !Variables.collect(operands).isEmpty()) {
            scope.context().requireAdHoc("a non-constant argument of generate_series");
            return joinSubqueries(filterRows(operands.getFirst(), operands.get(1)), scope);
        }
        boolean hasInstants =
                operands.stream().anyMatch(operand -> Expressions.containsNode(operand, SessionZones::isInstant));
        SqlTimeZone zone = hasInstants ? scope.context().getZone() : SqlTimeZone.UTC;
        ConstantRows rows = createRows(operands, zone);
        return hasInstants && scope.context().defersZone() ? checkReaderZone(rows, operands, zone) : rows;
    }

    /** Evaluates the subqueries among the bounds of {@code series}, since the first item of a FROM has no rows that could join them. */
    private static LogicalPlan joinSubqueries(LogicalPlan series, Scope scope) {
        RowSource source = RowSource.of(scope, Plans.SINGLE_ROW, List.of());
        if (Variables.collect(series).stream().noneMatch(source::isPendingSubquery)) {
            return series;
        }
        LogicalPlan joined = source.prepareJoin(series).join(JoinKind.INNER);
        return Plans.project(joined, List.of(Plans.getColumns(joined).getLast()));
    }

    /** Selects the series from a fixed number of rows. A longer one is an error, and so are its values, so that no condition on them can hide it. */
    private static LogicalPlan filterRows(Expression start, Expression stop) {
        LogicalPlan offsets = new ConstantRows(
                LongStream.range(0, MAX_VARIABLE_LENGTH)
                        .mapToObj(offset -> List.<Expression>of(new Literal(offset, start.type())))
                        .toList(),
                List.of(start.type()));
        Expression offset = Plans.getColumns(offsets).getFirst();
        Expression lastOffset = Calls.bind(ScalarFunction.SUBTRACT, stop, start);
        Expression isTooLong =
                Calls.bind(ScalarFunction.GREATER_OR_EQUAL, lastOffset, Plans.createBigint(MAX_VARIABLE_LENGTH));
        UnaryOperator<Expression> checkLength = value -> Calls.bindCase(
                List.of(new When(isTooLong, new Failure(ErrorCode.LIMIT_EXCEEDED, value.type()))), value);
        return Plans.project(
                new Filter(offsets, checkLength.apply(Calls.bind(ScalarFunction.LESS_OR_EQUAL, offset, lastOffset))),
                List.of(checkLength.apply(Calls.bind(ScalarFunction.ADD, start, offset))));
    }

    /** Returns whether {@code bound} is read in a zone that is not applied yet. A text with an offset is not. */
    private static boolean isLocalTime(Expression bound) {
        return bound instanceof Expression.Cast
                && SessionZones.needsZone(bound)
                && !applyZone(bound, SqlTimeZone.UTC).equals(applyZone(bound, TimeZoneNames.getFixedZone(1)));
    }

    /**
     * In a plain view, the calendar days are in the zone of the statement that reads the view. If that zone skips one of their local
     * times, PostgreSQL continues from a later one, so the view refuses a reader for whom any step differs.
     */
    private static LogicalPlan bindCalendarDays(List<Expression> operands) {
        Expression stop = operands.get(1);
        Expression step = operands.get(2);
        List<Expression> localBounds = operands.subList(0, 2).stream()
                .map(bound ->
                        Coercions.coerce(bound.getChildren().getFirst(), DataType.TIMESTAMP, CoercionContext.EXPLICIT))
                .toList();
        ConstantRows days = createRows(Plans.concatenate(localBounds, List.of(step)), SqlTimeZone.UTC);
        ScalarFunction isInRange = isAscending(step) ? ScalarFunction.LESS_OR_EQUAL : ScalarFunction.GREATER_OR_EQUAL;
        Expression day = Plans.getColumns(days).getFirst();
        Expression instant = new Expression.Cast(day, DataType.TIMESTAMPTZ);
        Expression nextDay = Calls.bind(ScalarFunction.ADD, day, step);
        Expression nextInstant = Calls.bind(ScalarFunction.ADD, instant, step);
        Expression agrees = Expressions.and(
                Calls.bind(isInRange, instant, stop),
                Calls.bindCase(
                        List.of(new Expression.When(
                                Calls.bind(isInRange, nextDay, localBounds.getLast()),
                                Calls.bind(
                                        ScalarFunction.EQUAL,
                                        nextInstant,
                                        new Expression.Cast(nextDay, DataType.TIMESTAMPTZ)))),
                        Expressions.not(Calls.bind(isInRange, nextInstant, stop))));
        return Plans.project(refuseUnless(agrees, days), List.of(instant));
    }

    /** A plain view stores the rows of its creator's {@code zone}, so it refuses a reader in whose zone the series differs. */
    private static LogicalPlan checkReaderZone(ConstantRows series, List<Expression> operands, SqlTimeZone zone) {
        Expression value = Plans.getColumns(series).getFirst();
        Expression successor = Calls.bind(ScalarFunction.ADD, value, operands.getLast());
        List<Expression> zonedValues = Stream.concat(operands.stream(), Stream.of(successor))
                .filter(expression -> Expressions.containsNode(expression, SessionZones::needsZone))
                .toList();
        if (zonedValues.isEmpty()) {
            return series;
        }
        // Each row gets the values that depend on the zone, as the creator computes them.
        List<List<Expression>> rows = series.rows().stream()
                .map(row -> Plans.concatenate(
                        row,
                        zonedValues.stream()
                                .map(zoned -> applyZone(Expressions.substituteColumns(zoned, row), zone))
                                .toList()))
                .toList();
        ConstantRows stored = new ConstantRows(
                rows,
                Stream.concat(Stream.of(value), zonedValues.stream())
                        .map(Expression::type)
                        .toList());
        Expression agrees = Expressions.and(
                Plans.matchIdentical(zonedValues, Plans.getColumns(stored, 1, stored.getColumnCount())));
        return Plans.keepLeadingColumns(refuseUnless(agrees, stored), 1);
    }

    /** Returns {@code series}, which fails with FEATURE_NOT_SUPPORTED unless every row satisfies {@code agrees}. */
    private static LogicalPlan refuseUnless(Expression agrees, ConstantRows series) {
        Expression check = Calls.bindCase(
                List.of(new Expression.When(agrees, Expressions.TRUE)),
                new Expression.Failure(ErrorCode.FEATURE_NOT_SUPPORTED, DataType.BOOLEAN));
        // Below a limit, no condition of a reader can drop a row before it fails.
        return new LogicalPlan.TopK(
                new LogicalPlan.Filter(series, check),
                List.of(),
                List.of(),
                0,
                series.rows().size());
    }

    private static Expression applyZone(Expression expression, SqlTimeZone zone) {
        return Expressions.transform(expression, node -> SessionZones.applyZone(node, zone));
    }

    private static ConstantRows createRows(List<Expression> arguments, SqlTimeZone zone) {
        List<Expression> operands =
                arguments.stream().map(argument -> applyZone(argument, zone)).toList();
        DataType type = operands.getFirst().type();
        // A parameter has no value while the statement is only described.
        if (operands.stream().anyMatch(operand -> Expressions.containsNode(operand, Parameter.class::isInstance))) {
            return new ConstantRows(List.of(), List.of(type));
        }
        operands.forEach(operand -> BindingContext.requireLiteral(operand, "argument of generate_series"));
        return new ConstantRows(generateRows(operands.get(0), operands.get(1), operands.get(2), zone), List.of(type));
    }

    /** Returns the start, the stop and the step. */
    private static List<Expression> convertArguments(List<Expression> arguments) {
        DataType common = Coercions.findCommonType(
                List.of(arguments.get(0).type(), arguments.get(1).type()), "generate_series");
        if (arguments.size() == 3 && Coercions.canCoerce(common, DataType.TIMESTAMPTZ, CoercionContext.IMPLICIT)) {
            DataType type = common.equals(DataType.TIMESTAMP) ? common : DataType.TIMESTAMPTZ;
            return IntStream.range(0, 3)
                    .mapToObj(index -> Coercions.coerce(
                            arguments.get(index), index < 2 ? type : DataType.INTERVAL, CoercionContext.IMPLICIT))
                    .toList();
        }
        List<Expression> numbers = Coercions.unify(
                Plans.concatenate(arguments, List.of(new Literal(1L, DataType.INTEGER))), "generate_series");
        if (!numbers.getFirst().type().isInteger() && numbers.getFirst().type().kind() != TypeKind.NUMERIC) {
            throw SqlErrors.createUnsupported(
                    "generate_series over " + numbers.getFirst().type());
        }
        return numbers.subList(0, 3);
    }

    /** The series ends at a NULL argument, after the stop, or where the next value would overflow. */
    private static List<List<Expression>> generateRows(
            Expression start, Expression stop, Expression step, SqlTimeZone zone) {
        Expression zero = Constants.createUntyped("0");
        if (Calls.bind(ScalarFunction.EQUAL, step, zero).equals(Expressions.TRUE)) {
            throw new LockstepException(ErrorCode.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
        }
        Expression value = new ColumnReference(0, start.type());
        ValuePool pool = new ValuePool();
        Evaluator next =
                Evaluator.create(SessionZones.applyZone(Calls.bind(ScalarFunction.ADD, value, step), zone), pool);
        Evaluator isInRange = Evaluator.create(
                Expressions.or(
                        Expressions.and(
                                Calls.bind(ScalarFunction.GREATER, step, zero),
                                Calls.bind(ScalarFunction.LESS_OR_EQUAL, value, stop)),
                        Expressions.and(
                                Calls.bind(ScalarFunction.LESS, step, zero),
                                Calls.bind(ScalarFunction.GREATER_OR_EQUAL, value, stop))),
                pool);
        List<List<Expression>> rows = new ArrayList<>();
        for (long[] row = {Evaluator.evaluateConstant(start, pool)};
                isInRange.evaluate(row) == Words.TRUE;
                row[0] = next.evaluate(row)) {
            rows.add(List.of(new Literal(Values.toObject(row[0], start.type(), pool), start.type())));
            WorkBudget.chargeRetainedBytes(
                    2 * ExpressionCosts.estimateSizeBytes(rows.getLast().getFirst()));
            SqlLimits.checkLimit("generate_series length", rows.size(), MAX_SERIES_LENGTH);
        }
        return rows;
    }
}
