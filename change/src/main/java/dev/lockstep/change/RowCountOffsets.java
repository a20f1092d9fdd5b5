package dev.lockstep.change;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * For each statement of a transaction, its row count minus the number of rows or keys that it names. The usual offset
 * is 0, which takes no space. The offsets of several shards add up.
 */
public record RowCountOffsets(NavigableMap<Integer, Long> offsetsByStatement) {
    public RowCountOffsets() {
        this(new TreeMap<>());
    }

    public long getOffset(int statementIndex) {
        return offsetsByStatement.getOrDefault(statementIndex, 0L);
    }

    public void addOffset(int statementIndex, long offset) {
        offsetsByStatement.merge(statementIndex, offset, Long::sum);
    }

    public void addOffsets(RowCountOffsets other) {
        other.offsetsByStatement.forEach(this::addOffset);
    }

    /** Returns a view of the statements from {@code fromIndex} up to, but excluding, {@code toIndex}. */
    public RowCountOffsets selectStatements(int fromIndex, int toIndex) {
        return new RowCountOffsets(offsetsByStatement.subMap(fromIndex, true, toIndex, false));
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarint(offsetsByStatement.size());
        offsetsByStatement.forEach((index, offset) -> writer.writeVarint(index).writeSignedVarint(offset));
    }

    public static RowCountOffsets readFrom(ByteReader reader) {
        RowCountOffsets offsets = new RowCountOffsets();
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            offsets.addOffset(reader.readVarintAsInt(), reader.readSignedVarint());
        }
        return offsets;
    }
}
