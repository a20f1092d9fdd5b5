package dev.lockstep.dataflow.output;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The byte format of a view's delta: one or more blocks, so the concatenation of two deltas of a view is a delta.
 *
 * <pre>
 * block   column count, update count, one update column per column, the other rows as a {@link ColumnCodec} batch
 * update  the old words, then UNCHANGED, or DIFFERENCES and new - old, or REPLACEMENTS and the new words
 * </pre>
 *
 * <p>An update is a row of weight -1 followed by a row of weight 1. An instance holds scratch arrays, so one
 * thread owns it.
 */
public final class DeltaCodec {
    static final int UNCHANGED = 0;
    private static final int DIFFERENCES = 1;
    static final int REPLACEMENTS = 2;

    private final ColumnCodec columnCodec = new ColumnCodec();
    private int[] updateRows = new int[0];
    private int[] otherRows = new int[0];
    private long[] oldWords = new long[0];
    private long[] newWords = new long[0];
    private long[] differences = new long[0];

    /** Returns the rows of a delta, with the two rows of each update adjacent. */
    public static Batch decode(byte[] bytes, ValuePool pool) {
        Batch rows = new Batch(new ByteReader(bytes).readVarintAsInt());
        new DeltaCodec().decode(new ByteReader(bytes), rows, pool);
        return rows;
    }

    /** Appends the rows of all remaining blocks to {@code rows}. */
    public void decode(ByteReader reader, Batch rows, ValuePool pool) {
        while (reader.hasRemaining()) {
            int columnCount = reader.readVarintAsInt();
            if (columnCount != rows.getColumnCount()) {
                throw reader.createMalformedError("column count", columnCount);
            }
            decodeUpdates(reader, rows, pool);
            columnCodec.decodeBatch(reader, rows, pool);
        }
    }

    /** Appends {@code rows} as one block. */
    public void encode(Batch rows, ValuePool pool, ByteWriter writer) {
        encode(rows, IntStream.range(0, rows.getRowCount()).toArray(), 0, rows.getRowCount(), pool, writer);
    }

    /** Appends the rows {@code selection[from..to)}, which ascend, as one block. */
    public void encode(Batch rows, int[] selection, int from, int to, ValuePool pool, ByteWriter writer) {
        reserveScratch(to - from);
        long[] weights = rows.getWeights();
        int updateCount = 0;
        int otherCount = 0;
        for (int index = from; index < to; index++) {
            int row = selection[index];
            if (weights[row] == -1 && index + 1 < to && selection[index + 1] == row + 1 && weights[row + 1] == 1) {
                updateRows[updateCount++] = row;
                index++;
            } else {
                otherRows[otherCount++] = row;
            }
        }

        writer.writeVarint(rows.getColumnCount()).writeVarint(updateCount);
        if (updateCount > 0) {
            for (long[] column : rows.getColumns()) {
                encodeUpdateColumn(column, updateCount, pool, writer);
            }
        }
        writer.writeVarint(otherCount);
        if (otherCount > 0) {
            for (long[] column : rows.getColumns()) {
                encodeOtherColumn(column, otherCount, pool, writer);
            }
            encodeOtherColumn(weights, otherCount, pool, writer);
        }
    }

    /** Appends the updates from {@code from} up to {@code to}, at least one, as one block. */
    public void encodeUpdates(
            long[][] oldColumns, long[][] newColumns, int from, int to, ValuePool pool, ByteWriter writer) {
        reserveScratch(to);
        writer.writeVarint(oldColumns.length).writeVarint(to - from);
        for (int column = 0; column < oldColumns.length; column++) {
            encodeChanges(oldColumns[column], newColumns[column], from, to, pool, writer);
        }
        writer.writeVarint(0);
    }

    private void encodeOtherColumn(long[] column, int count, ValuePool pool, ByteWriter writer) {
        for (int index = 0; index < count; index++) {
            oldWords[index] = column[otherRows[index]];
        }
        columnCodec.encode(oldWords, 0, count, pool, writer);
    }

    private void encodeUpdateColumn(long[] column, int count, ValuePool pool, ByteWriter writer) {
        for (int index = 0; index < count; index++) {
            oldWords[index] = column[updateRows[index]];
            newWords[index] = column[updateRows[index] + 1];
        }
        encodeChanges(oldWords, newWords, 0, count, pool, writer);
    }

    private void encodeChanges(
            long[] oldColumn, long[] newColumn, int from, int to, ValuePool pool, ByteWriter writer) {
        columnCodec.encode(oldColumn, from, to - from, pool, writer);
        if (oldColumn == newColumn || Arrays.equals(oldColumn, from, to, newColumn, from, to)) {
            writer.writeByte(UNCHANGED);
        } else if (trySubtractWords(oldColumn, newColumn, from, to)) {
            columnCodec.encode(differences, from, to - from, pool, writer.writeByte(DIFFERENCES));
        } else {
            columnCodec.encode(newColumn, from, to - from, pool, writer.writeByte(REPLACEMENTS));
        }
    }

    /** Fills {@link #differences}, and returns whether all words are inline. A difference from or to a handle would depend on the pool. */
    private boolean trySubtractWords(long[] oldColumn, long[] newColumn, int from, int to) {
        long[] results = differences;
        long signs = 0;
        for (int index = from; index < to; index++) {
            long oldWord = oldColumn[index];
            long newWord = newColumn[index];
            results[index] = newWord - oldWord;
            signs |= Words.getSpecialSign(oldWord)
                    | Words.getSpecialSign(newWord)
                    | Words.getSpecialSign(newWord - oldWord);
        }
        return signs >= 0;
    }

    private void decodeUpdates(ByteReader reader, Batch rows, ValuePool pool) {
        int count = reader.readVarintAsInt();
        if (count == 0) {
            return;
        }
        int offset = rows.getRowCount();
        reserveScratch(count);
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
    static void interleaveUpdates(long[] oldWords, long[] changes, int mode, int count, long[] column, int offset) {
        long oldMask = mode == REPLACEMENTS ? 0 : -1;
        long changeMask = mode == UNCHANGED ? 0 : -1;
        for (int index = 0; index < count; index++) {
            column[offset + 2 * index] = oldWords[index];
            column[offset + 2 * index + 1] = (oldWords[index] & oldMask) + (changes[index] & changeMask);
        }
    }

    /** Adds the {@code count} updates whose words follow the last row. */
    static void finishUpdates(Batch rows, int count) {
        int offset = rows.getRowCount();
        long[] weights = rows.getWeights();
        for (int index = 0; index < count; index++) {
            weights[offset + 2 * index] = -1;
            weights[offset + 2 * index + 1] = 1;
        }
        rows.setRowCount(offset + 2 * count);
    }

    private void reserveScratch(int rowCount) {
        if (oldWords.length < rowCount) {
            int capacity = Math.max(rowCount, 2 * oldWords.length);
            updateRows = new int[capacity];
            otherRows = new int[capacity];
            oldWords = new long[capacity];
            newWords = new long[capacity];
            differences = new long[capacity];
        }
    }
}
