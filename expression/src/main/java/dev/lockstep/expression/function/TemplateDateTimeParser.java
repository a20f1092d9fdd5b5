package dev.lockstep.expression.function;

import com.google.common.base.CharMatcher;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.function.DateTimePattern.Token;
import dev.lockstep.expression.text.TextInput;
import dev.lockstep.expression.value.DateTimes;
import dev.lockstep.expression.value.FixedPoint;
import dev.lockstep.expression.value.SqlTimeZone;
import java.time.DayOfWeek;
import java.time.Month;
import java.time.Year;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * {@code to_date} and {@code to_timestamp}. As in PostgreSQL, any separator matches any other, a number has a fixed
 * width only where another number follows it directly, and parsing stops at the end of the text or of the template.
 */
public final class TemplateDateTimeParser {
    private static final CharMatcher SPACE = CharMatcher.anyOf(" \t\n\u000B\f\r");
    private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
    private static final CharMatcher SEPARATOR = SPACE.or(CharMatcher.inRange('!', '~')
            .and(CharMatcher.forPredicate(character -> !Character.isLetterOrDigit(character))));
    private static final List<String> MONTH_NAMES =
            Arrays.stream(Month.values()).map(Month::name).toList();
    private static final List<String> DAY_NAMES =
            Arrays.stream(DayOfWeek.values()).map(DayOfWeek::name).toList();

    private final String text;
    private final Map<DateTimePattern, Integer> fields = new EnumMap<>(DateTimePattern.class);
    private int index;

    /** The number of skipped characters that no character of the template has matched. */
    private int surplusCount;

    private boolean usesClockHours;
    private int offsetSign;

    private TemplateDateTimeParser(String text, String template) {
        this.text = text;
        List<Token> tokens = DateTimePattern.parseTemplate(template);
        for (int tokenIndex = 0; tokenIndex < tokens.size() && index < text.length(); tokenIndex++) {
            Token token = tokens.get(tokenIndex);
            DateTimePattern pattern = token.pattern();
            if (pattern != null || tokenIndex == 0) {
                surplusCount += skipSpaces();
            }
            if (pattern == null) {
                skipLiteral(token);
            } else {
                boolean precedesNumber = tokenIndex + 1 < tokens.size() && startsWithDigit(tokens.get(tokenIndex + 1));
                parseField(
                        pattern,
                        token,
                        precedesNumber
                                && !token.isUnpadded()
                                && token.ordinalSuffix().isEmpty());
                surplusCount = skipSpaces();
            }
        }
    }

    @SqlFunction(value = ScalarFunction.TO_DATE, types = "text, text -> date")
    public static long parseDate(String text, String template) {
        TemplateDateTimeParser parser = new TemplateDateTimeParser(text, template);
        // An invalid time is an error although the result has none.
        var _ = parser.computeMicrosOfDay();
        return parser.computeEpochDay();
    }

    @SqlFunction(value = ScalarFunction.TO_TIMESTAMP, types = "text, text -> timestamptz")
    public static long parseTimestamp(String text, String template, SqlTimeZone zone) {
        TemplateDateTimeParser parser = new TemplateDateTimeParser(text, template);
        long microsOfDay = parser.computeMicrosOfDay();
        return (parser.offsetSign == 0 ? zone : SqlTimeZone.UTC)
                .toUtc(DateTimes.toLocalTime(parser.computeEpochDay(), microsOfDay));
    }

    private static boolean startsWithDigit(Token token) {
        return token.pattern() == null
                ? DIGIT.matchesAllOf(token.text())
                : token.pattern().getDigitCount() > 0;
    }

    private void skipLiteral(Token token) {
        boolean isSeparator = !token.isQuoted() && SEPARATOR.matchesAllOf(token.text());
        if (isSeparator ? isAt(SEPARATOR) : surplusCount <= 0) {
            skipCharacter();
        } else {
            surplusCount--;
        }
    }

