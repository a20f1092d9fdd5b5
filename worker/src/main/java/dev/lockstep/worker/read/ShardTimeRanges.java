package dev.lockstep.worker.read;

import dev.lockstep.dataflow.table.TimeRange;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.RpcType;
import java.util.List;

/** The distribution of a timestamp column on one shard. */
public record ShardTimeRanges(List<TimeRange> ranges) {
    public static final RpcType<Request, ShardTimeRanges> TYPE =
            RpcType.of(760, Lane.BULK, Request.class, ShardTimeRanges.class);

    /** Names the shard and the column. */
    public record Request(long generation, int groupIndex, int shardIndex, int tableId, int column) {}
}
