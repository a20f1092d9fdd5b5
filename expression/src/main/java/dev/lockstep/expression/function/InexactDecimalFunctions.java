package dev.lockstep.expression.function;

import ch.obermuhlner.math.big.BigDecimalMath;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.value.Decimals;
import dev.lockstep.expression.value.FixedPoint;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.Function;

/** Roots, powers and logarithms of numerics, at the result scales of PostgreSQL 15. */
public final class InexactDecimalFunctions {
    private static final int GUARD_DIGITS = 12;
    private static final long WORK_UNITS_PER_SQUARED_DIGIT = 50;

    /** Bounds the digits before the point of a result, and so the time of one call. */
    private static final int MAX_RESULT_EXPONENT = 2_606;

    /** Digits of an operand that are this far beyond the precision of its logarithm only cost time. */
    private static final int GUARD_OPERAND_DIGITS = 1_000;

    private static final BigDecimal NEAR_ONE_DISTANCE = new BigDecimal("0.1");
    private static final MathContext ESTIMATE = MathContext.DECIMAL64;
    private static final double LOG10_OF_E = 0.434294481903252;
    private static final int ESTIMATE_DIGITS = 8;

    /** The guard digits cannot decide the rounding of a result that is this near a tie, in units of its last digit. */
    private static final double TIE_DISTANCE = 1e-6;

    private InexactDecimalFunctions() {}

    @SqlFunction(ScalarFunction.SQRT)
    public static BigDecimal computeSquareRoot(BigDecimal value) {
        DoubleFunctions.checkPowerDomain(false, value.signum() < 0);
        int exponent = 2 * Decimals.getGroupWeight(value) + 1;
        return roundSquareRoot(value, Decimals.selectScale(exponent, value.scale()));
    }

    @SqlFunction(ScalarFunction.SQRT_AT_SCALE)
    public static BigDecimal computeSquareRootAtScale(BigDecimal value) {
        DoubleFunctions.checkPowerDomain(false, value.signum() < 0);
        return roundSquareRoot(value, value.scale());
    }

    /** Rounds the root that is truncated after one more digit, which equals rounding the exact root. */
    private static BigDecimal roundSquareRoot(BigDecimal value, int scale) {
        BigInteger truncated =
                value.movePointRight(2 * (scale + 1)).toBigInteger().sqrt();
        return new BigDecimal(truncated, scale + 1).setScale(scale, RoundingMode.HALF_UP);
    }

    @SqlFunction(ScalarFunction.EXP)
    public static BigDecimal computeExponential(BigDecimal value) {
        int exponent = (int) (value.doubleValue() * LOG10_OF_E);
        return roundResult(
                context -> BigDecimalMath.exp(value, context),
                exponent,
                Decimals.selectScale(Math.max(exponent, -MAX_RESULT_EXPONENT), value.scale()));
    }

    @SqlFunction(ScalarFunction.LN)
    public static BigDecimal computeNaturalLogarithm(BigDecimal value) {
        int exponent = estimateLogarithmExponent(value);
        return roundResult(
                context -> computeLogarithm(value, context), exponent, Decimals.selectScale(exponent, value.scale()));
    }

    @SqlFunction(ScalarFunction.LOG)
    public static BigDecimal computeDecimalLogarithm(BigDecimal value) {
        return computeLogarithmInBase(BigDecimal.TEN, value);
    }

    @SqlFunction(ScalarFunction.LOG)
    public static BigDecimal computeLogarithmInBase(BigDecimal base, BigDecimal value) {
        int exponent = estimateLogarithmExponent(value) - estimateLogarithmExponent(base);
        if (base.compareTo(BigDecimal.ONE) == 0) {
            throw Decimals.createDivisionByZeroError();
        }
        return roundResult(
                context -> computeLogarithm(value, context).divide(computeLogarithm(base, context), context),
                exponent,
                Decimals.selectScale(exponent, Math.max(base.scale(), value.scale())));
    }

