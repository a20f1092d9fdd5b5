package dev.lockstep.dataflow.join;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.runtime.Batches;

/** The integral of one input of a join, indexed by the join key. */
interface StoredSide {
    /** Receives a chunk of pairs: stored rows, their ids, and for each the index of its row in the probing chunk. */
    interface PairConsumer {
        void acceptPairs(Batch storedRows, int[] rowIds, int[] probeIndexes);
    }

    void addRows(Batch delta);

    /**
     * Passes every pair of a stored row and a probe with equal keys to {@code consumer}. Consecutive probes with one key
     * are paired with each stored row in turn, so that an update yields updates.
     */
    void forEachPair(Batch probeKeys, PairConsumer consumer);

    /** Pairs a chunk of the other side's delta as {@link #forEachPair} does, but may omit pairs whose effects cancel. */
    default void forEachAffectedPair(Batch rightRows, int[] rightKeys, PairConsumer consumer) {
        forEachPair(Batches.projectColumns(rightRows, rightKeys), consumer);
    }
}
