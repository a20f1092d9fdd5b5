package dev.lockstep.worker.status;

import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.dataflow.write.VoteChecksum;
import dev.lockstep.state.SharedValueSize;
import java.util.List;
import java.util.Map;

/**
 * The progress of one worker in one generation.
 *
 * @param lagMillis the distance from the completed timestamp to the newest record that the replica has seen
 * @param readableWindowMillis how far back its undo logs reach; older reads are reconstructed, which is slower
 * @param activeMicros the recent mean time for a timestamp, less the time spent waiting for other groups
 * @param checkpointTimestamp the newest complete checkpoint on which the replica can base the next
 * @param leasedTimestamp the oldest checkpoint whose parts the replica reads, or 0; it holds a lease on that one and all later ones
 * @param loadedPartCount the parts that its restore has loaded
 * @param hasOtherSemantics whether {@code semantics}, the worker's version, differs from the log's
 * @param views the suspended views, and those that have recently taken the most time
 * @param checksums by timestamp: at the last checkpoint, and in a pending layout also at the seal
 * @param heapLimitBytes its {@code max_operator_heap}
 * @param pinnedTimestamp the oldest timestamp that leases keep readable on all its shards, or {@link Long#MAX_VALUE}
 */
public record ReplicaStatus(
        long generation,
        Phase phase,
        long completedTimestamp,
        long lagMillis,
        long readableWindowMillis,
        long activeMicros,
        long checkpointTimestamp,
        long leasedTimestamp,
        int loadedPartCount,
        boolean isWritingCheckpoint,
        SemanticsVersion semantics,
        boolean hasOtherSemantics,
        List<ViewStatus> views,
        Map<Long, OutputChecksum> checksums,
        VoteChecksum votes,
        long heapLimitBytes,
        long pinnedTimestamp,
        SharedValueSize sharedValueSize,
        int groupIndex) {

    public OutputChecksum getChecksum(long timestamp) {
        return checksums.getOrDefault(timestamp, OutputChecksum.UNKNOWN);
    }

    /** A replica goes from restoring to running, and from either to stale. A stale replica is replaced by a new one. */
    public enum Phase {
        /** Loading a checkpoint. */
        RESTORING,
        /** Computing timestamps, possibly behind the others. */
        RUNNING,
        /** Stopped, because the input or the exchange messages after its completed timestamp are no longer retained, or it cannot compute a view that its peer can. */
        STALE
    }
}
