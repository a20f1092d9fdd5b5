package dev.lockstep.dataflow.join;

import dev.lockstep.core.DataType;
import dev.lockstep.core.Interval;
import dev.lockstep.core.TypeKind;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.value.DateTimes;
import dev.lockstep.expression.value.Decimals;
import java.math.BigInteger;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Interval arithmetic: the {@link Bounds} of a call or cast, from those of its operands. */
final class BoundsArithmetic {
    /** No product or quotient of smaller magnitudes overflows. */
    private static final double MAX_MAGNITUDE = 1 / Bounds.ABSOLUTE_ERROR;

    /** A numeric quotient has at least 16 significant digits. */
    private static final double QUOTIENT_RELATIVE_ERROR = 1e-13;

    /** Computes a result that is NULL or an error if an operand is. A unary rule has no {@code right}. */
    record Rule(Expression left, @Nullable Expression right, BinaryOperator<Bounds> function, DataType type) {
        Bounds apply(Bounds first, Bounds second) {
            Bounds both = first.unite(second);
            if (!first.hasValues() || !second.hasValues()) {
                return both.withoutValues();
            }
            Bounds result =
                    both.isWithin(MAX_MAGNITUDE) ? function.apply(first, second).widen(0) : Bounds.UNKNOWN;
            return fitsType(result, type)
                    ? roundInward(both.withValues(result.low(), result.high()), type)
                    : Bounds.UNKNOWN;
        }
    }

    private BoundsArithmetic() {}

    /** Returns the rule for the outermost node of {@code expression}, or null if it has none. */
    static @Nullable Rule findRule(Expression expression) {
        if (expression instanceof Expression.Cast(Expression operand, DataType type)) {
            double error = type.isFixedPoint()
                            && !(operand.type().isFixedPoint() && getScale(operand.type()) <= getScale(type))
                    ? Math.pow(10, -getScale(type))
                    : 0;
            return isExactNumber(operand.type()) && isNumber(type)
                    ? createUnaryRule(operand, type, value -> checkUnderflow(value.widen(error), type))
                    : null;
        }
        if (!(expression instanceof Expression.Call call) || call.arguments().isEmpty()) {
            return null;
        }
        return call.arguments().stream().allMatch(operand -> isNumber(operand.type()))
                ? findNumberRule(call)
                : findTemporalRule(call);
    }

    /** Returns the bounds of the values from {@code lowWord} through {@code highWord}; a NULL {@code lowWord} is unbounded. */
    static Bounds convertWords(long lowWord, long highWord, DataType type, ValuePool pool) {
        boolean mayBeNull = lowWord == Words.NULL;
        if (Words.isError(lowWord)) {
            return Bounds.UNKNOWN;
        } else if (highWord == Words.NULL) {
            return Bounds.NULL;
        } else if (type.kind() == TypeKind.BOOLEAN) {
            return Bounds.ofBoolean(lowWord != Words.TRUE, highWord == Words.TRUE, mayBeNull, false);
        } else if (type.isText() || type.kind() == TypeKind.UUID) {
            return new Bounds(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY, mayBeNull, false);
        }
        double low = mayBeNull ? Double.NEGATIVE_INFINITY : convertWord(lowWord, type, pool);
        double high = lowWord == highWord ? low : convertWord(highWord, type, pool);
        return roundInward(new Bounds(low, high, mayBeNull, false).widen(0), type);
    }

    private static double convertWord(long word, DataType type, ValuePool pool) {
        return switch (type.kind()) {
            case REAL, DOUBLE -> Double.isNaN(Words.toDouble(word)) ? Double.POSITIVE_INFINITY : Words.toDouble(word);
            case DATE, TIMESTAMP, TIMESTAMPTZ ->
                Words.isInfinite(word) ? word * Double.POSITIVE_INFINITY : (double) word;
            case INTERVAL -> {
                Interval interval = Interval.fromWord(word, pool);
                BigInteger days =
                        BigInteger.valueOf((long) interval.months() * DateTimes.DAYS_PER_MONTH + interval.days());
                yield days.multiply(BigInteger.valueOf(DateTimes.MICROS_PER_DAY))
                        .add(BigInteger.valueOf(interval.microseconds()))
                        .doubleValue();
            }
            default ->
                Words.isInline(word) && type.isInteger()
                        ? (double) word
                        : Decimals.decode(word, type, pool).doubleValue();
        };
    }

