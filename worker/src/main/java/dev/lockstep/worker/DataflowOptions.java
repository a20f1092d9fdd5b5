package dev.lockstep.worker;

import dev.lockstep.core.Pools;
import dev.lockstep.dataflow.ShardConfiguration;
import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.runtime.ResourceLimits;

/**
 * The settings of a worker's shards. Workers may differ in the limits and the semantics, whose effects go through the log.
 *
 * @param backfillRowsPerStep about the most existing rows that a shard's backfill reads at a timestamp; the same for all workers
 *     and releases, because it also decides which backfills need no control record
 * @param pool the pool whose views the worker computes
 */
public record DataflowOptions(ResourceLimits limits, int backfillRowsPerStep, SemanticsVersion semantics, String pool) {
    public static final DataflowOptions DEFAULT = new DataflowOptions(
            ResourceLimits.SUPERVISED, ShardConfiguration.DEFAULT_BACKFILL_ROWS_PER_STEP, SemanticsVersion.CURRENT);

    public DataflowOptions(ResourceLimits limits, int backfillRowsPerStep, SemanticsVersion semantics) {
        this(limits, backfillRowsPerStep, semantics, Pools.DEFAULT);
    }

    public DataflowOptions withPool(String newPool) {
        return new DataflowOptions(limits, backfillRowsPerStep, semantics, Pools.checkName(newPool));
    }
}
