package dev.lockstep.expression.released;

import com.google.common.math.LongMath;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Interval;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.function.SqlFunction;
import dev.lockstep.expression.function.TemporalArithmetic;
import dev.lockstep.expression.function.TemporalConstructors;
import dev.lockstep.expression.value.DateTimes;
import dev.lockstep.expression.value.Decimals;
import dev.lockstep.expression.value.Intervals;
import java.time.LocalDateTime;

/** The date, timestamp and interval functions of release 0.1.0 that differ from today's in rounding, at overflows or in zone names. */
public final class ReleasedDateTimes {
    private static final int SECONDS_PER_DAY = 86_400;

    private ReleasedDateTimes() {}

    @SqlFunction(
            value = ScalarFunction.MAKE_TIMESTAMP,
            types = "integer, integer, integer, integer, integer, double -> timestamp")
    public static long makeTimestamp(int year, int month, int day, int hour, int minute, double seconds) {
        return DateTimes.toTimestamp(
                TemporalConstructors.makeDate(year, month, day),
                toMicrosOfDay(hour, minute, convertEpochSeconds(seconds)));
    }

    @SqlFunction(value = ScalarFunction.TO_TIMESTAMP, types = "double -> timestamptz")
    public static long convertEpochSeconds(double seconds) {
        long micros = Double.isNaN(seconds) ? Long.MAX_VALUE : (long) Math.rint(seconds * DateTimes.MICROS_PER_SECOND);
        return DateTimes.checkTimestamp(micros);
    }

    @SqlFunction(value = ScalarFunction.TIMEZONE, types = "text, timestamptz -> timestamp")
    public static long convertToLocal(String zoneName, long timestamp) {
        return ReleasedTimeZones.toLocal(timestamp, ReleasedTimeZones.getZone(zoneName));
    }

    @SqlFunction(value = ScalarFunction.TIMEZONE, types = "text, timestamp -> timestamptz")
    public static long convertFromLocal(String zoneName, long timestamp) {
        return ReleasedTimeZones.toUtc(timestamp, ReleasedTimeZones.getZone(zoneName));
    }

    @SqlFunction(
            value = ScalarFunction.ADD,
            types = {"timestamp, interval -> timestamp", "timestamptz, interval -> timestamptz"})
    public static long addToTimestamp(long timestamp, Interval interval) {
        return shiftTimestamp(timestamp, interval, 1);
    }

    @SqlFunction(
            value = ScalarFunction.ADD,
            types = {"interval, timestamp -> timestamp", "interval, timestamptz -> timestamptz"})
    public static long addTimestamp(Interval interval, long timestamp) {
        return shiftTimestamp(timestamp, interval, 1);
    }

    @SqlFunction(
            value = ScalarFunction.SUBTRACT,
            types = {"timestamp, interval -> timestamp", "timestamptz, interval -> timestamptz"})
    public static long subtractFromTimestamp(long timestamp, Interval interval) {
        return shiftTimestamp(timestamp, interval, -1);
    }

    @SqlFunction(value = ScalarFunction.ADD, types = "date, interval -> timestamp")
    public static long addToDate(long date, Interval interval) {
        return shiftTimestamp(DateTimes.toTimestamp(date, 0), interval, 1);
    }

    @SqlFunction(value = ScalarFunction.ADD, types = "interval, date -> timestamp")
    public static long addDate(Interval interval, long date) {
        return addToDate(date, interval);
    }

    @SqlFunction(value = ScalarFunction.SUBTRACT, types = "date, interval -> timestamp")
    public static long subtractFromDate(long date, Interval interval) {
        return shiftTimestamp(DateTimes.toTimestamp(date, 0), interval, -1);
    }

    @SqlFunction(ScalarFunction.SUBTRACT)
    public static Interval subtractIntervals(Interval left, Interval right) {
        return TemporalArithmetic.addIntervals(left, TemporalArithmetic.negateInterval(right));
    }

    @SqlFunction(ScalarFunction.MULTIPLY)
    public static Interval multiplyInterval(Interval interval, double factor) {
        return carryFractions(
                interval.months() * factor, interval.days() * factor, (double) interval.microseconds() * factor);
    }

