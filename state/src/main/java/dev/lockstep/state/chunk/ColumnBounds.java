package dev.lockstep.state.chunk;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** For some columns of stored rows, a range that contains every word but NULL. A column with a handle or an error has none. */
public final class ColumnBounds {
    public static final ColumnBounds NONE = new ColumnBounds(new long[0]);

    private static final int ENTRY_LENGTH = 4;

    /** For each bounded column: its index, its minimum, its maximum, and 1 if it has a NULL. */
    private final long[] entries;

    /** Collects the bounds of one column after the other. */
    public static final class Builder {
        private final LongArrayList entries = new LongArrayList();

        /** A {@code minimum} above {@code maximum} means that all words are NULL. */
        public void addColumn(int column, long minimum, long maximum, boolean hasNull) {
            entries.addElements(entries.size(), new long[] {column, minimum, maximum, hasNull ? 1 : 0});
        }

        public ColumnBounds buildBounds() {
            return new ColumnBounds(entries.toLongArray());
        }
    }

    private ColumnBounds(long[] entries) {
        this.entries = entries;
    }

    public boolean hasColumn(int column) {
        return findEntry(column) >= 0;
    }

    /** Returns the minimum of a bounded column. It exceeds the maximum if all words are NULL. */
    public long getMinimum(int column) {
        return entries[findEntry(column) + 1];
    }

    public long getMaximum(int column) {
        return entries[findEntry(column) + 2];
    }

    public boolean hasNull(int column) {
        return entries[findEntry(column) + 3] != 0;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarint(entries.length);
        for (long entry : entries) {
            writer.writeSignedVarint(entry);
        }
    }

    public static ColumnBounds readFrom(ByteReader reader) {
        long[] entries = new long[reader.readCount()];
        Arrays.setAll(entries, _ -> reader.readSignedVarint());
        return new ColumnBounds(entries);
    }

    private int findEntry(int column) {
        for (int offset = 0; offset < entries.length; offset += ENTRY_LENGTH) {
            if (entries[offset] == column) {
                return offset;
            }
        }
        return -1;
    }
}
