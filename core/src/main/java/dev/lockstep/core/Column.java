package dev.lockstep.core;

import java.util.List;
import java.util.stream.IntStream;

/** A column of a table, view or result. */
public record Column(String name, DataType type, boolean nullable) {
    /** Returns whether this is the placeholder that keeps the indexes of a table's later columns. */
    public boolean isDropped() {
        return name.isEmpty();
    }

    /** Returns whether rows with either list of columns are encoded alike. */
    public static boolean haveSameWords(List<Column> left, List<Column> right) {
        return left.size() == right.size()
                && IntStream.range(0, left.size())
                        .allMatch(index -> left.get(index)
                                .type
                                .removeBounds()
                                .equals(right.get(index).type.removeBounds()));
    }

    /** Returns whether a feed with one list of columns can continue with the other. */
    public static boolean haveSameWordsAndNames(List<Column> left, List<Column> right) {
        return haveSameWords(left, right)
                && IntStream.range(0, left.size())
                        .allMatch(index -> left.get(index).name.equals(right.get(index).name));
    }

    public Column withName(String newName) {
        return new Column(newName, type, nullable);
    }

    public Column withNullable(boolean isNullable) {
        return new Column(name, type, isNullable);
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
