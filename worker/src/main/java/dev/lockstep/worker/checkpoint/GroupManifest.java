package dev.lockstep.worker.checkpoint;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.log.BlobId;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.storage.BlobRanges;
import dev.lockstep.storage.ObjectClient;
import dev.lockstep.storage.ObjectLocator;
import dev.lockstep.storage.manifest.ManifestTree;
import dev.lockstep.transport.rpc.StoredCodec;
import dev.lockstep.transport.rpc.Tag;
import dev.lockstep.worker.history.HistoryManifest;
import dev.lockstep.worker.topology.Checkpoint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One group's share of a checkpoint, stored as the payload of a {@link ManifestTree}. Format version 1 was a plain blob.
 *
 * @param shardManifests an encoded {@link CheckpointManifest} for each shard, whose part locators are the concatenated ids of
 *     the part's blobs
 * @param reserved 0; release 0.1.0 stored the timestamp of the last catalog change
 * @param pieces if a manifest of format version 1 is too large for one blob, the blobs that hold it; this one then has nothing else
 */
public record GroupManifest(
        int formatVersion,
        List<byte[]> shardManifests,
        HistoryManifest history,
        long reserved,
        @Tag(5) List<BlobId> pieces) {
    private static final int FORMAT_VERSION = 2;
    private static final int OLDEST_FORMAT_VERSION = 1;
    private static final StoredCodec<GroupManifest> CODEC = StoredCodec.of(GroupManifest.class);

    /** A manifest and its tree, which is empty for format version 1. */
    record Stored(GroupManifest manifest, ManifestTree tree) {}

    public GroupManifest {
        checkArgument(
                formatVersion >= OLDEST_FORMAT_VERSION && formatVersion <= FORMAT_VERSION,
                "group manifest formatVersion=%s is not supported",
                formatVersion);
    }

    /** Returns what the tree of a manifest stores. The checkpoint's lease retains the history, so that it can expire earlier. */
    static ManifestTree.Content createContent(
            Collection<CheckpointManifest> shardManifests, HistoryManifest history, ColdRuns coldRuns) {
        List<BlobId> coldBlobs = listBlobs(coldRuns.listParts(shardManifests).stream());
        List<BlobId> hotBlobs = new ArrayList<>(listPartBlobs(shardManifests));
        hotBlobs.removeAll(new HashSet<>(coldBlobs));
        List<byte[]> encoded =
                shardManifests.stream().map(CheckpointManifest::encode).toList();
        return new ManifestTree.Content(
                CODEC.encode(new GroupManifest(FORMAT_VERSION, encoded, history, 0, List.of())),
                hotBlobs,
                history.getBlobs(),
                coldBlobs);
    }

    /** Makes one attempt to read a manifest, without the pages that {@code base} has. */
    static CompletableFuture<Stored> readManifest(ObjectClient blobs, BlobId root, ManifestTree base) {
        return root.hasWriter()
                ? base.readVersion(blobs.getStore(), root)
                        .thenApply(tree -> new Stored(CODEC.decode(tree.getPayload()), tree))
                : blobs.readBlob(root)
                        .thenCompose(bytes -> CODEC.decode(bytes).resolvePieces(blobs))
                        .thenApply(manifest -> new Stored(manifest, ManifestTree.EMPTY));
    }

    private static CompletableFuture<GroupManifest> readManifest(ObjectClient blobs, BlobId root) {
        return readManifest(blobs, root, ManifestTree.EMPTY).thenApply(Stored::manifest);
    }

    /** Makes one attempt to list all blobs of a legacy {@code checkpoint}, its manifests included. Holds one manifest at a time. */
    public static CompletableFuture<BlobRanges> readLegacyBlobs(ObjectClient blobs, Checkpoint checkpoint) {
        Set<BlobId> listed = new LinkedHashSet<>(checkpoint.manifests());
        CompletableFuture<?> progress = CompletableFuture.allOf();
        for (BlobId blob : checkpoint.manifests()) {
            progress = progress.thenCompose(_ -> blobs.readBlob(blob))
                    .thenApply(CODEC::decode)
                    .thenCompose(root -> {
                        listed.addAll(root.pieces);
                        return root.resolvePieces(blobs);
                    })
                    .thenAccept(manifest -> {
                        listed.addAll(listPartBlobs(decodeShardManifests(List.of(manifest))));
                        listed.addAll(manifest.history.getBlobs());
                    });
        }
        return progress.thenApply(_ -> BlobRanges.of(listed));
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
                    .flatMap(CheckpointManifest.Log::streamParts)
                    .mapToLong(CheckpointManifest.Part::sizeBytes)
                    .sum();
        }
        return liveBytes;
    }

    private static List<BlobId> listPartBlobs(Collection<CheckpointManifest> shardManifests) {
        return listBlobs(shardManifests.stream().flatMap(manifest -> manifest.getParts().stream()));
    }

    private static List<BlobId> listBlobs(Stream<CheckpointManifest.Part> parts) {
        return parts.flatMap(part -> ObjectLocator.decode(part.locator()).blobs().stream())
                .toList();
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