    @SqlFunction(ScalarFunction.MULTIPLY)
    public static Interval multiplyByInterval(double factor, Interval interval) {
        return multiplyInterval(interval, factor);
    }

    @SqlFunction(ScalarFunction.DIVIDE)
    public static Interval divideInterval(Interval interval, double divisor) {
        if (divisor == 0) {
            throw Decimals.createDivisionByZeroError();
        }
        return carryFractions(
                interval.months() / divisor, interval.days() / divisor, (double) interval.microseconds() / divisor);
    }

    @SqlFunction(
            value = ScalarFunction.DATE_BIN,
            types = {"interval, timestamp, timestamp -> timestamp", "interval, timestamptz, timestamptz -> timestamptz"
            })
    public static long binTimestamp(Interval stride, long timestamp, long origin) {
        if (stride.months() != 0) {
            throw new LockstepException(
                    ErrorCode.FEATURE_NOT_SUPPORTED, "timestamps cannot be binned into intervals containing months");
        }
        long strideMicros =
                addMicros(LongMath.saturatedMultiply(stride.days(), DateTimes.MICROS_PER_DAY), stride.microseconds());
        if (strideMicros <= 0) {
            throw new LockstepException(ErrorCode.DATETIME_OUT_OF_RANGE, "stride must be greater than zero");
        }
        return DateTimes.checkTimestamp(
                LongMath.saturatedSubtract(timestamp, Math.floorMod(addMicros(timestamp, -origin), strideMicros)));
    }

    static long toTimestamp(LocalDateTime dateTime) {
        return DateTimes.toTimestamp(
                dateTime.toLocalDate().toEpochDay(), dateTime.toLocalTime().toNanoOfDay() / 1_000);
    }

    /** A leap second has no fraction. */
    static long toMicrosOfDay(int hour, int minute, long secondMicros) {
        if (secondMicros > DateTimes.MICROS_PER_MINUTE) {
            throw LockstepException.format(
                    ErrorCode.DATETIME_OUT_OF_RANGE, "secondMicros=%d is out of range", secondMicros);
        }
        return DateTimes.toMicrosOfDay(hour, minute, secondMicros);
    }

    /** The microseconds of the days saturate, so over 292,000 years of days give a wrong value instead of an error. */
    private static long shiftTimestamp(long timestamp, Interval interval, int sign) {
        long result = timestamp;
        if (interval.months() != 0) {
            result = toTimestamp(DateTimes.toLocalDateTime(result).plusMonths((long) sign * interval.months()));
        }
        if (interval.days() != 0) {
            result = DateTimes.toTimestamp((long) sign * interval.days(), result);
        }
        return DateTimes.checkTimestamp(
                sign > 0
                        ? LongMath.saturatedAdd(result, interval.microseconds())
                        : LongMath.saturatedSubtract(result, interval.microseconds()));
    }

    /** Moves the fractions of months and days into the smaller fields, with PostgreSQL's intermediate rounding. */
    private static Interval carryFractions(double months, double days, double micros) {
        double carriedDays = roundToMillionths(months % 1 * DateTimes.DAYS_PER_MONTH);
        double carriedSeconds = roundToMillionths((days % 1 + carriedDays - (long) carriedDays) * SECONDS_PER_DAY);
        long wholeDays = (long) (carriedSeconds / SECONDS_PER_DAY);
        double totalMicros = Math.rint(micros + (carriedSeconds % SECONDS_PER_DAY) * DateTimes.MICROS_PER_SECOND);
        if (!(Math.abs(totalMicros) < 0x1p63 && Math.abs(days) < 0x1p31)) {
            throw Intervals.createOverflowError();
        }
        return Intervals.create((long) months, (long) days + (long) carriedDays + wholeDays, (long) totalMicros);
    }

    private static double roundToMillionths(double value) {
        return Math.rint(value * 1e6) / 1e6;
    }

    private static long addMicros(long left, long right) {
        try {
            return Math.addExact(left, right);
        } catch (ArithmeticException exception) {
            throw Intervals.createOverflowError();
        }
    }
}
