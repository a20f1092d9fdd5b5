package dev.lockstep.worker.coordinator;

import com.google.common.math.LongMath;
import dev.lockstep.transport.Address;
import dev.lockstep.worker.status.MemoryStatus;
import org.jspecify.annotations.Nullable;

/**
 * The account of the serving worker with the least headroom, which is null if no worker has reported.
 *
 * @param shardHeapBytes the smallest effective heap of a serving worker, divided by its number of shards
 * @param outageShareBytes while the accounts lack the input of an outage, what the gateway may admit until its next poll
 * @param hasColdStorageOutage whether a log node cannot read its cold storage
 */
public record WriteCapacity(
        @Nullable Address worker,
        MemoryStatus memory,
        int groupCount,
        long shardHeapBytes,
        @Nullable Long outageShareBytes,
        boolean hasColdStorageOutage) {
    public static final WriteCapacity UNKNOWN = new WriteCapacity(null, MemoryStatus.UNKNOWN, 0, Long.MAX_VALUE, null);

    public WriteCapacity(
            @Nullable Address worker,
            MemoryStatus memory,
            int groupCount,
            long shardHeapBytes,
            @Nullable Long outageShareBytes) {
        this(worker, memory, groupCount, shardHeapBytes, outageShareBytes, false);
    }

    WriteCapacity withOutageShare(long shareBytes) {
        return new WriteCapacity(worker, memory, groupCount, shardHeapBytes, shareBytes, hasColdStorageOutage);
    }

    WriteCapacity withColdStorageOutage(boolean hasOutage) {
        return new WriteCapacity(worker, memory, groupCount, shardHeapBytes, outageShareBytes, hasOutage);
    }

    /** Returns the bytes by which one replica of the state may still grow, if the growth is spread evenly over the groups. */
    public long getHeadroomBytes() {
        return worker == null ? Long.MAX_VALUE : LongMath.saturatedMultiply(memory.getHeadroomBytes(), groupCount);
    }
}
