package dev.lockstep.expression.function;

import dev.lockstep.core.IntegerWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.value.FixedPoint;

/** Functions of integers other than arithmetic, which {@link FixedPointLowering} handles for all widths. */
public final class IntegerFunctions {
    private static final String SMALLINT_PAIR = "smallint, smallint -> smallint";
    private static final String INTEGER_PAIR = "integer, integer -> integer";
    private static final String BIGINT_PAIR = "bigint, bigint -> bigint";

    private IntegerFunctions() {}

    @SqlFunction(
            value = ScalarFunction.BIT_AND,
            types = {SMALLINT_PAIR, INTEGER_PAIR, BIGINT_PAIR},
            fallible = false)
    public static long andBits(long left, long right, ValuePool pool) {
        return IntegerWords.fromLong(IntegerWords.toLong(left, pool) & IntegerWords.toLong(right, pool), pool);
    }

    @SqlFunction(
            value = ScalarFunction.BIT_OR,
            types = {SMALLINT_PAIR, INTEGER_PAIR, BIGINT_PAIR},
            fallible = false)
    public static long orBits(long left, long right, ValuePool pool) {
        return IntegerWords.fromLong(IntegerWords.toLong(left, pool) | IntegerWords.toLong(right, pool), pool);
    }

    @SqlFunction(
            value = ScalarFunction.BIT_XOR,
            types = {SMALLINT_PAIR, INTEGER_PAIR, BIGINT_PAIR},
            fallible = false)
    public static long xorBits(long left, long right, ValuePool pool) {
        return IntegerWords.fromLong(IntegerWords.toLong(left, pool) ^ IntegerWords.toLong(right, pool), pool);
    }

    @SqlFunction(
            value = ScalarFunction.BIT_NOT,
            types = {"smallint -> smallint", "integer -> integer", "bigint -> bigint"},
            fallible = false)
    public static long invertBits(long value, ValuePool pool) {
        return xorBits(value, -1, pool);
    }

    @SqlFunction(value = ScalarFunction.SHIFT_LEFT, types = "smallint, integer -> smallint", fallible = false)
    public static int shiftSmallintLeft(int value, int bitCount) {
        return (short) (value << bitCount);
    }

    @SqlFunction(value = ScalarFunction.SHIFT_LEFT, fallible = false)
    public static int shiftIntegerLeft(int value, int bitCount) {
        return value << bitCount;
    }

    @SqlFunction(value = ScalarFunction.SHIFT_LEFT, fallible = false)
    public static long shiftBigintLeft(long value, int bitCount, ValuePool pool) {
        return IntegerWords.fromLong(IntegerWords.toLong(value, pool) << bitCount, pool);
    }

    @SqlFunction(
            value = ScalarFunction.SHIFT_RIGHT,
            types = {"smallint, integer -> smallint", INTEGER_PAIR},
            fallible = false)
    public static int shiftIntegerRight(int value, int bitCount) {
        return value >> bitCount;
    }

    @SqlFunction(value = ScalarFunction.SHIFT_RIGHT, fallible = false)
    public static long shiftBigintRight(long value, int bitCount, ValuePool pool) {
        return IntegerWords.fromLong(IntegerWords.toLong(value, pool) >> bitCount, pool);
    }

    @SqlFunction(value = ScalarFunction.GCD, types = INTEGER_PAIR)
    public static long computeIntegerGcd(long left, long right, ValuePool pool) {
        return FixedPoint.checkBits(computeGcd(left, right, pool), Integer.SIZE, pool);
    }

    @SqlFunction(ScalarFunction.GCD)
    public static long computeBigintGcd(long left, long right, ValuePool pool) {
        return FixedPoint.checkBits(computeGcd(left, right, pool), Long.SIZE, pool);
    }

    @SqlFunction(value = ScalarFunction.LCM, types = INTEGER_PAIR)
    public static long computeIntegerLcm(long left, long right, ValuePool pool) {
        return FixedPoint.checkBits(computeLcm(left, right, pool), Integer.SIZE, pool);
    }

    @SqlFunction(ScalarFunction.LCM)
    public static long computeBigintLcm(long left, long right, ValuePool pool) {
        return FixedPoint.checkBits(computeLcm(left, right, pool), Long.SIZE, pool);
    }

    @SqlFunction(value = ScalarFunction.TO_HEX, fallible = false)
    public static String formatIntegerHex(int value) {
        return Integer.toHexString(value);
    }

    @SqlFunction(value = ScalarFunction.TO_HEX, fallible = false)
    public static String formatBigintHex(long value, ValuePool pool) {
        return Long.toHexString(IntegerWords.toLong(value, pool));
    }

    private static long computeGcd(long left, long right, ValuePool pool) {
        return IntegerWords.fromBigInteger(
                IntegerWords.toBigInteger(left, pool).gcd(IntegerWords.toBigInteger(right, pool)), pool);
    }

    private static long computeLcm(long left, long right, ValuePool pool) {
        if (left == 0 || right == 0) {
            return 0;
        }
        long product = FixedPoint.abs(FixedPoint.multiply(left, right, pool), pool);
        return FixedPoint.divide(product, computeGcd(left, right, pool), pool);
    }
}
