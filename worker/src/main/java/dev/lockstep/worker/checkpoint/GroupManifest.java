package dev.lockstep.worker.checkpoint;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.log.BlobId;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.transport.rpc.RecordCodec;
import dev.lockstep.worker.history.HistoryManifest;
import java.util.List;

/**
 * One group's share of a checkpoint, stored as a blob, which the blob store checksums.
 *
 * @param shardManifests an encoded {@link CheckpointManifest} for each shard, whose part locators are blob ids
 * @param catalogChangeTimestamp the last timestamp at which the catalog changed or a backfill ran
 */
public record GroupManifest(
        int formatVersion, List<byte[]> shardManifests, HistoryManifest history, long catalogChangeTimestamp) {
    static final int FORMAT_VERSION = 1;
    static final RecordCodec<GroupManifest> CODEC = RecordCodec.of(GroupManifest.class);
    static final RecordCodec<BlobId> LOCATOR_CODEC = RecordCodec.of(BlobId.class);

    public GroupManifest {
        checkArgument(
                formatVersion == FORMAT_VERSION, "group manifest formatVersion=%s is not supported", formatVersion);
    }

    List<CheckpointManifest> decodeShardManifests() {
        return shardManifests.stream().map(CheckpointManifest::decode).toList();
    }
}
