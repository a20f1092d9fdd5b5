package dev.lockstep.expression.function;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.function.DateTimePattern.Token;
import dev.lockstep.expression.value.DateTimes;
import dev.lockstep.expression.value.FixedPoint;
import dev.lockstep.expression.value.SqlTimeZone;
import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.JulianFields;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** {@code to_char} of a timestamp. */
public final class DateTimeTemplate {
    private static final int NAME_WIDTH = 9;
    private static final int ROMAN_WIDTH = 4;
    private static final List<String> ROMAN_MONTHS =
            List.of("I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII");

    private final LocalDateTime dateTime;
    private final long offsetMicros;

    /** Null where it is unknown, because Java's time zone database has no abbreviations. */
    private final @Nullable String zoneAbbreviation;

    private DateTimeTemplate(long timestamp, SqlTimeZone zone, @Nullable String zoneAbbreviation) {
        this.offsetMicros = zone.getOffsetMicros(timestamp);
        this.dateTime = DateTimes.toLocalDateTime(timestamp + offsetMicros);
        this.zoneAbbreviation = zoneAbbreviation;
    }

    @SqlFunction(value = ScalarFunction.TO_CHAR, types = "timestamp, text -> text")
    public static long formatTimestamp(long timestamp, String template, ValuePool pool) {
        return applyTemplate(timestamp, template, SqlTimeZone.UTC, "", pool);
    }

    @SqlFunction(value = ScalarFunction.TO_CHAR, types = "timestamptz, text -> text")
    public static long formatInZone(long timestamp, String template, SqlTimeZone zone, ValuePool pool) {
        return applyTemplate(timestamp, template, zone, zone.name().endsWith("UTC") ? "UTC" : null, pool);
    }

    private static long applyTemplate(
            long timestamp, String template, SqlTimeZone zone, @Nullable String zoneAbbreviation, ValuePool pool) {
        if (template.isEmpty() || Words.isInfinite(timestamp)) {
            return Words.NULL;
        }
        DateTimeTemplate formatter = new DateTimeTemplate(timestamp, zone, zoneAbbreviation);
        return TextWords.fromString(
                DateTimePattern.parseTemplate(template).stream()
                        .map(formatter::formatToken)
                        .collect(Collectors.joining()),
                pool);
    }

