package dev.lockstep.dataflow.write;

import dev.lockstep.dataflow.table.TableChecksum;
import org.jspecify.annotations.Nullable;

/**
 * Covers the outcomes of all conditional transactions from semantics revision {@link #FIRST_REVISION} through {@code timestamp}. Every pool
 * votes by itself, so pools with different sums at one timestamp have different tables.
 *
 * @param tableSum the {@link TableChecksum} at {@code timestamp}, while pools compare that; otherwise null
 */
public record VoteChecksum(
        long timestamp, long sum, @Nullable Long tableSum) {
    public static final VoteChecksum NONE = new VoteChecksum(0, 0, null);
    public static final int FIRST_REVISION = 5;

    /** Shards report the sum at the last timestamp of each such interval, so that those of all pools are comparable. */
    public static final long INTERVAL_MILLIS = 5_000;

    /** Adds the tables of another shard, which has voted alike. */
    public VoteChecksum addShard(VoteChecksum other) {
        return new VoteChecksum(
                timestamp, sum, tableSum == null || other.tableSum == null ? null : tableSum + other.tableSum);
    }
}
