package dev.lockstep.dataflow.runtime;

import dev.lockstep.state.memory.Allocator;
import dev.lockstep.state.memory.MemoryBudget;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Fails an operator whose state or computed values keep growing after the worker's memory and spill limit are exhausted. Writes are
 * refused by then, so only a backfill or an operator that multiplies its input grows by much.
 */
public final class GrowthLimiter {
    private static final long MIN_OVERDRAFT_BYTES = 32 << 20;
    private static final int OVERDRAFT_DIVISOR = 64;

    private final MemoryBudget budget;
    private final Map<String, Long> overdraftByStateName = new HashMap<>();

    private GrowthLimiter(MemoryBudget budget) {
        this.budget = budget;
    }

    public static void limitShard(ShardContext shard) {
        Allocator allocator = shard.store().getAllocator();
        GrowthLimiter limiter = new GrowthLimiter(allocator.getBudget());
        // The store's cleaner holds the allocator, which must therefore not keep the store reachable.
        WeakReference<ShardContext> reference = new WeakReference<>(shard);
        allocator.setGrowthListener(() -> Optional.ofNullable(reference.get()).ifPresent(limiter::chargePage));
    }

    private void chargePage(ShardContext shard) {
        StreamOperator operator = shard.timer().getRunningOperator();
        if (!budget.isExhausted()) {
            overdraftByStateName.clear();
        } else if (operator != null && !operator.hasFailed()) {
            long overdraftBytes = overdraftByStateName.merge(
                    operator.getContext().getStateName(), Allocator.HUGE_PAGE_BYTES, Long::sum);
            if (overdraftBytes > Math.max(MIN_OVERDRAFT_BYTES, budget.getLimitBytes() / OVERDRAFT_DIVISOR)) {
                shard.failures()
                        .reportFailure(
                                operator,
                                "an operator has grown by %d bytes beyond memory-budget=%d plus spill-limit=%d of a worker"
                                        .formatted(
                                                overdraftBytes, budget.getLimitBytes(), budget.getSpillLimitBytes()));
            }
        }
    }
}
