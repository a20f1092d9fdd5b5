package dev.lockstep.expression.value;

import com.google.common.math.LongMath;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.IntegerWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;

/**
 * Exact arithmetic on the words of integers and of numerics with a static scale. Each operation has a long fast path
 * and falls back to big integers, so none wraps. Arguments must not be NULL or errors.
 */
public final class FixedPoint {
    /** The number of decimal digits that always fit a long. */
    public static final int MAX_LONG_DIGITS = 18;

    private static final long[] POWERS_OF_TEN = IntStream.rangeClosed(0, MAX_LONG_DIGITS)
            .mapToLong(exponent -> LongMath.pow(10, exponent))
            .toArray();
    private static final long OUT_OF_RANGE = Words.fromError(ErrorCode.NUMERIC_OUT_OF_RANGE);
    private static final long DIVISION_BY_ZERO = Words.fromError(ErrorCode.DIVISION_BY_ZERO);

    private FixedPoint() {}

    public static long getPowerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }

    /** Returns whether {@code sum}, the wrapping sum of two words, is their exact sum as an inline word. */
    public static boolean isInlineSum(long left, long right, long sum) {
        return ((left ^ sum) & (right ^ sum)) >= 0 && Words.isInline(Math.min(Math.min(left, right), sum));
    }

    /** Returns whether {@code product}, the wrapping product of two words, is their exact product as an inline word. */
    public static boolean isInlineProduct(long left, long right, long product) {
        return Math.multiplyHigh(left, right) == product >> 63
                && Words.isInline(Math.min(Math.min(left, right), product));
    }

    public static long add(long left, long right, ValuePool pool) {
        long sum = left + right;
        return isInlineSum(left, right, sum) ? sum : applyBig(BigInteger::add, left, right, pool);
    }

    public static long subtract(long left, long right, ValuePool pool) {
        long difference = left - right;
        return isInlineSum(difference, right, left) ? difference : applyBig(BigInteger::subtract, left, right, pool);
    }

    public static long multiply(long left, long right, ValuePool pool) {
        long product = left * right;
        return isInlineProduct(left, right, product) ? product : applyBig(BigInteger::multiply, left, right, pool);
    }

    /** Multiplies two whole numerics, and returns an error word if no numeric can hold the product. */
    public static long multiplyChecked(long left, long right, ValuePool pool) {
        return checkDigits(multiply(left, right, pool), Decimals.MAX_INTEGER_DIGITS, pool);
    }

    public static long negate(long word, ValuePool pool) {
        return subtract(0, word, pool);
    }

    public static long abs(long word, ValuePool pool) {
        if (Words.isInline(word)) {
            return Math.abs(word);
        }
        return IntegerWords.fromBigInteger(IntegerWords.toBigInteger(word, pool).abs(), pool);
    }

    /** Divides and truncates toward zero. */
    public static long divide(long dividend, long divisor, ValuePool pool) {
        if (divisor == 0) {
            return DIVISION_BY_ZERO;
        }
        return Words.isInline(Math.min(dividend, divisor))
                ? IntegerWords.fromLong(dividend / divisor, pool)
                : applyBig(BigInteger::divide, dividend, divisor, pool);
    }

    public static long computeRemainder(long dividend, long divisor, ValuePool pool) {
        if (divisor == 0) {
            return DIVISION_BY_ZERO;
        }
        return Words.isInline(Math.min(dividend, divisor))
                ? dividend % divisor
                : applyBig(BigInteger::remainder, dividend, divisor, pool);
    }

    /** Divides two longs other than the minimum, rounding half away from zero. */
    public static long divideRounded(long dividend, long divisor) {
        long quotient = dividend / divisor;
        long remainder = Math.abs(dividend - quotient * divisor);
        // Masks replace a branch that would be mispredicted for every second value.
        long roundsAwayMask = (Math.abs(divisor) - remainder - remainder - 1) >> 63;
        return quotient + (roundsAwayMask & ((dividend ^ divisor) >> 63 | 1));
    }

    /** Adds {@code scaleDelta} to the scale. Dropped digits round half away from zero. */
    public static long rescale(long word, int scaleDelta, ValuePool pool) {
        if (scaleDelta >= 0 && scaleDelta <= MAX_LONG_DIGITS) {
            return multiply(word, POWERS_OF_TEN[scaleDelta], pool);
        }
        if (scaleDelta < 0 && scaleDelta >= -MAX_LONG_DIGITS) {
            return reduceScale(word, POWERS_OF_TEN[-scaleDelta], pool);
        }
        BigDecimal scaled = new BigDecimal(IntegerWords.toBigInteger(word, pool), -scaleDelta);
        return IntegerWords.fromBigInteger(
                scaled.setScale(0, RoundingMode.HALF_UP).unscaledValue(), pool);
    }

    /** Divides by a power of ten and rounds. The JIT compiler turns a constant divisor into a multiplication. */
    public static long reduceScale(long word, long divisor, ValuePool pool) {
        if (Words.isInline(word)) {
            return divideRounded(word, divisor);
        }
        BigDecimal quotient = new BigDecimal(IntegerWords.toBigInteger(word, pool))
                .divide(BigDecimal.valueOf(divisor), 0, RoundingMode.HALF_UP);
        return IntegerWords.fromBigInteger(quotient.unscaledValue(), pool);
    }

    /** Returns the word if it is in the range of the fixed-point {@code type}, else an error word. */
    public static long checkRange(long word, DataType type, ValuePool pool) {
        return switch (type.kind()) {
            case SMALLINT -> checkBits(word, Short.SIZE, pool);
            case INTEGER -> checkBits(word, Integer.SIZE, pool);
            case BIGINT -> checkBits(word, Long.SIZE, pool);
            default -> type.precision() == DataType.UNSPECIFIED ? word : checkDigits(word, type.precision(), pool);
        };
    }

    /** Returns the word if it fits a signed integer of {@code bitCount} bits, else an error word. */
    public static long checkBits(long word, int bitCount, ValuePool pool) {
        boolean fits = Words.isInline(word)
                ? word >> (bitCount - 1) == word >> 63
                : IntegerWords.toBigInteger(word, pool).bitLength() < bitCount;
        return fits ? word : OUT_OF_RANGE;
    }

    /** Returns the word if it has at most {@code digitCount} decimal digits, else an error word. */
    public static long checkDigits(long word, int digitCount, ValuePool pool) {
        boolean fits = Words.isInline(word)
                ? digitCount > MAX_LONG_DIGITS || Math.abs(word) < POWERS_OF_TEN[digitCount]
                : new BigDecimal(IntegerWords.toBigInteger(word, pool)).precision() <= digitCount;
        return fits ? word : OUT_OF_RANGE;
    }

    private static long applyBig(BinaryOperator<BigInteger> operator, long left, long right, ValuePool pool) {
        Decimals.chargeWork(left, pool);
        Decimals.chargeWork(right, pool);
        return IntegerWords.fromBigInteger(
                operator.apply(IntegerWords.toBigInteger(left, pool), IntegerWords.toBigInteger(right, pool)), pool);
    }
}
