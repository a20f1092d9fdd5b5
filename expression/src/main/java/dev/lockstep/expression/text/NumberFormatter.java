package dev.lockstep.expression.text;

import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.DataType;
import dev.lockstep.core.DecimalWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.expression.value.FixedPoint;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Locale;

/** Prints integers, numerics and doubles. */
final class NumberFormatter {
    private static final int MIN_PLAIN_EXPONENT = -4;
    private static final int MAX_PLAIN_EXPONENT = 14;

    private static final int MAX_PLAIN_REAL_EXPONENT = 5;

    private NumberFormatter() {}

    static void writeExact(long word, DataType type, ValuePool pool, ByteWriter writer) {
        if (!Words.isInline(word)) {
            TextOutput.writeAscii(Values.toBigDecimal(word, type, pool).toPlainString(), writer);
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
        return formatDigits(BigDecimal.valueOf(value), MAX_PLAIN_EXPONENT);
    }

    /** Java prints at least two digits, even for a subnormal value that one digit identifies. */
    static String formatReal(float value) {
        if (!Float.isFinite(value) || value == 0) {
            return formatDouble(value);
        }
        BigDecimal digits = new BigDecimal(Float.toString(value));
        BigDecimal leadingDigit = digits.round(new MathContext(1));
        return formatDigits(leadingDigit.floatValue() == value ? leadingDigit : digits, MAX_PLAIN_REAL_EXPONENT);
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
