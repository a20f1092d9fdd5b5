package dev.lockstep.expression.function;

import com.google.common.math.LongMath;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Interval;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Words;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.value.DateTimes;
import dev.lockstep.expression.value.Decimals;
import dev.lockstep.expression.value.Intervals;
import dev.lockstep.expression.value.SqlTimeZone;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;

/** Arithmetic on dates, timestamps and intervals. A timestamp without a zone behaves as one in UTC. */
public final class TemporalArithmetic {
    private static final int SECONDS_PER_DAY = 86_400;

    private TemporalArithmetic() {}

    @SqlFunction(
            value = ScalarFunction.ADD,
            types = {"date, integer -> date", "integer, date -> date"})
    public static long addDays(long left, long right) {
        long sum = left + right;
        if (sum >= DateTimes.MIN_EPOCH_DAY && sum <= DateTimes.MAX_EPOCH_DAY) {
            return sum;
        }
        long date = Words.isInfinite(left) ? left : right;
        return Words.isInfinite(date) ? date : DateTimes.checkDate(sum);
    }

    @SqlFunction(value = ScalarFunction.SUBTRACT, types = "date, integer -> date")
    public static long subtractDays(long date, long dayCount) {
        return addDays(date, -dayCount);
    }

    @SqlFunction(value = ScalarFunction.SUBTRACT, types = "date, date -> integer")
    public static long subtractDates(long left, long right) {
        return requireFinite(left) - requireFinite(right);
    }

    @SqlFunction(
            value = ScalarFunction.ADD,
            types = {"timestamp, interval -> timestamp", "timestamptz, interval -> timestamptz"})
    public static long addToTimestamp(long timestamp, Interval interval, SqlTimeZone zone) {
        return shiftTimestamp(timestamp, interval, 1, zone);
    }

    @SqlFunction(
            value = ScalarFunction.ADD,
            types = {"interval, timestamp -> timestamp", "interval, timestamptz -> timestamptz"})
    public static long addTimestamp(Interval interval, long timestamp, SqlTimeZone zone) {
        return shiftTimestamp(timestamp, interval, 1, zone);
    }

    @SqlFunction(
            value = ScalarFunction.SUBTRACT,
            types = {"timestamp, interval -> timestamp", "timestamptz, interval -> timestamptz"})
    public static long subtractFromTimestamp(long timestamp, Interval interval, SqlTimeZone zone) {
        return shiftTimestamp(timestamp, interval, -1, zone);
    }

    @SqlFunction(value = ScalarFunction.ADD, types = "date, interval -> timestamp")
    public static long addToDate(long date, Interval interval) {
        return shiftTimestamp(DateTimes.getStartOfDate(date), interval, 1, SqlTimeZone.UTC);
    }

    @SqlFunction(value = ScalarFunction.ADD, types = "interval, date -> timestamp")
    public static long addDate(Interval interval, long date) {
        return addToDate(date, interval);
    }

    @SqlFunction(value = ScalarFunction.SUBTRACT, types = "date, interval -> timestamp")
    public static long subtractFromDate(long date, Interval interval) {
        return shiftTimestamp(DateTimes.getStartOfDate(date), interval, -1, SqlTimeZone.UTC);
    }

    @SqlFunction(
            value = ScalarFunction.SUBTRACT,
            types = {"timestamp, timestamp -> interval", "timestamptz, timestamptz -> interval"})
    public static Interval subtractTimestamps(long left, long right) {
        return justifyHours(new Interval(0, 0, addMicros(requireFinite(left), -requireFinite(right))));
    }

    @SqlFunction(ScalarFunction.ADD)
    public static Interval addIntervals(Interval left, Interval right) {
        return Intervals.create(
                (long) left.months() + right.months(),
                (long) left.days() + right.days(),
                addMicros(left.microseconds(), right.microseconds()));
    }

    @SqlFunction(ScalarFunction.SUBTRACT)
    public static Interval subtractIntervals(Interval left, Interval right) {
        try {
            return Intervals.create(
                    (long) left.months() - right.months(),
                    (long) left.days() - right.days(),
                    Math.subtractExact(left.microseconds(), right.microseconds()));
        } catch (ArithmeticException exception) {
            throw Intervals.createOverflowError();
        }
    }

