package dev.lockstep.dataflow;

import dev.lockstep.core.Pools;
import dev.lockstep.dataflow.runtime.ResourceLimits;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.checkpoint.PartSource;
import dev.lockstep.state.checkpoint.ShardRange;
import dev.lockstep.state.memory.MemoryBudget;

/**
 * A shard's position and limits. Without control records, replicas must agree on the limits.
 *
 * @param backfillRowsPerStep about the most existing rows that a backfill reads at a timestamp
 * @param pool the pool whose views the shard computes
 */
public record ShardConfiguration(
        int shardIndex,
        int shardCount,
        MemoryBudget memoryBudget,
        ResourceLimits limits,
        int backfillRowsPerStep,
        PartSource partSource,
        String pool) {
    public static final int DEFAULT_BACKFILL_ROWS_PER_STEP = 32_768;

    public static ShardConfiguration of(int shardIndex, int shardCount) {
        return of(shardIndex, shardCount, MemoryBudget.createUnlimited());
    }

    public static ShardConfiguration of(int shardIndex, int shardCount, MemoryBudget memoryBudget) {
        return new ShardConfiguration(
                shardIndex,
                shardCount,
                memoryBudget,
                ResourceLimits.DEFAULT,
                DEFAULT_BACKFILL_ROWS_PER_STEP,
                PartSource.NONE,
                Pools.DEFAULT);
    }

    public ShardConfiguration withShardIndex(int newShardIndex) {
        return new ShardConfiguration(
                newShardIndex, shardCount, memoryBudget, limits, backfillRowsPerStep, partSource, pool);
    }

    public ShardConfiguration withLimits(ResourceLimits newLimits) {
        return new ShardConfiguration(
                shardIndex, shardCount, memoryBudget, newLimits, backfillRowsPerStep, partSource, pool);
    }

    public ShardConfiguration withBackfillRowsPerStep(int rowCount) {
        return new ShardConfiguration(shardIndex, shardCount, memoryBudget, limits, rowCount, partSource, pool);
    }

    public ShardConfiguration withPartSource(PartSource source) {
        return new ShardConfiguration(shardIndex, shardCount, memoryBudget, limits, backfillRowsPerStep, source, pool);
    }

    public ShardConfiguration withPool(String newPool) {
        return new ShardConfiguration(
                shardIndex, shardCount, memoryBudget, limits, backfillRowsPerStep, partSource, newPool);
    }

    StateStore createStore() {
        return new StateStore(null, memoryBudget, partSource, getRange().getHashes());
    }

    public ShardRange getRange() {
        return new ShardRange(shardIndex, shardCount);
    }
}