    private String formatToken(Token token) {
        long offsetMinutes = Math.abs(offsetMicros) / DateTimes.MICROS_PER_MINUTE;
        return switch (token.pattern()) {
            case null -> token.text();
            case FIXED_FORMAT -> "";
            case YEAR, YEAR_OF_MILLENNIUM, YEAR_OF_CENTURY, YEAR_OF_DECADE -> formatYear(token, dateTime.getYear());
            case ISO_YEAR, ISO_YEAR_OF_MILLENNIUM, ISO_YEAR_OF_CENTURY, ISO_YEAR_OF_DECADE ->
                formatYear(token, dateTime.get(IsoFields.WEEK_BASED_YEAR));
            case ERA -> formatName(token, dateTime.getYear() > 0 ? "AD" : "BC", 0);
            case DOTTED_ERA -> formatName(token, dateTime.getYear() > 0 ? "A.D." : "B.C.", 0);
            case QUARTER -> formatNumber(token, dateTime.get(IsoFields.QUARTER_OF_YEAR));
            case MONTH_NAME -> formatName(token, dateTime.getMonth().name(), NAME_WIDTH);
            case SHORT_MONTH_NAME ->
                formatName(token, dateTime.getMonth().name().substring(0, 3), 0);
            case ROMAN_MONTH -> formatName(token, ROMAN_MONTHS.get(dateTime.getMonthValue() - 1), ROMAN_WIDTH);
            case MONTH -> formatNumber(token, dateTime.getMonthValue());
            case WEEK_OF_YEAR -> formatNumber(token, Math.ceilDiv(dateTime.getDayOfYear(), 7));
            case WEEK_OF_MONTH -> formatNumber(token, Math.ceilDiv(dateTime.getDayOfMonth(), 7));
            case ISO_WEEK -> formatNumber(token, dateTime.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR));
            case JULIAN_DAY -> formatNumber(token, dateTime.getLong(JulianFields.JULIAN_DAY));
            case DAY_OF_YEAR -> formatNumber(token, dateTime.getDayOfYear());
            case ISO_DAY_OF_YEAR ->
                formatNumber(
                        token,
                        (dateTime.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR) - 1) * 7L
                                + dateTime.getDayOfWeek().getValue());
            case DAY -> formatNumber(token, dateTime.getDayOfMonth());
            case DAY_NAME -> formatName(token, dateTime.getDayOfWeek().name(), NAME_WIDTH);
            case SHORT_DAY_NAME ->
                formatName(token, dateTime.getDayOfWeek().name().substring(0, 3), 0);
            case DAY_OF_WEEK -> formatNumber(token, dateTime.getDayOfWeek().getValue() % 7 + 1L);
            case ISO_DAY_OF_WEEK -> formatNumber(token, dateTime.getDayOfWeek().getValue());
            case HOUR -> formatNumber(token, dateTime.getHour());
            case CLOCK_HOUR -> formatNumber(token, dateTime.get(ChronoField.CLOCK_HOUR_OF_AMPM));
            case MERIDIEM -> formatName(token, dateTime.getHour() < 12 ? "AM" : "PM", 0);
            case DOTTED_MERIDIEM -> formatName(token, dateTime.getHour() < 12 ? "A.M." : "P.M.", 0);
            case MINUTE -> formatNumber(token, dateTime.getMinute());
            case SECOND -> formatNumber(token, dateTime.getSecond());
            case SECOND_OF_DAY -> formatNumber(token, dateTime.get(ChronoField.SECOND_OF_DAY));
            case MILLISECOND -> formatFraction(token, 3);
            case MICROSECOND -> formatFraction(token, 6);
            case FRACTION -> formatFraction(token, token.text().charAt(2) - '0');
            case OFFSET_HOURS -> (offsetMicros < 0 ? "-" : "+") + padNumber(offsetMinutes / 60, 2);
            case OFFSET_MINUTES -> padNumber(offsetMinutes % 60, 2);
            case OFFSET ->
                (offsetMicros < 0 ? "-" : "+")
                        + padNumber(offsetMinutes / 60, token.isUnpadded() ? 0 : 2)
                        + (offsetMicros % DateTimes.MICROS_PER_HOUR == 0 ? "" : ":" + padNumber(offsetMinutes % 60, 2));
            case ZONE_ABBREVIATION -> {
                if (zoneAbbreviation == null) {
                    throw DateTimePattern.createUnsupportedError(token.text());
                }
                yield formatName(token, zoneAbbreviation, 0);
            }
            case YEAR_WITH_COMMA, CENTURY -> throw DateTimePattern.createUnsupportedError(token.text());
        };
    }

    private String formatFraction(Token token, int digitCount) {
        return appendOrdinalSuffix(
                token, padNumber(dateTime.get(ChronoField.MICRO_OF_SECOND), 6).substring(0, digitCount));
    }

    private static String formatYear(Token token, int prolepticYear) {
        int year = prolepticYear > 0 ? prolepticYear : 1 - prolepticYear;
        int digitCount = token.text().length();
        return formatNumber(token, digitCount < 4 ? year % FixedPoint.getPowerOfTen(digitCount) : year);
    }

    private static String formatNumber(Token token, long value) {
        return appendOrdinalSuffix(
                token,
                padNumber(
                        value,
                        token.isUnpadded() ? 0 : requireNonNull(token.pattern()).getDigitCount()));
    }

    private static String padNumber(long value, int digitCount) {
        return Strings.padStart(Long.toString(value), digitCount, '0');
    }

    private static String appendOrdinalSuffix(Token token, String digits) {
        if (token.ordinalSuffix().isEmpty()) {
            return digits;
        }
        int value = Math.abs(Integer.parseInt(digits));
        String suffix = value % 10 > 3 || value / 10 % 10 == 1
                ? "TH"
                : List.of("TH", "ST", "ND", "RD").get(value % 10);
        return digits + (token.ordinalSuffix().equals("TH") ? suffix : Ascii.toLowerCase(suffix));
    }

    /** The name takes the letter case of the pattern. */
    private static String formatName(Token token, String upperCaseName, int width) {
        String name = upperCaseName;
        if (Ascii.isLowerCase(token.text().charAt(0))) {
            name = Ascii.toLowerCase(name);
        } else if (Ascii.isLowerCase(token.text().charAt(1))) {
            name = StringFunctions.capitalizeWords(name);
        }
        return Strings.padEnd(name, token.isUnpadded() ? 0 : width, ' ');
    }
}
