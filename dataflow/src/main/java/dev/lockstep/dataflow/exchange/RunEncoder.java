package dev.lockstep.dataflow.exchange;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ValuePool;

/**
 * Writes consecutive runs of a batch as {@link ColumnCodec} batches of their own. Each column is encoded once. If that
 * gives every word the same number of bytes, a run is the column's header and a slice of its bytes.
 */
final class RunEncoder {
    /** A run that is shorter than its column's header by this factor is encoded on its own instead. */
    private static final int MAX_HEADER_BYTES_PER_ROW = 4;

    /** The word size of a column whose runs are too short to gain from one encoding. */
    private static final int SHORT_RUNS = -2;

    private final ColumnCodec codec = new ColumnCodec();
    private final ByteWriter encoded = new ByteWriter();
    private final ValuePool pool;
    private Batch rows = new Batch(0);
    /** Three numbers per column, the weights included: the offsets of its header and its words, and the word size. */
    private int[] layout = new int[0];

    RunEncoder(ValuePool pool) {
        this.pool = pool;
    }

    ColumnCodec getCodec() {
        return codec;
    }

    /** Prepares the first {@code count} rows, which are divided into about {@code runCount} runs. */
    void prepareRows(Batch newRows, int count, int runCount) {
        rows = newRows;
        encoded.clear();
        if (layout.length < 3 * (rows.getColumnCount() + 1)) {
            layout = new int[3 * (rows.getColumnCount() + 1)];
        }
        for (int column = 0; column <= rows.getColumnCount(); column++) {
            layout[3 * column] = encoded.getSize();
            int wordBytes = count < 4 * runCount
                    ? SHORT_RUNS
                    : codec.tryEncodeFixedSize(getWords(column), 0, count, pool, encoded);
            layout[3 * column + 1] = encoded.getSize() - count * wordBytes;
            layout[3 * column + 2] = wordBytes;
        }
    }

    void writeRun(int from, int count, ByteWriter writer) {
        writer.writeVarint(count);
        for (int column = 0; column <= rows.getColumnCount(); column++) {
            int headerOffset = layout[3 * column];
            int wordsOffset = layout[3 * column + 1];
            int wordBytes = layout[3 * column + 2];
            if (wordBytes == ColumnCodec.VARIABLE_SIZE) {
                codec.encodeExceptions(getWords(column), from, count, pool, writer);
            } else if (wordBytes == SHORT_RUNS || wordsOffset - headerOffset > MAX_HEADER_BYTES_PER_ROW * count) {
                codec.encode(getWords(column), from, count, pool, writer);
            } else {
                writer.writeRaw(encoded.getArray(), headerOffset, wordsOffset - headerOffset)
                        .writeRaw(encoded.getArray(), wordsOffset + from * wordBytes, count * wordBytes);
            }
        }
    }

    private long[] getWords(int column) {
        return column == rows.getColumnCount() ? rows.getWeights() : rows.getColumn(column);
    }
}
