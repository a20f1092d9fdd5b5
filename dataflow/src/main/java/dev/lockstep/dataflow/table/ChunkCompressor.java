package dev.lockstep.dataflow.table;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ValuePool;
import dev.lockstep.state.BlockCodec;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.UnaryOperator;

/**
 * Re-encodes the bytes of a {@link KeylessTable}'s chunk: the row count, the columns and the weights. A step encodes them with the fast
 * {@link dev.lockstep.core.ColumnCodec}, and a checkpoint again with the smaller {@link BlockCodec}, which decodes both.
 */
final class ChunkCompressor implements UnaryOperator<byte[]> {
    /** Larger rows are mostly long values, which would not shrink. */
    private static final int MAX_ROW_BYTES = 256;

    private final BlockCodec codec = new BlockCodec();
    private final ValuePool pool = new ValuePool();
    private final ByteWriter writer = new ByteWriter();
    private long[] words = new long[0];

    /** Returns the same rows in the encoding of a checkpoint. */
    @Override
    public byte[] apply(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        int rowCount = reader.readVarintAsInt();
        if (bytes.length > (long) rowCount * MAX_ROW_BYTES) {
            return bytes;
        }
        words = LongArrays.grow(words, rowCount, 0);
        writer.clear();
        writer.writeVarint(rowCount);
        while (reader.hasRemaining()) {
            codec.decodeColumn(reader, words, 0, rowCount, pool);
            codec.encodeColumn(words, 0, rowCount, pool, writer);
        }
        pool.sweep();
        return writer.toByteArray();
    }
}
