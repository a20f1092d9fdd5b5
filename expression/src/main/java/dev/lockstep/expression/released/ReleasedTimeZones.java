package dev.lockstep.expression.released;

import com.google.common.base.Ascii;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.value.DateTimes;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.stream.Collectors;

/** The time zone names of release 0.1.0, and its conversions between local time and UTC. */
final class ReleasedTimeZones {
    /** Abbreviations denote fixed offsets in PostgreSQL, even where a region has the same name. */
    private static final Map<String, Integer> ABBREVIATION_HOURS = Map.ofEntries(
            Map.entry("z", 0),
            Map.entry("wet", 0),
            Map.entry("bst", 1),
            Map.entry("cet", 1),
            Map.entry("met", 1),
            Map.entry("cest", 2),
            Map.entry("eet", 2),
            Map.entry("eest", 3),
            Map.entry("hkt", 8),
            Map.entry("jst", 9),
            Map.entry("edt", -4),
            Map.entry("est", -5),
            Map.entry("cdt", -5),
            Map.entry("cst", -6),
            Map.entry("mdt", -6),
            Map.entry("mst", -7),
            Map.entry("pdt", -7),
            Map.entry("pst", -8));

    private static final Map<String, String> REGION_IDS =
            ZoneId.getAvailableZoneIds().stream().collect(Collectors.toUnmodifiableMap(Ascii::toLowerCase, id -> id));

    private ReleasedTimeZones() {}

    /** Returns the zone with an abbreviation or IANA name, in any letter case. */
    static ZoneId getZone(String name) {
        String key = Ascii.toLowerCase(name);
        Integer hours = ABBREVIATION_HOURS.get(key);
        if (hours != null) {
            return ZoneOffset.ofHours(hours);
        }
        String regionId = REGION_IDS.get(key);
        if (regionId == null) {
            throw new LockstepException(
                    ErrorCode.INVALID_PARAMETER_VALUE, "time zone \"%s\" not recognized".formatted(name));
        }
        return ZoneId.of(regionId);
    }

    /** Converts a local time to UTC. A skipped time uses the earlier offset and a repeated time the later one. */
    static long toUtc(long localMicros, ZoneId zone) {
        return ReleasedDateTimes.toTimestamp(LocalDateTime.ofInstant(
                DateTimes.toLocalDateTime(localMicros)
                        .atZone(zone)
                        .withLaterOffsetAtOverlap()
                        .toInstant(),
                ZoneOffset.UTC));
    }

    static long toLocal(long utcMicros, ZoneId zone) {
        return ReleasedDateTimes.toTimestamp(
                LocalDateTime.ofInstant(DateTimes.toLocalDateTime(utcMicros).toInstant(ZoneOffset.UTC), zone));
    }
}
