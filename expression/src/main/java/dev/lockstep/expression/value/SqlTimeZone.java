package dev.lockstep.expression.value;

import com.google.common.math.LongMath;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import org.jspecify.annotations.Nullable;

/**
 * A time zone, with PostgreSQL's conversions between instants and local times. Both count microseconds since 1970.
 *
 * @param name what {@code SHOW TimeZone} prints
 */
public record SqlTimeZone(String name, ZoneRules rules) {
    public static final SqlTimeZone UTC = new SqlTimeZone("UTC", ZoneOffset.UTC.getRules());

    private static final long UTC_WORD = TextWords.fromString(UTC.name, new ValuePool());

    /** Returns the zone that a text word names, as {@link TimeZoneNames#getZone} does. */
    public static SqlTimeZone fromWord(long word, ValuePool pool) {
        return word == UTC_WORD ? UTC : TimeZoneNames.getZone(TextWords.toString(word, pool));
    }

    /** Returns whether local time always equals UTC. */
    @SuppressWarnings("ReferenceEquality") // TimeZoneNames gives all such zones the same rules.
    public boolean isUtc() {
        return rules == UTC.rules;
    }

    /** Returns the offset from UTC at a finite instant; it is positive east of Greenwich. */
    public long getOffsetMicros(long instant) {
        return isUtc() ? 0 : toMicros(rules.getOffset(toInstant(instant)));
    }

    /** Returns the offset of a finite local time: the one before a transition that skips it, or after one that repeats it. */
    public long getOffsetMicrosOfLocal(long local) {
        if (rules.isFixedOffset()) {
            return getOffsetMicros(0);
        }
        LocalDateTime dateTime = DateTimes.toLocalDateTime(local);
        ZoneOffsetTransition transition = rules.getTransition(dateTime);
        if (transition == null) {
            return toMicros(rules.getOffset(dateTime));
        }
        return toMicros(transition.isGap() ? transition.getOffsetBefore() : transition.getOffsetAfter());
    }

    /** Returns the local time of an instant, which may be just outside the range of timestamps. */
    public long toLocal(long instant) {
        return isUtc() || Words.isInfinite(instant) ? instant : instant + getOffsetMicros(instant);
    }

    /** Returns the instant of a local time, or throws if it is outside the range of timestamps. */
    public long toUtc(long local) {
        return Words.isInfinite(local)
                ? local
                : DateTimes.checkTimestamp(
                        isUtc() ? local : LongMath.saturatedSubtract(local, getOffsetMicrosOfLocal(local)));
    }

    /** Returns the first instant after {@code instant} at which the offset changes, or {@link Words#INFINITY}. */
    public long findNextTransition(long instant) {
        ZoneOffsetTransition transition = rules.nextTransition(toInstant(instant));
        return transition == null
                ? Words.INFINITY
                : LongMath.saturatedMultiply(transition.toEpochSecond(), DateTimes.MICROS_PER_SECOND);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SqlTimeZone zone && name.equals(zone.name) && rules.equals(zone.rules);
    }

    /** Omits the rules, whose hash code reads every transition. */
    @Override
    public int hashCode() {
        return name.hashCode();
    }

    private static Instant toInstant(long micros) {
        return Instant.ofEpochSecond(Math.floorDiv(micros, DateTimes.MICROS_PER_SECOND));
    }

    private static long toMicros(ZoneOffset offset) {
        return offset.getTotalSeconds() * DateTimes.MICROS_PER_SECOND;
    }
}
