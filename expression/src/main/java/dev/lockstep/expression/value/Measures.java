package dev.lockstep.expression.value;

import dev.lockstep.core.DataType;
import dev.lockstep.core.DecimalWords;
import dev.lockstep.core.IntegerWords;
import dev.lockstep.core.Interval;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import java.math.BigInteger;

/**
 * Exact, additive state of {@code sum}. Measures form an abelian group whose zero is the word 0, so a sum does not
 * depend on the order of its terms, and retracting every term restores exactly 0.
 *
 * <p>A measure is a word, to be stored, retained and encoded like any other; it is never NULL or an error. A
 * fixed-point value is its own measure. Everything else (errors, doubles, numerics without a static scale, intervals
 * with days or months) is a handle to a {@link MeasureVector}.
 */
public final class Measures {
    public static final long ZERO = 0;

    private Measures() {}

    /** Returns the measure of a word of a fixed-point type, or of NULL or an error of any type. */
    public static long fromFixedPoint(long word, ValuePool pool) {
        if (!Words.isNullOrError(word)) {
            return word;
        }
        return word == Words.NULL
                ? ZERO
                : MeasureVector.fromError(Words.toError(word)).toWord(pool);
    }

    /** Returns the measure of any word of a summable type. NULL contributes zero. */
    public static long fromValue(long word, DataType type, ValuePool pool) {
        if (type.isFixedPoint() || Words.isNullOrError(word)) {
            return fromFixedPoint(word, pool);
        }
        MeasureVector vector = switch (type.kind()) {
            case NUMERIC -> MeasureVector.fromDecimal(DecimalWords.toBigDecimal(word, pool));
            case DOUBLE -> MeasureVector.fromDouble(Words.toDouble(word));
            case INTERVAL -> MeasureVector.fromInterval(Interval.fromWord(word, pool));
            default -> throw new IllegalArgumentException("cannot sum type=" + type);
        };
        return vector.toWord(pool);
    }

    public static long add(long left, long right, ValuePool pool) {
        long sum = left + right;
        return FixedPoint.isInlineSum(left, right, sum) ? sum : addVectors(left, right, pool);
    }

    /** Multiplies a measure by a weight, which must be in the range of inline words. */
    public static long multiply(long measure, long weight, ValuePool pool) {
        long product = measure * weight;
        return FixedPoint.isInlineProduct(measure, weight, product) ? product : multiplyVector(measure, weight, pool);
    }

    /** Returns the measure of a fixed-point measure's terms, each multiplied by {@code factor}. Its errors keep their counts. */
    public static long multiplyTerms(long measure, long factor, ValuePool pool) {
        long product = measure * factor;
        if (FixedPoint.isInlineProduct(measure, factor, product)) {
            return product;
        }
        BigInteger multiplier = Words.isNullOrError(factor) ? BigInteger.ZERO : IntegerWords.toBigInteger(factor, pool);
        return MeasureVector.multiplyWord(measure, multiplier, true, pool).toWord(pool);
    }

    public static long negate(long measure, ValuePool pool) {
        return multiply(measure, -1, pool);
    }

    /**
     * Returns the sum as a word of {@code sumType}. It is an error word if a term was an error or if the sum is out of
     * the type's range. An empty sum is zero; the caller substitutes NULL.
     */
    public static long finishSum(long measure, DataType sumType, ValuePool pool) {
        if (sumType.isFixedPoint() && Words.isInline(measure)) {
            return FixedPoint.checkRange(measure, sumType, pool);
        }
        return MeasureVector.finishSum(measure, sumType, pool);
    }

    private static long addVectors(long left, long right, ValuePool pool) {
        if (left == ZERO || right == ZERO) {
            return left | right;
        }
        return MeasureVector.addWords(left, right, 1, pool).toWord(pool);
    }

    private static long multiplyVector(long measure, long weight, ValuePool pool) {
        if (weight == -1) {
            return MeasureVector.addWords(ZERO, measure, -1, pool).toWord(pool);
        }
        return weight == 1
                ? measure
                : MeasureVector.multiplyWord(measure, BigInteger.valueOf(weight), false, pool)
                        .toWord(pool);
    }
}
