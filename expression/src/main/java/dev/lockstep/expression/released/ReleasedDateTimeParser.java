package dev.lockstep.expression.released;

import com.google.common.base.Ascii;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.text.TextInput;
import dev.lockstep.expression.value.DateTimes;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The input of dates and timestamps as in release 0.1.0. */
final class ReleasedDateTimeParser {
    private static final String DATE = "(?<compact>\\d{8})"
            + "|(?<first>\\d{1,7}|[a-z]{3,9})(?:st|nd|rd|th)?[-/., ]+(?<second>\\d{1,2}|[a-z]{3,9})(?:st|nd|rd|th)?"
            + "[-/., ]+(?<third>\\d{1,7})";
    private static final String TIME = "(?<hour>\\d{1,2})(?<colon>:?)(?<minute>(?<=:)\\d\\d?|\\d\\d)"
            + "(?:\\k<colon>(?<seconds>\\d\\d?(?:\\.\\d*)?))? *(?<meridiem>[ap]m)?";
    private static final String ZONE = "(?<sign>[-+])(?<offsetHours>\\d\\d?)(?::?(?<offsetMinutes>\\d\\d))?"
            + "(?::(?<offsetSeconds>\\d\\d))?|(?!bc|ad)(?<zone>[a-z][a-z_/-]*)";
    private static final Pattern DATE_TIME = Pattern.compile("(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? +)?(?:" + DATE
            + ")(?: (?<dateEra>bc))?(?:(?:t|,? +)" + TIME + ")? *(?:" + ZONE + ")? *(?<era>bc|ad)?");
    private static final Pattern ISO_DATE = Pattern.compile("(?!0000)(\\d{4})-(\\d\\d)-(\\d\\d)");
    private static final int MAX_TEXT_LENGTH = 128;
    private static final int MAX_OFFSET_HOURS = 15;

    private final String text;
    private final DataType type;
    private final Matcher fields;

    private ReleasedDateTimeParser(String text, DataType type) {
        this.text = text;
        this.type = type;
        String normalized = Ascii.toLowerCase(text.strip());
        fields = DATE_TIME.matcher(normalized.equals("epoch") ? "1970-01-01" : normalized);
        if (normalized.length() > MAX_TEXT_LENGTH || !fields.matches()) {
            throw createSyntaxError();
        }
    }

    /** Returns the word of a date, timestamp or timestamptz. Only a timestamptz applies the offset. */
    static long parse(String text, DataType type) {
        Matcher isoDate = ISO_DATE.matcher(text);
        if (isoDate.lookingAt()) {
            // The range error of a leading ISO date precedes any syntax error.
            DateTimes.toEpochDay(
                    Integer.parseInt(isoDate.group(1)),
                    Integer.parseInt(isoDate.group(2)),
                    Integer.parseInt(isoDate.group(3)));
        }
        ReleasedDateTimeParser parser = new ReleasedDateTimeParser(text, type);
        long epochDay = parser.parseDate();
        long microsOfDay = parser.parseTime();
        ZoneId zone = parser.parseZone();
        return switch (type.kind()) {
            case DATE -> epochDay;
            case TIMESTAMP -> DateTimes.toTimestamp(epochDay, microsOfDay);
            default -> ReleasedTimeZones.toUtc(DateTimes.toTimestamp(epochDay, microsOfDay), zone);
        };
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
                    ErrorCode.INVALID_DATETIME_FORMAT,
                    "the order of day, month and year in \"%s\" is ambiguous; write YYYY-MM-DD".formatted(text));
        }
        return firstNumber > 12 ? toEpochDay(third, second, first) : toEpochDay(third, first, second);
    }

    private long toEpochDay(String yearText, String monthText, String dayText) {
        if (isName(dayText)) {
            throw createSyntaxError();
        }
        int year = Integer.parseInt(yearText);
        if (fields.group("dateEra") != null || "bc".equals(fields.group("era"))) {
            year = 1 - year;
        } else if (yearText.length() <= 2) {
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
                throw createSyntaxError();
            }
            hour = hour % 12 + (meridiem.equals("pm") ? 12 : 0);
        }
        String seconds = fields.group("seconds");
        double secondMicros = seconds == null ? 0 : Double.parseDouble(seconds) * DateTimes.MICROS_PER_SECOND;
        return ReleasedDateTimes.toMicrosOfDay(hour, parseOptionalField("minute"), (long) Math.rint(secondMicros));
    }

    private ZoneId parseZone() {
        if (fields.group("zone") != null) {
            return ReleasedTimeZones.getZone(fields.group("zone"));
        }
        int hours = parseOptionalField("offsetHours");
        int minutes = parseOptionalField("offsetMinutes");
        int seconds = parseOptionalField("offsetSeconds");
        if (hours > MAX_OFFSET_HOURS || minutes > 59 || seconds > 59) {
            throw createSyntaxError();
        }
        int sign = "-".equals(fields.group("sign")) ? -1 : 1;
        return ZoneOffset.ofHoursMinutesSeconds(sign * hours, sign * minutes, sign * seconds);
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
