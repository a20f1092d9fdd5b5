package dev.lockstep.worker.coordinator;

import dev.lockstep.storage.BlobRanges;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.RpcType;
import dev.lockstep.transport.rpc.RpcType.Empty;
import java.util.List;

/**
 * The saved feed history of a worker's replicas.
 *
 * @param expiredBlobs those that the next checkpoint would not list
 */
public record HistoryUsage(BlobRanges neededBlobs, BlobRanges expiredBlobs) {
    public static final HistoryUsage NONE = new HistoryUsage(BlobRanges.EMPTY, BlobRanges.EMPTY);
    public static final RpcType<Empty, HistoryUsage> TYPE = RpcType.of(391, Lane.BULK, Empty.class, HistoryUsage.class);

    public static HistoryUsage merge(List<HistoryUsage> usages) {
        return new HistoryUsage(
                BlobRanges.mergeSets(usages.stream().map(HistoryUsage::neededBlobs)),
                BlobRanges.mergeSets(usages.stream().map(HistoryUsage::expiredBlobs)));
    }
}
