package dev.lockstep.expression.value;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Resolves the names of time zones by PostgreSQL's rules, in any letter case. */
public final class TimeZoneNames {
    /** As in POSIX, this prefix selects the time zone database, even where an abbreviation has the same name. */
    private static final String DATABASE_PREFIX = ":";

    private static final int MAX_NAME_LENGTH = 255;
    private static final int MAX_CACHED_ZONE_COUNT = 1_024;
    private static final int SECONDS_PER_HOUR = 3_600;

    /** An abbreviation denotes a fixed offset. */
    private static final Map<String, ZoneOffset> ABBREVIATIONS = parseAbbreviations("""
            -10:00 hst; -09:00 akst; -08:00 pst akdt; -07:00 mst pdt; -06:00 cst mdt; -05:00 est cdt cot pet; \
            -04:00 ast edt; -03:30 nst; -03:00 adt brt; -02:30 ndt; -02:00 brst; +00:00 z zulu ut utc uct gmt wet; \
            +01:00 bst cet met mez wat wetdst; +02:00 cest cetdst mest mesz metdst eet ist sast; \
            +03:00 eest eetdst eat fet idt; +05:00 pkt; +07:00 ict; +08:00 hkt awst myt pht; +09:00 jst kst; \
            +09:30 acst; +10:00 aest; +10:30 acdt; +11:00 aedt; +12:00 nzst; +13:00 nzdt""");

    private static final Map<String, String> REGION_IDS = ZoneId.getAvailableZoneIds().stream()
            .filter(id -> !id.startsWith("SystemV/"))
            .collect(Collectors.toUnmodifiableMap(Ascii::toLowerCase, id -> id));

    private static final Pattern POSIX_ZONE = Pattern.compile("(?:<[^>]*>|[^-+,\\d<]*)(?<sign>[-+]?)(?<hours>\\d{1,3})"
            + "(?::(?<minutes>[0-5]?\\d)(?::(?<seconds>[0-5]?\\d))?)?(?<daylightRule>[<a-z].*)?");
    private static final Pattern HOUR_COUNT = Pattern.compile("[-+]?(?:\\d{1,9}(?:\\.\\d*)?|\\.\\d+)");

    private static final LoadingCache<String, SqlTimeZone> ZONES = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_ZONE_COUNT)
            .executor(Runnable::run)
            .build(TimeZoneNames::resolveName);

    private TimeZoneNames() {}

    /** Returns the zone for {@code AT TIME ZONE} or a literal: an abbreviation, an IANA name or a POSIX offset. */
    public static SqlTimeZone getZone(String name) {
        return ZONES.get(name);
    }

    /** Returns the zone for {@code SET TIME ZONE}: a number of hours east of Greenwich, an IANA name or a POSIX offset. */
    public static SqlTimeZone getSessionZone(String value) {
        if (HOUR_COUNT.matcher(value).matches()) {
            return getFixedZone((long) (Double.parseDouble(value) * SECONDS_PER_HOUR));
        }
        return getZone(DATABASE_PREFIX + value);
    }

    /** Returns the zone that is {@code offsetSeconds} east of Greenwich, under its POSIX name. */
    public static SqlTimeZone getFixedZone(long offsetSeconds) {
        String id = createOffset(offsetSeconds).getId();
        String magnitude =
                offsetSeconds == 0 ? "00" : id.substring(1, offsetSeconds % SECONDS_PER_HOUR == 0 ? 3 : id.length());
        return getZone((offsetSeconds < 0 ? "<-%1$s>+%1$s" : "<+%1$s>-%1$s").formatted(magnitude));
    }

    /** Returns a name for which {@link #getZone} yields the rules of a session's zone. */
    public static String getUnambiguousName(SqlTimeZone zone) {
        return ABBREVIATIONS.containsKey(Ascii.toLowerCase(zone.name())) ? DATABASE_PREFIX + zone.name() : zone.name();
    }

    private static SqlTimeZone resolveName(String writtenName) {
        ZoneOffset abbreviated = ABBREVIATIONS.get(Ascii.toLowerCase(writtenName));
        if (abbreviated != null) {
            return createZone(Ascii.toUpperCase(writtenName), abbreviated);
        }
        String name = writtenName.startsWith(DATABASE_PREFIX) ? writtenName.substring(1) : writtenName;
        String key = Ascii.toLowerCase(name);
        String regionId = REGION_IDS.get(key);
        if (regionId != null) {
            return createZone(regionId, ZoneId.of(regionId));
        } else if (Set.of("est", "mst", "hst").contains(key)) {
            // The database has these three fixed zones, which Java omits.
            return resolveName(name);
        }
        Matcher posix = POSIX_ZONE.matcher(key);
        if (name.length() > MAX_NAME_LENGTH || !posix.matches()) {
            throw LockstepException.format(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "time zone \"%s\" not recognized",
                    Ascii.truncate(name, MAX_NAME_LENGTH, "..."));
        } else if (posix.group("daylightRule") != null) {
            throw LockstepException.format(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "the POSIX daylight saving rule in time zone \"%s\" is not supported; use an IANA name",
                    name);
        }
        long seconds = 0;
        for (String field : List.of("hours", "minutes", "seconds")) {
            seconds = seconds * 60 + Integer.parseInt(Objects.requireNonNullElse(posix.group(field), "0"));
        }
        return createZone(
                Ascii.toUpperCase(name), createOffset(posix.group("sign").equals("-") ? seconds : -seconds));
    }

    private static SqlTimeZone createZone(String name, ZoneId id) {
        return new SqlTimeZone(name, id.normalized().equals(ZoneOffset.UTC) ? SqlTimeZone.UTC.rules() : id.getRules());
    }

    private static ZoneOffset createOffset(long offsetSeconds) {
        if (Math.abs(offsetSeconds) > ZoneOffset.MAX.getTotalSeconds()) {
            throw LockstepException.format(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "a time zone offset above 18 hours is not supported: offsetSeconds=%d",
                    offsetSeconds);
        }
        return ZoneOffset.ofTotalSeconds((int) offsetSeconds);
    }

    private static Map<String, ZoneOffset> parseAbbreviations(String table) {
        Map<String, ZoneOffset> offsets = new HashMap<>();
        for (String entry : Splitter.on("; ").split(table)) {
            List<String> fields = Splitter.on(' ').splitToList(entry);
            fields.stream().skip(1).forEach(name -> offsets.put(name, ZoneOffset.of(fields.getFirst())));
        }
        return offsets;
    }
}
