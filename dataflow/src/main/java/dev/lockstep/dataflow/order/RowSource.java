package dev.lockstep.dataflow.order;

import java.util.function.ObjLongConsumer;

/** The current rows of one partition, from which a {@link TopRows} is filled. */
interface RowSource {
    /** Returns the number of rows that {@link #forEachRow} visits. */
    int getSize();

    /** Visits each row and its positive weight, in no particular order. The weights of equal rows add up. The array is reused between rows. */
    void forEachRow(ObjLongConsumer<long[]> visitor);
}