    private void parseField(DateTimePattern pattern, Token token, boolean hasFixedWidth) {
        switch (pattern) {
            case MONTH_NAME -> setField(DateTimePattern.MONTH, 1 + parseName(token, MONTH_NAMES, Integer.MAX_VALUE));
            case SHORT_MONTH_NAME -> setField(DateTimePattern.MONTH, 1 + parseName(token, MONTH_NAMES, 3));
            case DAY_NAME, SHORT_DAY_NAME ->
                setField(
                        DateTimePattern.DAY_OF_WEEK,
                        (parseName(token, DAY_NAMES, pattern == DateTimePattern.DAY_NAME ? Integer.MAX_VALUE : 3) + 1)
                                        % 7
                                + 1);
            case ERA -> setField(DateTimePattern.ERA, parseName(token, List.of("AD", "BC"), 2));
            case DOTTED_ERA -> setField(DateTimePattern.ERA, parseName(token, List.of("A.D.", "B.C."), 4));
            case MERIDIEM -> setField(DateTimePattern.MERIDIEM, parseName(token, List.of("AM", "PM"), 2));
            case DOTTED_MERIDIEM -> setField(DateTimePattern.MERIDIEM, parseName(token, List.of("A.M.", "P.M."), 4));
            case OFFSET_HOURS -> {
                boolean hasSign = isAt(CharMatcher.anyOf("+-"));
                index += hasSign ? 1 : 0;
                offsetSign = (hasSign || surplusCount > 0) && text.charAt(index - 1) == '-' ? -1 : 1;
                setField(pattern, parseInteger(token, 2, hasFixedWidth));
            }
            case OFFSET_MINUTES -> {
                offsetSign = offsetSign == 0 ? 1 : offsetSign;
                setField(pattern, parseInteger(token, 2, hasFixedWidth));
            }
            case YEAR,
                    YEAR_OF_MILLENNIUM,
                    YEAR_OF_CENTURY,
                    YEAR_OF_DECADE,
                    QUARTER,
                    MONTH,
                    DAY_OF_YEAR,
                    DAY,
                    DAY_OF_WEEK,
                    HOUR,
                    CLOCK_HOUR,
                    MINUTE,
                    SECOND,
                    MILLISECOND,
                    MICROSECOND -> {
                int start = index;
                int value = parseInteger(token, pattern.getDigitCount(), hasFixedWidth);
                storeNumber(pattern, value, index - start);
                token.ordinalSuffix().chars().forEach(_ -> skipCharacter());
            }
            default -> throw DateTimePattern.createUnsupportedError(token.text());
        }
    }

    private void storeNumber(DateTimePattern pattern, int value, int length) {
        switch (pattern) {
            case QUARTER -> {}
            case CLOCK_HOUR -> {
                usesClockHours = true;
                setField(DateTimePattern.HOUR, value);
            }
            case YEAR_OF_MILLENNIUM, YEAR_OF_CENTURY, YEAR_OF_DECADE -> {
                setField(DateTimePattern.YEAR, value);
                fields.put(DateTimePattern.YEAR, length < 4 ? completeYear(value) : value);
            }
            case MILLISECOND, MICROSECOND -> {
                setField(pattern, value);
                fields.put(
                        pattern, value * (int) FixedPoint.getPowerOfTen(Math.max(0, pattern.getDigitCount() - length)));
            }
            default -> setField(pattern, value);
        }
    }

    /** Returns the year nearest to 2020 that ends in {@code digits}. */
    private static int completeYear(int digits) {
        if (digits < 100) {
            return digits + (digits < 70 ? 2000 : 1900);
        }
        return digits + (digits < 520 ? 2000 : 1000);
    }

    /** Returns the index of the name whose first {@code maxLength} letters follow. */
    private int parseName(Token token, List<String> names, int maxLength) {
        for (int nameIndex = 0; nameIndex < names.size(); nameIndex++) {
            int length = Math.min(maxLength, names.get(nameIndex).length());
            if (text.regionMatches(true, index, names.get(nameIndex), 0, length)) {
                index += length;
                return nameIndex;
            }
        }
        throw createFormatError("has no valid value for " + token.text());
    }

    private int parseInteger(Token token, int width, boolean hasFixedWidth) {
        skipSpaces();
        int end = hasFixedWidth ? index + width : text.length();
        int sign = isAt(CharMatcher.is('-')) ? -1 : 1;
        index += isAt(CharMatcher.anyOf("+-")) ? 1 : 0;
        int start = index;
        long magnitude = 0;
        while (index < end && isAt(DIGIT)) {
            magnitude = Math.min(magnitude * 10 + text.charAt(index++) - '0', 1L << Integer.SIZE);
        }
        if (index == start || (hasFixedWidth && index < end)) {
            throw createFormatError("has no valid value for " + token.text());
        } else if (sign * magnitude != (int) (sign * magnitude)) {
            throw createRangeError(token.text());
        }
        return (int) (sign * magnitude);
    }

