package dev.lockstep.worker.checkpoint;

import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.chunk.ChunkLog;
import dev.lockstep.worker.shard.ShardThread;
import java.util.List;

/**
 * Tells a replica's shards that a checkpoint is complete, upon which they offload its rows. They can accept that only between
 * its mark and the next one. Within that time the confirmation waits for the checkpoint's runs to reach the worker's disk, so that no
 * lookup waits for the network. A replica that lags picks a checkpoint ahead of it, and so offloads too.
 */
final class CheckpointConfirmer {
    private final PartAccess partAccess;
    private final List<ShardThread> threads;
    private long markedTimestamp;
    private long confirmedTimestamp;

    /** The shards' manifests of the next checkpoint to confirm, or none. */
    private List<CheckpointManifest> pendingManifests = List.of();

    private boolean isPendingCached;

    CheckpointConfirmer(PartAccess partAccess, List<ShardThread> threads) {
        this.partAccess = partAccess;
        this.threads = threads;
    }

    /** Returns the oldest checkpoint whose parts the shards read or are about to, or {@link ChunkLog#NO_LEASE}. */
    long getLeasedTimestamp() {
        return threads.stream().mapToLong(ShardThread::getLeasedTimestamp).reduce(getPendingTimestamp(), Math::min);
    }

    /** Notes that the shards have restored the checkpoint at {@code timestamp}. */
    void finishRestore(long timestamp) {
        confirmedTimestamp = timestamp;
    }

    /** Returns whether {@link #addCheckpoint} has a use for the checkpoint at {@code timestamp}. */
    boolean needsCheckpoint(long timestamp) {
        return pendingManifests.isEmpty() && timestamp >= markedTimestamp && timestamp > confirmedTimestamp;
    }

    void addCheckpoint(List<CheckpointManifest> manifests) {
        long timestamp = manifests.getFirst().timestamp();
        if (needsCheckpoint(timestamp)) {
            pendingManifests = manifests;
            isPendingCached = false;
            partAccess.prefetchRuns(manifests, () -> {
                isPendingCached |= timestamp == getPendingTimestamp();
                confirmIfCached();
            });
        }
    }

    /** Runs {@code marker}, which makes the shards mark {@code timestamp}, between the confirmations that are due. */
    void markCheckpoint(long timestamp, Runnable marker) {
        if (getPendingTimestamp() == markedTimestamp) {
            confirmPending();
        }
        marker.run();
        markedTimestamp = timestamp;
        confirmIfCached();
    }

    private long getPendingTimestamp() {
        return pendingManifests.isEmpty()
                ? ChunkLog.NO_LEASE
                : pendingManifests.getFirst().timestamp();
    }

    private void confirmIfCached() {
        if (isPendingCached && getPendingTimestamp() == markedTimestamp) {
            confirmPending();
        }
    }

    private void confirmPending() {
        List<CheckpointManifest> manifests = pendingManifests;
        pendingManifests = List.of();
        confirmedTimestamp = markedTimestamp;
        for (int index = 0; index < threads.size(); index++) {
            threads.get(index).confirmCheckpoint(manifests.get(index));
        }
        partAccess.cacheCheckpoint(manifests);
    }
}
