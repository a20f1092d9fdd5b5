package dev.lockstep.gateway.read;

import dev.lockstep.core.Hashing;
import dev.lockstep.dataflow.output.OutputChecksum;

/**
 * Checks the second number of a cursor that build 2bbc5462 has issued.
 *
 * <pre>1 | 22 bits of the cluster id | 14 bits of the checksum's scope, or 0 if it is unknown | 26 bits of its sum</pre>
 */
final class ReleasedFingerprints {
    private static final int CLUSTER_BITS = 22;
    private static final int SCOPE_BITS = 14;
    private static final int SUM_BITS = 26;

    private ReleasedFingerprints() {}

    static long computeFingerprint(long clusterId, OutputChecksum checksum) {
        long cluster = (1L << CLUSTER_BITS) | hashToBits(clusterId, CLUSTER_BITS);
        long scope = checksum.isKnown() ? Math.max(1, hashToBits(checksum.scope(), SCOPE_BITS)) : 0;
        return (((cluster << SCOPE_BITS) | scope) << SUM_BITS) | hashToBits(checksum.sum(), SUM_BITS);
    }

    /** Returns whether fingerprint agrees with clusterId and with checksum, the output checksum at the cursor's timestamp. */
    static boolean matchesHistory(long fingerprint, long clusterId, OutputChecksum checksum) {
        long expected = computeFingerprint(clusterId, checksum);
        return (fingerprint ^ expected) >>> (SCOPE_BITS + SUM_BITS) == 0
                && !extractChecksum(fingerprint).contradicts(extractChecksum(expected));
    }

    private static OutputChecksum extractChecksum(long fingerprint) {
        return new OutputChecksum(
                (fingerprint >>> SUM_BITS) & ((1L << SCOPE_BITS) - 1), fingerprint & ((1L << SUM_BITS) - 1));
    }

    private static long hashToBits(long value, int bitCount) {
        return Hashing.combine(Hashing.SEED, value) >>> (Long.SIZE - bitCount);
    }
}
