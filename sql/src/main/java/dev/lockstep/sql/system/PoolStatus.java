package dev.lockstep.sql.system;

import org.jspecify.annotations.Nullable;

/**
 * A row of {@code lockstep.pools}.
 *
 * @param isServing whether every replica group has a worker that computes timestamps
 * @param timestamp the newest one that all groups have computed, or null while one is down
 * @param lagMillis the distance from {@code timestamp} to the end of the log
 * @param stateBytes the memory of all workers, replicas included
 */
public record PoolStatus(
        String name,
        boolean isServing,
        int workerCount,
        int replicaGroupCount,
        @Nullable Long timestamp,
        @Nullable Long lagMillis,
        long checkpointTimestamp,
        long stateBytes) {}
