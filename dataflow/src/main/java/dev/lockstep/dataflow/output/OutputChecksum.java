package dev.lockstep.dataflow.output;

/**
 * A running checksum of everything that some shards have output up to a timestamp. Replicas agree on it, and its total over
 * all shards does not depend on the shard count.
 *
 * @param scope a nonzero hash of the failed views, which {@code sum} leaves out. Shards learn of a failure at different
 *     moments, and sums with different scopes cannot be compared.
 */
public record OutputChecksum(long scope, long sum) {
    /** Contradicts no other checksum. */
    public static final OutputChecksum UNKNOWN = new OutputChecksum(0, 0);

    public boolean isKnown() {
        return scope != 0;
    }

    /** Returns the checksum of these shards together with those of {@code other}. */
    public OutputChecksum addChecksum(OutputChecksum other) {
        return scope == other.scope ? new OutputChecksum(scope, sum + other.sum) : UNKNOWN;
    }

    public boolean contradicts(OutputChecksum other) {
        return isKnown() && scope == other.scope && sum != other.sum;
    }
}
