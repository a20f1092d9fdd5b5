package dev.lockstep.expression.text;

import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.DataType;
import dev.lockstep.core.DecimalWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.value.Decimals;
import dev.lockstep.expression.value.FixedPoint;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Locale;

/** Prints integers, numerics and doubles. */
final class NumberFormatter {
    private static final int MIN_PLAIN_EXPONENT = -4;
    private static final int MAX_PLAIN_EXPONENT = 14;

    private static final int MAX_PLAIN_REAL_EXPONENT = 5;

    private NumberFormatter() {}

    static void writeExact(long word, DataType type, ValuePool pool, ByteWriter writer) {
        if (!Words.isInline(word)) {
            TextOutput.writeAscii(Decimals.decode(word, type, pool).toPlainString(), writer);
        } else if (type.isFixedPoint()) {
            writeScaled(word, Math.max(0, type.scale()), writer);
        } else {
            writeScaled(word >> DecimalWords.SCALE_BITS, (int) word & DecimalWords.MAX_INLINE_SCALE, writer);
        }
    }

    /** Writes {@code unscaled / 10^scale}; {@code unscaled} must not be the minimum long. */
    static void writeScaled(long unscaled, int scale, ByteWriter writer) {
        if (unscaled < 0) {
            writer.writeByte('-');
        }
        writeDigits(Math.abs(unscaled), scale + 1, writer);
        if (scale > 0) {
            byte[] bytes = writer.writeByte(0).getArray();
            int pointIndex = writer.getSize() - 1 - scale;
            for (int index = pointIndex + scale; index > pointIndex; index--) {
                bytes[index] = bytes[index - 1];
            }
            bytes[pointIndex] = '.';
        }
    }

    /** Writes a non-negative number, padded with leading zeros to {@code minDigitCount} digits. */
    static void writeDigits(long magnitude, int minDigitCount, ByteWriter writer) {
        int digitCount = Math.max(minDigitCount, countDigits(magnitude));
        byte[] bytes = writer.reserve(digitCount);
        int start = writer.getSize();
        long remaining = magnitude;
        for (int index = start + digitCount - 1; index >= start; index--) {
            long quotient = remaining / 10;
            bytes[index] = (byte) ('0' + remaining - quotient * 10);
            remaining = quotient;
        }
        writer.setSize(start + digitCount);
    }

    /** Returns the shortest text that reads back as {@code value}. */
    static String formatDouble(double value) {
        if (!Double.isFinite(value) || value == 0) {
            return Double.toString(value).replace(".0", "");
        }
        BigDecimal digits = BigDecimal.valueOf(value);
        if (Math.abs(value) >= 0x1p53 || Math.abs(value) < Double.MIN_NORMAL) {
            digits = findShortestDigits(value, value - Math.nextDown(value), Math.nextUp(value) - value);
        }
        return formatDigits(digits, MAX_PLAIN_EXPONENT);
    }

    static String formatReal(float value) {
        if (!Float.isFinite(value) || value == 0) {
            return formatDouble(value);
        }
        BigDecimal digits = findShortestDigits(value, value - Math.nextDown(value), Math.nextUp(value) - value);
        return formatDigits(digits, MAX_PLAIN_REAL_EXPONENT);
    }

    /**
     * Returns the fewest digits that are strictly nearer to {@code value} than to its neighbors. Java's own digits differ
     * for large values, where it accepts a tie, and for subnormal ones, where it prints at least two.
     */
    private static BigDecimal findShortestDigits(double value, double gapBelow, double gapAbove) {
        BigDecimal exact = new BigDecimal(value);
        for (int precision = 1; ; precision++) {
            BigDecimal digits = exact.round(new MathContext(precision, RoundingMode.HALF_EVEN));
            double gap = digits.compareTo(exact) < 0 ? gapBelow : gapAbove;
            BigDecimal limit = new BigDecimal(Double.isFinite(gap) ? gap : Math.min(gapBelow, gapAbove));
            if (digits.subtract(exact).abs().multiply(BigDecimal.TWO).compareTo(limit) < 0) {
                return digits;
            }
        }
    }

    private static String formatDigits(BigDecimal digits, int maxPlainExponent) {
        BigDecimal decimal = digits.stripTrailingZeros();
        int exponent = decimal.precision() - decimal.scale() - 1;
        if (exponent >= MIN_PLAIN_EXPONENT && exponent <= maxPlainExponent) {
            return decimal.toPlainString();
        }
        return decimal.scaleByPowerOfTen(-exponent).toPlainString() + String.format(Locale.ROOT, "e%+03d", exponent);
    }

    /** 1233 / 4096 approximates log10(2), which gives the digit count or one less. */
    private static int countDigits(long magnitude) {
        int estimate = ((Long.SIZE - Long.numberOfLeadingZeros(magnitude)) * 1233) >>> 12;
        return magnitude >= FixedPoint.getPowerOfTen(estimate) ? estimate + 1 : estimate;
    }
}
