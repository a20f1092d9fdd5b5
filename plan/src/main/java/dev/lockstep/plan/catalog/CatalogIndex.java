package dev.lockstep.plan.catalog;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import java.util.List;

/**
 * A secondary index of a table or materialized view. Its id and its name are unique among those of all indexes and relations.
 *
 * @param keys column references, whose directions are only displayed, because an index is read in either
 */
public record CatalogIndex(int id, String name, int relationId, List<Key> keys) {
    public record Key(int column, boolean descending, boolean nullsFirst) {}

    public List<Integer> getColumns() {
        return keys.stream().map(Key::column).toList();
    }

    public CatalogIndex withRelationId(int newRelationId) {
        return new CatalogIndex(id, name, newRelationId, keys);
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarint(id)
                .writeString(name)
                .writeVarint(relationId)
                .writeList(
                        keys,
                        (key, _) -> writer.writeVarint(key.column)
                                .writeBoolean(key.descending)
                                .writeBoolean(key.nullsFirst));
    }

    static CatalogIndex readFrom(ByteReader reader) {
        return new CatalogIndex(
                reader.readVarintAsInt(),
                reader.readString(),
                reader.readVarintAsInt(),
                reader.readList(_ -> new Key(reader.readVarintAsInt(), reader.readBoolean(), reader.readBoolean())));
    }
}
