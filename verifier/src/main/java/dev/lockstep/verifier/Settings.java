package dev.lockstep.verifier;

import dev.lockstep.verifier.fault.Fault;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;

/**
 * The parameters of a run.
 *
 * @param clientCount the number of producers, of subscribers, and of readers in each mode
 * @param faultGap the time from the recovery from one fault to the next fault
 * @param maxVisibleLatency the bound on the 99th percentile, if the run is to enforce one
 */
public record Settings(
        Duration duration,
        double transactionsPerSecond,
        int clientCount,
        long seed,
        Set<Fault> faults,
        Duration faultGap,
        Duration recoveryTimeout,
        Duration sampleInterval,
        Duration reportInterval,
        Optional<Duration> maxVisibleLatency,
        Optional<Source> source) {
    /** A {@code CREATE SOURCE} statement, and a shell command that sends each line of its input to that source. */
    public record Source(String statement, String command) {}
}
