package dev.lockstep.worker.coordinator;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.lockstep.transport.Address;
import dev.lockstep.worker.status.ReplicaStatus;
import dev.lockstep.worker.status.ReplicaStatus.Phase;
import dev.lockstep.worker.topology.Layout;
import dev.lockstep.worker.topology.Topology;
import java.util.stream.Stream;

/**
 * What the replicas still read, and a new checkpoint therefore does not release. Each heartbeat renews a replica's lease,
 * which ends when its worker counts as dead.
 *
 * @param checkpointTimestamps the checkpoints whose blobs are retained
 * @param inputTimestamp the records and the input after this timestamp are retained
 */
record ReplicaLeases(RangeSet<Long> checkpointTimestamps, long inputTimestamp) {
    /** A straggler loses its lease at this lag, because the sequencers refuse input once they retain too many records. */
    private static final long MAX_STRAGGLER_LAG_MILLIS = 600_000;

    /** A worker that this leader has not heard from yet, or that has yet to report its replica, may need anything. */
    static ReplicaLeases collectLeases(Layout serving, WorkerHealth health) {
        RangeSet<Long> checkpointTimestamps = TreeRangeSet.create();
        long inputTimestamp = Long.MAX_VALUE;
        for (Address worker : serving.getWorkers()) {
            ReplicaStatus replica = health.findRecentReplica(serving, worker);
            if (replica == null && !health.isDead(worker)) {
                checkpointTimestamps.add(Range.all());
                inputTimestamp = 0;
            } else if (replica != null
                    && replica.phase() != Phase.STALE
                    && !(health.isStraggler(worker) && replica.lagMillis() > MAX_STRAGGLER_LAG_MILLIS)) {
                inputTimestamp = Math.min(inputTimestamp, replica.completedTimestamp());
                if (replica.leasedTimestamp() > 0) {
                    // A replica that lags moves on to a checkpoint that is no longer the newest.
                    checkpointTimestamps.add(Range.atLeast(replica.leasedTimestamp()));
                }
            }
        }
        return new ReplicaLeases(checkpointTimestamps, inputTimestamp);
    }

    /**
     * Adds the lease of the pending layout, if there is one. Its input also holds back the garbage fence, behind which the feed history
     * that the layout has uploaded would be deleted.
     */
    ReplicaLeases withPendingLayout(Topology topology) {
        Layout pending = topology.pending();
        if (pending == null) {
            return this;
        }
        long baseTimestamp = topology.getCheckpoint(pending).timestamp();
        RangeSet<Long> timestamps = TreeRangeSet.create(checkpointTimestamps);
        timestamps.add(Range.singleton(baseTimestamp));
        return new ReplicaLeases(timestamps, Math.min(inputTimestamp, baseTimestamp));
    }

    /** Adds the checkpoints whose runs the retiring layout still reads. */
    ReplicaLeases withRetiringLayout(Topology topology, WorkerHealth health) {
        RangeSet<Long> timestamps = TreeRangeSet.create(checkpointTimestamps);
        Stream.ofNullable(topology.retiring())
                .flatMap(health::getReplicas)
                .filter(replica -> replica.phase() != Phase.STALE && replica.leasedTimestamp() > 0)
                .forEach(replica -> timestamps.add(Range.atLeast(replica.leasedTimestamp())));
        return new ReplicaLeases(timestamps, inputTimestamp);
    }
}
