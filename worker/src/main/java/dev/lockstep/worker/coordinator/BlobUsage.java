package dev.lockstep.worker.coordinator;

import dev.lockstep.log.BlobId;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.RpcType;
import dev.lockstep.transport.rpc.RpcType.Empty;
import java.util.List;

/**
 * The blobs of a worker's feed history and unfinished checkpoints.
 *
 * @param expiredBlobs saved history that the next checkpoint would not list
 */
public record BlobUsage(List<BlobId> neededBlobs, List<BlobId> expiredBlobs) {
    public static final RpcType<Empty, BlobUsage> TYPE = RpcType.of(391, Lane.BULK, Empty.class, BlobUsage.class);

    public static BlobUsage merge(List<BlobUsage> usages) {
        return new BlobUsage(
                usages.stream().flatMap(usage -> usage.neededBlobs.stream()).toList(),
                usages.stream().flatMap(usage -> usage.expiredBlobs.stream()).toList());
    }
}
