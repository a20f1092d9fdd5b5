package dev.lockstep.dataflow.runtime;

import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.state.StateStore;

/**
 * What all operators of one shard share.
 *
 * @param memoryCheck runs before each chunk, and aborts an ad hoc query by throwing
 */
public record ShardContext(
        int shardIndex,
        int shardCount,
        ResourceLimits limits,
        StateStore store,
        Scratch scratch,
        ErrorCounts errors,
        OperatorTimer timer,
        Runnable memoryCheck) {
    public ValuePool getPool() {
        return store.getPool();
    }

    /** Returns whether this shard holds the rows that are hashed on no columns. */
    public boolean ownsEmptyKey() {
        return Hashing.getRangeIndex(Hashing.SEED, shardCount) == shardIndex;
    }
}
