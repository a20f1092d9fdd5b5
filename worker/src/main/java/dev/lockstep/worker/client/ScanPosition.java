package dev.lockstep.worker.client;

import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.worker.topology.Checkpoint;
import dev.lockstep.worker.topology.Layout;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a scan of {@code request} continues: the next position on each of the shards that have more rows.
 *
 * @param layout the layout in which the scan began
 * @param replayBase the checkpoint from which the workers rebuild the table, or null to read the live shards
 */
public record ScanPosition(
        ReadRequest request,
        Layout layout,
        List<ShardPosition> remainingShards,
        @Nullable Checkpoint replayBase) {
    /** A position that is valid on each replica of one shard. */
    public record ShardPosition(int shardIndex, long position) {}

    /**
     * Returns whether the positions are valid in {@code other}. The shards and order of the rows of a table without a key depend on
     * the restored checkpoint and on the shard and group counts. A replay names its checkpoint; for live shards, the generation does.
     */
    boolean isValidIn(Layout other) {
        return replayBase == null
                ? other.generation() == layout.generation()
                : other.getShardCount() == layout.getShardCount() && other.getGroupCount() == layout.getGroupCount();
    }
}
