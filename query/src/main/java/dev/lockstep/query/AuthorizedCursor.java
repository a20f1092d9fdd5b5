package dev.lockstep.query;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import org.jspecify.annotations.Nullable;

/** A cursor that runs {@code accessCheck} before each fetch, so that a revocation ends it. */
record AuthorizedCursor(RowCursor cursor, Runnable accessCheck) implements RowCursor {
    @Override
    public @Nullable Batch fetchBatch() {
        accessCheck.run();
        return cursor.fetchBatch();
    }

    @Override
    public void checkAccess() {
        accessCheck.run();
    }

    @Override
    public ValuePool getPool() {
        return cursor.getPool();
    }

    @Override
    public void close() {
        cursor.close();
    }
}
