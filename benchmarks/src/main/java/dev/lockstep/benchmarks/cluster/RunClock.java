package dev.lockstep.benchmarks.cluster;

import java.util.concurrent.locks.LockSupport;

/** Time within a run, in nanoseconds since the clock's creation. */
final class RunClock {
    static final long NANOS_PER_SECOND = 1_000_000_000;
    static final long NANOS_PER_MILLI = 1_000_000;

    private final long originNanos = System.nanoTime();
    private final long originEpochMicros = System.currentTimeMillis() * 1000;

    long getNanos() {
        return System.nanoTime() - originNanos;
    }

    long toEpochMicros(long nanos) {
        return originEpochMicros + nanos / 1000;
    }

    void sleepUntil(long nanos) {
        for (long remaining; (remaining = nanos - getNanos()) > 0; ) {
            LockSupport.parkNanos(remaining);
        }
    }
}
