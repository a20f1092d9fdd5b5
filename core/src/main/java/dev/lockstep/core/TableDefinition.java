package dev.lockstep.core;

import java.util.List;

/**
 * The shape of a base table.
 *
 * @param id unique among tables and views, and never reused
 * @param primaryKey column indexes; empty for a multiset table
 */
public record TableDefinition(int id, String name, List<Column> columns, List<Integer> primaryKey) {
    /** The read-only system table that gets a row for each update of an absent key, at the update's timestamp. */
    public static final TableDefinition MISSED_UPDATES = new TableDefinition(
            0,
            "lockstep.missed_updates",
            List.of(
                    new Column("commit_timestamp", DataType.BIGINT, false),
                    new Column("table_name", DataType.TEXT, false),
                    new Column("key", DataType.TEXT, false),
                    new Column("change", DataType.TEXT, false)),
            List.of());

    public TableDefinition {
        columns = List.copyOf(columns);
        primaryKey = List.copyOf(primaryKey);
    }

    public boolean hasPrimaryKey() {
        return !primaryKey.isEmpty();
    }

    /** Returns the index of the column, or throws UNDEFINED_COLUMN. */
    public int getColumnIndex(String columnName) {
        for (int index = 0; index < columns.size(); index++) {
            if (columns.get(index).name().equals(columnName)) {
                return index;
            }
        }
        throw LockstepException.format(
                ErrorCode.UNDEFINED_COLUMN, "column \"%s\" of relation \"%s\" does not exist", columnName, name);
    }

    /** Returns a hash of everything but the id. */
    public long computeSchemaHash() {
        ByteWriter writer = new ByteWriter()
                .writeString(name)
                .writeList(columns, Column::writeTo)
                .writeIntList(primaryKey);
        return Hashing.hashBytes(writer.getArray(), 0, writer.getSize());
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarint(id).writeString(name);
        writer.writeList(columns, Column::writeTo);
        writer.writeIntList(primaryKey);
    }

    public static TableDefinition readFrom(ByteReader reader) {
        return new TableDefinition(
                reader.readVarintAsInt(), reader.readString(), reader.readList(Column::readFrom), reader.readIntList());
    }
}
