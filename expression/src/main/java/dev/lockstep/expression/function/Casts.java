package dev.lockstep.expression.function;

import dev.lockstep.core.DataType;
import dev.lockstep.core.DecimalWords;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.IntegerWords;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.TypeKind;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.text.TextInput;
import dev.lockstep.expression.text.TextOutput;
import dev.lockstep.expression.value.Decimals;
import dev.lockstep.expression.value.FixedPoint;
import dev.lockstep.expression.value.SqlTimeZone;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;

/** The conversions that {@link CastLowering} selects. */
public final class Casts {
    /** PostgreSQL keeps the digits of a double that are always exact. */
    private static final MathContext DOUBLE_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);

    private static final MathContext REAL_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);

    private Casts() {}

    public static long keepWord(long word) {
        return word;
    }

    /** Converts a word with the static scale {@code scale} to one that carries its scale. */
    public static long convertFromStaticScale(long word, int scale, ValuePool pool) {
        boolean isInline =
                scale <= DecimalWords.MAX_INLINE_SCALE && word >> DecimalWords.MAX_INLINE_UNSCALED_BITS == word >> 63;
        return isInline
                ? word << DecimalWords.SCALE_BITS | scale
                : DecimalWords.fromBigDecimal(new BigDecimal(IntegerWords.toBigInteger(word, pool), scale), pool);
    }

    /** Rounds a word that carries its scale to the static scale {@code scale}. */
    public static long convertToStaticScale(long word, int scale, ValuePool pool) {
        return Words.isInline(word)
                ? FixedPoint.rescale(
                        word >> DecimalWords.SCALE_BITS, scale - ((int) word & DecimalWords.MAX_INLINE_SCALE), pool)
                : Values.fromBigDecimal(
                        Decimals.decode(word, DataType.NUMERIC, pool), DataType.numericWithScale(scale), pool);
    }

    /** Converts a word with the scale {@code staticScale} to one that carries {@code scale}. */
    public static long reduceToScale(long word, int scale, int staticScale, ValuePool pool) {
        return convertFromStaticScale(FixedPoint.rescale(word, scale - staticScale, pool), scale, pool);
    }

    @SqlFunction(value = ScalarFunction.SHORTEST_DECIMAL, fallible = false)
    public static BigDecimal findShortestDecimal(double value) {
        return Double.isFinite(value) ? BigDecimal.valueOf(value) : BigDecimal.ZERO;
    }

    /** Rounds once; going through a double would round twice. */
    public static double convertDecimalToReal(BigDecimal value) {
        float result = value.floatValue();
        if (Float.isInfinite(result) || (result == 0 && value.signum() != 0)) {
            throw DoubleFunctions.createRangeError();
        }
        return result;
    }

    public static long parseText(long text, DataType target, ValuePool pool) {
        byte[] bytes = TextWords.toUtf8(text, pool);
        return TextInput.parseUnchecked(bytes, 0, bytes.length, target, SqlTimeZone.UTC, pool);
    }

    @SqlFunction(value = ScalarFunction.CHECK_INPUT, types = "text -> text")
    public static long checkInput(long text, ValuePool pool) {
        return checkCharacters(text, ErrorCode.INVALID_TEXT_REPRESENTATION, pool);
    }

    @SqlFunction(value = ScalarFunction.CHECK_DATETIME_INPUT, types = "text -> text")
    public static long checkDateTimeInput(long text, ValuePool pool) {
        String spelling = TextWords.toString(checkCharacters(text, ErrorCode.INVALID_DATETIME_FORMAT, pool), pool);
        String normalized = TextInput.normalizeDateSpelling(spelling);
        return normalized.equals(spelling) ? text : TextWords.fromString(normalized, pool);
    }

    @SqlFunction(value = ScalarFunction.CHECK_DATE_INPUT, types = "text -> text")
    public static long checkDateInput(long text, ValuePool pool) {
        long checked = checkDateTimeInput(text, pool);
        TextInput.checkDateSpelling(TextWords.toString(text, pool));
        return checked;
    }

    @SqlFunction(value = ScalarFunction.CHECK_TIME_INPUT, types = "text -> text")
    public static long checkTimeInput(long text, ValuePool pool) {
        byte[] bytes = TextWords.toUtf8(text, pool);
        TextInput.checkTimeSeparator(bytes, 0, bytes.length);
        return text;
    }

    private static long checkCharacters(long text, ErrorCode code, ValuePool pool) {
        byte[] bytes = TextWords.toUtf8(text, pool);
        if (!TextInput.hasValidCharacters(bytes, 0, bytes.length)) {
            throw LockstepException.format(
                    code, "invalid input syntax: %s", TextInput.quoteValue(TextWords.toString(text, pool)));
        }
        return text;
    }

    public static String formatText(long word, DataType source, ValuePool pool) {
        return source.kind() == TypeKind.BOOLEAN
                ? Boolean.toString(word == Words.TRUE)
                : TextOutput.format(word, source, pool);
    }

    public static long checkLength(long text, int maxLength, ValuePool pool) {
        return TextInput.checkLength(text, maxLength, pool);
    }

    public static boolean convertIntegerToBoolean(long value) {
        return value != 0;
    }

    public static double convertDecimalToDouble(BigDecimal value) {
        double result = value.doubleValue();
        if (Double.isInfinite(result) || (result == 0 && value.signum() != 0)) {
            throw DoubleFunctions.createRangeError();
        }
        return result;
    }

    public static double roundToReal(double value) {
        float result = (float) value;
        if ((Float.isInfinite(result) && Double.isFinite(value)) || (result == 0 && value != 0)) {
            throw DoubleFunctions.createRangeError();
        }
        return result;
    }

    public static BigDecimal convertRealToDecimal(double value) {
        return convertToDecimal(value, REAL_DIGITS);
    }

    public static BigDecimal convertDoubleToDecimal(double value) {
        return convertToDecimal(value, DOUBLE_DIGITS);
    }

    private static BigDecimal convertToDecimal(double value, MathContext digits) {
        if (!Double.isFinite(value)) {
            throw LockstepException.format(ErrorCode.FEATURE_NOT_SUPPORTED, "cannot convert %s to numeric", value);
        }
        return new BigDecimal(value, digits).stripTrailingZeros();
    }

    public static long convertWholeDoubleToInteger(double value, int bitCount, ValuePool pool) {
        double limit = Math.scalb(1.0, bitCount - 1);
        return value >= -limit && value < limit
                ? IntegerWords.fromLong((long) value, pool)
                : Words.fromError(ErrorCode.NUMERIC_OUT_OF_RANGE);
    }

    /** The cast from text to timestamptz in a zone. */
    @SqlFunction(value = ScalarFunction.PARSE_IN_ZONE, types = "text, text -> timestamptz")
    public static long parseInZone(long text, SqlTimeZone zone, ValuePool pool) {
        byte[] bytes = TextWords.toUtf8(text, pool);
        return TextInput.parseUnchecked(bytes, 0, bytes.length, DataType.TIMESTAMPTZ, zone, pool);
    }

    /** The cast from timestamptz to text in a zone. */
    @SqlFunction(value = ScalarFunction.FORMAT_IN_ZONE, types = "timestamptz, text -> text", fallible = false)
    public static String formatInZone(long timestamp, SqlTimeZone zone, ValuePool pool) {
        return TextOutput.format(timestamp, DataType.TIMESTAMPTZ, zone, pool);
    }
}
