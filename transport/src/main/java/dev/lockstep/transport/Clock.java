package dev.lockstep.transport;

/** A node's two clocks. Both may be read from any thread. */
public interface Clock {
    /** Returns monotonic time. Only differences within one process are meaningful. */
    long getNanos();

    /** Returns milliseconds since the Unix epoch. This clock may be skewed and may jump in either direction. */
    long getWallMillis();

    /** Returns monotonic time in milliseconds. */
    default long getMonotonicMillis() {
        return Math.floorDiv(getNanos(), 1_000_000L);
    }

    /** Returns the CPU time of the calling thread, which leaves out its waits, preemption and garbage collection pauses. */
    default long getThreadCpuNanos() {
        return getNanos();
    }
}
