package dev.lockstep.worker.replay;

import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.transport.Lane;
import dev.lockstep.transport.rpc.RpcType;
import dev.lockstep.worker.topology.Checkpoint;

/** An encoded {@link ReadRequest} for one shard's rows of a table, which a worker rebuilds from {@code base}. */
public record ReplayRead(Checkpoint base, int shardIndex, int shardCount, byte[] request) {
    public static final RpcType<ReplayRead, ReadPage> TYPE =
            RpcType.of(370, Lane.BULK, ReplayRead.class, ReadPage.class);
}