    private static @Nullable Rule findNumberRule(Expression.Call call) {
        Expression first = call.arguments().getFirst();
        Expression last = call.arguments().getLast();
        DataType type = call.type();
        return switch (call.function()) {
            case ADD -> new Rule(first, last, (left, right) -> combineEnds(left, right, Double::sum), type);
            case SUBTRACT -> new Rule(first, last, (left, right) -> combineEnds(left, right, (x, y) -> x - y), type);
            case MULTIPLY ->
                new Rule(
                        first,
                        last,
                        (left, right) -> checkUnderflow(combineEnds(left, right, (x, y) -> x * y), type),
                        type);
            case DIVIDE -> new Rule(first, last, (left, right) -> divide(left, right, type), type);
            case NEGATE -> createUnaryRule(first, type, value -> value.withValues(-value.high(), -value.low()));
            case ABS ->
                createUnaryRule(
                        first,
                        type,
                        value -> value.withValues(
                                Math.max(0, Math.max(value.low(), -value.high())),
                                Math.max(-value.low(), value.high())));
            case NORMALIZE -> createUnaryRule(first, type, UnaryOperator.identity());
            case ROUND, TRUNC, CEIL, FLOOR -> {
                if (call.arguments().size() == 1) {
                    yield createUnaryRule(first, type, value -> value.widen(1));
                }
                yield last instanceof Expression.Literal(Long digitCount, DataType _)
                                && digitCount >= 0
                                && type.isFixedPoint()
                        ? createUnaryRule(first, type, value -> value.widen(Math.pow(10, -type.scale())))
                        : null;
            }
            default -> null;
        };
    }

    /** Covers the linear operations. Adding an interval is not one, because months and days vary in length. */
    private static @Nullable Rule findTemporalRule(Expression.Call call) {
        if (isLinearTemporal(call)) {
            return findNumberRule(call);
        }
        Expression source = call.arguments().getLast();
        if (!(call.function() == ScalarFunction.EXTRACT || call.function() == ScalarFunction.DATE_PART)
                || !(call.arguments().getFirst() instanceof Expression.Literal(String field, DataType _))
                || source.type().kind() != TypeKind.INTERVAL
                || !isLinearTemporal(source)) {
            return null;
        }
        return switch (field) {
            case "epoch" ->
                createUnaryRule(source, call.type(), value -> divideEnds(value, DateTimes.MICROS_PER_SECOND));
            case "day" ->
                createUnaryRule(
                        source,
                        call.type(),
                        value -> divideEnds(value, DateTimes.MICROS_PER_DAY).widen(1));
            default -> null;
        };
    }

    private static Bounds divideEnds(Bounds value, long divisor) {
        return value.withValues(value.low() / divisor, value.high() / divisor);
    }

    private static boolean isLinearTemporal(Expression expression) {
        return expression instanceof Expression.Call call
                && (call.function() == ScalarFunction.ADD || call.function() == ScalarFunction.SUBTRACT)
                && call.arguments().stream().noneMatch(operand -> operand.type().kind() == TypeKind.INTERVAL);
    }

    private static Rule createUnaryRule(Expression operand, DataType type, UnaryOperator<Bounds> function) {
        return new Rule(operand, null, (value, _) -> function.apply(value), type);
    }

    private static Bounds divide(Bounds dividend, Bounds divisor, DataType type) {
        if (divisor.low() <= 0 && divisor.high() >= 0) {
            return Bounds.UNKNOWN;
        }
        Bounds quotient = combineEnds(dividend, divisor, (x, y) -> x / y);
        double magnitude = Math.max(-quotient.low(), quotient.high());
        return checkUnderflow(quotient.widen(type.isInteger() ? 1 : magnitude * QUOTIENT_RELATIVE_ERROR), type);
    }

    /** A double that rounds to 0 is an error. */
    private static Bounds checkUnderflow(Bounds result, DataType type) {
        return type.isFloatingPoint() && result.low() < Bounds.ABSOLUTE_ERROR && result.high() > -Bounds.ABSOLUTE_ERROR
                ? Bounds.UNKNOWN
                : result;
    }

    /** Applies a function that is monotonic in each operand. */
    private static Bounds combineEnds(Bounds left, Bounds right, DoubleBinaryOperator function) {
        double lowLow = function.applyAsDouble(left.low(), right.low());
        double lowHigh = function.applyAsDouble(left.low(), right.high());
        double highLow = function.applyAsDouble(left.high(), right.low());
        double highHigh = function.applyAsDouble(left.high(), right.high());
        return left.withValues(
                Math.min(Math.min(lowLow, lowHigh), Math.min(highLow, highHigh)),
                Math.max(Math.max(lowLow, lowHigh), Math.max(highLow, highHigh)));
    }

    private static Bounds roundInward(Bounds bounds, DataType type) {
        return type.isInteger() || type.kind() == TypeKind.DATE
                ? bounds.withValues(Math.ceil(bounds.low()), Math.floor(bounds.high()))
                : bounds;
    }

    /** Returns whether no value is out of the range of {@code type}. */
    private static boolean fitsType(Bounds bounds, DataType type) {
        return bounds.isWithin(
                switch (type.kind()) {
                    case SMALLINT -> Short.MAX_VALUE;
                    case INTEGER -> Integer.MAX_VALUE;
                    case BIGINT, INTERVAL -> 0x1p63;
                    case DATE -> (double) -DateTimes.MIN_EPOCH_DAY;
                    default ->
                        type.precision() == DataType.UNSPECIFIED
                                ? MAX_MAGNITUDE
                                : Math.pow(10, type.precision() - type.scale());
                });
    }

    private static int getScale(DataType type) {
        return type.isInteger() ? 0 : type.scale();
    }

    private static boolean isExactNumber(DataType type) {
        return type.isInteger() || type.kind() == TypeKind.NUMERIC;
    }

    private static boolean isNumber(DataType type) {
        return isExactNumber(type) || type.kind() == TypeKind.DOUBLE;
    }
}
