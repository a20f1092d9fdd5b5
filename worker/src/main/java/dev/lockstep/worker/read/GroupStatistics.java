package dev.lockstep.worker.read;

import dev.lockstep.dataflow.ShardStatistics;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.RpcType;
import java.util.List;

/** The state sizes of one group's shards. */
public record GroupStatistics(List<ShardStatistics> shards) {
    public static final RpcType<Request, GroupStatistics> TYPE =
            RpcType.of(362, Lane.BULK, Request.class, GroupStatistics.class);

    /** Names the group. */
    public record Request(long generation, int groupIndex) {}
}
