package dev.lockstep.worker.client;

import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.worker.topology.Checkpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a scan of {@code request} continues: the next position on each of the shards that have more rows.
 *
 * @param groupCount with {@code shardCount}, identifies the layouts in which the positions are valid. A restore into other groups
 *     may put the rows of a table without a key in another order.
 * @param replayBase the checkpoint from which the workers rebuild the table, or null to read the live shards
 */
public record ScanPosition(
        ReadRequest request,
        int shardCount,
        int groupCount,
        List<ShardPosition> remainingShards,
        @Nullable Checkpoint replayBase) {
    /** A position that is valid on each replica of one shard. */
    public record ShardPosition(int shardIndex, long position) {}
}
