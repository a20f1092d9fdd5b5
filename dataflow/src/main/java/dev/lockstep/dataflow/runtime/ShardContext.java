package dev.lockstep.dataflow.runtime;

import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.state.StateStore;
import java.util.function.Supplier;

/** What all operators of one shard share. */
public record ShardContext(
        int shardIndex,
        int shardCount,
        Supplier<ResourceLimits> limitSource,
        StateStore store,
        Scratch scratch,
        ErrorCounts errors,
        OperatorTimer timer,
        FailureListener failures) {

    public ValuePool getPool() {
        return store.getPool();
    }

    public ResourceLimits getLimits() {
        return limitSource.get();
    }

    /** Returns whether this shard holds the rows that are hashed on no columns. */
    public boolean ownsEmptyKey() {
        return Hashing.getRangeIndex(Hashing.SEED, shardCount) == shardIndex;
    }
}
