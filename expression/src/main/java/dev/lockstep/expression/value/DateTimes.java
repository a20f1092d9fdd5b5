package dev.lockstep.expression.value;

import com.google.common.math.LongMath;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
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

    public static long toTimestamp(LocalDateTime dateTime) {
        return toTimestamp(
                dateTime.toLocalDate().toEpochDay(), dateTime.toLocalTime().toNanoOfDay() / 1_000);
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
        if (isNegative || minute > 59 || secondMicros > MICROS_PER_MINUTE || micros > MICROS_PER_DAY) {
            throw new LockstepException(
                    ErrorCode.DATETIME_OUT_OF_RANGE,
                    "time field value out of range: hour=%d, minute=%d, second=%d"
                            .formatted(hour, minute, secondMicros / MICROS_PER_SECOND));
        }
        return micros;
    }
}
