package dev.lockstep.worker.read;

import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.RpcType;

/** An encoded {@link ReadRequest} for one shard, which a replica answers once it has completed {@code timestamp}. */
public record ShardRead(long generation, int shardIndex, long timestamp, byte[] request) {
    public static final RpcType<ShardRead, ReadPage> LOOKUP =
            RpcType.of(360, Lane.LIVE, ShardRead.class, ReadPage.class);
    public static final RpcType<ShardRead, ReadPage> SCAN = RpcType.of(361, Lane.BULK, ShardRead.class, ReadPage.class);
}
