package dev.lockstep.transport;

import io.micrometer.core.instrument.Timer;
import java.util.concurrent.TimeUnit;

/** Records the durations of one {@link LatencyStage}. */
public record StageTimer(Clock clock, Timer timer) {
    /** Records the time from startNanos, a value of the node's clock, until now. */
    public void recordSince(long startNanos) {
        timer.record(clock.getNanos() - startNanos, TimeUnit.NANOSECONDS);
    }
}
