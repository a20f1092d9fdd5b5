package dev.lockstep.sql.query;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.ArrayConstruction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.plan.logical.AggregateFunction;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.decorrelation.Variables;
import dev.lockstep.sql.syntax.ExpressionSyntax.AllColumns;
import dev.lockstep.sql.syntax.ExpressionSyntax.FunctionCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Expresses one call of a SQL aggregate in terms of the primitive {@link AggregateFunction}s, for groups and windows. */
final class Aggregates {
    private static final Set<String> NAMES = Set.of(
            "count",
            "sum",
            "avg",
            "min",
            "max",
            "bool_and",
            "every",
            "bool_or",
            "string_agg",
            "array_agg",
            "variance",
            "var_samp",
            "var_pop",
            "stddev",
            "stddev_samp",
            "stddev_pop");
    private static final Literal ZERO = new Literal(0L, DataType.INTEGER);
    private static final Literal ONE = new Literal(1L, DataType.INTEGER);

    /** Adds a primitive aggregate to the query and returns its result. */
    @FunctionalInterface
    interface PrimitiveFactory {
        Expression create(AggregateFunction function, List<Expression> arguments, DataType type);
    }

    private final FunctionCall call;
    private final List<Expression> arguments;
    private final @Nullable Expression filter;
    private final PrimitiveFactory primitives;

    Aggregates(
            FunctionCall call, List<Expression> arguments, @Nullable Expression filter, PrimitiveFactory primitives) {
        this.call = call;
        this.arguments = arguments;
        this.filter = filter;
        this.primitives = primitives;
    }

    static boolean isAggregate(String name) {
        return NAMES.contains(name)
                || BivariateAggregates.NAMES.contains(name)
                || FunctionCall.ORDERED_SET_NAMES.contains(name);
    }

    /** Binds the arguments of a call; {@code count(*)} has none. */
    static List<Expression> bindArguments(FunctionCall call, Scope scope) {
        boolean countsRows = call.name().equals("count")
                && !call.distinct()
                && call.arguments().equals(List.of(new AllColumns(null)));
        return countsRows ? List.of() : scope.bindAll(call.arguments());
    }

    Expression expand() {
        if (BivariateAggregates.NAMES.contains(call.name())) {
            return expandBivariate();
        } else if (FunctionCall.ORDERED_SET_NAMES.contains(call.name())) {
            return expandOrderedSet();
        } else if (call.arguments().size() != (call.name().equals("string_agg") ? 2 : 1)) {
            throw createUndefinedFunction();
        } else if (arguments.isEmpty()) {
            return filter == null ? primitives.create(AggregateFunction.COUNT, List.of(), DataType.BIGINT) : count(ONE);
        }
        Expression value = Coercions.resolveUnknown(arguments.getFirst());
        Expression countedValue = call.distinct() ? Calls.normalizeKey(value) : value;
        return switch (call.name()) {
            case "count" -> count(countedValue);
            case "sum" ->
                value.type().isFloatingPoint()
                        ? sumFloatingPoint(value, countedValue)
                        : sumKeepingScale(value, countedValue);
            case "avg" -> Calls.bindAverage(sumKeepingScale(value, countedValue), count(countedValue));
            case "min" -> findExtremum(AggregateFunction.MIN, value);
            case "max" -> findExtremum(AggregateFunction.MAX, value);
            case "bool_and", "every" -> Expressions.not(testAny(true));
            case "bool_or" -> testAny(false);
            case "string_agg" ->
                primitives.create(
                        AggregateFunction.STRING_AGG,
                        List.of(
                                applyFilter(coerceArgument(0, DataType.TEXT)),
                                guardOperand(coerceArgument(1, DataType.TEXT), filter)),
                        DataType.TEXT);
            case "array_agg" ->
                ArrayConstruction.encloseElements(
                        primitives.create(
                                AggregateFunction.STRING_AGG,
                                List.of(
                                        applyFilter(ArrayConstruction.formatElement(countedValue)),
                                        new Literal(",", DataType.TEXT)),
                                DataType.TEXT),
                        ArrayExpressions.checkElementType(value.type()));
            default -> computeDispersion(countedValue);
        };
    }

    private Expression expandBivariate() {
        if (arguments.size() != 2) {
            throw createUndefinedFunction();
        } else if (call.distinct()) {
            throw SqlErrors.createUnsupported(call.name() + "(DISTINCT ...)");
        }
        return new BivariateAggregates(this, coerceToNumber(0), coerceToNumber(1)).expand(call.name());
    }

    /** Integers and numerics stay as they are, because their sums are cheaper. */
    private Expression coerceToNumber(int index) {
        DataType type = arguments.get(index).type();
        return type.isInteger() || type.kind() == TypeKind.NUMERIC
                ? arguments.get(index)
                : coerceArgument(index, DataType.DOUBLE);
    }

