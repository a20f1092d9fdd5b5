package dev.lockstep.query.read;

import dev.lockstep.core.Batch;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Produces batches of rows with positive weights. */
interface RowSource {
    /** Returns the next batch, which is valid until the next call and may be empty; or null at the end. */
    @Nullable
    Batch fetchBatch();

    /** Returns a source of one batch. */
    static RowSource of(Batch rows) {
        return new ArrayDeque<>(List.of(rows))::poll;
    }
}
