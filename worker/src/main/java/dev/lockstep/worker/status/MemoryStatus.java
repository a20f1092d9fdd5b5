package dev.lockstep.worker.status;

import com.google.common.math.LongMath;
import dev.lockstep.state.memory.MemoryBudget;
import dev.lockstep.state.memory.MemoryUse;

/**
 * A worker's memory account.
 *
 * @param stateBytes all state outside the Java heap, without the space that deleted rows have left; {@code valueBytes} of it are interned values
 * @param spilledBytes the size of the pages that are on disk
 * @param operatorHeapBytes what the operators hold on the Java heap
 * @param effectiveHeapBytes the size of a heap without compressed references that holds as many small objects as the worker's
 */
public record MemoryStatus(
        long stateBytes,
        long spilledBytes,
        long valueBytes,
        long operatorHeapBytes,
        long budgetBytes,
        long spillLimitBytes,
        long effectiveHeapBytes) {
    public static final MemoryStatus UNKNOWN = new MemoryStatus(0, 0, 0, 0, 0, 0, 0);

    private static final double HEAP_FACTOR = System.getProperty("java.vm.compressedOopsMode") == null ? 1 : 1.35;

    public static MemoryStatus measureBudget(MemoryBudget budget) {
        return new MemoryStatus(
                budget.getStateBytes(),
                budget.getSpilledBytes(),
                budget.getUsedBytes(MemoryUse.VALUES),
                budget.getHeap().getUsedBytes(),
                budget.getLimitBytes(),
                budget.getSpillLimitBytes(),
                (long) (HEAP_FACTOR * Runtime.getRuntime().maxMemory()));
    }

    /** Returns the bytes by which the state may still grow. */
    public long getHeadroomBytes() {
        return Math.max(0, LongMath.saturatedAdd(budgetBytes, spillLimitBytes) - stateBytes);
    }
}
