package dev.lockstep.dataflow.runtime;

import dev.lockstep.core.ValuePool;
import org.jspecify.annotations.Nullable;

/**
 * Attributes a shard's elapsed time to the operator that is running, which excludes the time of its consumers. It is off
 * by default, because it reads the clock twice per chunk and operator; turn it on to find the slow operators of a plan.
 */
public final class OperatorTimer {
    private boolean isEnabled;
    private @Nullable StreamOperator running;
    private @Nullable HeapGuard heapGuard;
    private long startNanos;

    public void enable() {
        isEnabled = true;
    }

    /** Also attributes the heap allocations to the running operator, whose large values can fill the heap in one chunk. */
    public void setHeapGuard(HeapGuard guard, ValuePool pool) {
        heapGuard = guard;
        pool.setLargeValueListener(() -> guard.chargeAllocations(running));
    }

    /** Makes {@code next} the running operator and returns the previous one; null stands for none. */
    @Nullable
    StreamOperator switchTo(@Nullable StreamOperator next) {
        StreamOperator previous = running;
        running = next;
        if (heapGuard != null) {
            heapGuard.handleSwitch(previous);
        }
        if (isEnabled) {
            long nowNanos = System.nanoTime();
            if (previous != null) {
                previous.addSelfNanos(nowNanos - startNanos);
            }
            startNanos = nowNanos;
        }
        return previous;
    }
}
