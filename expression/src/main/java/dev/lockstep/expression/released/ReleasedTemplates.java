package dev.lockstep.expression.released;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.function.SqlFunction;
import dev.lockstep.expression.function.StringFunctions;
import dev.lockstep.expression.value.DateTimes;
import java.text.ParsePosition;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.SignStyle;
import java.time.format.TextStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalAccessor;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** {@code to_char}, {@code to_date} and {@code to_timestamp} as in release 0.1.0. */
public final class ReleasedTemplates {
    private static final Pattern TOKEN = Pattern.compile("(?i)\\G(?:\"(?<quoted>[^\"\\\\]*)\"|(?<fill>fm)?"
            + "(?<field>yyyy|iyyy|yy(?!y)|month|mon|mm|ddd|dd|day|dy|d|hh24|hh12|hh|mi|ss(?!ss)|ms|us|am|pm|iw|id(?!dd)|q)"
            + "|(?<literal>[^a-z\"\\\\]|t(?=hh24)))");
    private static final int NAME_WIDTH = 9;

    /** A literal, or a template pattern in its original letter case. */
    private record Token(String text, boolean isField, boolean isUnpadded) {
        String getField() {
            return isField ? Ascii.toUpperCase(text) : "";
        }
    }

    private ReleasedTemplates() {}

    @SqlFunction(
            value = ScalarFunction.TO_CHAR,
            types = {"timestamp, text -> text", "timestamptz, text -> text"})
    public static long formatTimestamp(long timestamp, String template, ValuePool pool) {
        LocalDateTime dateTime = DateTimes.toLocalDateTime(timestamp);
        String text = parseTemplate(template).stream()
                .map(token -> token.isField() ? formatField(token, dateTime) : token.text())
                .collect(Collectors.joining());
        return template.isEmpty() ? Words.NULL : TextWords.fromString(text, pool);
    }

    @SqlFunction(value = ScalarFunction.TO_DATE, types = "text, text -> date")
    public static long parseDate(String text, String template) {
        return DateTimes.getEpochDay(parseTimestamp(text, template));
    }

    @SqlFunction(value = ScalarFunction.TO_TIMESTAMP, types = "text, text -> timestamptz")
    public static long parseTimestamp(String text, String template) {
        DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
        List<Token> tokens = parseTemplate(template);
        for (int index = 0; index < tokens.size(); index++) {
            boolean precedesField =
                    index + 1 < tokens.size() && tokens.get(index + 1).isField();
            appendParser(builder, tokens.get(index), precedesField);
        }
        ParsePosition position = new ParsePosition(0);
        TemporalAccessor fields = builder.toFormatter(Locale.US).parseUnresolved(text.strip(), position);
        if (fields == null) {
            throw LockstepException.format(
                    ErrorCode.INVALID_DATETIME_FORMAT, "text \"%s\" does not match template \"%s\"", text, template);
        }
        int hour = getField(fields, ChronoField.HOUR_OF_DAY, getField(fields, ChronoField.CLOCK_HOUR_OF_AMPM, 0) % 12);
        return ReleasedDateTimes.makeTimestamp(
                getField(fields, ChronoField.YEAR, -1),
                getField(fields, ChronoField.MONTH_OF_YEAR, 1),
                getField(fields, ChronoField.DAY_OF_MONTH, 1),
                hour + 12 * getField(fields, ChronoField.AMPM_OF_DAY, 0),
                getField(fields, ChronoField.MINUTE_OF_HOUR, 0),
                getField(fields, ChronoField.SECOND_OF_MINUTE, 0)
                        + getField(fields, ChronoField.MICRO_OF_SECOND, 0) / 1e6);
    }

    private static List<Token> parseTemplate(String template) {
        List<Token> tokens = new ArrayList<>();
        Matcher matcher = TOKEN.matcher(template);
        for (int end = 0; end < template.length(); end = matcher.end()) {
            if (!matcher.find()) {
                throw createUnsupportedError(template.substring(end));
            }
            String field = matcher.group("field");
            tokens.add(
                    field != null
                            ? new Token(field, true, matcher.group("fill") != null)
                            : new Token(
                                    Objects.requireNonNullElse(matcher.group("quoted"), matcher.group()),
                                    false,
                                    false));
        }
        return tokens;
    }

