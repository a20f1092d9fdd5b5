package dev.lockstep.core;

/** A column of a table, view or result. */
public record Column(String name, DataType type, boolean nullable) {
    public Column withName(String newName) {
        return new Column(newName, type, nullable);
    }

    /** Returns the placeholder of this table column after DROP COLUMN, which keeps the indexes of the later columns. */
    public Column toDropped() {
        return new Column("", type, true);
    }

    /** Returns whether this is the unnamed placeholder of a dropped table column. */
    public boolean isDropped() {
        return name.isEmpty();
    }

    public void writeTo(ByteWriter writer) {
        writer.writeString(name);
        type.writeTo(writer);
        writer.writeBoolean(nullable);
    }

    public static Column readFrom(ByteReader reader) {
        return new Column(reader.readString(), DataType.readFrom(reader), reader.readBoolean());
    }
}
