package dev.lockstep.dataflow.order;

import java.util.function.ObjLongConsumer;

/** The current rows of one partition, from which a {@link TopRows} is filled. */
interface RowSource {
    /** Returns the number of distinct rows. */
    int getSize();

    /** Visits each distinct row and its weight, in no particular order. The array is reused between rows. */
    void forEachRow(ObjLongConsumer<long[]> visitor);
}