    /** The arguments are the fraction, if there is one, and the value of WITHIN GROUP. */
    private Expression expandOrderedSet() {
        boolean isMode = call.name().equals("mode");
        if (call.ordering().size() != 1 || call.arguments().size() != (isMode ? 0 : 1)) {
            throw createUndefinedFunction();
        }
        Expression value = arguments.getLast();
        if (isMode) {
            return primitives.create(AggregateFunction.MODE, List.of(applyFilter(value)), value.type());
        } else if (arguments.getFirst().type().isArray()
                || !Variables.collect(arguments.subList(0, 1)).isEmpty()) {
            throw SqlErrors.createUnsupported("a fraction of " + call.name() + " that is an array or is not constant");
        }
        Expression fraction = coerceArgument(0, DataType.DOUBLE);
        Expression isOutOfRange = Expressions.or(
                Calls.bind(ScalarFunction.LESS, fraction, ZERO), Calls.bind(ScalarFunction.GREATER, fraction, ONE));
        Expression result = call.name().equals("percentile_disc")
                ? selectPercentile(AggregateFunction.PERCENTILE_DISCRETE, value, fraction)
                : interpolatePercentile(
                        value.type().kind() == TypeKind.INTERVAL ? value : coerceArgument(1, DataType.DOUBLE),
                        fraction);
        return Calls.bindCase(
                List.of(new When(isOutOfRange, new Expression.Failure(ErrorCode.NUMERIC_OUT_OF_RANGE, result.type()))),
                result);
    }

    private Expression selectPercentile(AggregateFunction function, Expression value, Expression fraction) {
        return primitives.create(function, List.of(applyFilter(value), fraction), value.type());
    }

    private Expression interpolatePercentile(Expression value, Expression fraction) {
        Expression lower = selectPercentile(AggregateFunction.PERCENTILE_LOWER, value, fraction);
        Expression upper = selectPercentile(AggregateFunction.PERCENTILE_UPPER, value, fraction);
        Expression index = multiply(fraction, Calls.bind(ScalarFunction.SUBTRACT, count(value), ONE));
        Expression proportion = Calls.bind(ScalarFunction.SUBTRACT, index, Calls.bindFunction("floor", List.of(index)));
        return Calls.bindCase(
                List.of(new When(Calls.bind(ScalarFunction.EQUAL, proportion, ZERO), lower)),
                Calls.bind(
                        ScalarFunction.ADD,
                        lower,
                        multiply(Calls.bind(ScalarFunction.SUBTRACT, upper, lower), proportion)));
    }

    Expression count(Expression value) {
        return primitives.create(AggregateFunction.COUNT, List.of(applyFilter(value)), DataType.BIGINT);
    }

    /** An exact sum has no signed zero, but in floating point a sum of only negative zeros is negative. */
    private Expression sumFloatingPoint(Expression value, Expression addend) {
        Expression sum = Coercions.coerce(createSum(addend), value.type(), CoercionContext.EXPLICIT);
        return Plans.restoreNegativeZero(sum, count(Plans.markUnlessNegativeZero(value)));
    }

    /** DISTINCT sums normalized numerics, which have lost their trailing zeros. */
    private Expression sumKeepingScale(Expression value, Expression addend) {
        return call.distinct() && value.type().equals(DataType.NUMERIC)
                ? Calls.bind(
                        ScalarFunction.ROUND,
                        createSum(addend),
                        findExtremum(AggregateFunction.MAX, Calls.bind(ScalarFunction.SCALE, value)))
                : createSum(addend);
    }

    Expression createSum(Expression value) {
        if (!isNumber(value.type()) && value.type().kind() != TypeKind.INTERVAL) {
            throw createUndefinedFunction();
        }
        if (call.distinct() && value.type().kind() == TypeKind.INTERVAL) {
            // Normalization keeps a numeric's value, but turns an interval's months into days.
            throw SqlErrors.createUnsupported(call.name() + "(DISTINCT interval)");
        }
        Expression addend = widenReal(value);
        return primitives.create(AggregateFunction.SUM, List.of(applyFilter(addend)), Calls.getSumType(addend.type()));
    }

    private Expression findExtremum(AggregateFunction function, Expression value) {
        if (value.type().isPaddedText()) {
            return StringTypes.decodeSortableText(primitives.create(
                    function, List.of(applyFilter(StringTypes.encodeSortableText(value))), DataType.TEXT));
        }
        Expression argument = Coercions.checkOrdered(value).type().isText() ? coerceArgument(0, DataType.TEXT) : value;
        return primitives.create(function, List.of(applyFilter(argument)), argument.type());
    }

