package dev.lockstep.dataflow.output;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.DeltaDecoder;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import java.util.stream.IntStream;

/** Writes a view's delta in the format of {@link DeltaDecoder}. An instance holds scratch arrays, so one thread owns it. */
public final class DeltaCodec {
    private final ColumnCodec columnCodec = new ColumnCodec();
    private int[] updateRows = new int[0];
    private int[] otherRows = new int[0];
    private long[] oldWords = new long[0];
    private long[] newWords = new long[0];

    /** Returns the rows of a delta, with the two rows of each update adjacent. */
    public static Batch decode(byte[] bytes, ValuePool pool) {
        Batch rows = new Batch(new ByteReader(bytes).readVarintAsInt());
        new DeltaDecoder().decode(new ByteReader(bytes), rows, pool);
        return rows;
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

    private void encodeOtherColumn(long[] column, int count, ValuePool pool, ByteWriter writer) {
        for (int index = 0; index < count; index++) {
            oldWords[index] = column[otherRows[index]];
        }
        columnCodec.encode(oldWords, 0, count, pool, writer);
    }

    private void encodeUpdateColumn(long[] column, int count, ValuePool pool, ByteWriter writer) {
        long changedBits = 0;
        for (int index = 0; index < count; index++) {
            int row = updateRows[index];
            long difference = column[row + 1] - column[row];
            oldWords[index] = column[row];
            newWords[index] = difference;
            changedBits |= difference;
        }
        columnCodec.encode(oldWords, 0, count, pool, writer);
        if (changedBits == 0) {
            writer.writeByte(DeltaDecoder.UNCHANGED);
            return;
        }
        if (areDifferencesInline(count)) {
            writer.writeByte(DeltaDecoder.DIFFERENCES);
        } else {
            writer.writeByte(DeltaDecoder.REPLACEMENTS);
            for (int index = 0; index < count; index++) {
                newWords[index] += oldWords[index];
            }
        }
        columnCodec.encode(newWords, 0, count, pool, writer);
    }

    /** A difference from or to a handle would depend on the pool. */
    private boolean areDifferencesInline(int count) {
        long signs = 0;
        for (int index = 0; index < count; index++) {
            signs |= Words.getSpecialSign(oldWords[index])
                    | Words.getSpecialSign(newWords[index])
                    | Words.getSpecialSign(oldWords[index] + newWords[index]);
        }
        return signs >= 0;
    }

    private void reserveScratch(int rowCount) {
        if (oldWords.length < rowCount) {
            int capacity = Math.max(rowCount, 2 * oldWords.length);
            updateRows = new int[capacity];
            otherRows = new int[capacity];
            oldWords = new long[capacity];
            newWords = new long[capacity];
        }
    }
}
