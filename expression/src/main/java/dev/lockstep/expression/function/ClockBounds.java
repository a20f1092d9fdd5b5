package dev.lockstep.expression.function;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import dev.lockstep.core.IntegerWords;
import dev.lockstep.core.Interval;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.value.DateTimes;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.expression.value.TemporalField;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.function.LongBinaryOperator;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * Solves {@code f(now()) >= value} for {@code now()}, one step of {@code f} at a time.
 *
 * <p>A bound is a set of times, given by its ascending crossings: a time belongs to the set if an odd number of crossings
 * are at or before it. Each method maps a bound on a step's result to the bound on the step's operand. A monotonic step
 * keeps the number of crossings; a change of a zone's offset or the end of a month can add pairs. A bound with one crossing
 * is the word of that timestamp, and any other is an integer with 64 bits for each crossing. A crossing beyond the range
 * of timestamps is infinite, so no step overflows.
 */
public final class ClockBounds {
    /** Exceeds the distance between any instant and its local time. */
    private static final long MAX_OFFSET_MICROS = DateTimes.MICROS_PER_DAY;

    private ClockBounds() {}

    /** Returns the ascending crossings of a bound. */
    public static long[] getCrossings(long bound, ValuePool pool) {
        if (Words.isInline(bound)) {
            return new long[] {bound};
        }
        ByteBuffer bytes = ByteBuffer.wrap(
                        IntegerWords.toBigInteger(bound, pool).toByteArray())
                .position(1);
        long[] crossings = new long[bytes.remaining() / Long.BYTES];
        bytes.asLongBuffer().get(crossings);
        return crossings;
    }

    /** Returns the bound at the start of a date. */
    public static long convertDate(long date) {
        return saturate(LongMath.saturatedMultiply(date, DateTimes.MICROS_PER_DAY));
    }

    /** Returns the date {@code sign * dayCount} days after {@code date}, which must be finite as in a subtraction. */
    public static long addDayDistance(long date, BigDecimal dayCount, int sign) {
        double sum = TemporalArithmetic.requireFinite(date) + sign * dayCount.doubleValue();
        if (sum < DateTimes.MIN_EPOCH_DAY) {
            return Words.NEGATIVE_INFINITY;
        }
        return sum > DateTimes.MAX_EPOCH_DAY ? Words.INFINITY : (long) sum;
    }

    /** Like {@link #addDayDistance}, for a timestamp and an interval, in which a month has 30 days and a day 24 hours. */
    public static long addIntervalDistance(long timestamp, Interval distance, int sign) {
        long dayCount = (long) distance.months() * DateTimes.DAYS_PER_MONTH
                + distance.days()
                + DateTimes.getEpochDay(distance.microseconds());
        long micros = DateTimes.getMicrosOfDay(TemporalArithmetic.requireFinite(timestamp))
                + sign * DateTimes.getMicrosOfDay(distance.microseconds());
        return shiftCrossing(convertDate(DateTimes.getEpochDay(timestamp) + sign * dayCount), micros);
    }

    /** Adds {@code micros} to each crossing. */
    public static long shift(long bound, long micros, ValuePool pool) {
        return Words.isInline(bound)
                ? shiftCrossing(bound, micros)
                : mapCrossings(bound, crossing -> LongStream.of(shiftCrossing(crossing, micros)), pool);
    }

    /** Inverts adding months, which maps the last days of a long month to one day and keeps their times. */
    public static long invertMonthShift(long bound, long monthCount, ValuePool pool) {
        return mapCrossings(
                bound,
                crossing -> {
                    LocalDate target = DateTimes.toLocalDate(crossing);
                    LongStream.Builder crossings = LongStream.builder();
                    LocalDate day = target.minusMonths(monthCount);
                    if (day.plusMonths(monthCount).isBefore(target)) {
                        day = day.plusDays(1);
                    }
                    for (; day.plusMonths(monthCount).isEqual(target); day = day.plusDays(1)) {
                        crossings.add(shiftCrossing(convertDate(day.toEpochDay()), DateTimes.getMicrosOfDay(crossing)));
                        crossings.add(convertDate(day.toEpochDay() + 1));
                    }
                    return crossings.add(convertDate(day.toEpochDay())).build();
                },
                pool);
    }

