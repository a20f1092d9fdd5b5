package dev.lockstep.expression.function;

import dev.lockstep.core.Interval;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.value.DateTimes;
import dev.lockstep.expression.value.TemporalField;
import dev.lockstep.expression.value.TimeZones;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.IsoFields;

/** Truncates dates, timestamps and intervals to a field, and extracts their fields. */
public final class TemporalFieldFunctions {
    private static final int SECOND_SCALE = 6;
    private static final long SECONDS_PER_DAY = 86_400;
    private static final long SECONDS_PER_JULIAN_YEAR = 31_557_600;

    private TemporalFieldFunctions() {}

    /** The specialization of {@code date_trunc} for a constant unit of fixed length. */
    public static long floorToMultiple(long timestamp, long unitMicros) {
        return timestamp - Math.floorMod(timestamp, unitMicros);
    }

    @SqlFunction(
            value = ScalarFunction.DATE_TRUNC,
            types = {"text, timestamp -> timestamp", "text, timestamptz -> timestamptz"})
    public static long truncateTimestamp(String unitName, long timestamp) {
        TemporalField unit = TemporalField.getUnitByName(unitName);
        if (unit.getFixedLengthMicros() > 0) {
            return floorToMultiple(timestamp, unit.getFixedLengthMicros());
        }
        LocalDate date = DateTimes.toLocalDate(timestamp);
        LocalDate start = switch (unit) {
            case WEEK -> date.with(DayOfWeek.MONDAY);
            case MONTH -> date.withDayOfMonth(1);
            case QUARTER -> date.with(IsoFields.DAY_OF_QUARTER, 1);
            case YEAR -> date.withDayOfYear(1);
            case DECADE -> LocalDate.ofYearDay((int) floorToMultiple(date.getYear(), 10), 1);
            case CENTURY -> LocalDate.ofYearDay((int) floorToMultiple(date.getYear() - 1L, 100) + 1, 1);
            case MILLENNIUM -> LocalDate.ofYearDay((int) floorToMultiple(date.getYear() - 1L, 1_000) + 1, 1);
            default -> throw unit.createUnsupportedError("timestamp");
        };
        return DateTimes.toTimestamp(start.toEpochDay(), 0);
    }

    @SqlFunction(value = ScalarFunction.DATE_TRUNC, types = "text, timestamptz, text -> timestamptz")
    public static long truncateInZone(String unitName, long timestamp, String zoneName) {
        ZoneId zone = TimeZones.getZone(zoneName);
        long local = TimeZones.toLocal(timestamp, zone);
        long truncated = truncateTimestamp(unitName, local);
        long unitMicros = TemporalField.getUnitByName(unitName).getFixedLengthMicros();
        boolean keepsOffset = unitMicros > 0 && unitMicros < DateTimes.MICROS_PER_DAY;
        return keepsOffset ? timestamp - (local - truncated) : TimeZones.toUtc(truncated, zone);
    }

    @SqlFunction(ScalarFunction.DATE_TRUNC)
    public static Interval truncateInterval(String unitName, Interval interval) {
        TemporalField unit = TemporalField.getUnitByName(unitName);
        if (unit.getLengthMonths() > 0) {
            return new Interval(interval.months() - interval.months() % unit.getLengthMonths(), 0, 0);
        }
        if (unit.getFixedLengthMicros() == 0) {
            throw unit.createUnsupportedError("interval");
        }
        long micros = interval.microseconds() - interval.microseconds() % unit.getFixedLengthMicros();
        return new Interval(interval.months(), interval.days(), unit == TemporalField.DAY ? 0 : micros);
    }

    @SqlFunction(value = ScalarFunction.EXTRACT, types = "text, date -> numeric")
    public static BigDecimal extractFromDate(String fieldName, long date) {
        TemporalField field = TemporalField.getByName(fieldName);
        return BigDecimal.valueOf(
                field == TemporalField.EPOCH
                        ? date * SECONDS_PER_DAY
                        : getDateField(field, LocalDate.ofEpochDay(date)));
    }

