package dev.lockstep.dataflow.output;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Handles;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.UpdateBatch;
import java.util.Arrays;

/**
 * The checksum of a Z-set: the sum of weight times row hash, modulo 2^64. It is linear, so it depends on neither the
 * order of rows nor their division into batches, and the checksums of a view's deltas add up to that of its snapshot.
 */
public final class DeltaChecksum {
    private static final long COLUMN_MULTIPLIER = 0x9FB21C651E98DF25L;

    private DeltaChecksum() {}

    public static long compute(Batch rows, ValuePool pool) {
        long[] checksums = new long[rows.getRowCount()];
        computeByRow(rows, pool, checksums);
        return Arrays.stream(checksums).sum();
    }

    /** Sets {@code checksums} to each row's part of the checksum. It works column by column, in loops that vectorize. */
    public static void computeByRow(Batch rows, ValuePool pool, long[] checksums) {
        int count = rows.getRowCount();
        Arrays.fill(checksums, 0, count, 0);
        for (long[] column : rows.getColumns()) {
            addColumn(column, count, pool, checksums);
        }
        long[] weights = rows.getWeights();
        for (int row = 0; row < count; row++) {
            checksums[row] = weights[row] * Hashing.combine(Hashing.SEED, checksums[row]);
        }
    }

    /** Returns a scratch column with each update's part of the checksum. The columns before the first changed one are hashed once. */
    public static long[] computeByUpdate(UpdateBatch updates, ValuePool pool, Scratch scratch) {
        int count = updates.count();
        long[] newHashes = scratch.allocateZeros(count);
        int column = 0;
        for (; column < updates.getColumnCount() && !updates.isChanged(column); column++) {
            addColumn(updates.newColumns()[column], count, pool, newHashes);
        }
        long[] oldHashes = scratch.allocateColumn();
        System.arraycopy(newHashes, 0, oldHashes, 0, count);
        for (; column < updates.getColumnCount(); column++) {
            addColumn(updates.newColumns()[column], count, pool, newHashes);
            addColumn(updates.oldColumns()[column], count, pool, oldHashes);
        }
        for (int update = 0; update < count; update++) {
            newHashes[update] = Hashing.combine(Hashing.SEED, newHashes[update]);
        }
        for (int update = 0; update < count; update++) {
            newHashes[update] -= Hashing.combine(Hashing.SEED, oldHashes[update]);
        }
        return newHashes;
    }

    private static void addColumn(long[] words, int count, ValuePool pool, long[] hashes) {
        for (int row = 0; row < count; row++) {
            hashes[row] = hashes[row] * COLUMN_MULTIPLIER + words[row];
        }
        if (!Handles.areInline(words, 0, count)) {
            for (int row = 0; row < count; row++) {
                hashes[row] += pool.hash(words[row]) - words[row];
            }
        }
    }
}
