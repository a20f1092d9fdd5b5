package dev.lockstep.connectors.runtime;

import java.time.Duration;

/** Paces periodic work inside a polling loop. */
public final class IntervalTimer {
    private final long intervalNanos;
    private long startNanos = System.nanoTime();

    public IntervalTimer(Duration interval) {
        intervalNanos = interval.toNanos();
    }

    /** Returns whether the interval has elapsed, and starts the next one if so. */
    public boolean restartIfElapsed() {
        long nowNanos = System.nanoTime();
        if (nowNanos - startNanos < intervalNanos) {
            return false;
        }
        startNanos = nowNanos;
        return true;
    }
}
