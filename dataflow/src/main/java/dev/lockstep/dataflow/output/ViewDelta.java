package dev.lockstep.dataflow.output;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;

/**
 * One shard's consolidated change of one view at one timestamp. Equal rows of a view are on one shard, so the union of
 * the shards' deltas is consolidated too.
 *
 * @param rowCount the number of weighted rows; an update counts as two
 * @param checksum see {@link DeltaChecksum}; 0 in history and after filtering
 * @param bytes the rows in the format of {@link DeltaCodec}; replicas may order them differently
 */
@SuppressWarnings("ArrayRecordComponent")
public record ViewDelta(int viewId, int rowCount, long checksum, byte[] bytes) {
    /** Returns the rows, with their handles in {@code pool}. */
    public Batch decodeRows(ValuePool pool) {
        return DeltaCodec.decode(bytes, pool);
    }
}
