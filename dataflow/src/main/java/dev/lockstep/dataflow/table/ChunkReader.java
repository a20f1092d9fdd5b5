package dev.lockstep.dataflow.table;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.state.BlockCodec;
import java.util.Arrays;

/**
 * Reads the columns of a {@link KeylessTable}'s chunk in order. A step writes the row count, the columns and the weights, which are all 1.
 * A checkpoint writes {@link #PACKED_MARKER}, the row count, and each column after its length, so that a scan can skip it.
 */
final class ChunkReader {
    static final int PACKED_MARKER = 0;

    private final ByteReader reader;
    private final BlockCodec codec;
    private final ValuePool pool;
    private final boolean isPacked;
    private final int rowCount;

    ChunkReader(byte[] bytes, BlockCodec codec, ValuePool pool) {
        this.reader = new ByteReader(bytes);
        this.codec = codec;
        this.pool = pool;
        int header = reader.readVarintAsInt();
        this.isPacked = header == PACKED_MARKER;
        this.rowCount = isPacked ? reader.readVarintAsInt() : header;
    }

    int getRowCount() {
        return rowCount;
    }

    /**
     * Writes the next column to {@code words} from {@code offset} on. Unless it {@code isNeeded}, NULLs may replace it. Returns false if
     * the chunk has no further column, because it was written before that was added.
     */
    boolean tryReadColumn(long[] words, int offset, boolean isNeeded) {
        if (!reader.hasRemaining()) {
            return false;
        }
        int length = isPacked ? reader.readVarintAsInt() : 0;
        if (isPacked && !isNeeded) {
            reader.skip(length);
            Arrays.fill(words, offset, offset + rowCount, Words.NULL);
        } else {
            codec.decodeColumn(reader, words, offset, rowCount, pool);
        }
        return isPacked || reader.hasRemaining();
    }
}