    @SqlFunction(
            value = ScalarFunction.EXTRACT,
            types = {"text, timestamp -> numeric", "text, timestamptz -> numeric"})
    public static BigDecimal extractFromTimestamp(String fieldName, long timestamp) {
        TemporalField field = TemporalField.getByName(fieldName);
        return switch (field) {
            case EPOCH -> BigDecimal.valueOf(timestamp, SECOND_SCALE);
            case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR ->
                getTimeField(field, DateTimes.getMicrosOfDay(timestamp));
            default -> BigDecimal.valueOf(getDateField(field, DateTimes.toLocalDate(timestamp)));
        };
    }

    @SqlFunction(ScalarFunction.EXTRACT)
    public static BigDecimal extractFromInterval(String fieldName, Interval interval) {
        TemporalField field = TemporalField.getByName(fieldName);
        int monthOfYear = interval.months() % DateTimes.MONTHS_PER_YEAR;
        return switch (field) {
            case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR -> getTimeField(field, interval.microseconds());
            case DAY -> BigDecimal.valueOf(interval.days());
            case MONTH -> BigDecimal.valueOf(monthOfYear);
            case QUARTER -> BigDecimal.valueOf(monthOfYear / 3 + 1L);
            case YEAR, DECADE, CENTURY, MILLENNIUM -> BigDecimal.valueOf(interval.months() / field.getLengthMonths());
            case EPOCH -> {
                long seconds = interval.months() / DateTimes.MONTHS_PER_YEAR * SECONDS_PER_JULIAN_YEAR
                        + ((long) monthOfYear * DateTimes.DAYS_PER_MONTH + interval.days()) * SECONDS_PER_DAY;
                yield BigDecimal.valueOf(interval.microseconds(), SECOND_SCALE).add(BigDecimal.valueOf(seconds));
            }
            default -> throw field.createUnsupportedError("interval");
        };
    }

    @SqlFunction(
            value = ScalarFunction.DATE_PART,
            types = {"text, timestamp -> double", "text, timestamptz -> double"})
    public static double getTimestampPart(String fieldName, long timestamp) {
        return extractFromTimestamp(fieldName, timestamp).doubleValue();
    }

    @SqlFunction(ScalarFunction.DATE_PART)
    public static double getIntervalPart(String fieldName, Interval interval) {
        return extractFromInterval(fieldName, interval).doubleValue();
    }

    private static BigDecimal getTimeField(TemporalField field, long micros) {
        long secondMicros = micros % DateTimes.MICROS_PER_MINUTE;
        return switch (field) {
            case HOUR -> BigDecimal.valueOf(micros / DateTimes.MICROS_PER_HOUR);
            case MINUTE -> BigDecimal.valueOf(micros / DateTimes.MICROS_PER_MINUTE % 60);
            case SECOND -> BigDecimal.valueOf(secondMicros, SECOND_SCALE);
            case MILLISECOND -> BigDecimal.valueOf(secondMicros, 3);
            default -> BigDecimal.valueOf(secondMicros);
        };
    }

    private static long getDateField(TemporalField field, LocalDate date) {
        return switch (field) {
            case DAY -> date.getDayOfMonth();
            case WEEK -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
            case MONTH -> date.getMonthValue();
            case QUARTER -> date.get(IsoFields.QUARTER_OF_YEAR);
            case YEAR -> skipZero(date.getYear());
            case DECADE -> Math.floorDiv(date.getYear(), 10);
            case CENTURY -> skipZero(Math.ceilDiv(date.getYear(), 100));
            case MILLENNIUM -> skipZero(Math.ceilDiv(date.getYear(), 1_000));
            case DOW -> date.getDayOfWeek().getValue() % 7;
            case ISODOW -> date.getDayOfWeek().getValue();
            case DOY -> date.getDayOfYear();
            case ISOYEAR -> skipZero(date.get(IsoFields.WEEK_BASED_YEAR));
            default -> throw field.createUnsupportedError("date");
        };
    }

    /** There is no year, century or millennium 0: the one before 1 is -1. */
    private static int skipZero(int ordinal) {
        return ordinal > 0 ? ordinal : ordinal - 1;
    }
}
