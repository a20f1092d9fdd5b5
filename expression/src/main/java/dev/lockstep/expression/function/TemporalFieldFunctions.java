package dev.lockstep.expression.function;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Interval;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Words;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.value.DateTimes;
import dev.lockstep.expression.value.Decimals;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.expression.value.TemporalField;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.time.temporal.JulianFields;
import org.jspecify.annotations.Nullable;

/** Truncates dates, timestamps and intervals to a field, and extracts their fields. */
public final class TemporalFieldFunctions {
    private static final int SECOND_SCALE = 6;
    private static final long SECONDS_PER_DAY = 86_400;
    private static final long SECONDS_PER_JULIAN_YEAR = 31_557_600;

    private TemporalFieldFunctions() {}

    /** The specialization of {@code date_trunc} for a constant unit of fixed length. */
    public static long floorToMultiple(long timestamp, long unitMicros) {
        return Words.isInfinite(timestamp) ? timestamp : timestamp - Math.floorMod(timestamp, unitMicros);
    }

    @SqlFunction(
            value = ScalarFunction.ISFINITE,
            types = {"date -> boolean", "timestamp -> boolean", "timestamptz -> boolean"},
            fallible = false)
    public static boolean isFinite(long word) {
        return !Words.isInfinite(word);
    }

    @SqlFunction(value = ScalarFunction.ISFINITE, fallible = false)
    public static boolean isFiniteInterval(Interval interval) {
        return true;
    }

    @SqlFunction(
            value = ScalarFunction.DATE_TRUNC,
            types = {
                "text, timestamp -> timestamp",
                "text, timestamptz -> timestamptz",
                "text, timestamptz, text -> timestamptz"
            })
    public static long truncateTimestamp(String unitName, long timestamp, SqlTimeZone zone) {
        if (Words.isInfinite(timestamp)) {
            return timestamp;
        }
        TemporalField unit = TemporalField.getUnitByName(unitName);
        long local = zone.toLocal(timestamp);
        if (unit.compareTo(TemporalField.DAY) < 0) {
            return DateTimes.checkTimestamp(timestamp - Math.floorMod(local, unit.getFixedLengthMicros()));
        }
        return zone.toUtc(DateTimes.toLocalTime(
                truncateDate(unit, DateTimes.toLocalDate(local)).toEpochDay(), 0));
    }

