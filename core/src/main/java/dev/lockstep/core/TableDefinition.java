package dev.lockstep.core;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The shape of a base table.
 *
 * @param id unique among tables and views, and never reused
 * @param columns in the order of their creation, including the {@linkplain Column#isDropped dropped} ones
 * @param primaryKey column indexes; empty for a multiset table
 * @param addedColumnCount how many of the last columns ALTER TABLE has added; not encoded, and so 0 in a client
 */
public record TableDefinition(
        int id, String name, List<Column> columns, List<Integer> primaryKey, int addedColumnCount) {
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

    public TableDefinition(int id, String name, List<Column> columns, List<Integer> primaryKey) {
        this(id, name, columns, primaryKey, 0);
    }

    /** Returns the number of columns that the table was created with. */
    public int getOriginalColumnCount() {
        return columns.size() - addedColumnCount;
    }

    /** Returns the indexes of the columns that are not dropped. */
    public List<Integer> listVisibleColumns() {
        return IntStream.range(0, columns.size())
                .filter(index -> !columns.get(index).isDropped())
                .boxed()
                .toList();
    }

    public TableDefinition withName(String newName) {
        return new TableDefinition(id, newName, columns, primaryKey, addedColumnCount);
    }

    /** Returns this table with {@code newColumns}, which may differ in number only by added columns. */
    public TableDefinition withColumns(List<Column> newColumns) {
        return new TableDefinition(id, name, newColumns, primaryKey, newColumns.size() - getOriginalColumnCount());
    }

    public TableDefinition withColumn(int index, Column column) {
        List<Column> newColumns = new ArrayList<>(columns);
        newColumns.set(index, column);
        return withColumns(newColumns);
    }

    public boolean hasPrimaryKey() {
        return !primaryKey.isEmpty();
    }

    /** Returns the index of the column, or throws UNDEFINED_COLUMN. */
    public int getColumnIndex(String columnName) {
        for (int index = 0; index < columns.size(); index++) {
            if (columns.get(index).name().equals(columnName) && !columnName.isEmpty()) {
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
