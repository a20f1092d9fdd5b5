package dev.lockstep.worker.checkpoint;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import dev.lockstep.log.BlobId;
import dev.lockstep.log.BlobKind;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.storage.ObjectLocator;
import dev.lockstep.transport.rpc.StoredCodec;
import dev.lockstep.transport.rpc.Tag;
import dev.lockstep.worker.history.HistoryManifest;
import dev.lockstep.worker.topology.Checkpoint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * One group's share of a checkpoint, stored as a blob, which the blob store checksums.
 *
 * @param shardManifests an encoded {@link CheckpointManifest} for each shard, whose part locators are the concatenated ids of
 *     the part's blobs
 * @param reserved 0; release 0.1.0 stored the timestamp of the last catalog change
 * @param pieces if the manifest is too large for one blob, the blobs that hold it; this one then has nothing else
 */
public record GroupManifest(
        int formatVersion,
        List<byte[]> shardManifests,
        HistoryManifest history,
        long reserved,
        @Tag(5) List<BlobId> pieces) {
    private static final int FORMAT_VERSION = 1;
    private static final StoredCodec<GroupManifest> CODEC = StoredCodec.of(GroupManifest.class);

    public GroupManifest {
        checkArgument(
                formatVersion == FORMAT_VERSION, "group manifest formatVersion=%s is not supported", formatVersion);
    }

    /** Writes a manifest, and passes on its blobs. The last of them is the one that {@link #readManifest} takes. */
    static void writeManifest(
            ObjectClient blobs, List<byte[]> shardManifests, HistoryManifest history, Consumer<List<BlobId>> receiver) {
        byte[] bytes = CODEC.encode(new GroupManifest(FORMAT_VERSION, shardManifests, history, 0, List.of()));
        blobs.writeObject(bytes, BlobKind.CHECKPOINT, object -> {
            List<BlobId> pieces = object.blobs();
            if (pieces.size() == 1) {
                receiver.accept(pieces);
                return;
            }
            HistoryManifest noHistory = new HistoryManifest(0, List.of(), List.of());
            blobs.writeObject(
                    CODEC.encode(new GroupManifest(FORMAT_VERSION, List.of(), noHistory, 0, pieces)),
                    BlobKind.CHECKPOINT,
                    root -> receiver.accept(ImmutableList.copyOf(Iterables.concat(pieces, root.blobs()))));
        });
    }

    /** Makes one attempt to read a manifest. */
    static CompletableFuture<GroupManifest> readManifest(ObjectClient blobs, BlobId blob) {
        return blobs.readBlob(blob).thenApply(CODEC::decode).thenCompose(root -> root.resolvePieces(blobs));
    }

    /** Makes one attempt to list all blobs of {@code checkpoint}, its manifests included. Holds one manifest at a time. */
    public static CompletableFuture<Set<BlobId>> readBlobIds(ObjectClient blobs, Checkpoint checkpoint) {
        Set<BlobId> listed = new LinkedHashSet<>(checkpoint.manifests());
        CompletableFuture<?> progress = CompletableFuture.allOf();
        for (BlobId blob : checkpoint.manifests()) {
            progress = progress.thenCompose(_ -> blobs.readBlob(blob))
                    .thenApply(CODEC::decode)
                    .thenCompose(root -> {
                        listed.addAll(root.pieces);
                        return root.resolvePieces(blobs);
                    })
                    .thenAccept(manifest ->
                            listed.addAll(listBlobs(decodeShardManifests(List.of(manifest)), manifest.history)));
        }
        return progress.thenApply(_ -> listed);
    }

    /** Makes one attempt to estimate the size of a full checkpoint of the state in {@code checkpoint}. Holds one manifest at a time. */
    public static CompletableFuture<Long> readLiveBytes(ObjectClient blobs, Checkpoint checkpoint) {
        CompletableFuture<Long> totalBytes = CompletableFuture.completedFuture(0L);
        for (BlobId blob : checkpoint.manifests()) {
            totalBytes = totalBytes.thenCompose(
                    bytes -> readManifest(blobs, blob).thenApply(manifest -> bytes + manifest.sumLiveBytes()));
        }
        return totalBytes;
    }

    private long sumLiveBytes() {
        long liveBytes = 0;
        for (CheckpointManifest shard : decodeShardManifests(List.of(this))) {
            liveBytes += shard.tables().stream()
                    .mapToLong(CheckpointManifest.Table::liveBytes)
                    .sum();
            liveBytes += shard.logs().stream()
                    .flatMap(log -> log.runs().stream())
                    .mapToLong(run -> run.part().sizeBytes())
                    .sum();
        }
        return liveBytes;
    }

    /** Returns a mutable list of the blobs that a manifest with this content refers to. */
    static List<BlobId> listBlobs(Collection<CheckpointManifest> shardManifests, HistoryManifest history) {
        List<BlobId> listed = new ArrayList<>(history.getBlobs());
        shardManifests.stream()
                .flatMap(manifest -> manifest.getParts().stream())
                .forEach(part ->
                        listed.addAll(ObjectLocator.decode(part.locator()).blobs()));
        return listed;
    }

    private CompletableFuture<GroupManifest> resolvePieces(ObjectClient blobs) {
        return pieces.isEmpty()
                ? CompletableFuture.completedFuture(this)
                : blobs.readObject(new ObjectLocator(pieces)).thenApply(CODEC::decode);
    }

    /** Reads the manifests of the groups of {@code checkpoint} that {@code isNeeded} accepts, by group index. */
    public static void readManifests(
            ObjectClient blobs,
            Checkpoint checkpoint,
            IntPredicate isNeeded,
            Consumer<Map<Integer, GroupManifest>> receiver) {
        int[] groups = IntStream.range(0, checkpoint.manifests().size())
                .filter(isNeeded)
                .toArray();
        Map<Integer, GroupManifest> manifests = new TreeMap<>();
        if (groups.length == 0) {
            receiver.accept(manifests);
        }
        for (int group : groups) {
            blobs.readUntilDone(() -> readManifest(blobs, checkpoint.manifests().get(group)), manifest -> {
                manifests.put(group, manifest);
                if (manifests.size() == groups.length) {
                    receiver.accept(manifests);
                }
            });
        }
    }

    public static List<CheckpointManifest> decodeShardManifests(Collection<GroupManifest> groups) {
        return groups.stream()
                .flatMap(group -> group.shardManifests.stream())
                .map(CheckpointManifest::decode)
                .toList();
    }
}
