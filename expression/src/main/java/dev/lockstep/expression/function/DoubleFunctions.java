package dev.lockstep.expression.function;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.value.Decimals;
import dev.lockstep.expression.value.FixedPoint;

/** Functions of doubles. StrictMath gives every replica the same bits. */
public final class DoubleFunctions {
    private static final double RADIANS_PER_DEGREE = 0.017453292519943295;

    private DoubleFunctions() {}

    @SqlFunction(ScalarFunction.ADD)
    public static double add(double left, double right) {
        return checkOverflow(left + right, left, right);
    }

    @SqlFunction(ScalarFunction.SUBTRACT)
    public static double subtract(double left, double right) {
        return checkOverflow(left - right, left, right);
    }

    @SqlFunction(ScalarFunction.MULTIPLY)
    public static double multiply(double left, double right) {
        return checkMagnitude(left * right, left, right);
    }

    @SqlFunction(ScalarFunction.DIVIDE)
    public static double divide(double dividend, double divisor) {
        if (divisor == 0 && !Double.isNaN(dividend)) {
            throw Decimals.createDivisionByZeroError();
        }
        return checkMagnitude(dividend / divisor, dividend, divisor);
    }

    @SqlFunction(value = ScalarFunction.NEGATE, fallible = false)
    public static double negate(double value) {
        return -value;
    }

    @SqlFunction(value = ScalarFunction.ABS, fallible = false)
    public static double abs(double value) {
        return Math.abs(value);
    }

    @SqlFunction(value = ScalarFunction.SIGN, fallible = false)
    public static double getSign(double value) {
        return value == 0 || Double.isNaN(value) ? 0 : Math.signum(value);
    }

    @SqlFunction(value = ScalarFunction.ROUND, fallible = false)
    public static double roundToInteger(double value) {
        return Math.rint(value);
    }

    @SqlFunction(value = ScalarFunction.TRUNC, fallible = false)
    public static double truncateToInteger(double value) {
        return value < 0 ? Math.ceil(value) : Math.floor(value);
    }

    @SqlFunction(value = ScalarFunction.CEIL, fallible = false)
    public static double roundUp(double value) {
        return Math.ceil(value);
    }

    @SqlFunction(value = ScalarFunction.FLOOR, fallible = false)
    public static double roundDown(double value) {
        return Math.floor(value);
    }

    @SqlFunction(ScalarFunction.POWER)
    public static double computePower(double base, double exponent) {
        if (base == 1 || (base == -1 && Double.isInfinite(exponent))) {
            return 1;
        }
        checkPowerDomain(base == 0 && exponent < 0, base < 0 && Math.floor(exponent) < exponent);
        return checkMagnitude(StrictMath.pow(base, exponent), base, exponent);
    }

    @SqlFunction(ScalarFunction.SQRT)
    public static double computeSquareRoot(double value) {
        checkPowerDomain(false, value < 0);
        return Math.sqrt(value);
    }

    @SqlFunction(value = ScalarFunction.CBRT, fallible = false)
    public static double computeCubeRoot(double value) {
        return StrictMath.cbrt(value);
    }

    @SqlFunction(ScalarFunction.EXP)
    public static double computeExponential(double value) {
        return value == 1 ? Math.E : checkMagnitude(StrictMath.exp(value), value, value);
    }

    @SqlFunction(ScalarFunction.LN)
    public static double computeNaturalLogarithm(double value) {
        checkLogarithmDomain(value <= 0);
        return StrictMath.log(value);
    }

    @SqlFunction(ScalarFunction.LOG)
    public static double computeDecimalLogarithm(double value) {
        checkLogarithmDomain(value <= 0);
        return StrictMath.log10(value);
    }

    @SqlFunction(value = ScalarFunction.PI, fallible = false)
    public static double getPi() {
        return Math.PI;
    }

    @SqlFunction(ScalarFunction.SIN)
    public static double computeSine(double angle) {
        return checkDefined(StrictMath.sin(angle), angle);
    }

