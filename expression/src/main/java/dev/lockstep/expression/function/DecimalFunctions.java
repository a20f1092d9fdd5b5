package dev.lockstep.expression.function;

import dev.lockstep.core.DataType;
import dev.lockstep.core.IntegerWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.value.Decimals;
import dev.lockstep.expression.value.FixedPoint;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/**
 * Exact functions of numerics at any scale. The arithmetic overloads also declare the integer signatures; calls whose
 * operands all have a static scale go to {@link FixedPointLowering} instead.
 */
public final class DecimalFunctions {
    private static final String SMALLINT_PAIR = "smallint, smallint -> smallint";
    private static final String INTEGER_PAIR = "integer, integer -> integer";
    private static final String BIGINT_PAIR = "bigint, bigint -> bigint";
    private static final String NUMERIC_PAIR = "numeric, numeric -> numeric";
    private static final String SMALLINT = "smallint -> smallint";
    private static final String INTEGER = "integer -> integer";
    private static final String BIGINT = "bigint -> bigint";
    private static final String NUMERIC = "numeric -> numeric";

    private DecimalFunctions() {}

    @SqlFunction(
            value = ScalarFunction.ADD,
            types = {SMALLINT_PAIR, INTEGER_PAIR, BIGINT_PAIR, NUMERIC_PAIR},
            fallible = false)
    public static BigDecimal add(BigDecimal left, BigDecimal right) {
        return left.add(right);
    }

    @SqlFunction(
            value = ScalarFunction.SUBTRACT,
            types = {SMALLINT_PAIR, INTEGER_PAIR, BIGINT_PAIR, NUMERIC_PAIR},
            fallible = false)
    public static BigDecimal subtract(BigDecimal left, BigDecimal right) {
        return left.subtract(right);
    }

    @SqlFunction(
            value = ScalarFunction.MULTIPLY,
            types = {SMALLINT_PAIR, INTEGER_PAIR, BIGINT_PAIR, NUMERIC_PAIR})
    public static BigDecimal multiply(BigDecimal left, BigDecimal right) {
        BigDecimal product = left.multiply(right);
        return Decimals.checkLimits(
                product.setScale(Math.min(product.scale(), Decimals.MAX_SCALE), RoundingMode.HALF_UP));
    }

