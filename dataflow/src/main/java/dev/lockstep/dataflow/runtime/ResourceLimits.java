package dev.lockstep.dataflow.runtime;

/**
 * Limits that make an exploding view fail instead of its node. They count logical rows, so replicas that have the same
 * limits fail at the same timestamp. Each applies to one operator on one shard.
 *
 * @param maxStateWords the most words of state, counted as rows times their width
 * @param maxJoinPairsPerStep the most pairs of rows that a many-to-many join examines at one timestamp
 * @param maxJoinRowsPerStep the most of those pairs that match
 */
public record ResourceLimits(long maxStateWords, long maxJoinPairsPerStep, long maxJoinRowsPerStep) {
    public static final ResourceLimits DEFAULT = new ResourceLimits(1L << 31, 400_000_000, 10_000_000);
}
