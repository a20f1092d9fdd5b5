package dev.lockstep.core;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The shape of a base table.
 *
 * @param id unique among tables and views, and never reused
 * @param columns a column keeps its index for as long as the table exists, so some may be {@linkplain Column#isDropped dropped}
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

    /** Returns the indexes of the columns that are not dropped. */
    public List<Integer> listVisibleColumns() {
        return IntStream.range(0, columns.size())
                .filter(index -> !columns.get(index).isDropped())
                .boxed()
                .toList();
    }

    /** Returns the table as it was with its first {@code columnCount} columns, which include the primary key. */
    public TableDefinition withLeadingColumns(int columnCount) {
        return new TableDefinition(id, name, columns.subList(0, columnCount), primaryKey);
    }

    public TableDefinition withName(String newName) {
        return new TableDefinition(id, newName, columns, primaryKey);
    }

    /** Returns the index of the column, or throws UNDEFINED_COLUMN. */
    public int getColumnIndex(String columnName) {
        for (int index = 0; index < columns.size(); index++) {
            if (columns.get(index).name().equals(columnName)
                    && !columns.get(index).isDropped()) {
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
