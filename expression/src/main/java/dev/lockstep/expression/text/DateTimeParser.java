package dev.lockstep.expression.text;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Words;
import dev.lockstep.expression.value.DateTimes;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.expression.value.TimeZoneNames;
import java.time.Month;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses the general spellings of dates and timestamps: numeric or named months in any common order, a 12- or 24-hour
 * time, an offset or zone name, and BC. A numeric date whose day and month could be swapped is refused.
 */
final class DateTimeParser {
    private static final String DATE = "(?<compact>\\d{8})"
            + "|(?<first>\\d{1,7}|[a-z]{3,9})(?:st|nd|rd|th)?[-/., ]+(?<second>\\d{1,2}|[a-z]{3,9})(?:st|nd|rd|th)?"
            + "[-/., ]+(?<third>\\d{1,7})";
    private static final String TIME = "(?<hour>\\d\\d?(?=:)|\\d\\d)(?<colon>:?)(?<minute>(?<=:)\\d\\d?|\\d\\d)"
            + "(?:\\k<colon>(?<seconds>(?<=:)\\d\\d?|\\d\\d)(?<fraction>\\.\\d*)?)? *(?<meridiem>[ap]m(?![a-z]))?";
    private static final String ZONE =
            "(?<sign>[-+]) *(?<offsetHours>\\d\\d?)(?::?(?<offsetMinutes>(?<=:)\\d\\d?|\\d\\d))?"
                    + "(?::(?<offsetSeconds>\\d\\d?))?|(?!(?:bc|ad)$)(?<zone>[a-z][-+:\\w/]*)";
    private static final Pattern RELATIVE_TIME = Pattern.compile("(?:now|today|tomorrow|yesterday)\\b.*");
    private static final Pattern DATE_TIME = Pattern.compile("(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? +)?(?:" + DATE
            + ")(?: (?<dateEra>bc))?(?:(?:t|,? +)" + TIME + ")? *(?:" + ZONE + ")? *(?<era>bc|ad)?");
    private static final Pattern ISO_DATE = Pattern.compile("\\d{4}-\\d");
    private static final Pattern TIME_AFTER_NAMED_MONTH = Pattern.compile("[a-z]{3}[-/.]\\d+(?:[-/.]\\d+)?t\\d");
    /** Starts with the character before the zone. */
    private static final Pattern TIME_IN_PLACE_OF_ZONE = Pattern.compile("[^ ]-|.[-+] |.[a-z]{1,2}[-+:_/]?\\d");

    private static final int MAX_TEXT_LENGTH = 128;

    private final String text;
    private final DataType type;
    private final Matcher fields;

    private DateTimeParser(String text, DataType type) {
        this.text = text;
        this.type = type;
        String normalized = Ascii.toLowerCase(text.strip());
        fields = DATE_TIME.matcher(normalized);
        if (RELATIVE_TIME.matcher(normalized).matches()) {
            throw LockstepException.format(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "the relative time %s is not supported; use now() or current_date",
                    TextInput.quoteValue(text));
        } else if (normalized.length() > MAX_TEXT_LENGTH || !fields.matches()) {
            throw createSyntaxError();
        }
    }

    /** Returns the word of a date, timestamp or timestamptz. Only a timestamptz applies the offset. */
    static long parse(String text, DataType type, SqlTimeZone defaultZone) {
        if (Ascii.equalsIgnoreCase(text.strip(), "infinity")) {
            return Words.INFINITY;
        } else if (Ascii.equalsIgnoreCase(text.strip(), "-infinity")) {
            return Words.NEGATIVE_INFINITY;
        } else if (Ascii.equalsIgnoreCase(text.strip(), "epoch")) {
            return 0;
        }
        DateTimeParser parser = new DateTimeParser(text, type);
        long epochDay = parser.parseDate();
        long microsOfDay = parser.parseTime();
        SqlTimeZone zone = parser.parseZone(defaultZone);
        return switch (type.kind()) {
            case DATE -> epochDay;
            case TIMESTAMP -> DateTimes.toTimestamp(epochDay, microsOfDay);
            default -> zone.toUtc(DateTimes.toLocalTime(epochDay, microsOfDay));
        };
    }

    /** Throws if a numeric date begins with its day, or if a {@code T} follows a date with a named month and punctuation. */
    static void checkSpelling(String text) {
        if (text.length() > MAX_TEXT_LENGTH || ISO_DATE.matcher(text).lookingAt()) {
            return;
        }
        Matcher fields = DATE_TIME.matcher(Ascii.toLowerCase(text.strip()));
        if (!fields.matches() || fields.group("first") == null) {
            return;
        }
        String first = fields.group("first");
        String second = fields.group("second");
        if (first.length() <= 2 && !isName(first) && !isName(second) && Integer.parseInt(first) > 12) {
            throw LockstepException.format(
                    ErrorCode.DATETIME_OUT_OF_RANGE,
                    "month=%s is out of range in %s; write YYYY-MM-DD",
                    first,
                    TextInput.quoteValue(text));
        }
        if (TIME_AFTER_NAMED_MONTH.matcher(fields.group()).find()) {
            throw LockstepException.format(
                    ErrorCode.INVALID_DATETIME_FORMAT,
                    "a T may precede the time only after a numeric date: %s",
                    TextInput.quoteValue(text));
        }
    }

