package dev.lockstep.query;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A cursor WITH HOLD. PostgreSQL stores its rows at the commit, which therefore fails if the query does. This one keeps
 * reading at its snapshot, and so runs the query a second time to find an error.
 */
final class HeldCursor implements RowCursor {
    private final RowCursor cursor;
    private final Supplier<RowCursor> repetition;
    private boolean isClosed;

    /** @param repetition opens the same query at the same snapshot */
    HeldCursor(RowCursor cursor, Supplier<RowCursor> repetition) {
        this.cursor = cursor;
        this.repetition = repetition;
    }

    /** Throws the error that the cursor would meet, unless it is closed. */
    void checkQuery() {
        if (!isClosed) {
            try (RowCursor repeated = repetition.get()) {
                while (repeated.fetchBatch() != null) {
                    // Only an error matters.
                }
            }
        }
    }

    boolean isClosed() {
        return isClosed;
    }

    @Override
    public @Nullable Batch fetchBatch() {
        return cursor.fetchBatch();
    }

    @Override
    public ValuePool getPool() {
        return cursor.getPool();
    }

    @Override
    public void close() {
        isClosed = true;
        cursor.close();
    }
}
