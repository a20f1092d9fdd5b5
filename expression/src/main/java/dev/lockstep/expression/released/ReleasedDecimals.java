package dev.lockstep.expression.released;

import ch.obermuhlner.math.big.BigDecimalMath;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.function.DoubleFunctions;
import dev.lockstep.expression.function.SqlFunction;
import dev.lockstep.expression.value.Decimals;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.Function;

/** Numeric roots, powers and logarithms as in release 0.1.0, whose last digit or scale can differ from today's. */
public final class ReleasedDecimals {
    private static final int GUARD_DIGITS = 12;

    /** Bounds the digits before the point of a result, and so the time of one call. */
    private static final int MAX_RESULT_EXPONENT = 2_606;

    private static final BigDecimal NEAR_ONE_DISTANCE = new BigDecimal("0.1");
    private static final MathContext ESTIMATE = MathContext.DECIMAL64;
    private static final double LOG10_OF_E = Math.log10(Math.E);

    private ReleasedDecimals() {}

    @SqlFunction(ScalarFunction.SQRT)
    public static BigDecimal computeSquareRoot(BigDecimal value) {
        DoubleFunctions.checkPowerDomain(false, value.signum() < 0);
        int exponent = 2 * Decimals.getGroupWeight(value) + 1;
        return roundResult(value::sqrt, exponent, Decimals.selectScale(exponent, value.scale()));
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
        int exponent =
                (int) (computeLogarithm(magnitude, ESTIMATE).multiply(power).doubleValue() * LOG10_OF_E);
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

    private static BigDecimal roundResult(Function<MathContext, BigDecimal> computation, int exponent, int scale) {
        if (exponent > MAX_RESULT_EXPONENT) {
            throw Decimals.createOverflowError();
        }
        if (exponent < -scale - GUARD_DIGITS) {
            return BigDecimal.valueOf(0, scale);
        }
        MathContext context = new MathContext(Math.max(0, exponent + scale) + GUARD_DIGITS);
        return computation.apply(context).setScale(scale, RoundingMode.HALF_UP);
    }

    /** Keeps enough digits of a value near 1, whose logarithm depends on its distance from 1. */
    private static BigDecimal computeLogarithm(BigDecimal value, MathContext context) {
        int extraDigits = Math.max(0, -estimateLogarithmExponent(value));
        return BigDecimalMath.log(value, new MathContext(context.getPrecision() + extraDigits));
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
