package dev.lockstep.expression.value;

import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.DataType;
import dev.lockstep.core.DecimalWords;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.IntegerWords;
import dev.lockstep.core.Interval;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * The general form of a measure: a sparse vector of big integers, indexed by component.
 *
 * <pre>
 * 0                 the sum of fixed-point values, or of the microseconds of intervals
 * 1, 2              the sums of months and of days
 * 3, 4, 5           the counts of NaN, +Infinity and -Infinity
 * 16 + b            the sum of the doubles of exponent bucket b, in units of 2^(32 b - 1075)
 * 2^8 + id          the count of the error with that id
 * 2^17 + 2 s, + 1   the unscaled sum, and the count, of the numerics with scale s
 * </pre>
 *
 * <p>A vector with no component but 0 is encoded as an integer word. Any other is a handle to two zero bytes, with
 * which no minimal integer starts, and then the nonzero (component, coefficient) pairs in ascending order.
 */
final class MeasureVector {
    private static final int INTEGER = 0;
    private static final int MONTHS = 1;
    private static final int DAYS = 2;
    private static final int NAN_COUNT = 3;
    private static final int POSITIVE_INFINITY_COUNT = 4;
    private static final int NEGATIVE_INFINITY_COUNT = 5;
    private static final int FIRST_DOUBLE_BUCKET = 16;
    private static final int FIRST_ERROR = 1 << 8;
    private static final int FIRST_DECIMAL = 1 << 17;

    private static final int EXPONENTS_PER_BUCKET = 32;
    private static final int FRACTION_BITS = 52;
    private static final int EXPONENT_BIAS = 1075;
    private static final byte[] PREFIX = {0, 0};

    /** The prefix and the pairs. */
    private final ByteWriter encoded = new ByteWriter(48).writeRaw(PREFIX);

    /** Returns {@code left + sign * right}, where {@code sign} is 1 or -1. */
    static MeasureVector addWords(long left, long right, int sign, ValuePool pool) {
        MeasureVector sum = new MeasureVector();
        EncodedTerms.writeSum(readTerms(left, pool), readTerms(right, pool), sign, sum.encoded);
        return sum;
    }

    /** Multiplies every coefficient of {@code word}, or with {@code isIntegerSumOnly} that of component 0. */
    static MeasureVector multiplyWord(long word, BigInteger factor, boolean isIntegerSumOnly, ValuePool pool) {
        MeasureVector product = new MeasureVector();
        for (EncodedTerms terms = readTerms(word, pool); terms.getComponent() != EncodedTerms.END; ) {
            int component = terms.getComponent();
            BigInteger coefficient = terms.readCoefficient();
            product.addTerm(
                    component, isIntegerSumOnly && component != INTEGER ? coefficient : coefficient.multiply(factor));
        }
        return product;
    }

    static MeasureVector fromError(ErrorCode code) {
        return new MeasureVector().addTerm(FIRST_ERROR + code.getId(), BigInteger.ONE);
    }

    static MeasureVector fromDecimal(BigDecimal value) {
        int component = FIRST_DECIMAL + 2 * value.scale();
        return new MeasureVector().addTerm(component, value.unscaledValue()).addTerm(component + 1, BigInteger.ONE);
    }

    static MeasureVector fromInterval(Interval value) {
        return new MeasureVector()
                .addTerm(INTEGER, BigInteger.valueOf(value.microseconds()))
                .addTerm(MONTHS, BigInteger.valueOf(value.months()))
                .addTerm(DAYS, BigInteger.valueOf(value.days()));
    }

    static MeasureVector fromDouble(double value) {
        if (!Double.isFinite(value)) {
            int infinityComponent = value > 0 ? POSITIVE_INFINITY_COUNT : NEGATIVE_INFINITY_COUNT;
            return new MeasureVector().addTerm(Double.isNaN(value) ? NAN_COUNT : infinityComponent, BigInteger.ONE);
        }
        int exponent = Math.max(Math.getExponent(value), Double.MIN_EXPONENT) - FRACTION_BITS;
        BigInteger significand = BigInteger.valueOf((long) Math.scalb(value, -exponent));
        int biasedExponent = exponent + EXPONENT_BIAS;
        return new MeasureVector()
                .addTerm(
                        FIRST_DOUBLE_BUCKET + biasedExponent / EXPONENTS_PER_BUCKET,
                        significand.shiftLeft(biasedExponent % EXPONENTS_PER_BUCKET));
    }

    long toWord(ValuePool pool) {
        if (encoded.getSize() == PREFIX.length || encoded.getArray()[PREFIX.length] == INTEGER) {
            EncodedTerms terms = readTerms();
            BigInteger integer = terms.readCoefficient(INTEGER);
            if (terms.getComponent() == EncodedTerms.END) {
                return IntegerWords.fromBigInteger(integer, pool);
            }
        }
        return pool.intern(encoded.getArray(), 0, encoded.getSize());
    }

