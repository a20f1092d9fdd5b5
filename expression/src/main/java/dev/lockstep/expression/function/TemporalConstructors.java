package dev.lockstep.expression.function;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.value.DateTimes;
import dev.lockstep.expression.value.TimeZones;

/** Builds dates and timestamps from numbers, and moves timestamps between time zones. */
public final class TemporalConstructors {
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
        return DateTimes.toTimestamp(
                makeDate(year, month, day), DateTimes.toMicrosOfDay(hour, minute, convertEpochSeconds(seconds)));
    }

    @SqlFunction(value = ScalarFunction.TO_TIMESTAMP, types = "double -> timestamptz")
    public static long convertEpochSeconds(double seconds) {
        long micros = Double.isNaN(seconds) ? Long.MAX_VALUE : (long) Math.rint(seconds * DateTimes.MICROS_PER_SECOND);
        return DateTimes.checkTimestamp(micros);
    }

    @SqlFunction(value = ScalarFunction.TIMEZONE, types = "text, timestamptz -> timestamp")
    public static long convertToLocal(String zoneName, long timestamp) {
        return TimeZones.toLocal(timestamp, TimeZones.getZone(zoneName));
    }

    @SqlFunction(value = ScalarFunction.TIMEZONE, types = "text, timestamp -> timestamptz")
    public static long convertFromLocal(String zoneName, long timestamp) {
        return TimeZones.toUtc(timestamp, TimeZones.getZone(zoneName));
    }
}
