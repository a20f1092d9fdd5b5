package dev.lockstep.dataflow.output;

import dev.lockstep.core.Handles;
import dev.lockstep.core.Batch;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import java.util.Arrays;

/**
 * The checksum of a Z-set: the sum of weight times row hash, modulo 2^64. It is linear, so it depends on neither the
 * order of rows nor their division into batches, and the checksums of a view's deltas add up to that of its snapshot.
 */
public final class DeltaChecksum {
    private static final long COLUMN_MULTIPLIER = 0x9FB21C651E98DF25L;

    private DeltaChecksum() {}

    public static long compute(Batch rows, ValuePool pool) {
        return compute(rows, pool, new long[rows.getRowCount()]);
    }

    /** Computes the checksum column by column, in loops that vectorize; {@code hashes} is scratch space for each row. */
    public static long compute(Batch rows, ValuePool pool, long[] hashes) {
        int count = rows.getRowCount();
        Arrays.fill(hashes, 0, count, 0);
        for (long[] column : rows.getColumns()) {
            addColumn(column, count, pool, hashes);
        }
        long[] weights = rows.getWeights();
        long checksum = 0;
        for (int row = 0; row < count; row++) {
            checksum += weights[row] * Hashing.combine(Hashing.SEED, hashes[row]);
        }
        return checksum;
    }

    private static void addColumn(long[] words, int count, ValuePool pool, long[] hashes) {
        for (int row = 0; row < count; row++) { hashes[row] = hashes[row] * COLUMN_MULTIPLIER + words[row]; }
if (!Handles.areInline(words, 0, count)) {
for (int row = 0; row < count; row++) { hashes[row] += pool.hash(words[row]) - words[row]; }
}
}

    }