    @SqlFunction(
            value = ScalarFunction.DIVIDE,
            types = {SMALLINT_PAIR, INTEGER_PAIR, BIGINT_PAIR, NUMERIC_PAIR})
    public static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
        return Decimals.divide(dividend, divisor);
    }

    @SqlFunction(
            value = ScalarFunction.MODULO,
            types = {SMALLINT_PAIR, INTEGER_PAIR, BIGINT_PAIR, NUMERIC_PAIR})
    public static BigDecimal computeRemainder(BigDecimal dividend, BigDecimal divisor) {
        return dividend.subtract(divideTruncated(dividend, divisor).multiply(divisor));
    }

    @SqlFunction(
            value = ScalarFunction.NEGATE,
            types = {SMALLINT, INTEGER, BIGINT, NUMERIC},
            fallible = false)
    public static BigDecimal negate(BigDecimal value) {
        return value.negate();
    }

    @SqlFunction(
            value = ScalarFunction.ABS,
            types = {SMALLINT, INTEGER, BIGINT, NUMERIC},
            fallible = false)
    public static BigDecimal abs(BigDecimal value) {
        return value.abs();
    }

    @SqlFunction(ScalarFunction.DIV)
    public static BigDecimal divideTruncated(BigDecimal dividend, BigDecimal divisor) {
        if (divisor.signum() == 0) {
            throw Decimals.createDivisionByZeroError();
        }
        return dividend.divide(divisor, 0, RoundingMode.DOWN);
    }

    /**
     * Computes {@code round(dividend / divisor, resultScale)} of fixed-point words, as for a rounded average.
     *
     * <p>PostgreSQL rounds twice: first to at least 16 significant digits. With the quotient written as n / d in units
     * of the result, it is at least 1 / (2 d) away from a tie that it is not on. For n below 10^16 the first rounding
     * moves it by less than that, so one integer division gives the same result.
     */
    public static long roundQuotient(
            long dividend, long divisor, int dividendScale, int divisorScale, int resultScale, ValuePool pool) {
        int scaleDelta = resultScale + divisorScale - dividendScale;
        long numerator = FixedPoint.rescale(dividend, Math.max(0, scaleDelta), pool);
        long denominator = FixedPoint.rescale(divisor, Math.max(0, -scaleDelta), pool);
        long limit = FixedPoint.getPowerOfTen(Decimals.MIN_SIGNIFICANT_DIGITS);
        if (numerator > -limit && numerator < limit && Words.isInline(denominator) && denominator != 0) {
            return FixedPoint.divideRounded(numerator, denominator);
        }
        BigDecimal quotient = Decimals.divide(
                new BigDecimal(IntegerWords.toBigInteger(dividend, pool), dividendScale),
                new BigDecimal(IntegerWords.toBigInteger(divisor, pool), divisorScale));
        return Values.fromBigDecimal(quotient, DataType.numericWithScale(resultScale), pool);
    }

    /** Runs Euclid's algorithm itself, because {@link BigInteger#gcd} cannot be interrupted. */
    @SqlFunction(value = ScalarFunction.GCD, fallible = false)
    public static BigDecimal computeGcd(BigDecimal left, BigDecimal right) {
        int scale = Math.max(left.scale(), right.scale());
        BigInteger divisor = left.movePointRight(scale).toBigInteger();
        BigInteger remainder = right.movePointRight(scale).toBigInteger();
        while (remainder.signum() != 0) {
            WorkBudget.chargeCurrent(remainder.bitLength());
            BigInteger next = divisor.remainder(remainder);
            divisor = remainder;
            remainder = next;
        }
        return new BigDecimal(divisor.abs(), scale);
    }

    @SqlFunction(ScalarFunction.LCM)
    public static BigDecimal computeLcm(BigDecimal left, BigDecimal right) {
        BigDecimal divisor = computeGcd(left, right);
        return divisor.signum() == 0
                ? divisor
                : multiply(divideTruncated(left, divisor), right).abs().setScale(divisor.scale());
    }

    @SqlFunction(value = ScalarFunction.SIGN, fallible = false)
    public static BigDecimal getSign(BigDecimal value) {
        return BigDecimal.valueOf(value.signum());
    }

    @SqlFunction(value = ScalarFunction.SCALE, fallible = false)
    public static int getScale(BigDecimal value) {
        return value.scale();
    }

    @SqlFunction(value = ScalarFunction.ROUND, fallible = false)
    public static BigDecimal roundToInteger(BigDecimal value) {
        return roundToDigits(value, 0);
    }

    @SqlFunction(value = ScalarFunction.ROUND, fallible = false)
    public static BigDecimal roundToDigits(BigDecimal value, int digitCount) {
        return value.setScale(clampScale(digitCount), RoundingMode.HALF_UP);
    }

    @SqlFunction(value = ScalarFunction.TRUNC, fallible = false)
    public static BigDecimal truncateToInteger(BigDecimal value) {
        return truncateToDigits(value, 0);
    }

    @SqlFunction(value = ScalarFunction.TRUNC, fallible = false)
    public static BigDecimal truncateToDigits(BigDecimal value, int digitCount) {
        return value.setScale(clampScale(digitCount), RoundingMode.DOWN);
    }

    @SqlFunction(value = ScalarFunction.CEIL, fallible = false)
    public static BigDecimal roundUp(BigDecimal value) {
        return value.setScale(0, RoundingMode.CEILING);
    }

    @SqlFunction(value = ScalarFunction.FLOOR, fallible = false)
    public static BigDecimal roundDown(BigDecimal value) {
        return value.setScale(0, RoundingMode.FLOOR);
    }

    private static int clampScale(int digitCount) {
        return Math.clamp(digitCount, -Decimals.MAX_INTEGER_DIGITS - 1, Decimals.MAX_SCALE);
    }
}
