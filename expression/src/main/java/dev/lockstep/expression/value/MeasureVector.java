package dev.lockstep.expression.value;

import dev.lockstep.core.ByteReader;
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
import java.util.Map;
import java.util.TreeMap;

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

    private final TreeMap<Integer, BigInteger> coefficients = new TreeMap<>();

    static MeasureVector fromWord(long word, ValuePool pool) {
        MeasureVector vector = new MeasureVector();
        if (Words.isInline(word) || pool.getBytes(word)[0] != 0 || pool.getBytes(word)[1] != 0) {
            return vector.addTerm(INTEGER, IntegerWords.toBigInteger(word, pool));
        }
        ByteReader reader = new ByteReader(pool.getBytes(word));
        reader.skip(PREFIX.length);
        while (reader.hasRemaining()) {
            vector.addTerm(reader.readVarintAsInt(), new BigInteger(reader.readBytes()));
        }
        return vector;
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
                .addTerm(MONTHS, BigInteger.valueOf(value.months()))
                .addTerm(DAYS, BigInteger.valueOf(value.days()))
                .addTerm(INTEGER, BigInteger.valueOf(value.microseconds()));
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

    void addVector(MeasureVector other) {
        other.coefficients.forEach(this::addTerm);
    }

    MeasureVector multiplyBy(long weight) {
        MeasureVector product = new MeasureVector();
        BigInteger factor = BigInteger.valueOf(weight);
        coefficients.forEach((component, coefficient) -> product.addTerm(component, coefficient.multiply(factor)));
        return product;
    }

    MeasureVector multiplyIntegerSum(BigInteger factor) {
        return addTerm(INTEGER, getCoefficient(INTEGER).multiply(factor.subtract(BigInteger.ONE)));
    }

    long toWord(ValuePool pool) {
        if (coefficients.higherKey(INTEGER) == null) {
            return IntegerWords.fromBigInteger(getCoefficient(INTEGER), pool);
        }
        ByteWriter writer = new ByteWriter().writeRaw(PREFIX);
        coefficients.forEach(
                (component, coefficient) -> writer.writeVarint(component).writeBytes(coefficient.toByteArray()));
        return pool.intern(writer.getArray(), 0, writer.getSize());
    }

    long finishSum(DataType sumType, ValuePool pool) {
        Integer errorComponent = coefficients.ceilingKey(FIRST_ERROR);
        if (errorComponent != null && errorComponent < FIRST_DECIMAL) {
            return Words.fromError(ErrorCode.fromId(errorComponent - FIRST_ERROR));
        }
        if (sumType.isFixedPoint()) {
            return FixedPoint.checkRange(IntegerWords.fromBigInteger(getCoefficient(INTEGER), pool), sumType, pool);
        }
        return switch (sumType.kind()) {
            case DOUBLE -> finishDouble();
            case INTERVAL -> finishInterval(pool);
            default -> DecimalWords.fromBigDecimal(finishDecimal(), pool);
        };
    }

    /** The sum has the largest scale among its terms, which is why the terms of each scale are counted. */
    private BigDecimal finishDecimal() {
        BigDecimal sum = BigDecimal.ZERO;
        for (Map.Entry<Integer, BigInteger> term :
                coefficients.tailMap(FIRST_DECIMAL).entrySet()) {
            int offset = term.getKey() - FIRST_DECIMAL;
            sum = sum.add(new BigDecimal(offset % 2 == 0 ? term.getValue() : BigInteger.ZERO, offset / 2));
        }
        return sum;
    }

    private long finishInterval(ValuePool pool) {
        try {
            return new Interval(
                            getCoefficient(MONTHS).intValueExact(),
                            getCoefficient(DAYS).intValueExact(),
                            getCoefficient(INTEGER).longValueExact())
                    .toWord(pool);
        } catch (ArithmeticException exception) {
            return Words.fromError(ErrorCode.DATETIME_OUT_OF_RANGE);
        }
    }

    private long finishDouble() {
        double nonFiniteSum = (coefficients.containsKey(NAN_COUNT) ? Double.NaN : 0)
                + (coefficients.containsKey(POSITIVE_INFINITY_COUNT) ? Double.POSITIVE_INFINITY : 0)
                + (coefficients.containsKey(NEGATIVE_INFINITY_COUNT) ? Double.NEGATIVE_INFINITY : 0);
        if (nonFiniteSum != 0 || coefficients.isEmpty()) {
            return Words.fromDouble(nonFiniteSum);
        }
        int lowestComponent = coefficients.firstKey();
        BigInteger total = BigInteger.ZERO;
        for (Map.Entry<Integer, BigInteger> term : coefficients.entrySet()) {
            total = total.add(term.getValue().shiftLeft((term.getKey() - lowestComponent) * EXPONENTS_PER_BUCKET));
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

    private BigInteger getCoefficient(int component) {
        return coefficients.getOrDefault(component, BigInteger.ZERO);
    }

    private MeasureVector addTerm(int component, BigInteger term) {
        BigInteger sum = getCoefficient(component).add(term);
        if (sum.signum() == 0) {
            coefficients.remove(component);
        } else {
            coefficients.put(component, sum);
        }
        return this;
    }
}
