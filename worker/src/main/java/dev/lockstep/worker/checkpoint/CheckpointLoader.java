package dev.lockstep.worker.checkpoint;

import com.google.common.collect.Maps;
import dev.lockstep.log.BlobId;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.ShardRange;
import dev.lockstep.worker.history.HistoryManifest;
import dev.lockstep.worker.shard.ShardThread;
import dev.lockstep.worker.storage.BlobAccess;
import dev.lockstep.worker.topology.Checkpoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Restores one group's shards and feed history from a checkpoint that any number of groups wrote. */
public final class CheckpointLoader {
    private static final int READ_AHEAD_PART_COUNT = 8;

    /** Deferred parts queue on the shard's thread with the stages of live steps. */
    private static final int DEFERRED_READ_AHEAD_PART_COUNT = 2;

    /**
     * What a replica starts from.
     *
     * @param shardManifests the manifests that overlap the group's hash range
     * @param histories those of the former groups whose history this group serves; each goes to exactly one group
     */
    public record RestoredState(
            List<CheckpointManifest> shardManifests,
            List<HistoryManifest> histories,
            Catalog catalog,
            long catalogChangeTimestamp) {}

    private final BlobAccess blobs;
    private final Checkpoint checkpoint;
    private final ShardRange groupRange;
    private final List<ShardThread> threads;
    private final Consumer<RestoredState> receiver;
    private final Map<Integer, GroupManifest> manifestsByGroup = new TreeMap<>();
    private List<CheckpointManifest> shardManifests = List.of();
    private int restoredShardCount;

    /** Loads one shard's parts in order while it reads the next ones. */
    private final class ShardLoad {
        private final ShardThread thread;
        private final List<CheckpointManifest.Part> parts;
        private final int readAheadCount;
        private final Runnable listener;
        private final Map<Integer, byte[]> fetchedParts = new HashMap<>();
        private int requestedCount;
        private int submittedCount;
        private int loadedCount;

        ShardLoad(ShardThread thread, List<CheckpointManifest.Part> parts, int readAheadCount, Runnable listener) {
            this.readAheadCount = readAheadCount;
            this.listener = listener;
            this.thread = thread;
            this.parts = parts;
        }

        void fetchParts() {
            if (loadedCount == parts.size()) {
                listener.run();
            }
            while (requestedCount < Math.min(parts.size(), loadedCount + readAheadCount)) {
                int index = requestedCount++;
                BlobId blob =
                        GroupManifest.LOCATOR_CODEC.decode(parts.get(index).locator());
                blobs.readUntilDone(blob, bytes -> submitParts(index, bytes));
            }
        }

        private void submitParts(int index, byte[] bytes) {
            fetchedParts.put(index, bytes);
            for (byte[] next; (next = fetchedParts.remove(submittedCount)) != null; submittedCount++) {
                thread.restorePart(next, () -> {
                    loadedCount++;
                    fetchParts();
                });
            }
        }
    }

    /** {@code groupRange} is the group's index among the groups of its own layout. */
    public CheckpointLoader(
            BlobAccess blobs,
            Checkpoint checkpoint,
            ShardRange groupRange,
            List<ShardThread> threads,
            Consumer<RestoredState> receiver) {
        this.blobs = blobs;
        this.checkpoint = checkpoint;
        this.groupRange = groupRange;
        this.threads = threads;
        this.receiver = receiver;
    }

    public void start() {
        int sourceCount = checkpoint.manifests().size();
        List<Integer> sources = IntStream.range(0, sourceCount)
                .filter(source -> inheritsHistory(source) || groupRange.overlaps(new ShardRange(source, sourceCount)))
                .boxed()
                .toList();
        if (sources.isEmpty()) {
            restoreShards();
        }
        for (int source : sources) {
            blobs.readUntilDone(checkpoint.manifests().get(source), bytes -> {
                manifestsByGroup.put(source, GroupManifest.CODEC.decode(bytes));
                if (manifestsByGroup.size() == sources.size()) {
                    restoreShards();
                }
            });
        }
    }

    private boolean inheritsHistory(int sourceGroup) {
        return (long) sourceGroup * groupRange.count() / checkpoint.manifests().size() == groupRange.index();
    }

    private void restoreShards() {
        shardManifests = manifestsByGroup.values().stream()
                .flatMap(manifest -> manifest.decodeShardManifests().stream())
                .toList();
        for (ShardThread thread : threads) {
            thread.beginRestore(
                    shardManifests,
                    parts -> new ShardLoad(thread, parts, READ_AHEAD_PART_COUNT, () -> finishShard(thread))
                            .fetchParts());
        }
    }

    private void finishShard(ShardThread thread) {
        thread.finishRestore((catalog, deferredParts) -> {
            new ShardLoad(
                            thread,
                            deferredParts,
                            DEFERRED_READ_AHEAD_PART_COUNT,
                            () -> thread.getLoadCompletion().complete(null))
                    .fetchParts();
            handleRestoredShard(catalog);
        });
    }

    private void handleRestoredShard(Catalog catalog) {
        if (++restoredShardCount < threads.size()) {
            return;
        }
        List<HistoryManifest> histories = Maps.filterKeys(manifestsByGroup, this::inheritsHistory).values().stream()
                .map(GroupManifest::history)
                .toList();
        long catalogChangeTimestamp = manifestsByGroup.values().stream()
                .mapToLong(GroupManifest::catalogChangeTimestamp)
                .max()
                .orElse(0);
        receiver.accept(new RestoredState(shardManifests, histories, catalog, catalogChangeTimestamp));
    }
}