    /** Returns the first day of the {@code unit} that contains {@code date}. */
    static LocalDate truncateDate(TemporalField unit, LocalDate date) {
        return switch (unit) {
            case DAY -> date;
            case WEEK -> date.with(DayOfWeek.MONDAY);
            case MONTH -> date.withDayOfMonth(1);
            case QUARTER -> date.with(IsoFields.DAY_OF_QUARTER, 1);
            case YEAR -> date.withDayOfYear(1);
            case DECADE -> LocalDate.ofYearDay((int) floorToMultiple(date.getYear(), 10), 1);
            case CENTURY -> LocalDate.ofYearDay((int) floorToMultiple(date.getYear() - 1L, 100) + 1, 1);
            case MILLENNIUM -> LocalDate.ofYearDay((int) floorToMultiple(date.getYear() - 1L, 1_000) + 1, 1);
            default -> throw unit.createUnsupportedError("timestamp");
        };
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
    public static @Nullable BigDecimal extractFromDate(String fieldName, long date) {
        TemporalField field = TemporalField.getByName(fieldName);
        long finiteDate = Words.isInfinite(date) ? 0 : date;
        long value = field == TemporalField.EPOCH
                ? finiteDate * SECONDS_PER_DAY
                : getDateField(field, LocalDate.ofEpochDay(finiteDate));
        return Words.isInfinite(date) ? extractFromInfinity(field) : BigDecimal.valueOf(value);
    }

    @SqlFunction(value = ScalarFunction.EXTRACT, types = "text, timestamp -> numeric")
    public static @Nullable BigDecimal extractFromTimestamp(String fieldName, long timestamp) {
        TemporalField field = TemporalField.getByName(fieldName);
        return Words.isInfinite(timestamp) ? extractFromInfinity(field) : getLocalField(field, timestamp);
    }

    @SqlFunction(value = ScalarFunction.EXTRACT, types = "text, timestamptz -> numeric")
    public static @Nullable BigDecimal extractInZone(String fieldName, long timestamp, SqlTimeZone zone) {
        TemporalField field = TemporalField.getByName(fieldName);
        return Words.isInfinite(timestamp) ? extractFromInfinity(field) : getZonedField(field, timestamp, zone);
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

    @SqlFunction(value = ScalarFunction.DATE_PART, types = "text, date -> double")
    public static long getDatePart(String fieldName, long date) {
        return getTimestampPart(fieldName, DateTimes.getStartOfDate(date));
    }

    @SqlFunction(value = ScalarFunction.DATE_PART, types = "text, timestamp -> double")
    public static long getTimestampPart(String fieldName, long timestamp) {
        TemporalField field = TemporalField.getByName(fieldName);
        return Words.isInfinite(timestamp)
                ? getPartOfInfinity(field, timestamp)
                : convertToDouble(field, getLocalField(field, timestamp));
    }

    @SqlFunction(value = ScalarFunction.DATE_PART, types = "text, timestamptz -> double")
    public static long getPartInZone(String fieldName, long timestamp, SqlTimeZone zone) {
        TemporalField field = TemporalField.getByName(fieldName);
        return Words.isInfinite(timestamp)
                ? getPartOfInfinity(field, timestamp)
                : convertToDouble(field, getZonedField(field, timestamp, zone));
    }

    @SqlFunction(value = ScalarFunction.DATE_PART, types = "text, interval -> double")
    public static long getIntervalPart(String fieldName, Interval interval) {
        TemporalField field = TemporalField.getByName(fieldName);
        if (field != TemporalField.EPOCH) {
            return convertToDouble(field, extractFromInterval(fieldName, interval));
        }
        int years = interval.months() / DateTimes.MONTHS_PER_YEAR;
        return Words.fromDouble(interval.microseconds() / 1e6
                + (double) SECONDS_PER_JULIAN_YEAR * years
                + (double) DateTimes.DAYS_PER_MONTH * SECONDS_PER_DAY * (interval.months() % DateTimes.MONTHS_PER_YEAR)
                + (double) SECONDS_PER_DAY * interval.days());
    }

    /** Returns the word of a field as a double, with the intermediate roundings of PostgreSQL's {@code date_part}. */
    private static long convertToDouble(TemporalField field, BigDecimal value) {
        long micros = value.unscaledValue().longValue();
        long wholeSeconds = micros / DateTimes.MICROS_PER_SECOND;
        long fractionMicros = micros % DateTimes.MICROS_PER_SECOND;
        return Words.fromDouble(
                switch (field) {
                    case SECOND -> wholeSeconds + fractionMicros / 1e6;
                    case MILLISECOND -> wholeSeconds * 1e3 + fractionMicros / 1e3;
                    case EPOCH -> micros / 1e6;
                    default -> value.doubleValue();
                });
    }

    private static @Nullable BigDecimal extractFromInfinity(TemporalField field) {
        if (field.isMonotonic()) {
            throw LockstepException.format(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "field=%s of an infinite date or timestamp is an infinite numeric, which is not supported; use date_part",
                    field);
        }
        return null;
    }

    private static long getPartOfInfinity(TemporalField field, long timestamp) {
        return field.isMonotonic() ? Words.fromDouble(timestamp * Double.POSITIVE_INFINITY) : Words.NULL;
    }

    private static BigDecimal getZonedField(TemporalField field, long timestamp, SqlTimeZone zone) {
        long offsetMicros = zone.getOffsetMicros(timestamp);
        return switch (field) {
            case EPOCH -> getLocalField(field, timestamp);
            case TIMEZONE -> BigDecimal.valueOf(offsetMicros / DateTimes.MICROS_PER_SECOND);
            case TIMEZONE_HOUR -> getTimeField(TemporalField.HOUR, offsetMicros);
            case TIMEZONE_MINUTE -> getTimeField(TemporalField.MINUTE, offsetMicros);
            default -> getLocalField(field, timestamp + offsetMicros);
        };
    }

    private static BigDecimal getLocalField(TemporalField field, long timestamp) {
        long microsOfDay = DateTimes.getMicrosOfDay(timestamp);
        return switch (field) {
            case EPOCH -> BigDecimal.valueOf(timestamp, SECOND_SCALE);
            case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR -> getTimeField(field, microsOfDay);
            case JULIAN ->
                Decimals.divide(BigDecimal.valueOf(microsOfDay), BigDecimal.valueOf(DateTimes.MICROS_PER_DAY))
                        .add(BigDecimal.valueOf(getDateField(field, DateTimes.toLocalDate(timestamp))));
            default -> BigDecimal.valueOf(getDateField(field, DateTimes.toLocalDate(timestamp)));
        };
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
            case JULIAN -> date.getLong(JulianFields.JULIAN_DAY);
            case ISOYEAR -> skipZero(date.get(IsoFields.WEEK_BASED_YEAR));
            default -> throw field.createUnsupportedError("date");
        };
    }

    /** There is no year, century or millennium 0: the one before 1 is -1. */
    private static int skipZero(int ordinal) {
        return ordinal > 0 ? ordinal : ordinal - 1;
    }
}
