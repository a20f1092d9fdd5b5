package dev.lockstep.state;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import java.util.stream.IntStream;

/**
 * Some rows of one table in a checkpoint.
 *
 * @param columnMask for {@link Kind#PATCHES}, the value columns that are present, as bits numbered modulo 64
 * @param bytes the present columns, as {@link BlockCodec} writes them, and the entries of {@link SharedValues}
 */
public record RowBlock(Kind kind, long columnMask, int rowCount, byte[] bytes) {
    public enum Kind {
        /** Whole rows. */
        ROWS,
        /** The keys of removed rows, possibly repeated. They precede the other blocks of their checkpoint. */
        REMOVED_KEYS,
        /** The keys and the changed columns of rows that an earlier checkpoint holds. */
        PATCHES;

        /** Returns the columns of a table that a block of this kind holds. */
        public int[] listColumns(TableLayout layout, long columnMask) {
            return IntStream.range(0, this == REMOVED_KEYS ? layout.keyWidth() : layout.getWidth())
                    .filter(column -> this != PATCHES || column < layout.keyWidth() || (columnMask >>> column & 1) != 0)
                    .toArray();
        }
    }

    public void writeTo(ByteWriter writer) {
        writer.writeEnum(kind).writeVarint(columnMask).writeVarint(rowCount).writeBytes(bytes);
    }

    public static RowBlock readFrom(ByteReader reader) {
        return new RowBlock(
                reader.readEnum(Kind.class), reader.readVarint(), reader.readVarintAsInt(), reader.readBytes());
    }
}
