package dev.lockstep.backup;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Pools;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.OutputSeal;

/** The result of comparing the default pool's output with the checksum that another cluster has sealed. */
public enum SealCheck {
    MATCHED,
    CONTRADICTED,

    /** Nothing was sealed, its history has expired, or different views are suspended. */
    INCOMPARABLE;

    /** Blocks until the workers have computed the timestamp of {@code seal}, however long that takes. */
    static SealCheck compareOutput(ClusterConnection cluster, OutputSeal seal) {
        OutputChecksum computed =
                seal.checksum().isKnown() ? awaitChecksum(cluster, seal.timestamp()) : OutputChecksum.UNKNOWN;
        if (seal.checksum().contradicts(computed)) {
            return CONTRADICTED;
        }
        return computed.isKnown() && computed.equals(seal.checksum()) ? MATCHED : INCOMPARABLE;
    }

    private static OutputChecksum awaitChecksum(ClusterConnection cluster, long timestamp) {
        for (; ; cluster.sleep(ClusterConnection.POLL_INTERVAL)) {
            try {
                Layout serving = cluster.fetchTopology(Pools.DEFAULT).serving();
                if (serving != null) {
                    return cluster.readChecksum(serving, timestamp);
                }
            } catch (LockstepException failure) {
                if (failure.getCode() == ErrorCode.CURSOR_EXPIRED) {
                    return OutputChecksum.UNKNOWN;
                }
                if (!failure.getCode().isRetryable()) {
                    throw failure;
                }
            }
        }
    }
}