    private long computeEpochDay() {
        int signedYear =
                getField(DateTimePattern.ERA) == 0 ? getField(DateTimePattern.YEAR) : -getField(DateTimePattern.YEAR);
        int year = signedYear < 0 ? signedYear + 1 : signedYear;
        int month = getField(DateTimePattern.MONTH);
        int day = getField(DateTimePattern.DAY);
        int dayOfYear = getField(DateTimePattern.DAY_OF_YEAR);
        if (dayOfYear == 0) {
            return DateTimes.toEpochDay(year, month == 0 ? 1 : month, day == 0 ? 1 : day);
        } else if (month != 0 || day != 0) {
            throw DateTimePattern.createUnsupportedError("DDD beside MM or DD");
        } else if (year == 0 && getField(DateTimePattern.ERA) == 0) {
            throw createFormatError("has a day of the year but no year");
        }
        long firstDay = DateTimes.toEpochDay(year, 1, 1);
        return firstDay
                + getFieldBelow(DateTimePattern.DAY_OF_YEAR, Year.of(year).length() + 1)
                - 1;
    }

    /** Returns the time of day, less the offset if the text has one. */
    private long computeMicrosOfDay() {
        if (usesClockHours || fields.containsKey(DateTimePattern.MERIDIEM)) {
            int clockHour = getField(DateTimePattern.HOUR);
            if (clockHour < 1 || clockHour > 12) {
                throw createFormatError("has an hour that is invalid for the 12-hour clock");
            }
            fields.put(DateTimePattern.HOUR, clockHour % 12 + 12 * getField(DateTimePattern.MERIDIEM));
        }
        long fractionMicros = getField(DateTimePattern.MILLISECOND) * DateTimes.MICROS_PER_MILLI
                + getField(DateTimePattern.MICROSECOND);
        if (fractionMicros < 0 || fractionMicros >= DateTimes.MICROS_PER_SECOND) {
            throw createRangeError("the fraction of a second");
        }
        long localMicros = DateTimes.toMicrosOfDay(
                getFieldBelow(DateTimePattern.HOUR, 24),
                getField(DateTimePattern.MINUTE),
                getFieldBelow(DateTimePattern.SECOND, 60) * DateTimes.MICROS_PER_SECOND + fractionMicros);
        return localMicros
                - offsetSign
                        * DateTimes.toOffsetMicros(
                                getField(DateTimePattern.OFFSET_HOURS), getField(DateTimePattern.OFFSET_MINUTES), 0);
    }

    private void setField(DateTimePattern field, int value) {
        if (getField(field) != 0 && getField(field) != value) {
            throw createFormatError("has conflicting values for " + field);
        }
        fields.put(field, value);
    }

    /** Returns a field; as in PostgreSQL, 0 stands for an absent one. */
    private int getField(DateTimePattern field) {
        return fields.getOrDefault(field, 0);
    }

    private int getFieldBelow(DateTimePattern field, int limit) {
        if (getField(field) < 0 || getField(field) >= limit) {
            throw createRangeError(field.name());
        }
        return getField(field);
    }

    private boolean isAt(CharMatcher matcher) {
        return index < text.length() && matcher.matches(text.charAt(index));
    }

    private int skipSpaces() {
        int start = index;
        while (isAt(SPACE)) {
            index++;
        }
        return index - start;
    }

    private void skipCharacter() {
        if (index < text.length()) {
            index = text.offsetByCodePoints(index, 1);
        }
    }

    private LockstepException createFormatError(String problem) {
        return LockstepException.format(
                ErrorCode.INVALID_DATETIME_FORMAT, "text=%s %s", TextInput.quoteValue(text), problem);
    }

    private LockstepException createRangeError(String fieldName) {
        return LockstepException.format(
                ErrorCode.DATETIME_OUT_OF_RANGE,
                "%s is out of range in text=%s",
                fieldName,
                TextInput.quoteValue(text));
    }
}
