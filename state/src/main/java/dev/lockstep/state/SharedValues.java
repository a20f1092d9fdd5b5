package dev.lockstep.state;

import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;

/**
 * Decides whether rows with long values stay in one block. A block stores a repeated value once, in its column's dictionary, so a
 * split by the sum of the values' sizes would store that value again for every few rows.
 */
final class SharedValues {
    private static final long MAX_ENCODED_BYTES = 8 << 20;
    private static final int MIN_COMPRESSION_RATIO = 4;

    private final ColumnCodec codec;
    private final ValuePool pool;
    private long referencedBytes;
    private long encodedBytes;

    SharedValues(ColumnCodec codec, ValuePool pool) {
        this.codec = codec;
        this.pool = pool;
    }

    /** Adds a column of the rows: the first {@code count} of {@code words}. */
    void addColumn(long[] words, int count) {
        long columnBytes = sumByteCounts(words, count);
        long[] dictionary = columnBytes == 0 ? null : codec.findDictionary(words, 0, count);
        referencedBytes += columnBytes;
        encodedBytes += dictionary == null ? columnBytes : sumByteCounts(dictionary, dictionary.length);
    }

    boolean fitsOneBlock() {
        return encodedBytes <= Math.min(MAX_ENCODED_BYTES, referencedBytes / MIN_COMPRESSION_RATIO);
    }

    private long sumByteCounts(long[] words, int count) {
        long sizeBytes = 0;
        for (int index = 0; index < count; index++) {
            sizeBytes += Words.isHandle(words[index]) ? pool.getByteCount(words[index]) : 0;
        }
        return sizeBytes;
    }
}