    @SqlFunction(ScalarFunction.COS)
    public static double computeCosine(double angle) {
        return checkDefined(StrictMath.cos(angle), angle);
    }

    @SqlFunction(ScalarFunction.TAN)
    public static double computeTangent(double angle) {
        return checkDefined(StrictMath.tan(angle), angle);
    }

    @SqlFunction(ScalarFunction.ASIN)
    public static double computeArcsine(double value) {
        return checkDefined(StrictMath.asin(value), value);
    }

    @SqlFunction(ScalarFunction.ACOS)
    public static double computeArccosine(double value) {
        return checkDefined(StrictMath.acos(value), value);
    }

    @SqlFunction(value = ScalarFunction.ATAN, fallible = false)
    public static double computeArctangent(double value) {
        return StrictMath.atan(value);
    }

    @SqlFunction(value = ScalarFunction.ATAN2, fallible = false)
    public static double computeAngle(double ordinate, double abscissa) {
        return StrictMath.atan2(ordinate, abscissa);
    }

    @SqlFunction(ScalarFunction.DEGREES)
    public static double convertToDegrees(double radians) {
        return divide(radians, RADIANS_PER_DEGREE);
    }

    @SqlFunction(ScalarFunction.RADIANS)
    public static double convertToRadians(double degrees) {
        return multiply(degrees, RADIANS_PER_DEGREE);
    }

    @SqlFunction(value = ScalarFunction.WIDTH_BUCKET, types = "double, double, double, integer -> integer")
    public static long getBucket(double value, double first, double last, int bucketCount, ValuePool pool) {
        checkBuckets(
                bucketCount, Double.isFinite(first) && Double.isFinite(last) && first != last && !Double.isNaN(value));
        if (first < last ? value < first : value > first) {
            return 0;
        }
        boolean isBeyondLast = first < last ? value >= last : value <= last;
        long bucket = isBeyondLast ? bucketCount + 1L : (long) (bucketCount * (value - first) / (last - first) + 1);
        return FixedPoint.checkBits(bucket, Integer.SIZE, pool);
    }

    static void checkBuckets(int bucketCount, boolean hasValidBounds) {
        if (bucketCount <= 0 || !hasValidBounds) {
            throw LockstepException.format(
                    ErrorCode.INVALID_WIDTH_BUCKET_ARGUMENT,
                    "width_bucket needs a number, two different finite bounds and a positive count=%d",
                    bucketCount);
        }
    }

    static LockstepException createRangeError() {
        return new LockstepException(ErrorCode.NUMERIC_OUT_OF_RANGE, "value out of range for type double precision");
    }

    public static void checkPowerDomain(boolean isNegativePowerOfZero, boolean isRootOfNegative) {
        if (isNegativePowerOfZero || isRootOfNegative) {
            throw new LockstepException(
                    ErrorCode.INVALID_POWER_ARGUMENT,
                    isRootOfNegative
                            ? "cannot take a root of a negative number"
                            : "zero raised to a negative power is undefined");
        }
    }

    public static void checkLogarithmDomain(boolean isNonPositive) {
        if (isNonPositive) {
            throw new LockstepException(
                    ErrorCode.INVALID_LOGARITHM_ARGUMENT, "cannot take logarithm of zero or a negative number");
        }
    }

    private static double checkOverflow(double result, double left, double right) {
        if (Double.isInfinite(result) && Double.isFinite(left) && Double.isFinite(right)) {
            throw createRangeError();
        }
        return result;
    }

    /** Rejects overflow, and underflow to zero from finite operands other than zero. */
    private static double checkMagnitude(double result, double left, double right) {
        if (result == 0 && left != 0 && right != 0 && Double.isFinite(left) && Double.isFinite(right)) {
            throw createRangeError();
        }
        return checkOverflow(result, left, right);
    }

    private static double checkDefined(double result, double operand) {
        if (Double.isNaN(result) && !Double.isNaN(operand)) {
            throw createRangeError();
        }
        return result;
    }
}
