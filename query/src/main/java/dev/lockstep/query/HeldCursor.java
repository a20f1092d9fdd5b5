package dev.lockstep.query;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.query.budget.QueryMemory;
import org.jspecify.annotations.Nullable;

/**
 * A cursor WITH HOLD. PostgreSQL stores its rows at the commit, which therefore fails if the query does. This one keeps
 * reading at its snapshot, and so knows the error from a trial run. That cannot wait for the commit, when the snapshot may be gone.
 */
final class HeldCursor implements RowCursor {
    private final RowCursor cursor;
    private final @Nullable LockstepException error;
    private final QueryMemory.Reservation catalogMemory;
    private boolean isClosed;

    /** {@code catalogMemory} counts the catalog of a named snapshot, which the cursor keeps beyond its transaction. */
    HeldCursor(RowCursor cursor, @Nullable LockstepException error, QueryMemory.Reservation catalogMemory) {
        this.catalogMemory = catalogMemory;
        this.cursor = cursor;
        this.error = error;
    }

    /** Reads and closes a trial cursor, and returns its query's error or null. It throws any other failure. */
    static @Nullable LockstepException findError(RowCursor trial) {
        try (trial) {
            while (trial.fetchBatch() != null) {
                // Only an error matters.
            }
            return null;
        } catch (LockstepException failure) {
            if (failure.getCode().getCategory() != ErrorCode.Category.INPUT
                    || failure.getCode() == ErrorCode.QUERY_CANCELED) {
                throw failure;
            }
            return failure;
        }
    }

    /** Throws the error that the cursor would meet, unless it is closed. */
    void checkQuery() {
        if (!isClosed && error != null) {
            throw error;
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
    public void checkAccess() {
        cursor.checkAccess();
    }

    @Override
    public ValuePool getPool() {
        return cursor.getPool();
    }

    @Override
    public void close() {
        isClosed = true;
        catalogMemory.close();
        cursor.close();
    }
}
