package dev.lockstep.query.read;

import dev.lockstep.core.Batch;
import org.jspecify.annotations.Nullable;

/** Produces batches of rows with positive weights. */
interface RowSource {
    /** Returns the next batch, which is valid until the next call and may be empty; or null at the end. */
    @Nullable
    Batch fetchBatch();

    /** Releases what the source holds. It may be called more than once. */
    default void close() {}

    /** Returns a source of one batch. */
    static RowSource of(Batch rows) {
        return of(rows, () -> {});
    }

    static RowSource of(Batch rows, Runnable closeAction) {
        return new RowSource() {
            private boolean isDone;

            @Override
            public void close() {
                closeAction.run();
            }

            @Override
            public @Nullable Batch fetchBatch() {
                Batch result = isDone ? null : rows;
                isDone = true;
                return result;
            }
        };
    }
}
