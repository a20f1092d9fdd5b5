package dev.lockstep.worker.read;

import dev.lockstep.dataflow.table.PrescanRequest;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.RpcType;

/** An encoded {@link PrescanRequest} for all shards of one replica. The answer is the status of the shard with the most work left. */
@SuppressWarnings("ArrayRecordComponent")
public record GroupPrescan(long generation, int groupIndex, byte[] request) {
    public static final RpcType<GroupPrescan, PrescanRequest.Status> TYPE =
            RpcType.of(820, Lane.BULK, GroupPrescan.class, PrescanRequest.Status.class);
}