    /**
     * Throws if a date is followed only by what {@link #parse} takes for a zone but may be a time, as in {@code 20270104-09:15:00} or
     * {@code 2027-01-04T09}. PostgreSQL reads none of these as a zone.
     */
    static void checkTimeSeparator(String text) {
        if (text.length() > MAX_TEXT_LENGTH) {
            return;
        }
        Matcher fields = DATE_TIME.matcher(Ascii.toLowerCase(text.strip()));
        if (!fields.matches() || fields.group("hour") != null) {
            return;
        }
        int zoneStart = Math.max(fields.start("sign"), fields.start("zone"));
        if (zoneStart >= 0
                && TIME_IN_PLACE_OF_ZONE
                        .matcher(fields.group().substring(zoneStart - 1))
                        .lookingAt()) {
            throw LockstepException.format(
                    ErrorCode.INVALID_DATETIME_FORMAT,
                    "the end of %s may be a time or a zone; write YYYY-MM-DD HH:MM:SS",
                    TextInput.quoteValue(text));
        }
    }

    private long parseDate() {
        String compact = fields.group("compact");
        if (compact != null) {
            return toEpochDay(compact.substring(0, 4), compact.substring(4, 6), compact.substring(6));
        }
        String first = fields.group("first");
        String second = fields.group("second");
        String third = fields.group("third");
        if (isName(first)) {
            return toEpochDay(third, first, second);
        }
        if (first.length() > 2) {
            return toEpochDay(first, second, third);
        }
        if (isName(second)) {
            return toEpochDay(third, second, first);
        }
        int firstNumber = Integer.parseInt(first);
        int secondNumber = Integer.parseInt(second);
        if (third.length() <= 2 || (firstNumber != secondNumber && Math.max(firstNumber, secondNumber) <= 12)) {
            throw new LockstepException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "the order of day, month and year in \"%s\" is ambiguous; write YYYY-MM-DD".formatted(text));
        }
        return firstNumber > 12 ? toEpochDay(third, second, first) : toEpochDay(third, first, second);
    }

    private long toEpochDay(String yearText, String monthText, String dayText) {
        if (isName(dayText)) {
            throw createSyntaxError();
        }
        int year = Integer.parseInt(yearText);
        boolean isBeforeCommonEra = fields.group("dateEra") != null || "bc".equals(fields.group("era"));
        if (isBeforeCommonEra && year != 0) {
            year = 1 - year;
        } else if (!isBeforeCommonEra && yearText.length() <= 2) {
            year += year < 70 ? 2000 : 1900;
        } else if (year == 0) {
            throw new LockstepException(
                    ErrorCode.DATETIME_OUT_OF_RANGE, "year 0 does not exist: \"%s\"".formatted(text));
        }
        return DateTimes.toEpochDay(year, parseMonth(monthText), Integer.parseInt(dayText));
    }

    private int parseMonth(String monthText) {
        if (!isName(monthText)) {
            return Integer.parseInt(monthText);
        }
        return Arrays.stream(Month.values())
                .filter(month -> month.name().startsWith(Ascii.toUpperCase(monthText)))
                .findFirst()
                .orElseThrow(this::createSyntaxError)
                .getValue();
    }

    private long parseTime() {
        int hour = parseOptionalField("hour");
        String meridiem = fields.group("meridiem");
        if (meridiem != null) {
            if (hour > 12) {
                throw LockstepException.format(
                        ErrorCode.DATETIME_OUT_OF_RANGE, "hour=%d is out of range for the 12-hour clock", hour);
            }
            hour = hour % 12 + (meridiem.equals("pm") ? 12 : 0);
        }
        double fraction = Double.parseDouble("0" + Strings.nullToEmpty(fields.group("fraction")));
        long secondMicros = parseOptionalField("seconds") * DateTimes.MICROS_PER_SECOND
                + (long) Math.rint(fraction * DateTimes.MICROS_PER_SECOND);
        return DateTimes.toMicrosOfDay(hour, parseOptionalField("minute"), secondMicros);
    }

    private SqlTimeZone parseZone(SqlTimeZone defaultZone) {
        if (fields.group("sign") == null) {
            return fields.group("zone") == null ? defaultZone : TimeZoneNames.getZone(fields.group("zone"));
        }
        long seconds = DateTimes.toOffsetMicros(
                        parseOptionalField("offsetHours"),
                        parseOptionalField("offsetMinutes"),
                        parseOptionalField("offsetSeconds"))
                / DateTimes.MICROS_PER_SECOND;
        return TimeZoneNames.getFixedZone(fields.group("sign").equals("-") ? -seconds : seconds);
    }

    private int parseOptionalField(String name) {
        String digits = fields.group(name);
        return digits == null ? 0 : Integer.parseInt(digits);
    }

    private static boolean isName(String field) {
        return Character.isLetter(field.charAt(0));
    }

    private LockstepException createSyntaxError() {
        return TextInput.createSyntaxError(ErrorCode.INVALID_DATETIME_FORMAT, type, text);
    }
}
