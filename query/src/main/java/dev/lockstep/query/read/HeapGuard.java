package dev.lockstep.query.read;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;

/** Fails a query whose intermediate rows are about to exhaust the heap, which would end the whole process. */
final class HeapGuard {
    private static final double MAX_USED_FRACTION = 0.7;
    /** Garbage may fill the heap too, so a query is blamed only if the heap has grown this much while it ran. */
    private static final double MIN_GROWTH_FRACTION = 0.2;

    private final Runtime runtime = Runtime.getRuntime();
    private long lowestUsedBytes = Long.MAX_VALUE;

    void checkHeap() {
        long usedBytes = runtime.totalMemory() - runtime.freeMemory();
        lowestUsedBytes = Math.min(lowestUsedBytes, usedBytes);
        if (usedBytes > MAX_USED_FRACTION * runtime.maxMemory()
                && usedBytes - lowestUsedBytes > MIN_GROWTH_FRACTION * runtime.maxMemory()) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the query's intermediate rows exceed the gateway's heap of %d MiB; filter it, or make it a materialized view",
                    runtime.maxMemory() >> 20);
        }
    }
}
