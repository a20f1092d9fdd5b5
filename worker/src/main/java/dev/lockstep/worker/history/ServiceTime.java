package dev.lockstep.worker.history;

import dev.lockstep.transport.Clock;
import dev.lockstep.worker.output.CompletedTimestamp;

/**
 * Measures the time that counts against a retention. It advances only as fast as both the timestamps and the local clock do,
 * and by a bounded amount for each timestamp. An outage therefore does not count.
 */
public final class ServiceTime {
    private static final long MAX_MILLIS_PER_TIMESTAMP = 1_000;

    private final Clock clock;
    private long countedMillis;

    public ServiceTime(Clock clock) {
        this.clock = clock;
        this.countedMillis = clock.getMonotonicMillis();
    }

    /** Returns the service time that the next timestamp adds. */
    public long measureStepMillis(CompletedTimestamp completed) {
        return measureMillis(Math.min(MAX_MILLIS_PER_TIMESTAMP, completed.timestamp() - completed.previousTimestamp()));
    }

    /** Returns the service time since the last measurement, for a replica that serves its history but computes no timestamp. */
    long measureStallMillis() {
        return measureMillis(MAX_MILLIS_PER_TIMESTAMP);
    }

    private long measureMillis(long maxMillis) {
        long nowMillis = clock.getMonotonicMillis();
        long elapsedMillis = Math.min(maxMillis, nowMillis - countedMillis);
        // Time that a timestamp did not use is carried over, as steps do not finish at even intervals.
        countedMillis = Math.max(countedMillis + elapsedMillis, nowMillis - MAX_MILLIS_PER_TIMESTAMP);
        return elapsedMillis;
    }
}
