package dev.lockstep.gateway.feed;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.output.OutputChecksum;

/**
 * A positive number that identifies the history up to a timestamp. A client that resumes with it is refused by another
 * cluster, and by a replay that has contradicted the output, even if no node remembers what was published.
 *
 * <pre>1 | 22 bits of the cluster id | 14 bits of the checksum's scope, or 0 if it is unknown | 26 bits of its sum</pre>
 */
final class Fingerprints {
    private static final int CLUSTER_BITS = 22;
    private static final int SCOPE_BITS = 14;
    private static final int SUM_BITS = 26;

    private Fingerprints() {}

    static long computeFingerprint(long clusterId, OutputChecksum checksum) {
        long cluster = (1L << CLUSTER_BITS) | hashToBits(clusterId, CLUSTER_BITS);
        long scope = checksum.isKnown() ? Math.max(1, hashToBits(checksum.scope(), SCOPE_BITS)) : 0;
        return (((cluster << SCOPE_BITS) | scope) << SUM_BITS) | hashToBits(checksum.sum(), SUM_BITS);
    }

    /** Throws CURSOR_EXPIRED if {@code presented} contradicts {@code actual}, this history's fingerprint at {@code cursor}. */
    static void checkFingerprint(long cursor, long presented, long actual) {
        if ((presented ^ actual) >>> (SCOPE_BITS + SUM_BITS) != 0) {
            throw LockstepException.format(
                    ErrorCode.CURSOR_EXPIRED,
                    "cursor=%d with fingerprint=%d is from another cluster",
                    cursor,
                    presented);
        }
        if (extractChecksum(presented).contradicts(extractChecksum(actual))) {
            throw LockstepException.format(
                    ErrorCode.CURSOR_EXPIRED,
                    "the output up to cursor=%d does not have fingerprint=%d; subscribe without a cursor",
                    cursor,
                    presented);
        }
    }

    private static OutputChecksum extractChecksum(long fingerprint) {
        return new OutputChecksum(
                (fingerprint >>> SUM_BITS) & ((1L << SCOPE_BITS) - 1), fingerprint & ((1L << SUM_BITS) - 1));
    }

    private static long hashToBits(long value, int bitCount) {
        return Hashing.combine(Hashing.SEED, value) >>> (Long.SIZE - bitCount);
    }
}
