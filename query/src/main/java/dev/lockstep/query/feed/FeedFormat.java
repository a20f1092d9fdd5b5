package dev.lockstep.query.feed;

import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;

/**
 * A protocol's encoding of weighted rows. Subscribers whose formats are equal share each encoded part, so a format is
 * stateless and thread-safe.
 */
@FunctionalInterface
public interface FeedFormat {
    /** Encodes at least one row of the event at {@code timestamp}. */
    byte[] encodeRows(FeedView view, long timestamp, Batch rows, ValuePool pool);
}
