package dev.lockstep.dataflow.write;

/**
 * Covers the outcomes of all conditional transactions from semantics revision {@link #FIRST_REVISION} through {@code timestamp}. Every pool
 * votes by itself, so pools with different sums at one timestamp have different tables.
 */
public record VoteChecksum(long timestamp, long sum) {
    public static final VoteChecksum NONE = new VoteChecksum(0, 0);
    public static final int FIRST_REVISION = 5;

    /** Shards report the sum at the last timestamp of each such interval, so that those of all pools are comparable. */
    public static final long INTERVAL_MILLIS = 5_000;
}