    @SqlFunction(ScalarFunction.POWER)
    public static BigDecimal computePower(BigDecimal base, BigDecimal power) {
        boolean isInteger = power.stripTrailingZeros().scale() <= 0;
        DoubleFunctions.checkPowerDomain(base.signum() == 0 && power.signum() < 0, base.signum() < 0 && !isInteger);
        boolean isSmallInteger = isInteger && power.toBigInteger().bitLength() < Integer.SIZE;
        if (base.signum() == 0) {
            return BigDecimal.valueOf(power.signum() == 0 ? 1 : 0)
                    .setScale(Decimals.selectScale(0, isSmallInteger ? base.scale() : 0));
        }
        BigDecimal magnitude = base.abs();
        // PostgreSQL selects the scale from a logarithm with only this many digits.
        int estimateScale = ESTIMATE_DIGITS - estimateLogarithmExponent(magnitude);
        BigDecimal logarithm = computeLogarithm(magnitude, ESTIMATE).setScale(estimateScale, RoundingMode.HALF_UP);
        int exponent = (int) (logarithm
                        .multiply(power)
                        .setScale(estimateScale, RoundingMode.HALF_UP)
                        .doubleValue()
                * LOG10_OF_E);
        if (isSmallInteger && exponent > MAX_RESULT_EXPONENT && exponent < Decimals.MAX_INTEGER_DIGITS) {
            throw LockstepException.format(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "a power with more than %d digits is not supported",
                    MAX_RESULT_EXPONENT + 1);
        }
        int scale = isSmallInteger
                ? Decimals.selectScale(0, base.scale())
                : Decimals.selectScale(Math.max(exponent, -MAX_RESULT_EXPONENT), Math.max(base.scale(), power.scale()));
        BigDecimal result = roundResult(
                context -> isSmallInteger && Math.abs(power.longValue()) <= MAX_RESULT_EXPONENT
                        ? magnitude.pow(power.intValue(), context)
                        : BigDecimalMath.exp(
                                computeLogarithm(magnitude, context).multiply(power, context), context),
                exponent,
                scale);
        return base.signum() < 0 && power.toBigInteger().testBit(0) ? result.negate() : result;
    }

    @SqlFunction(value = ScalarFunction.WIDTH_BUCKET, types = "numeric, numeric, numeric, integer -> integer")
    public static long getBucket(BigDecimal value, BigDecimal first, BigDecimal last, int bucketCount, ValuePool pool) {
        DoubleFunctions.checkBuckets(bucketCount, first.compareTo(last) != 0);
        BigDecimal count = BigDecimal.valueOf(bucketCount);
        BigDecimal index = Decimals.divide(value.subtract(first).multiply(count), last.subtract(first));
        long bucket = value.compareTo(first) == first.compareTo(last)
                ? 0
                : index.min(count).longValue() + 1;
        return FixedPoint.checkBits(bucket, Integer.SIZE, pool);
    }

    private static BigDecimal roundResult(Function<MathContext, BigDecimal> computation, int exponent, int scale) {
        if (exponent > MAX_RESULT_EXPONENT) {
            throw Decimals.createOverflowError();
        }
        if (exponent < -scale - GUARD_DIGITS) {
            return BigDecimal.valueOf(0, scale);
        }
        MathContext context = new MathContext(Math.max(0, exponent + scale) + GUARD_DIGITS);
        WorkBudget.chargeCurrent(WORK_UNITS_PER_SQUARED_DIGIT * context.getPrecision() * context.getPrecision());
        BigDecimal result = computation.apply(context);
        BigDecimal dropped =
                result.subtract(result.setScale(scale, RoundingMode.DOWN)).abs().movePointRight(scale);
        if (Math.abs(dropped.doubleValue() - 0.5) < TIE_DISTANCE) {
            result = computation.apply(new MathContext(2 * context.getPrecision()));
        }
        return result.setScale(scale, RoundingMode.HALF_UP);
    }

    /** Keeps enough digits of a value near 1, whose logarithm depends on its distance from 1. */
    private static BigDecimal computeLogarithm(BigDecimal value, MathContext context) {
        int extraDigits = Math.max(0, -estimateLogarithmExponent(value));
        int precision = context.getPrecision() + extraDigits;
        WorkBudget.chargeCurrent(WorkBudget.UNITS_PER_ROW * precision * precision);
        return BigDecimalMath.log(
                value.round(new MathContext(precision + GUARD_OPERAND_DIGITS)), new MathContext(precision));
    }

    /** Returns about the exponent of the leading digit of {@code ln(value)}. */
    private static int estimateLogarithmExponent(BigDecimal value) {
        DoubleFunctions.checkLogarithmDomain(value.signum() <= 0);
        BigDecimal distance = value.subtract(BigDecimal.ONE).abs();
        if (distance.compareTo(NEAR_ONE_DISTANCE) <= 0) {
            return distance.signum() == 0 ? 0 : BigDecimalMath.exponent(distance);
        }
        double logarithm = StrictMath.log(BigDecimalMath.mantissa(value).doubleValue())
                + BigDecimalMath.exponent(value) / LOG10_OF_E;
        return (int) StrictMath.log10(Math.abs(logarithm));
    }
}
