package dev.lockstep.query.read;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.query.RowCursor;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Runs each fetch of {@code source} as a computation of its query, and releases the query's memory when it is closed. */
record MeteredCursor(RowCursor source, QueryMeter meter) implements RowCursor {
    @Override
    public @Nullable Batch fetchBatch() {
        Optional<Batch> rows = meter.runComputation(() -> Optional.ofNullable(source.fetchBatch()));
        if (rows.isEmpty()) {
            close();
        }
        return rows.orElse(null);
    }

    @Override
    public ValuePool getPool() {
        return source.getPool();
    }

    @Override
    public void close() {
        source.close();
        meter.close();
    }
}