    /** Inverts {@code date_trunc}. Only a unit below a day may have a zone other than UTC. */
    public static long invertTruncation(long bound, String unitName, SqlTimeZone zone, ValuePool pool) {
        TemporalField unit = TemporalField.getUnitByName(unitName);
        if (zone.isUtc() && Words.isInline(bound)) {
            return Words.isInfinite(bound) ? bound : roundUp(bound, unit);
        }
        return invertPiecewise(
                bound,
                zone,
                false,
                (crossing, offset) -> shiftCrossing(roundUp(crossing + offset, unit), -offset),
                pool);
    }

    /** Inverts the conversion of an instant to local time. */
    public static long invertToLocal(long bound, SqlTimeZone zone, ValuePool pool) {
        return invertPiecewise(bound, zone, false, (crossing, offset) -> crossing - offset, pool);
    }

    /** Inverts the conversion of a local time to an instant. */
    public static long invertToUtc(long bound, SqlTimeZone zone, ValuePool pool) {
        return invertPiecewise(bound, zone, true, Long::sum, pool);
    }

    /**
     * Inverts a step that is monotonic while the zone's offset stays the same.
     *
     * @param hasLocalOperand whether the step's operand is a local time
     * @param inverse maps a crossing and a constant offset to the operand's crossing
     */
    private static long invertPiecewise(
            long bound, SqlTimeZone zone, boolean hasLocalOperand, LongBinaryOperator inverse, ValuePool pool) {
        return mapCrossings(
                bound,
                crossing -> {
                    long before = inverse.applyAsLong(crossing, zone.getOffsetMicros(crossing - MAX_OFFSET_MICROS));
                    long transition = zone.findNextTransition(crossing - MAX_OFFSET_MICROS);
                    if (transition > crossing + MAX_OFFSET_MICROS) {
                        return LongStream.of(before);
                    }
                    long after = inverse.applyAsLong(crossing, zone.getOffsetMicros(transition));
                    long boundary = hasLocalOperand ? zone.toLocal(transition) : transition;
                    return LongStream.of(Math.min(before, boundary), boundary, Math.max(after, boundary));
                },
                pool);
    }

    /** Returns the first start of a {@code unit} at or after a finite time. */
    private static long roundUp(long time, TemporalField unit) {
        long unitMicros = unit.getFixedLengthMicros();
        if (unitMicros > 0) {
            return saturate(Math.ceilDiv(time, unitMicros) * unitMicros);
        }
        LocalDate previous = TemporalFieldFunctions.truncateDate(unit, DateTimes.toLocalDate(time - 1));
        return convertDate(
                (unit == TemporalField.WEEK ? previous.plusWeeks(1) : previous.plusMonths(unit.getLengthMonths()))
                        .toEpochDay());
    }

    /** Replaces each finite crossing by an odd number of others. Two equal crossings cancel. */
    private static long mapCrossings(long bound, LongFunction<LongStream> mapping, ValuePool pool) {
        long[] mapped = {};
        for (long crossing : getCrossings(bound, pool)) {
            mapped = Longs.concat(
                    mapped,
                    Words.isInfinite(crossing)
                            ? new long[] {crossing}
                            : mapping.apply(crossing).toArray());
        }
        Arrays.sort(mapped);
        int count = 0;
        for (long crossing : mapped) {
            if (count > 0 && mapped[count - 1] == saturate(crossing)) {
                count--;
            } else {
                mapped[count++] = saturate(crossing);
            }
        }
        if (count == 1) {
            return mapped[0];
        }
        ByteBuffer bytes = ByteBuffer.allocate(1 + count * Long.BYTES).put((byte) 1);
        bytes.asLongBuffer().put(mapped, 0, count);
        return IntegerWords.fromBigInteger(new BigInteger(bytes.array()), pool);
    }

    private static long shiftCrossing(long crossing, long micros) {
        return Words.isInfinite(crossing) ? crossing : saturate(LongMath.saturatedAdd(crossing, micros));
    }

    private static long saturate(long time) {
        if (time < DateTimes.MIN_EPOCH_MICROS) {
            return Words.NEGATIVE_INFINITY;
        }
        return time > DateTimes.MAX_EPOCH_MICROS ? Words.INFINITY : time;
    }
}
