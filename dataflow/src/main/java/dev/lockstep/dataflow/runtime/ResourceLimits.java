package dev.lockstep.dataflow.runtime;

/**
 * Limits that make an exploding view fail instead of its node. Each applies to one operator on one shard.
 *
 * @param maxStateWords the most words of state, counted as rows times their width
 * @param maxJoinPairsPerStep the most pairs of rows that a many-to-many join examines at one timestamp
 * @param maxJoinRowsPerStep the most of those pairs that match
 */
public record ResourceLimits(long maxStateWords, long maxJoinPairsPerStep, long maxJoinRowsPerStep) {
    /** For an ad hoc query, a {@code LocalEngine} and the log of release 0.1.0, where no CPU time is measured. */
    public static final ResourceLimits DEFAULT = new ResourceLimits(1L << 31, 400_000_000, 10_000_000);

    /** For a worker, which limits a join by its CPU time. */
    public static final ResourceLimits SUPERVISED =
            new ResourceLimits(DEFAULT.maxStateWords, Long.MAX_VALUE, Long.MAX_VALUE);
}
