package dev.lockstep.expression.text;

import com.google.common.base.Ascii;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.expression.value.Decimals;
import dev.lockstep.expression.value.FixedPoint;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses integers, numerics and doubles. */
final class NumberParser {
    private static final Pattern INTEGER = Pattern.compile("[-+]?\\d+");
    private static final Pattern DECIMAL = Pattern.compile("[-+]?(\\d++\\.?\\d*+|\\.\\d+)(?:[eE][-+]?\\d{1,9})?");
    private static final Pattern NON_FINITE = Pattern.compile("(?i)[-+]?(?:nan|inf(?:inity)?)");
    private static final int MAX_DIRECT_LENGTH = 500;
    private static final int MAX_TEXT_LENGTH = Decimals.MAX_INTEGER_DIGITS + Decimals.MAX_SCALE + 2;

    private NumberParser() {}

    /** Parses {@code [-]digits[.digits]} of a fixed-point type. Returns NULL or an error word for anything else. */
    static long tryParsePlain(byte[] bytes, int offset, int length, DataType type, ValuePool pool) {
        boolean isNegative = length > 0 && bytes[offset] == '-';
        int start = isNegative ? offset + 1 : offset;
        int end = offset + length;
        if (start == end || end - start > FixedPoint.MAX_LONG_DIGITS || !type.isFixedPoint()) {
            return Words.NULL;
        }
        long magnitude = 0;
        int scale = 0;
        for (int index = start; index < end; index++) {
            int digit = bytes[index] - '0';
            if (digit >= 0 && digit <= 9) {
                magnitude = magnitude * 10 + digit;
            } else if (bytes[index] == '.' && scale == 0 && index + 1 < end && !type.isInteger()) {
                scale = end - index - 1;
            } else {
                return Words.NULL;
            }
        }
        long word = FixedPoint.rescale(isNegative ? -magnitude : magnitude, Math.max(0, type.scale()) - scale, pool);
        return FixedPoint.checkRange(word, type, pool);
    }

    static long parseExact(String text, DataType type, ValuePool pool) {
        String number = text.strip();
        if (!type.isInteger() && NON_FINITE.matcher(number).matches()) {
            throw LockstepException.format(
                    ErrorCode.FEATURE_NOT_SUPPORTED, "numeric value \"%s\" is not supported", number);
        }
        if (!(type.isInteger() ? INTEGER : DECIMAL).matcher(number).matches()) {
            throw TextInput.createSyntaxError(ErrorCode.INVALID_TEXT_REPRESENTATION, type, text);
        }
        if (number.length() > MAX_TEXT_LENGTH) {
            throw createRangeError(text, type);
        }
        long word = Values.fromBigDecimal(Decimals.checkLimits(parseDecimal(number)), type, pool);
        if (type.isFixedPoint() && Words.isError(FixedPoint.checkRange(word, type, pool))) {
            throw createRangeError(text, type);
        }
        return word;
    }

    /** Parses a long number in halves, because the time of BigDecimal's constructor is quadratic in the digits. */
    private static BigDecimal parseDecimal(String number) {
        if (number.length() <= MAX_DIRECT_LENGTH) {
            return new BigDecimal(number);
        }
        int exponentIndex = Math.max(number.indexOf('e'), number.indexOf('E'));
        String mantissa = exponentIndex < 0 ? number : number.substring(0, exponentIndex);
        int pointIndex = mantissa.indexOf('.');
        BigInteger magnitude =
                parseDigits(mantissa.replace(".", "").replace("-", "").replace("+", ""));
        BigDecimal value = new BigDecimal(
                number.startsWith("-") ? magnitude.negate() : magnitude,
                pointIndex < 0 ? 0 : mantissa.length() - pointIndex - 1);
        return exponentIndex < 0
                ? value
                : value.scaleByPowerOfTen(Integer.parseInt(number.substring(exponentIndex + 1)));
    }

    private static BigInteger parseDigits(String digits) {
        WorkBudget.chargeCurrent(digits.length() * WorkBudget.UNITS_PER_ROW);
        if (digits.length() <= MAX_DIRECT_LENGTH) {
            return new BigInteger(digits);
        }
        int highLength = digits.length() / 2;
        return parseDigits(digits.substring(0, highLength))
                .multiply(BigInteger.TEN.pow(digits.length() - highLength))
                .add(parseDigits(digits.substring(highLength)));
    }

    static double parseDouble(String text) {
        String number = text.strip();
        Matcher decimal = DECIMAL.matcher(number);
        if (decimal.matches()) {
            double value = Double.parseDouble(number);
            if (Double.isInfinite(value)
                    || (value == 0 && decimal.group(1).chars().anyMatch(digit -> digit > '0'))) {
                throw createRangeError(text, DataType.DOUBLE);
            }
            return value;
        }
        if (!NON_FINITE.matcher(number).matches()) {
            throw TextInput.createSyntaxError(ErrorCode.INVALID_TEXT_REPRESENTATION, DataType.DOUBLE, text);
        }
        if (Ascii.toLowerCase(number).endsWith("nan")) {
            return Double.NaN;
        }
        return number.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
    }

    static double parseReal(String text) {
        double value = parseDouble(text);
        if (!Double.isFinite(value) || value == 0) {
            return value;
        }
        float rounded = Float.parseFloat(text.strip());
        if (Float.isInfinite(rounded) || rounded == 0) {
            throw createRangeError(text, DataType.REAL);
        }
        return rounded;
    }

    private static LockstepException createRangeError(String text, DataType type) {
        return LockstepException.format(
                ErrorCode.NUMERIC_OUT_OF_RANGE,
                "value %s is out of range for type %s",
                TextInput.quoteValue(text),
                type);
    }
}
