package dev.lockstep.dataflow.join;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.runtime.Arrangement;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.UpdateBatch;
import org.jspecify.annotations.Nullable;

/** The integral of one input of a join, indexed by the join key. */
interface StoredSide {
    /** Receives a chunk of pairs: stored rows, their ids, and for each the index of its row in the probing chunk. */
    interface PairConsumer {
        void acceptPairs(Batch storedRows, int[] rowIds, int[] probeIndexes);
    }

    /** Adds a chunk; {@code counters} is for a side whose {@link Arrangement} has a counter. */
    void addRows(Batch delta, long @Nullable [] counters);

    /** Like {@link #addRows}, for updates of a side without counters. */
    default void addUpdates(UpdateBatch updates, Scratch scratch) {
        updates.forEachChunk(scratch, rows -> addRows(rows, null));
    }

    /**
     * Passes the pairs of a stored row and a probe with equal keys to {@code consumer}. Where it can, it pairs consecutive
     * probes of one key with each stored row in turn, so that an update yields updates.
     */
    void forEachPair(Batch probes, int[] probeKeys, PairConsumer consumer);

    /** Pairs a chunk of the other side's delta as {@link #forEachPair} does, but may omit pairs that do not match or whose effects cancel. */
    default void forEachAffectedPair(Batch rightRows, int[] rightKeys, PairConsumer consumer) {
        forEachPair(rightRows, rightKeys, consumer);
    }
}
