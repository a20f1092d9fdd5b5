package dev.lockstep.plan.catalog;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Words;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.expression.value.TimeZoneNames;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Expiry of a table's rows. At timestamp t the table holds no row with {@code column + period <= t}; a row whose column
 * is NULL never expires.
 *
 * @param columnIndex a timestamp or timestamptz column
 * @param zone in which a timestamp column is read and its default is computed; null for a timestamptz column, and for a retention
 *     that was stored before catalog format 4, whose column is read in UTC
 * @param ramp if not null, the period holds only from the end of this ramp
 */
public record TableRetention(
        int columnIndex,
        Duration period,
        @Nullable SqlTimeZone zone,
        @Nullable RetentionRamp ramp) {
    /** Creates a retention without a ramp. */
    public TableRetention(int columnIndex, Duration period, @Nullable SqlTimeZone zone) {
        this(columnIndex, period, zone, null);
    }

    /** Creates a retention without a zone. */
    public TableRetention(int columnIndex, Duration period) {
        this(columnIndex, period, null);
    }

    public TableRetention withRamp(RetentionRamp newRamp) {
        return new TableRetention(columnIndex, period, zone, newRamp);
    }

    /**
     * Returns the latest value of the column that has expired at {@code timestamp}; see {@link #getDueMicros} for the earlier ones. It
     * never decreases: a local time that occurs twice expires by its second occurrence.
     */
    public long getCutoffMicros(long timestamp) {
        long instant = TimeUnit.MILLISECONDS.toMicros(timestamp - period.toMillis());
        if (ramp != null && timestamp < ramp.getEndTimestamp()) {
            instant = Math.min(instant, ramp.getCutoffMicros(timestamp));
        }
        return zone == null || zone.isUtc()
                ? instant
                : Math.min(zone.toLocal(instant), zone.toLocal(zone.findNextTransition(instant)) - 1);
    }

    /**
     * Returns the cutoff at which a row with the inline word {@code timeMicros} expires. That is the value itself, except for a local time
     * that the zone skips, which PostgreSQL reads with the offset before the transition.
     */
    public long getDueMicros(long timeMicros) {
        return zone == null || zone.isUtc() || Words.isInfinite(timeMicros)
                ? timeMicros
                : zone.toLocal(timeMicros - zone.getOffsetMicrosOfLocal(timeMicros));
    }

    /** Returns whether a row may expire earlier than under {@code previous}, which is null for a table without a retention. */
    public boolean isStricterThan(@Nullable TableRetention previous) {
        return previous == null
                || previous.columnIndex != columnIndex
                || !Objects.equals(previous.zone, zone)
                || period.compareTo(previous.period) < 0;
    }

    public boolean hasExpired(long timeMicros, long timestamp) {
        return getDueMicros(timeMicros) <= getCutoffMicros(timestamp);
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarint(columnIndex)
                .writeVarint(period.toMillis())
                .writeNullable(zone, (value, _) -> writer.writeString(TimeZoneNames.getUnambiguousName(value)))
                .writeNullable(ramp, RetentionRamp::writeTo);
    }

    static TableRetention readFrom(ByteReader reader, int formatVersion) {
        return new TableRetention(
                reader.readVarintAsInt(),
                Duration.ofMillis(reader.readVarint()),
                formatVersion >= 4 ? reader.readNullable(_ -> TimeZoneNames.getZone(reader.readString())) : null,
                formatVersion >= 5 ? reader.readNullable(RetentionRamp::readFrom) : null);
    }
}
