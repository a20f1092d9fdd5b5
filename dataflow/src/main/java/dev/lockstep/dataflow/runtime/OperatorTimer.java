package dev.lockstep.dataflow.runtime;

import org.jspecify.annotations.Nullable;

/**
 * Attributes a shard's elapsed time to the operator that is running, which excludes the time of its consumers. It is off
 * by default, because it reads the clock twice per chunk and operator; turn it on to find the slow operators of a plan.
 */
public final class OperatorTimer {
    private boolean isEnabled;
    private @Nullable StreamOperator running;
    private long startNanos;

    public void enable() {
        isEnabled = true;
    }

    /** Makes {@code next} the running operator and returns the previous one; null stands for none. */
    @Nullable
    StreamOperator switchTo(@Nullable StreamOperator next) {
        if (!isEnabled) {
            return null;
        }
        StreamOperator previous = running;
        long nowNanos = System.nanoTime();
        if (previous != null) {
            previous.addSelfNanos(nowNanos - startNanos);
        }
        running = next;
        startNanos = nowNanos;
        return previous;
    }
}
