package dev.lockstep.plan.catalog;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import java.time.Duration;

/**
 * Expiry of a table's rows. At timestamp t the table holds no row with {@code column + period <= t}; a row whose column
 * is NULL never expires.
 *
 * @param columnIndex a timestamp or timestamptz column
 */
public record TableRetention(int columnIndex, Duration period) {
    void writeTo(ByteWriter writer) {
        writer.writeVarint(columnIndex).writeVarint(period.toMillis());
    }

    static TableRetention readFrom(ByteReader reader) {
        return new TableRetention(reader.readVarintAsInt(), Duration.ofMillis(reader.readVarint()));
    }
}
