package dev.lockstep.worker.status;

import dev.lockstep.transport.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A worker's heartbeat.
 *
 * @param isSpare whether the worker only replaces others, and never makes the cluster grow
 * @param wasDraining whether this process has ever been told to drain
 */
public record WorkerStatus(
        Address address,
        String pool,
        String zone,
        String machine,
        int threadCount,
        boolean isSpare,
        boolean wasDraining,
        MemoryStatus memory,
        List<ReplicaStatus> replicas) {
    public @Nullable ReplicaStatus findReplica(long generation) {
        for (ReplicaStatus replica : replicas) {
            if (replica.generation() == generation) {
                return replica;
            }
        }
        return null;
    }
}
