package dev.lockstep.query;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import org.jspecify.annotations.Nullable;

/** The rows of a result, in order. One thread at a time uses a cursor. */
public interface RowCursor extends AutoCloseable {
    /**
     * Returns the next rows, or null at the end. It may block. The batch is not empty, each row has weight 1 and no
     * error value, and both the batch and its handles are valid until the next call.
     */
    @Nullable
    Batch fetchBatch();

    /** Throws if the user may no longer read the rows, not even those of the last batch. */
    default void checkAccess() {}

    ValuePool getPool();

    @Override
    void close();
}
