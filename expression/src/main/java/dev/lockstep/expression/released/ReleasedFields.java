package dev.lockstep.expression.released;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Interval;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.function.SqlFunction;
import dev.lockstep.expression.function.TemporalFieldFunctions;
import dev.lockstep.expression.value.DateTimes;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.expression.value.TemporalField;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.Optional;
import java.util.Set;

/** {@code date_trunc}, {@code extract} and {@code date_part} as in release 0.1.0, which had fewer fields and no infinite values. */
public final class ReleasedFields {
    private static final Set<String> FIELD_NAMES = Set.of(
            ("microsecond microseconds usec usecs us millisecond milliseconds msec msecs ms second seconds sec secs s "
                            + "minute minutes min mins m hour hours hr hrs h day days d week weeks w month months mon mons quarter qtr "
                            + "year years yr yrs y decade decades dec decs century centuries cent c millennium millennia mil mils "
                            + "dow isodow doy isoyear epoch")
                    .split(" "));

    private ReleasedFields() {}

    @SqlFunction(
            value = ScalarFunction.DATE_TRUNC,
            types = {"text, timestamp -> timestamp", "text, timestamptz -> timestamptz"})
    public static long truncateTimestamp(String unitName, long timestamp) {
        return TemporalFieldFunctions.truncateTimestamp(checkName(unitName), timestamp, SqlTimeZone.UTC);
    }

    @SqlFunction(value = ScalarFunction.DATE_TRUNC, types = "text, timestamptz, text -> timestamptz")
    public static long truncateInZone(String unitName, long timestamp, String zoneName) {
        ZoneId zone = ReleasedTimeZones.getZone(zoneName);
        long local = ReleasedTimeZones.toLocal(timestamp, zone);
        long truncated = truncateTimestamp(unitName, local);
        long unitMicros = TemporalField.getUnitByName(unitName).getFixedLengthMicros();
        boolean keepsOffset = unitMicros > 0 && unitMicros < DateTimes.MICROS_PER_DAY;
        return keepsOffset ? timestamp - (local - truncated) : ReleasedTimeZones.toUtc(truncated, zone);
    }

    @SqlFunction(ScalarFunction.DATE_TRUNC)
    public static Interval truncateInterval(String unitName, Interval interval) {
        return TemporalFieldFunctions.truncateInterval(checkName(unitName), interval);
    }

    @SqlFunction(value = ScalarFunction.EXTRACT, types = "text, date -> numeric")
    public static BigDecimal extractFromDate(String fieldName, long date) {
        return requireNonNull(TemporalFieldFunctions.extractFromDate(checkName(fieldName), date));
    }

    @SqlFunction(
            value = ScalarFunction.EXTRACT,
            types = {"text, timestamp -> numeric", "text, timestamptz -> numeric"})
    public static BigDecimal extractFromTimestamp(String fieldName, long timestamp) {
        return requireNonNull(TemporalFieldFunctions.extractFromTimestamp(checkName(fieldName), timestamp));
    }

    @SqlFunction(ScalarFunction.EXTRACT)
    public static BigDecimal extractFromInterval(String fieldName, Interval interval) {
        return TemporalFieldFunctions.extractFromInterval(checkName(fieldName), interval);
    }

    @SqlFunction(
            value = ScalarFunction.DATE_PART,
            types = {"text, timestamp -> double", "text, timestamptz -> double"})
    public static double getTimestampPart(String fieldName, long timestamp) {
        return extractFromTimestamp(fieldName, timestamp).doubleValue();
    }

    @SqlFunction(ScalarFunction.DATE_PART)
    public static double getIntervalPart(String fieldName, Interval interval) {
        return extractFromInterval(fieldName, interval).doubleValue();
    }

    static Optional<TemporalField> findField(String name) {
        return FIELD_NAMES.contains(Ascii.toLowerCase(name)) ? TemporalField.findByName(name) : Optional.empty();
    }

    private static String checkName(String name) {
        if (findField(name).isEmpty()) {
            throw LockstepException.format(ErrorCode.INVALID_PARAMETER_VALUE, "unit \"%s\" not recognized", name);
        }
        return name;
    }
}
