package dev.lockstep.plan.catalog;

import com.google.common.collect.ImmutableMap;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A source or sink.
 *
 * @param id from the id space of relations, so never reused
 * @param system the external system in lower case, such as {@code postgres}
 * @param relationIds the tables that a source writes (empty if it names none), or the views that a sink reads
 * @param options settings that the connector interprets; they may contain secrets and are never shown
 */
public record CatalogConnector(
        int id,
        String name,
        Direction direction,
        String system,
        List<Integer> relationIds,
        Map<String, String> options) {
    /** The ordinal is stored. */
    public enum Direction {
        SOURCE,
        SINK
    }

    @Override
    public String toString() {
        return "%s %s (%s)".formatted(direction, name, system);
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarint(id)
                .writeString(name)
                .writeEnum(direction)
                .writeString(system)
                .writeIntList(relationIds);
        writer.writeList(
                new TreeMap<>(options).entrySet(),
                (option, _) -> writer.writeString(option.getKey()).writeString(option.getValue()));
    }

    static CatalogConnector readFrom(ByteReader reader, int formatVersion) {
        return new CatalogConnector(
                reader.readVarintAsInt(),
                reader.readString(),
                reader.readEnum(Direction.class),
                reader.readString(),
                reader.readIntList(),
                ImmutableMap.copyOf(reader.readList(_ -> Map.entry(reader.readString(), reader.readString()))));
    }
}
