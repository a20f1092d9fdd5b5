package dev.lockstep.expression.value;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** The units and fields that {@code extract}, {@code date_trunc} and interval literals name. */
public enum TemporalField {
    MICROSECOND("microseconds", "microsecon", "usecond", "useconds", "usec", "usecs", "us"),
    MILLISECOND("milliseconds", "millisecon", "msecond", "mseconds", "msec", "msecs", "ms"),
    SECOND("seconds", "sec", "secs", "s"),
    MINUTE("minutes", "min", "mins", "m"),
    HOUR("hours", "hr", "hrs", "h"),
    DAY("days", "d"),
    WEEK("weeks", "w"),
    MONTH("months", "mon", "mons"),
    QUARTER("qtr"),
    YEAR("years", "yr", "yrs", "y"),
    DECADE("decades", "dec", "decs"),
    CENTURY("centuries", "cent", "c"),
    MILLENNIUM("millennia", "millenniums", "mil", "mils"),
    TIMEZONE,
    TIMEZONE_HOUR("timezone_h"),
    TIMEZONE_MINUTE("timezone_m"),
    DOW,
    ISODOW,
    DOY,
    ISOYEAR,
    JULIAN("j", "jd"),
    EPOCH;

    private static final Map<String, TemporalField> BY_NAME = indexByName();

    private final ImmutableList<String> aliases;

    TemporalField(String... aliases) {
        this.aliases = ImmutableList.copyOf(aliases);
    }

    /** Finds the field with a name or alias in any letter case. */
    public static Optional<TemporalField> findByName(String name) {
        return Optional.ofNullable(BY_NAME.get(Ascii.toLowerCase(name)));
    }

    public static TemporalField getByName(String name) {
        return findByName(name).orElseThrow(() -> createUnknownError(name));
    }

    /** Like {@link #getByName}, but only for the fields that are units of time. */
    public static TemporalField getUnitByName(String name) {
        TemporalField field = getByName(name);
        if (field.compareTo(TIMEZONE_MINUTE) > 0) {
            throw createUnknownError(name);
        }
        return field;
    }

    /** Returns the constant length of this unit in UTC, or 0 for weeks, calendar units and other fields. */
    public long getFixedLengthMicros() {
        return switch (this) {
            case MICROSECOND -> 1;
            case MILLISECOND -> DateTimes.MICROS_PER_MILLI;
            case SECOND -> DateTimes.MICROS_PER_SECOND;
            case MINUTE -> DateTimes.MICROS_PER_MINUTE;
            case HOUR -> DateTimes.MICROS_PER_HOUR;
            case DAY -> DateTimes.MICROS_PER_DAY;
            default -> 0;
        };
    }

    /** Returns the length of a calendar unit, or 0 for the other fields. */
    public int getLengthMonths() {
        return switch (this) {
            case MONTH -> 1;
            case QUARTER -> 3;
            case YEAR -> 12;
            case DECADE -> 120;
            case CENTURY -> 1_200;
            case MILLENNIUM -> 12_000;
            default -> 0;
        };
    }

    /** Returns whether the field grows without bound as time passes, instead of repeating. */
    public boolean isMonotonic() {
        return getLengthMonths() >= DateTimes.MONTHS_PER_YEAR || this == ISOYEAR || this == JULIAN || this == EPOCH;
    }

    /** Returns the error for using this field with a type that lacks it. */
    public LockstepException createUnsupportedError(String typeName) {
        return new LockstepException(
                ErrorCode.FEATURE_NOT_SUPPORTED,
                "unit \"%s\" not supported for type %s".formatted(Ascii.toLowerCase(name()), typeName));
    }

    private static LockstepException createUnknownError(String name) {
        return LockstepException.format(ErrorCode.INVALID_PARAMETER_VALUE, "unit \"%s\" not recognized", name);
    }

    private static Map<String, TemporalField> indexByName() {
        Map<String, TemporalField> fields = new HashMap<>();
        for (TemporalField field : values()) {
            fields.put(Ascii.toLowerCase(field.name()), field);
            field.aliases.forEach(alias -> fields.put(alias, field));
        }
        return fields;
    }
}
