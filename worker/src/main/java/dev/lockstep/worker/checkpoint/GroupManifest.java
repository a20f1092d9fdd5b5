package dev.lockstep.worker.checkpoint;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.log.BlobId;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.transport.rpc.RecordCodec;
import dev.lockstep.transport.rpc.StoredCodec;
import dev.lockstep.worker.history.HistoryManifest;
import dev.lockstep.worker.storage.BlobAccess;
import dev.lockstep.worker.topology.Checkpoint;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One group's share of a checkpoint, stored as a blob, which the blob store checksums.
 *
 * @param shardManifests an encoded {@link CheckpointManifest} for each shard, whose part locators are blob ids
 * @param reserved 0; release 0.1.0 stored the timestamp of the last catalog change
 */
public record GroupManifest(int formatVersion, List<byte[]> shardManifests, HistoryManifest history, long reserved) {
    static final int FORMAT_VERSION = 1;
    static final StoredCodec<GroupManifest> CODEC = StoredCodec.of(GroupManifest.class);
    static final RecordCodec<BlobId> LOCATOR_CODEC = RecordCodec.of(BlobId.class);

    public GroupManifest {
        checkArgument(
                formatVersion == FORMAT_VERSION, "group manifest formatVersion=%s is not supported", formatVersion);
    }

    /** Reads the manifests of the groups of {@code checkpoint} that {@code isNeeded} accepts, by group index. */
    public static void readManifests(
            BlobAccess blobs,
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
            blobs.readUntilDone(checkpoint.manifests().get(group), bytes -> {
                manifests.put(group, CODEC.decode(bytes));
                if (manifests.size() == groups.length) {
                    receiver.accept(manifests);
                }
            });
        }
    }

    /** Returns every blob that this manifest refers to, once. Its own blob is not among them. */
    public List<BlobId> listBlobs() {
        return listBlobs(history, decodeShardManifests(List.of(this)));
    }

    /** Returns the distinct blobs of {@code history} and {@code shards}. */
    static List<BlobId> listBlobs(HistoryManifest history, Collection<CheckpointManifest> shards) {
        Stream<BlobId> partBlobs = shards.stream()
                .flatMap(manifest -> manifest.getParts().stream())
                .map(GroupManifest::getBlob);
        return Stream.concat(history.getBlobs().stream(), partBlobs).distinct().toList();
    }

    static BlobId getBlob(CheckpointManifest.Part part) {
        return LOCATOR_CODEC.decode(part.locator());
    }

    public static List<CheckpointManifest> decodeShardManifests(Collection<GroupManifest> groups) {
        return groups.stream()
                .flatMap(group -> group.shardManifests.stream())
                .map(CheckpointManifest::decode)
                .toList();
    }
}
