package dev.lockstep.worker.client;

import dev.lockstep.dataflow.read.ReadRequest;
import java.util.List;

/** Where a scan of {@code request} continues: the next position on each of the shards that have more rows. */
public record ScanPosition(ReadRequest request, int shardCount, List<ShardPosition> remainingShards) {
    /** A position that is valid on each replica of one shard. */
    public record ShardPosition(int shardIndex, long position) {}
}