    static long finishSum(long word, DataType sumType, ValuePool pool) {
        EncodedTerms terms = readTerms(word, pool);
        long sum = sumType.isFixedPoint()
                ? FixedPoint.checkRange(
                        IntegerWords.fromBigInteger(terms.readCoefficient(INTEGER), pool), sumType, pool)
                : switch (sumType.kind()) {
                    case DOUBLE -> finishDouble(terms);
                    case INTERVAL -> finishInterval(terms, pool);
                    default -> DecimalWords.fromBigDecimal(finishDecimal(terms), pool);
                };
        // Each of those reads the components of its type, and stops at the first error.
        return terms.getComponent() == EncodedTerms.END
                ? sum
                : Words.fromError(ErrorCode.fromId(terms.getComponent() - FIRST_ERROR));
    }

    /** The sum has the largest scale among its terms, which is why the terms of each scale are counted. */
    private static BigDecimal finishDecimal(EncodedTerms terms) {
        BigDecimal sum = BigDecimal.ZERO;
        while (terms.getComponent() >= FIRST_DECIMAL && terms.getComponent() != EncodedTerms.END) {
            int offset = terms.getComponent() - FIRST_DECIMAL;
            BigInteger coefficient = terms.readCoefficient();
            sum = sum.add(new BigDecimal(offset % 2 == 0 ? coefficient : BigInteger.ZERO, offset / 2));
        }
        return sum;
    }

    private static long finishInterval(EncodedTerms terms, ValuePool pool) {
        BigInteger microseconds = terms.readCoefficient(INTEGER);
        BigInteger months = terms.readCoefficient(MONTHS);
        BigInteger days = terms.readCoefficient(DAYS);
        try {
            return new Interval(months.intValueExact(), days.intValueExact(), microseconds.longValueExact())
                    .toWord(pool);
        } catch (ArithmeticException exception) {
            return Words.fromError(ErrorCode.DATETIME_OUT_OF_RANGE);
        }
    }

    private static long finishDouble(EncodedTerms terms) {
        double nonFiniteSum = (terms.readCoefficient(NAN_COUNT).signum() != 0 ? Double.NaN : 0)
                + (terms.readCoefficient(POSITIVE_INFINITY_COUNT).signum() != 0 ? Double.POSITIVE_INFINITY : 0)
                + (terms.readCoefficient(NEGATIVE_INFINITY_COUNT).signum() != 0 ? Double.NEGATIVE_INFINITY : 0);
        int lowestComponent = terms.getComponent();
        BigInteger total = BigInteger.ZERO;
        while (terms.getComponent() < FIRST_ERROR) {
            int shift = (terms.getComponent() - lowestComponent) * EXPONENTS_PER_BUCKET;
            total = total.add(terms.readCoefficient().shiftLeft(shift));
        }
        if (nonFiniteSum != 0 || total.signum() == 0) {
            return Words.fromDouble(nonFiniteSum);
        }
        double sum =
                roundToDouble(total, (lowestComponent - FIRST_DOUBLE_BUCKET) * EXPONENTS_PER_BUCKET - EXPONENT_BIAS);
        return Double.isInfinite(sum) ? Words.fromError(ErrorCode.NUMERIC_OUT_OF_RANGE) : Words.fromDouble(sum);
    }

    /** Rounds {@code total * 2^exponent} once: the bits below the top 62 are folded into one sticky bit. */
    private static double roundToDouble(BigInteger total, int exponent) {
        BigInteger magnitude = total.abs();
        int droppedBits = Math.max(0, magnitude.bitLength() - 62);
        long topBits = magnitude.shiftRight(droppedBits).longValue();
        if (droppedBits > 0 && magnitude.getLowestSetBit() < droppedBits) {
            topBits |= 1;
        }
        return total.signum() * Math.scalb((double) topBits, exponent + droppedBits);
    }

    private static EncodedTerms readTerms(long word, ValuePool pool) {
        byte[] bytes = Words.isInline(word) ? PREFIX : pool.getBytes(word);
        return word == 0 || (Words.isHandle(word) && bytes[0] == 0 && bytes[1] == 0)
                ? new EncodedTerms(bytes, PREFIX.length, bytes.length)
                : new MeasureVector()
                        .addTerm(INTEGER, IntegerWords.toBigInteger(word, pool))
                        .readTerms();
    }

    private EncodedTerms readTerms() {
        return new EncodedTerms(encoded.getArray(), PREFIX.length, encoded.getSize());
    }

    /** Adds a component above all earlier ones. */
    private MeasureVector addTerm(int component, BigInteger coefficient) {
        EncodedTerms.writeTerm(component, coefficient.toByteArray(), encoded);
        return this;
    }
}
