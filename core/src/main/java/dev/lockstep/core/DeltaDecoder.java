package dev.lockstep.core;

/**
 * Reads the byte format of a view's delta: one or more blocks, so the concatenation of two deltas of a view is a delta.
 *
 * <pre>
 * block   column count, update count, one update column per column, the other rows as a {@link ColumnCodec} batch
 * update  the old words, then UNCHANGED, or DIFFERENCES and new - old, or REPLACEMENTS and the new words
 * </pre>
 *
 * <p>An update is a row of weight -1 followed by a row of weight 1. An instance holds scratch arrays, so one
 * thread owns it.
 */
public final class DeltaDecoder {
    public static final int UNCHANGED = 0;
    public static final int DIFFERENCES = 1;
    public static final int REPLACEMENTS = 2;

    private final ColumnCodec columnCodec = new ColumnCodec();
    private long[] oldWords = new long[0];
    private long[] newWords = oldWords;

    /** Appends the rows of all remaining blocks to {@code rows}. */
    public void decode(ByteReader reader, Batch rows, ValuePool pool) {
        while (reader.hasRemaining()) {
            decodeBlock(reader, rows, pool);
        }
    }

    /** Appends the rows of the next block to {@code rows}. */
    public void decodeBlock(ByteReader reader, Batch rows, ValuePool pool) {
        int columnCount = reader.readVarintAsInt();
        if (columnCount != rows.getColumnCount()) {
            throw reader.createMalformedError("column count", columnCount);
        }
        decodeUpdates(reader, rows, pool);
        columnCodec.decodeBatch(reader, rows, pool);
    }

    private void decodeUpdates(ByteReader reader, Batch rows, ValuePool pool) {
        int count = reader.readVarintAsInt();
        if (count == 0) {
            return;
        }
        int offset = rows.getRowCount();
        if (oldWords.length < count) {
            oldWords = new long[Math.max(count, 2 * oldWords.length)];
            newWords = new long[oldWords.length];
        }
        rows.ensureCapacity(offset + 2 * count);
        for (long[] column : rows.getColumns()) {
            columnCodec.decode(reader, oldWords, 0, count, pool);
            int mode = reader.readByte();
            if (mode != UNCHANGED) {
                columnCodec.decode(reader, newWords, 0, count, pool);
            }
            interleaveUpdates(oldWords, newWords, mode, count, column, offset);
        }
        finishUpdates(rows, count);
    }

    /** Writes the old and the new word of each update to {@code column}, from {@code offset} on. */
    public static void interleaveUpdates(
            long[] oldWords, long[] changes, int mode, int count, long[] column, int offset) {
        long oldMask = mode == REPLACEMENTS ? 0 : -1;
        long changeMask = mode == UNCHANGED ? 0 : -1;
        for (int index = 0; index < count; index++) {
            column[offset + 2 * index] = oldWords[index];
            column[offset + 2 * index + 1] = (oldWords[index] & oldMask) + (changes[index] & changeMask);
        }
    }

    /** Adds the {@code count} updates whose words follow the last row. */
    public static void finishUpdates(Batch rows, int count) {
        int offset = rows.getRowCount();
        long[] weights = rows.getWeights();
        for (int index = 0; index < count; index++) {
            weights[offset + 2 * index] = -1;
            weights[offset + 2 * index + 1] = 1;
        }
        rows.setRowCount(offset + 2 * count);
    }
}
