package dev.lockstep.worker.checkpoint;

import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.worker.shard.ShardThread;
import java.util.List;

/**
 * Tells a replica's shards that a checkpoint is complete, upon which they offload its rows. They can accept that only between
 * its mark and the next one. Within that time the confirmation waits for the checkpoint's runs to reach the page cache, so that no
 * lookup waits for the disk or the network. A replica that lags picks a checkpoint ahead of it, and so offloads too.
 */
final class CheckpointConfirmer {
    private final PartAccess partAccess;
    private final List<ShardThread> threads;
    private long markedTimestamp;
    private long confirmedTimestamp;

    /** The shards' manifests of the next checkpoint to confirm, or none. */
    private List<CheckpointManifest> pendingManifests = List.of();

    private boolean isPendingWarm;

    CheckpointConfirmer(PartAccess partAccess, List<ShardThread> threads) {
        this.partAccess = partAccess;
        this.threads = threads;
    }

    long getConfirmedTimestamp() {
        return confirmedTimestamp;
    }

    /** Returns whether {@link #addCheckpoint} has a use for the checkpoint at {@code timestamp}. */
    boolean needsCheckpoint(long timestamp) {
        return pendingManifests.isEmpty() && timestamp >= markedTimestamp && timestamp > confirmedTimestamp;
    }

    void addCheckpoint(List<CheckpointManifest> manifests) {
        long timestamp = manifests.getFirst().timestamp();
        if (needsCheckpoint(timestamp)) {
            pendingManifests = manifests;
            isPendingWarm = false;
            partAccess.prefetchRuns(manifests, () -> {
                isPendingWarm |= isPendingAt(timestamp);
                confirmIfWarm();
            });
        }
    }

    /** Runs {@code marker}, which makes the shards mark {@code timestamp}, between the confirmations that are due. */
    void markCheckpoint(long timestamp, Runnable marker) {
        if (isPendingAt(markedTimestamp)) {
            confirmPending();
        }
        marker.run();
        markedTimestamp = timestamp;
        confirmIfWarm();
    }

    private boolean isPendingAt(long timestamp) {
        return !pendingManifests.isEmpty() && pendingManifests.getFirst().timestamp() == timestamp;
    }

    private void confirmIfWarm() {
        if (isPendingWarm && isPendingAt(markedTimestamp)) {
            confirmPending();
        }
    }

    private void confirmPending() {
        List<CheckpointManifest> manifests = pendingManifests;
        pendingManifests = List.of();
        confirmedTimestamp = markedTimestamp;
        for (int index = 0; index < threads.size(); index++) {
            CheckpointManifest manifest = manifests.get(index);
            threads.get(index).runBeforeNextStep(shard -> shard.confirmCheckpoint(manifest));
        }
        partAccess.cacheCheckpoint(manifests);
    }
}
