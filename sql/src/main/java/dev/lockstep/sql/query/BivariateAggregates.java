package dev.lockstep.sql.query;

import static dev.lockstep.sql.query.Aggregates.multiply;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.sql.decorrelation.Plans;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * Expresses covariance, correlation and linear regression by exact sums, so that a retraction cancels its insertion and the result does not
 * depend on the order of the rows. Only the final quotient is rounded.
 */
final class BivariateAggregates {
    static final Set<String> NAMES = Set.of(
            "corr",
            "covar_pop",
            "covar_samp",
            "regr_avgx",
            "regr_avgy",
            "regr_count",
            "regr_intercept",
            "regr_r2",
            "regr_slope",
            "regr_sxx",
            "regr_sxy",
            "regr_syy");

    private static final Literal ZERO = new Literal(0L, DataType.INTEGER);
    private static final Literal ONE = new Literal(1L, DataType.INTEGER);
    private static final Literal NULL = new Literal(null, DataType.DOUBLE);

    private final Aggregates aggregates;

    // Both are NULL if either argument is.
    private final Expression y;
    private final Expression x;

    BivariateAggregates(Aggregates aggregates, Expression dependent, Expression independent) {
        this.aggregates = aggregates;
        // Unlike AND, an equality keeps the error of one argument if the other is NULL.
        Expression isPaired =
                Calls.bind(ScalarFunction.EQUAL, Expressions.isNull(dependent), Expressions.isNull(independent));
        y = Plans.restrict(isPaired, dependent);
        x = Plans.restrict(isPaired, independent);
    }

    Expression expand(String name) {
        Expression count = aggregates.count(x);
        return switch (name) {
            case "regr_count" -> count;
            case "regr_avgx" -> computeAverage(x, count);
            case "regr_avgy" -> computeAverage(y, count);
            case "regr_sxx" -> checkFinite(divide(computeComoment(x, x), count), x);
            case "regr_syy" -> checkFinite(divide(computeComoment(y, y), count), y);
            case "regr_sxy" -> checkFinite(divide(computeComoment(x, y), count), x, y);
            case "covar_pop" -> computeCovariance(count, count);
            case "covar_samp" -> computeCovariance(count, subtract(count, ONE));
            case "regr_slope" ->
                unlessConstant(x, NULL, checkFinite(divide(computeComoment(x, y), computeComoment(x, x)), x, y));
            case "regr_intercept" -> unlessConstant(x, NULL, checkFinite(computeIntercept(count), x, y));
            case "regr_r2" ->
                unlessConstant(
                        x,
                        NULL,
                        unlessConstant(
                                y, new Literal(1.0, DataType.DOUBLE), checkFinite(computeDetermination(), x, y)));
            default -> unlessConstant(x, NULL, unlessConstant(y, NULL, checkFinite(computeCorrelation(), x, y)));
        };
    }

    private Expression computeAverage(Expression value, Expression count) {
        return Calls.bindAverage(aggregates.createSum(castToDouble(value)), count);
    }

    private Expression computeCovariance(Expression count, Expression degreesOfFreedom) {
        return Plans.restrict(
                Calls.bind(ScalarFunction.GREATER, degreesOfFreedom, ZERO),
                checkFinite(
                        divide(computeComoment(x, y), multiply(Aggregates.castToNumeric(count), degreesOfFreedom)),
                        x,
                        y));
    }

    private Expression computeIntercept(Expression count) {
        return divide(
                subtract(multiply(sum(y), computeComoment(x, x)), multiply(sum(x), computeComoment(x, y))),
                multiply(count, computeComoment(x, x)));
    }

    private Expression computeDetermination() {
        return divide(
                multiply(computeComoment(x, y), computeComoment(x, y)),
                multiply(computeComoment(x, x), computeComoment(y, y)));
    }

    private Expression computeCorrelation() {
        return multiply(
                castToDouble(Calls.bindFunction("sign", List.of(computeComoment(x, y)))),
                Calls.bind(ScalarFunction.SQRT, computeDetermination()));
    }

    /** Returns n sum(left right) - sum(left) sum(right), which is n^2 times the covariance of a population, or NULL without rows. */
    private Expression computeComoment(Expression left, Expression right) {
        Expression products =
                aggregates.createSum(multiply(Aggregates.toExactNumeric(left), Aggregates.toExactNumeric(right)));
        return subtract(multiply(aggregates.count(x), products), multiply(sum(left), sum(right)));
    }

    private Expression sum(Expression value) {
        return aggregates.createSum(Aggregates.toExactNumeric(value));
    }

    /** Returns {@code substitute} if all of {@code value} are one finite number, and {@code result} otherwise. */
    private Expression unlessConstant(Expression value, Expression substitute, Expression result) {
        Expression isConstant = Expressions.and(
                Expressions.not(aggregates.testAnyNonFinite(value)),
                Calls.bind(ScalarFunction.EQUAL, computeComoment(value, value), ZERO));
        return Calls.bindCase(List.of(new When(isConstant, substitute)), result);
    }

    /** Returns NaN if one of {@code values} is ever infinite or NaN, and {@code result} otherwise. */
    private Expression checkFinite(Expression result, Expression... values) {
        Expression hasNonFinite = Expressions.or(
                Arrays.stream(values).map(aggregates::testAnyNonFinite).toList());
        return Calls.bindCase(List.of(new When(hasNonFinite, new Literal(Double.NaN, DataType.DOUBLE))), result);
    }

    private static Expression divide(Expression dividend, Expression divisor) {
        return castToDouble(Calls.bind(ScalarFunction.DIVIDE, dividend, divisor));
    }

    private static Expression subtract(Expression left, Expression right) {
        return Calls.bind(ScalarFunction.SUBTRACT, left, right);
    }

    private static Expression castToDouble(Expression value) {
        return Coercions.coerce(value, DataType.DOUBLE, CoercionContext.EXPLICIT);
    }
}
