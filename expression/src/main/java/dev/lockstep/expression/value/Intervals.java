package dev.lockstep.expression.value;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Interval;
import dev.lockstep.core.LockstepException;

/** Orders intervals by their length, where a month has 30 days and a day has 24 hours. */
public final class Intervals {
    private Intervals() {}

    public static int compare(Interval left, Interval right) {
        int order = Long.compare(getWholeDays(left), getWholeDays(right));
        return order != 0
                ? order
                : Long.compare(
                        DateTimes.getMicrosOfDay(left.microseconds()), DateTimes.getMicrosOfDay(right.microseconds()));
    }

    /** Returns the canonical interval of the same length: as few months as possible, and less than a day of time. */
    public static Interval normalize(Interval interval) {
        long wholeDays = getWholeDays(interval);
        long excessDays = wholeDays - Math.clamp(wholeDays, Integer.MIN_VALUE, Integer.MAX_VALUE);
        long months = Long.signum(excessDays) * Math.ceilDiv(Math.abs(excessDays), DateTimes.DAYS_PER_MONTH);
        return create(
                months,
                wholeDays - months * DateTimes.DAYS_PER_MONTH,
                DateTimes.getMicrosOfDay(interval.microseconds()));
    }

    /** Returns the interval if months and days are in range. */
    public static Interval create(long months, long days, long microseconds) {
        if (months != (int) months || days != (int) days) {
            throw createOverflowError();
        }
        return new Interval((int) months, (int) days, microseconds);
    }

    public static LockstepException createOverflowError() {
        return new LockstepException(ErrorCode.DATETIME_OUT_OF_RANGE, "interval out of range");
    }

    private static long getWholeDays(Interval interval) {
        return (long) interval.months() * DateTimes.DAYS_PER_MONTH
                + interval.days()
                + DateTimes.getEpochDay(interval.microseconds());
    }
}
