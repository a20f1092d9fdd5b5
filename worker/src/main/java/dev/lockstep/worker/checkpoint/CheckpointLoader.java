package dev.lockstep.worker.checkpoint;

import com.google.common.collect.Maps;
import dev.lockstep.dataflow.ShardRestorer;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.ShardRange;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.worker.history.HistoryManifest;
import dev.lockstep.worker.shard.ShardThread;
import dev.lockstep.worker.topology.Checkpoint;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Restores one group's shards and feed history from a checkpoint that any number of groups wrote. It first loads the large row
 * tables, which takes most of the time, and then their increments and all else from the checkpoint that is the newest by then.
 */
public final class CheckpointLoader {
    private static final int READ_AHEAD_PART_COUNT = 8;

    /**
     * What a replica starts from.
     *
     * @param shardManifests the manifests that overlap the group's hash range
     * @param histories those of the former groups whose history this group serves; each goes to exactly one group
     */
    public record RestoredState(
            long timestamp,
            List<CheckpointManifest> shardManifests,
            List<HistoryManifest> histories,
            Catalog catalog) {}

    private final ObjectClient blobs;
    private final PartAccess partAccess;
    private final Supplier<Checkpoint> newestCheckpoint;
    private final ShardRange groupRange;
    private final List<ShardThread> threads;
    private final Consumer<RestoredState> receiver;
    private Map<Integer, GroupManifest> manifestsByGroup = Map.of();
    private List<CheckpointManifest> shardManifests = List.of();
    private Checkpoint checkpoint;
    private int preloadedShardCount;
    private int restoredShardCount;
    private int loadedPartCount;

    /** {@code groupRange} is the group's index among the groups of its own layout. */
    public CheckpointLoader(
            ObjectClient blobs,
            PartAccess partAccess,
            Supplier<Checkpoint> newestCheckpoint,
            ShardRange groupRange,
            List<ShardThread> threads,
            Consumer<RestoredState> receiver) {
        this.blobs = blobs;
        this.partAccess = partAccess;
        this.newestCheckpoint = newestCheckpoint;
        this.checkpoint = newestCheckpoint.get();
        this.groupRange = groupRange;
        this.threads = threads;
        this.receiver = receiver;
    }

    public void start() {
        if (checkpoint.manifests().isEmpty()) {
            threads.forEach(thread -> thread.finishRestore(this::handleRestoredShard));
        } else {
            readManifests(() -> threads.forEach(thread -> thread.beginRestore(
                    shardManifests, parts -> loadParts(thread, parts, this::handlePreloadedShard))));
        }
    }

    private void readManifests(Runnable listener) {
        int sourceCount = checkpoint.manifests().size();
        GroupManifest.readManifests(
                blobs,
                checkpoint,
                source -> inheritsHistory(source) || groupRange.overlaps(new ShardRange(source, sourceCount)),
                manifests -> {
                    setManifests(manifests);
                    listener.run();
                });
    }

    public int getLoadedPartCount() {
        return loadedPartCount;
    }

    private boolean inheritsHistory(int sourceGroup) {
        return (long) sourceGroup * groupRange.count() / checkpoint.manifests().size() == groupRange.index();
    }

    private void setManifests(Map<Integer, GroupManifest> manifests) {
        manifestsByGroup = manifests;
        shardManifests = GroupManifest.decodeShardManifests(manifests.values());
        if (checkpoint.isSeed()) {
            shardManifests =
                    shardManifests.stream().map(ShardRestorer::selectSeed).toList();
        }
        partAccess.cacheCheckpoint(listOverlappingManifests());
    }

    private void handlePreloadedShard() {
        if (++preloadedShardCount < threads.size()) {
            return;
        }
        Checkpoint preloaded = checkpoint;
        checkpoint = newestCheckpoint.get();
        if (checkpoint.equals(preloaded)) {
            continueRestore();
        } else {
            readManifests(this::continueRestore);
        }
    }

    private void continueRestore() {
        for (ShardThread thread : threads) {
            thread.continueRestore(
                    shardManifests,
                    parts -> loadParts(thread, parts, () -> thread.finishRestore(this::handleRestoredShard)));
        }
    }

    private List<CheckpointManifest> listOverlappingManifests() {
        return shardManifests.stream()
                .filter(manifest -> manifest.range().overlaps(groupRange))
                .toList();
    }

    private void loadParts(ShardThread thread, List<CheckpointManifest.Part> parts, Runnable listener) {
        PartPipeline.loadParts(
                partAccess,
                parts,
                READ_AHEAD_PART_COUNT,
                (bytes, partListener) -> thread.restorePart(bytes, () -> {
                    loadedPartCount++;
                    partListener.run();
                }),
                listener);
    }

    private void handleRestoredShard(Catalog catalog) {
        if (++restoredShardCount < threads.size()) {
            return;
        }
        partAccess.prefetchRuns(listOverlappingManifests(), () -> {});
        List<HistoryManifest> histories = checkpoint.isSeed()
                ? List.of(new HistoryManifest(checkpoint.timestamp(), List.of()))
                : Maps.filterKeys(manifestsByGroup, this::inheritsHistory).values().stream()
                        .map(GroupManifest::history)
                        .toList();

        receiver.accept(new RestoredState(checkpoint.timestamp(), shardManifests, histories, catalog));
    }
}
