package dev.lockstep.worker.coordinator;

import com.google.common.math.LongMath;
import dev.lockstep.transport.Address;
import dev.lockstep.worker.status.MemoryStatus;
import org.jspecify.annotations.Nullable;

/**
 * The account of the serving worker with the least headroom, which is null if no worker has reported.
 *
 * @param shardHeapBytes the smallest effective heap of a serving worker, divided by its number of shards
 * @param hasBufferedInput whether the log holds input of an outage, which the account does not include yet
 * @param gatewayCount the number of gateways that share the headroom; at least 1
 */
public record WriteCapacity(
        @Nullable Address worker,
        MemoryStatus memory,
        int groupCount,
        long shardHeapBytes,
        boolean hasBufferedInput,
        int gatewayCount) {
    public static final WriteCapacity UNKNOWN =
            new WriteCapacity(null, MemoryStatus.UNKNOWN, 0, Long.MAX_VALUE, false, 1);

    /** Returns the bytes by which one replica of the state may still grow, if the growth is spread evenly over the groups. */
    public long getHeadroomBytes() {
        return worker == null ? Long.MAX_VALUE : LongMath.saturatedMultiply(memory.getHeadroomBytes(), groupCount);
    }
}