    /** Returns whether any value is true, or false if {@code negated}; NULL if all values are NULL. */
    private Expression testAny(boolean negated) {
        Expression value = coerceArgument(0, DataType.BOOLEAN);
        Expression matchCount = count(Plans.restrict(negated ? Expressions.not(value) : value, ONE));
        return Plans.restrict(
                Calls.bind(ScalarFunction.GREATER, count(value), ZERO),
                Calls.bind(ScalarFunction.GREATER, matchCount, ZERO));
    }

    /** Computes (n sum(x^2) - sum(x)^2) / (n (n - 1)), or over n^2 for a population, in exact arithmetic. */
    private Expression computeDispersion(Expression argument) {
        if (!isNumber(argument.type())) {
            throw createUndefinedFunction();
        } else if (call.distinct()) {
            throw SqlErrors.createUnsupported(call.name() + "(DISTINCT ...)");
        }
        boolean isFloatingPoint = argument.type().isFloatingPoint();
        Expression value = toExactNumeric(argument);
        Expression count = castToNumeric(count(value));
        Expression sum = createSum(value);
        Expression numerator = Calls.bind(
                ScalarFunction.SUBTRACT, multiply(count, createSum(multiply(value, value))), multiply(sum, sum));
        Expression degreesOfFreedom =
                call.name().endsWith("_pop") ? count : Calls.bind(ScalarFunction.SUBTRACT, count, ONE);
        Expression variance = Calls.bind(ScalarFunction.DIVIDE, numerator, multiply(count, degreesOfFreedom));
        List<When> exceptions = new ArrayList<>();
        exceptions.add(new When(Calls.bind(ScalarFunction.LESS, degreesOfFreedom, ONE), Constants.createUntyped(null)));
        if (isFloatingPoint) {
            exceptions.add(new When(testAnyNonFinite(argument), new Literal(Double.NaN, DataType.DOUBLE)));
            variance = Coercions.coerce(variance, DataType.DOUBLE, CoercionContext.EXPLICIT);
        }
        exceptions.add(new When(Calls.bind(ScalarFunction.EQUAL, numerator, ZERO), ZERO));
        return Calls.bindCase(
                exceptions,
                call.name().startsWith("stddev")
                        ? Calls.bind(isFloatingPoint ? ScalarFunction.SQRT : ScalarFunction.SQRT_AT_SCALE, variance)
                        : variance);
    }

    /** An infinity or NaN becomes a finite number, so the result is valid only unless {@link #testAnyNonFinite} holds. */
    static Expression toExactNumeric(Expression value) {
        return value.type().isFloatingPoint()
                ? Calls.bind(ScalarFunction.SHORTEST_DECIMAL, value)
                : castToNumeric(value);
    }

    /** Returns whether {@code value} is infinite or NaN in any row. */
    Expression testAnyNonFinite(Expression value) {
        if (!value.type().isFloatingPoint()) {
            return Expressions.FALSE;
        }
        Expression isNonFinite = Calls.bind(
                ScalarFunction.GREATER,
                Calls.bind(ScalarFunction.ABS, value),
                new Literal(Double.MAX_VALUE, DataType.DOUBLE));
        return Calls.bind(ScalarFunction.GREATER, count(Plans.restrict(isNonFinite, ONE)), ZERO);
    }

    /** Keeps a delimiter or sort key of {@code string_agg} from failing for a row that {@code filter} rejects. */
    static Expression guardOperand(Expression operand, @Nullable Expression filter) {
        return filter == null || operand instanceof Literal ? operand : Plans.restrict(filter, operand);
    }

    /** Every aggregate skips NULL, so FILTER replaces the value of a rejected row by NULL. */
    private Expression applyFilter(Expression value) {
        return filter == null ? value : Plans.restrict(filter, value);
    }

    private Expression coerceArgument(int index, DataType type) {
        Expression argument = arguments.get(index);
        if (!Coercions.canCoerce(argument.type(), type, CoercionContext.IMPLICIT)) {
            throw createUndefinedFunction();
        }
        return Coercions.coerce(argument, type, CoercionContext.IMPLICIT);
    }

    private LockstepException createUndefinedFunction() {
        String types = arguments.stream()
                .map(argument -> argument.type().kind().getSqlName())
                .collect(Collectors.joining(", "));
        return LockstepException.format(
                ErrorCode.UNDEFINED_FUNCTION, "function %s(%s) does not exist", call.name(), types);
    }

    static Expression multiply(Expression left, Expression right) {
        return Calls.bind(ScalarFunction.MULTIPLY, left, right);
    }

    private static Expression widenReal(Expression value) {
        return value.type().isFloatingPoint()
                ? Coercions.coerce(value, DataType.DOUBLE, CoercionContext.IMPLICIT)
                : value;
    }

    static Expression castToNumeric(Expression value) {
        return Coercions.coerce(value, DataType.NUMERIC, CoercionContext.EXPLICIT);
    }

    private static boolean isNumber(DataType type) {
        return type.isInteger() || type.kind() == TypeKind.NUMERIC || type.isFloatingPoint();
    }
}
