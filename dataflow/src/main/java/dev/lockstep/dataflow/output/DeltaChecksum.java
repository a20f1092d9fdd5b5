package dev.lockstep.dataflow.output;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;

/**
 * The checksum of a Z-set: the sum of weight times row hash, modulo 2^64. It is linear, so it depends on neither the
 * order of rows nor their division into batches, and the checksums of a view's deltas add up to that of its snapshot.
 */
public final class DeltaChecksum {
    private static final long COLUMN_MULTIPLIER = 0x9FB21C651E98DF25L;

    private DeltaChecksum() {}

    public static long compute(Batch rows, ValuePool pool) {
        long[][] columns = rows.getColumns();
        long[] weights = rows.getWeights();
        long checksum = 0;
        for (int row = 0; row < rows.getRowCount(); row++) {
            long polynomial = 0;
            for (long[] column : columns) {
                polynomial = polynomial * COLUMN_MULTIPLIER + pool.hash(column[row]);
            }
            checksum += weights[row] * Hashing.combine(Hashing.SEED, polynomial);
        }
        return checksum;
    }
}
