package dev.lockstep.expression.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.core.Words;
import dev.lockstep.expression.value.DateTimes;
import dev.lockstep.expression.value.FixedPoint;
import dev.lockstep.expression.value.SqlTimeZone;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The fast path for {@code YYYY-MM-DD[( |T)HH:MM:SS[.ffffff][Z|(+|-)HH[:MM]]]}. */
final class IsoDateTimeParser {
    private static final int DATE_LENGTH = 10;
    private static final int DATE_TIME_LENGTH = 19;
    private static final int MAX_FRACTION_DIGITS = 6;
    private static final int INVALID = -1;
    private static final byte[] LEAP_DAY = "-02-29".getBytes(UTF_8);

    private IsoDateTimeParser() {}

    /** Returns the word, or NULL if the text has another form. */
    static long tryParse(byte[] bytes, int offset, int length, DataType type, SqlTimeZone zone) {
        if (length < DATE_LENGTH || bytes[offset + 4] != '-' || bytes[offset + 7] != '-') {
            return Words.NULL;
        }
        int year = parseDigits(bytes, offset, 4);
        int month = parseDigits(bytes, offset + 5, 2);
        int day = parseDigits(bytes, offset + 8, 2);
        if (year <= 0 || (month | day) < 0) {
            return Words.NULL;
        }
        long epochDay = DateTimes.toEpochDay(year, month, day);
        if (type.kind() == TypeKind.DATE) {
            return length == DATE_LENGTH ? epochDay : Words.NULL;
        }
        SqlTimeZone defaultZone = type.kind() == TypeKind.TIMESTAMPTZ ? zone : null;
        long midnight = epochDay * DateTimes.MICROS_PER_DAY;
        if (length == DATE_LENGTH) {
            return defaultZone == null ? midnight : defaultZone.toUtc(midnight);
        }
        return length < DATE_TIME_LENGTH
                ? Words.NULL
                : tryAddTime(midnight, bytes, offset + DATE_LENGTH, offset + length, defaultZone);
    }

    /** Returns whether the text is an ISO date that ends, or that a space or {@code T} and {@code HH:} follow. */
    static boolean hasNoOrSeparatedTime(byte[] bytes, int offset, int length) {
        if (length < DATE_LENGTH || bytes[offset + 4] != '-' || bytes[offset + 7] != '-') {
            return false;
        }
        int start = offset + DATE_LENGTH;
        return length == DATE_LENGTH
                || (length >= DATE_TIME_LENGTH
                        && (bytes[start] == ' ' || bytes[start] == 'T')
                        && parseDigits(bytes, start + 1, 2) != INVALID
                        && bytes[start + 3] == ':'
                        && parseDigits(bytes, start + 4, 2) != INVALID);
    }

    /** Returns whether the text is February 29 of a year BC, which {@link #tryParse} refuses, as it checks the day for the year AD. */
    static boolean isLeapDayBeforeCommonEra(byte[] bytes, int offset, int length) {
        return length > DATE_LENGTH
                && Arrays.equals(bytes, offset + 4, offset + DATE_LENGTH, LEAP_DAY, 0, LEAP_DAY.length)
                && Ascii.toLowerCase(new String(bytes, offset, length, UTF_8)).contains("bc");
    }

    /** {@code defaultZone} is null for a timestamp without a zone, which ignores a written offset. */
    private static long tryAddTime(long midnight, byte[] bytes, int start, int end, @Nullable SqlTimeZone defaultZone) {
        int hour = parseDigits(bytes, start + 1, 2);
        int minute = parseDigits(bytes, start + 4, 2);
        int second = parseDigits(bytes, start + 7, 2);
        boolean hasSeparators =
                (bytes[start] == ' ' || bytes[start] == 'T') && bytes[start + 3] == ':' && bytes[start + 6] == ':';
        if (!hasSeparators || (hour | minute | second) < 0) {
            return Words.NULL;
        }
        long secondMicros = second * DateTimes.MICROS_PER_SECOND;
        int index = start + DATE_TIME_LENGTH - DATE_LENGTH;
        if (index < end && bytes[index] == '.') {
            index++;
            for (int exponent = MAX_FRACTION_DIGITS - 1; exponent >= 0 && index < end; exponent--, index++) {
                int digit = parseDigits(bytes, index, 1);
                if (digit == INVALID) {
                    break;
                }
                secondMicros += digit * FixedPoint.getPowerOfTen(exponent);
            }
        }
        long offsetMicros = tryParseOffset(bytes, index, end - index);
        if (offsetMicros == Words.NULL) {
            return Words.NULL;
        }
        long local = midnight + DateTimes.toMicrosOfDay(hour, minute, secondMicros);
        if (defaultZone == null) {
            return local;
        }
        return index == end ? defaultZone.toUtc(local) : local - offsetMicros;
    }

    private static long tryParseOffset(byte[] bytes, int offset, int length) {
        if (length == 0 || (length == 1 && bytes[offset] == 'Z')) {
            return 0;
        }
        boolean hasMinutes = length == 6 && bytes[offset + 3] == ':';
        if ((length != 3 && !hasMinutes) || (bytes[offset] != '+' && bytes[offset] != '-')) {
            return Words.NULL;
        }
        int hours = parseDigits(bytes, offset + 1, 2);
        int minutes = hasMinutes ? parseDigits(bytes, offset + 4, 2) : 0;
        if ((hours | minutes) < 0) {
            return Words.NULL;
        }
        long micros = DateTimes.toOffsetMicros(hours, minutes, 0);
        return bytes[offset] == '-' ? -micros : micros;
    }

    private static int parseDigits(byte[] bytes, int offset, int digitCount) {
        int value = 0;
        for (int index = offset; index < offset + digitCount; index++) {
            int digit = bytes[index] - '0';
            if (digit < 0 || digit > 9) {
                return INVALID;
            }
            value = value * 10 + digit;
        }
        return value;
    }
}