    private static String formatField(Token token, LocalDateTime dateTime) {
        return switch (token.getField()) {
            case "YYYY" -> formatNumber(token, dateTime.get(ChronoField.YEAR_OF_ERA), 4);
            case "YY" -> formatNumber(token, dateTime.get(ChronoField.YEAR_OF_ERA) % 100, 2);
            case "IYYY" -> formatNumber(token, dateTime.get(IsoFields.WEEK_BASED_YEAR), 4);
            case "Q" -> formatNumber(token, dateTime.get(IsoFields.QUARTER_OF_YEAR), 1);
            case "MONTH" -> formatName(token, dateTime.getMonth().name(), NAME_WIDTH);
            case "MON" -> formatName(token, dateTime.getMonth().name().substring(0, 3), 0);
            case "MM" -> formatNumber(token, dateTime.getMonthValue(), 2);
            case "IW" -> formatNumber(token, dateTime.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR), 2);
            case "DDD" -> formatNumber(token, dateTime.getDayOfYear(), 3);
            case "DD" -> formatNumber(token, dateTime.getDayOfMonth(), 2);
            case "DAY" -> formatName(token, dateTime.getDayOfWeek().name(), NAME_WIDTH);
            case "DY" -> formatName(token, dateTime.getDayOfWeek().name().substring(0, 3), 0);
            case "D" -> formatNumber(token, dateTime.getDayOfWeek().getValue() % 7 + 1, 1);
            case "ID" -> formatNumber(token, dateTime.getDayOfWeek().getValue(), 1);
            case "HH24" -> formatNumber(token, dateTime.getHour(), 2);
            case "HH12", "HH" -> formatNumber(token, dateTime.get(ChronoField.CLOCK_HOUR_OF_AMPM), 2);
            case "MI" -> formatNumber(token, dateTime.getMinute(), 2);
            case "SS" -> formatNumber(token, dateTime.getSecond(), 2);
            case "MS" -> Strings.padStart(Integer.toString(dateTime.get(ChronoField.MILLI_OF_SECOND)), 3, '0');
            case "US" -> Strings.padStart(Integer.toString(dateTime.get(ChronoField.MICRO_OF_SECOND)), 6, '0');
            default -> formatName(token, dateTime.getHour() < 12 ? "AM" : "PM", 0);
        };
    }

    private static String formatNumber(Token token, int value, int width) {
        return Strings.padStart(Integer.toString(value), token.isUnpadded() ? 0 : width, '0');
    }

    /** The name takes the letter case of the pattern. */
    private static String formatName(Token token, String upperCaseName, int width) {
        String name = upperCaseName;
        if (Ascii.isLowerCase(token.text().charAt(1))) {
            name = Ascii.isLowerCase(token.text().charAt(0))
                    ? Ascii.toLowerCase(name)
                    : StringFunctions.capitalizeWords(name);
        }
        return Strings.padEnd(name, token.isUnpadded() ? 0 : width, ' ');
    }

    private static void appendParser(DateTimeFormatterBuilder builder, Token token, boolean precedesField) {
        int minWidth = precedesField ? 2 : 1;
        switch (token.getField()) {
            case "" -> builder.appendLiteral(token.text());
            case "YYYY" -> builder.appendValue(ChronoField.YEAR, 4);
            case "YY" -> builder.appendValueReduced(ChronoField.YEAR, 2, 2, 1970);
            case "MONTH" -> builder.appendText(ChronoField.MONTH_OF_YEAR, TextStyle.FULL);
            case "MON" -> builder.appendText(ChronoField.MONTH_OF_YEAR, TextStyle.SHORT);
            case "MM" -> appendNumber(builder, ChronoField.MONTH_OF_YEAR, minWidth);
            case "DD" -> appendNumber(builder, ChronoField.DAY_OF_MONTH, minWidth);
            case "HH24" -> appendNumber(builder, ChronoField.HOUR_OF_DAY, minWidth);
            case "HH12", "HH" -> appendNumber(builder, ChronoField.CLOCK_HOUR_OF_AMPM, minWidth);
            case "MI" -> appendNumber(builder, ChronoField.MINUTE_OF_HOUR, minWidth);
            case "SS" -> appendNumber(builder, ChronoField.SECOND_OF_MINUTE, minWidth);
            case "MS", "US" -> builder.appendFraction(ChronoField.MICRO_OF_SECOND, 1, 6, false);
            case "AM", "PM" -> builder.appendText(ChronoField.AMPM_OF_DAY, TextStyle.SHORT);
            default -> throw createUnsupportedError(token.text());
        }
    }

    private static void appendNumber(DateTimeFormatterBuilder builder, ChronoField field, int minWidth) {
        builder.appendValue(field, minWidth, 2, SignStyle.NOT_NEGATIVE);
    }

    private static int getField(TemporalAccessor fields, ChronoField field, int defaultValue) {
        if (!fields.isSupported(field)) {
            return defaultValue;
        }
        long value = fields.getLong(field);
        if (!field.range().isValidValue(value)) {
            throw LockstepException.format(ErrorCode.DATETIME_OUT_OF_RANGE, "%s=%d is out of range", field, value);
        }
        return (int) value;
    }

    private static LockstepException createUnsupportedError(String pattern) {
        return LockstepException.format(
                ErrorCode.FEATURE_NOT_SUPPORTED, "date template pattern \"%s\" is not supported", pattern);
    }
}
