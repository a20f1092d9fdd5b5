package dev.lockstep.benchmarks.cluster;

import java.time.Duration;
import java.util.List;
import java.util.Map;

/** What a run needs from, and tells, the program that starts it. */
public interface RunObserver {
    /** Returns the CPU seconds that the servers have used so far, by role; empty if they are not known. */
    Map<String, Double> readServerCpuSeconds();

    /** Returns the bytes that the servers have written to their disks so far, by role; empty if they are not known. */
    Map<String, Double> readServerDiskBytes();

    /** Returns when, after the start of the measurement, each fault begins, in ascending order. */
    List<Duration> getFaultOffsets();

    void reportPhase(String description);

    /** Called when the warm-up has ended. */
    void handleMeasurementStart();

    /** Called after the measurement, while the traffic still runs. */
    void handleMeasurementEnd();

    /**
     * Called once a second during the measurement.
     *
     * @param visibleLagMillis the age of the newest timestamp that a subscriber has received
     */
    void reportProgress(long elapsedSeconds, long transactionsPerSecond, long visibleLagMillis);
}
