package dev.lockstep.core;

/** A column of a table, view or result. */
public record Column(String name, DataType type, boolean nullable) {
    public void writeTo(ByteWriter writer) {
        writer.writeString(name);
        type.writeTo(writer);
        writer.writeBoolean(nullable);
    }

    public static Column readFrom(ByteReader reader) {
        return new Column(reader.readString(), DataType.readFrom(reader), reader.readBoolean());
    }
}
