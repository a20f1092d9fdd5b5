package dev.lockstep.expression.function;

import com.google.common.math.LongMath;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Interval;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.value.DateTimes;
import dev.lockstep.expression.value.SqlTimeZone;

/** Builds dates and timestamps from numbers, and moves timestamps between time zones. */
public final class TemporalConstructors {
    /** PostgreSQL counts from this instant, which decides how a double rounds to microseconds. */
    private static final long EPOCH_SECONDS_OF_2000 = 946_684_800;

    private TemporalConstructors() {}

    /** A negative year is BC. */
    @SqlFunction(value = ScalarFunction.MAKE_DATE, types = "integer, integer, integer -> date")
    public static long makeDate(int year, int month, int day) {
        if (year == 0) {
            throw new LockstepException(ErrorCode.DATETIME_OUT_OF_RANGE, "year 0 does not exist");
        }
        return DateTimes.toEpochDay(year < 0 ? year + 1 : year, month, day);
    }

    @SqlFunction(
            value = ScalarFunction.MAKE_TIMESTAMP,
            types = "integer, integer, integer, integer, integer, double -> timestamp")
    public static long makeTimestamp(int year, int month, int day, int hour, int minute, double seconds) {
        return makeTimestampInZone(year, month, day, hour, minute, seconds, SqlTimeZone.UTC);
    }

    @SqlFunction(
            value = ScalarFunction.MAKE_TIMESTAMPTZ,
            types = {"integer, integer, integer, integer, integer, double -> timestamptz"})
    public static long makeTimestampInZone(
            int year, int month, int day, int hour, int minute, double seconds, SqlTimeZone zone) {
        long secondMicros = (long) Math.rint(seconds * DateTimes.MICROS_PER_SECOND);
        if (Double.isNaN(seconds) || secondMicros > DateTimes.MICROS_PER_MINUTE) {
            throw LockstepException.format(ErrorCode.DATETIME_OUT_OF_RANGE, "seconds=%s is out of range", seconds);
        }
        return zone.toUtc(
                DateTimes.toLocalTime(makeDate(year, month, day), DateTimes.toMicrosOfDay(hour, minute, secondMicros)));
    }

    @SqlFunction(value = ScalarFunction.TO_TIMESTAMP, types = "double -> timestamptz")
    public static long convertEpochSeconds(double seconds) {
        if (Double.isInfinite(seconds)) {
            return seconds > 0 ? Words.INFINITY : Words.NEGATIVE_INFINITY;
        }
        long micros = Double.isNaN(seconds)
                ? Long.MAX_VALUE
                : (long) Math.rint((seconds - EPOCH_SECONDS_OF_2000) * DateTimes.MICROS_PER_SECOND);
        return DateTimes.checkTimestamp(
                LongMath.saturatedAdd(micros, EPOCH_SECONDS_OF_2000 * DateTimes.MICROS_PER_SECOND));
    }

    @SqlFunction(value = ScalarFunction.TIMEZONE, types = "text, timestamptz -> timestamp")
    public static long convertToLocal(long zoneName, long timestamp, ValuePool pool) {
        return Words.isInfinite(timestamp)
                ? timestamp
                : DateTimes.checkTimestamp(SqlTimeZone.fromWord(zoneName, pool).toLocal(timestamp));
    }

    @SqlFunction(value = ScalarFunction.TIMEZONE, types = "text, timestamp -> timestamptz")
    public static long convertFromLocal(long zoneName, long timestamp, ValuePool pool) {
        return Words.isInfinite(timestamp)
                ? timestamp
                : SqlTimeZone.fromWord(zoneName, pool).toUtc(timestamp);
    }

    @SqlFunction(value = ScalarFunction.TIMEZONE, types = "interval, timestamptz -> timestamp")
    public static long addOffset(Interval offset, long timestamp) {
        return applyOffset(offset, timestamp, 1);
    }

    @SqlFunction(value = ScalarFunction.TIMEZONE, types = "interval, timestamp -> timestamptz")
    public static long subtractOffset(Interval offset, long timestamp) {
        return applyOffset(offset, timestamp, -1);
    }

    private static long applyOffset(Interval offset, long timestamp, int sign) {
        if (Words.isInfinite(timestamp)) {
            return timestamp;
        } else if (offset.months() != 0 || offset.days() != 0) {
            throw LockstepException.format(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "an interval time zone must not include months=%d or days=%d",
                    offset.months(),
                    offset.days());
        }
        long wholeSeconds = offset.microseconds() / DateTimes.MICROS_PER_SECOND;
        return DateTimes.checkTimestamp(
                LongMath.saturatedAdd(timestamp, sign * wholeSeconds * DateTimes.MICROS_PER_SECOND));
    }
}