    @SqlFunction(ScalarFunction.NEGATE)
    public static Interval negateInterval(Interval interval) {
        if (interval.microseconds() == Long.MIN_VALUE) {
            throw Intervals.createOverflowError();
        }
        return Intervals.create(-(long) interval.months(), -(long) interval.days(), -interval.microseconds());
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

    @SqlFunction(ScalarFunction.JUSTIFY_HOURS)
    public static Interval justifyHours(Interval interval) {
        long days = interval.days() + interval.microseconds() / DateTimes.MICROS_PER_DAY;
        long micros = interval.microseconds() % DateTimes.MICROS_PER_DAY;
        int borrow = getBorrow(days, micros);
        return Intervals.create(interval.months(), days - borrow, micros + borrow * DateTimes.MICROS_PER_DAY);
    }

    @SqlFunction(ScalarFunction.JUSTIFY_DAYS)
    public static Interval justifyDays(Interval interval) {
        long months = (long) interval.months() + interval.days() / DateTimes.DAYS_PER_MONTH;
        long days = interval.days() % DateTimes.DAYS_PER_MONTH;
        long borrow = getBorrow(months, days);
        return Intervals.create(months - borrow, days + borrow * DateTimes.DAYS_PER_MONTH, interval.microseconds());
    }

    @SqlFunction(ScalarFunction.JUSTIFY_INTERVAL)
    public static Interval justifyInterval(Interval interval) {
        return justifyDays(justifyHours(Intervals.normalize(interval)));
    }

    /** Subtracts field by field, borrowing days from the month of the earlier timestamp. */
    @SqlFunction(
            value = ScalarFunction.AGE,
            types = {"timestamp, timestamp -> interval", "timestamptz, timestamptz -> interval"})
    public static Interval computeAge(long end, long start, SqlTimeZone zone) {
        if (Words.isInfinite(start) || Words.isInfinite(end)) {
            throw new LockstepException(
                    ErrorCode.FEATURE_NOT_SUPPORTED, "age of an infinite timestamp is not supported");
        }
        long earlierTime = zone.toLocal(Math.min(start, end));
        long laterTime = zone.toLocal(Math.max(start, end));
        LocalDate earlier = DateTimes.toLocalDate(earlierTime);
        LocalDate later = DateTimes.toLocalDate(laterTime);
        long micros = DateTimes.getMicrosOfDay(laterTime) - DateTimes.getMicrosOfDay(earlierTime);
        long days = later.getDayOfMonth() - earlier.getDayOfMonth() + DateTimes.getEpochDay(micros);
        long months = ChronoUnit.MONTHS.between(earlier.withDayOfMonth(1), later.withDayOfMonth(1));
        if (days < 0) {
            days += earlier.lengthOfMonth();
            months--;
        }
        Interval age = Intervals.create(months, days, DateTimes.getMicrosOfDay(micros));
        return end < start ? negateInterval(age) : age;
    }

    @SqlFunction(
            value = ScalarFunction.DATE_BIN,
            types = {"interval, timestamp, timestamp -> timestamp", "interval, timestamptz, timestamptz -> timestamptz"
            })
    public static long binTimestamp(Interval stride, long timestamp, long origin) {
        if (Words.isInfinite(timestamp)) {
            return timestamp;
        }
        requireFinite(origin);
        if (stride.months() != 0) {
            throw new LockstepException(
                    ErrorCode.FEATURE_NOT_SUPPORTED, "timestamps cannot be binned into intervals containing months");
        }
        if (Math.abs((long) stride.days()) > Long.MAX_VALUE / DateTimes.MICROS_PER_DAY) {
            throw Intervals.createOverflowError();
        }
        long strideMicros = addMicros(stride.days() * DateTimes.MICROS_PER_DAY, stride.microseconds());
        if (strideMicros <= 0) {
            throw new LockstepException(ErrorCode.DATETIME_OUT_OF_RANGE, "stride must be greater than zero");
        }
        return DateTimes.checkTimestamp(
                LongMath.saturatedSubtract(timestamp, Math.floorMod(addMicros(timestamp, -origin), strideMicros)));
    }

    /** Returns the word of a date or timestamp that is an operand of a subtraction. */
    static long requireFinite(long word) {
        if (Words.isInfinite(word)) {
            throw new LockstepException(
                    ErrorCode.DATETIME_OUT_OF_RANGE, "cannot subtract infinite dates or timestamps");
        }
        return word;
    }

    /** Adds months and then days to the local time, and the microseconds to the instant. */
    private static long shiftTimestamp(long timestamp, Interval interval, int sign, SqlTimeZone zone) {
        if (Words.isInfinite(timestamp)) {
            return timestamp;
        }
        long result = timestamp;
        if (interval.months() != 0) {
            long local = zone.toLocal(result);
            long epochDay = DateTimes.toLocalDate(local)
                    .plusMonths((long) sign * interval.months())
                    .toEpochDay();
            result = zone.toUtc(DateTimes.toLocalTime(epochDay, DateTimes.getMicrosOfDay(local)));
        }
        if (interval.days() != 0) {
            long local = zone.toLocal(result);
            long epochDay = DateTimes.getEpochDay(local) + (long) sign * interval.days();
            result = zone.toUtc(DateTimes.toLocalTime(epochDay, DateTimes.getMicrosOfDay(local)));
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
        if (!(totalMicros >= -0x1p63 && totalMicros < 0x1p63 && fitsInteger(months) && fitsInteger(days))) {
            throw Intervals.createOverflowError();
        }
        return Intervals.create((long) months, (long) days + (long) carriedDays + wholeDays, (long) totalMicros);
    }

    private static boolean fitsInteger(double value) {
        return value >= Integer.MIN_VALUE && value < 0x1p31;
    }

    private static double roundToMillionths(double value) {
        return Math.rint(value * 1e6) / 1e6;
    }

    /** Returns the units that the larger field gives to the smaller one so that their signs agree. */
    private static int getBorrow(long largerField, long smallerField) {
        return Long.signum(largerField) == -Long.signum(smallerField) ? Long.signum(largerField) : 0;
    }

    private static long addMicros(long left, long right) {
        try {
            return Math.addExact(left, right);
        } catch (ArithmeticException exception) {
            throw Intervals.createOverflowError();
        }
    }
}
