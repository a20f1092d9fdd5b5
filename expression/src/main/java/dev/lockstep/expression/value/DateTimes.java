package dev.lockstep.expression.value;

import com.google.common.math.LongMath;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Words;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;

/** Units, ranges and conversions of dates (days since 1970) and timestamps (microseconds since 1970), in UTC. */
public final class DateTimes {
    public static final long MICROS_PER_MILLI = 1_000;
    public static final long MICROS_PER_SECOND = 1_000_000;
    public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
    public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
    public static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;

    /** The length of a month wherever PostgreSQL converts between the fields of an interval. */
    public static final int DAYS_PER_MONTH = 30;

    public static final int MONTHS_PER_YEAR = 12;

    public static final long MIN_EPOCH_DAY = LocalDate.of(-4713, 11, 24).toEpochDay();
    public static final long MAX_EPOCH_DAY = LocalDate.of(5_874_897, 12, 31).toEpochDay();
    public static final long MIN_EPOCH_MICROS = MIN_EPOCH_DAY * MICROS_PER_DAY;
    public static final long MAX_EPOCH_MICROS = LocalDate.of(294_247, 1, 1).toEpochDay() * MICROS_PER_DAY - 1;

    private static final int MAX_OFFSET_HOURS = 15;

    private DateTimes() {}

    /** Returns {@code epochDay} if it is a valid date. */
    public static long checkDate(long epochDay) {
        if (epochDay < MIN_EPOCH_DAY || epochDay > MAX_EPOCH_DAY) {
            throw new LockstepException(ErrorCode.DATETIME_OUT_OF_RANGE, "date out of range");
        }
        return epochDay;
    }

    /** Returns {@code epochMicros} if it is a valid timestamp. */
    public static long checkTimestamp(long epochMicros) {
        if (epochMicros < MIN_EPOCH_MICROS || epochMicros > MAX_EPOCH_MICROS) {
            throw new LockstepException(ErrorCode.DATETIME_OUT_OF_RANGE, "timestamp out of range");
        }
        return epochMicros;
    }

    /** Returns the timestamp {@code offsetMicros} after the start of {@code epochDay}. */
    public static long toTimestamp(long epochDay, long offsetMicros) {
        return checkTimestamp(
                LongMath.saturatedAdd(LongMath.saturatedMultiply(epochDay, MICROS_PER_DAY), offsetMicros));
    }

    /** Returns a local time that may be outside the range of timestamps, as long as an offset can move it inside. */
    public static long toLocalTime(long epochDay, long offsetMicros) {
        if (epochDay < MIN_EPOCH_DAY - 1 || epochDay > MAX_EPOCH_MICROS / MICROS_PER_DAY + 1) {
            throw new LockstepException(ErrorCode.DATETIME_OUT_OF_RANGE, "timestamp out of range");
        }
        return epochDay * MICROS_PER_DAY + offsetMicros;
    }

    /** Returns the timestamp at the start of a date, which may be infinite. */
    public static long getStartOfDate(long date) {
        return Words.isInfinite(date) ? date : toTimestamp(date, 0);
    }

    /** Returns the date of a timestamp, which may be infinite. */
    public static long getDate(long timestamp) {
        return Words.isInfinite(timestamp) ? timestamp : getEpochDay(timestamp);
    }

    public static long getEpochDay(long epochMicros) {
        return Math.floorDiv(epochMicros, MICROS_PER_DAY);
    }

    public static long getMicrosOfDay(long epochMicros) {
        return Math.floorMod(epochMicros, MICROS_PER_DAY);
    }

    public static LocalDate toLocalDate(long epochMicros) {
        return LocalDate.ofEpochDay(getEpochDay(epochMicros));
    }

    public static LocalDateTime toLocalDateTime(long epochMicros) {
        return toLocalDate(epochMicros).atTime(LocalTime.ofNanoOfDay(getMicrosOfDay(epochMicros) * 1_000));
    }

    /** Returns the date with these fields, where year 0 is 1 BC. */
    public static long toEpochDay(int year, int month, int day) {
        try {
            return checkDate(LocalDate.of(year, month, day).toEpochDay());
        } catch (DateTimeException exception) {
            throw new LockstepException(
                    ErrorCode.DATETIME_OUT_OF_RANGE,
                    "date field value out of range: year=%d, month=%d, day=%d".formatted(year, month, day));
        }
    }

    /** Returns the time of day with these fields. Like PostgreSQL, it allows 24:00:00 and a leap second. */
    public static long toMicrosOfDay(int hour, int minute, long secondMicros) {
        long micros = hour * MICROS_PER_HOUR + minute * MICROS_PER_MINUTE + secondMicros;
        boolean isNegative = hour < 0 || minute < 0 || secondMicros < 0;
        if (isNegative
                || minute > 59
                || secondMicros >= MICROS_PER_MINUTE + MICROS_PER_SECOND
                || micros > MICROS_PER_DAY) {
            throw new LockstepException(
                    ErrorCode.DATETIME_OUT_OF_RANGE,
                    "time field value out of range: hour=%d, minute=%d, second=%d"
                            .formatted(hour, minute, secondMicros / MICROS_PER_SECOND));
        }
        return micros;
    }

    /** Returns the magnitude of a UTC offset that is written in a timestamp. */
    public static long toOffsetMicros(int hours, int minutes, int seconds) {
        if ((hours | minutes | seconds) < 0 || hours > MAX_OFFSET_HOURS || minutes > 59 || seconds > 59) {
            throw LockstepException.format(
                    ErrorCode.DATETIME_OUT_OF_RANGE,
                    "time zone displacement out of range: hours=%d, minutes=%d, seconds=%d",
                    hours,
                    minutes,
                    seconds);
        }
        return hours * MICROS_PER_HOUR + minutes * MICROS_PER_MINUTE + seconds * MICROS_PER_SECOND;
    }
}
