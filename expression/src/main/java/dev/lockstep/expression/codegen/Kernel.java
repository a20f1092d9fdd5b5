package dev.lockstep.expression.codegen;

import dev.lockstep.core.Batch;

/** A filter and a projection over batches, fused in one loop. It belongs to the thread that owns its pool. */
public interface Kernel extends AutoCloseable {
    /**
     * Appends the projection of each input row for which the predicate is true to {@code output}, with its weight.
     * Where the predicate is an error, it appends the error word and the weight to the one-column {@code errors}.
     */
    void apply(Batch input, Batch output, Batch errors);

    /** Releases the constants from the pool. */
    @Override
    default void close() {}
}
