package dev.lockstep.dataflow.recursion;

import java.util.function.ObjLongConsumer;

/**
 * The rows of a recursion, each with the number of its iteration in column 0. An implementation reports their changes to a listener.
 * Arrays of words belong to the caller.
 */
interface IterationRows {
    /** Adds {@code weight} derivations of a row. The changes of all earlier iterations must have been applied. */
    void applyChange(long[] words, long weight);

    /** Visits every row with its weight. */
    void forEachRow(ObjLongConsumer<long[]> visitor);
}
