package dev.lockstep.verifier;

import dev.lockstep.verifier.fault.FaultInjector;
import dev.lockstep.verifier.fault.ResourceUsage;
import dev.lockstep.verifier.history.Findings;
import dev.lockstep.verifier.history.Timing;
import java.util.List;
import java.util.Map;

/** The result of a run. {@code violations} holds the first ones of each promise. */
public record Report(
        boolean passed,
        long seed,
        long transactionsPerSecond,
        Timing.Summary timing,
        Map<String, Long> counts,
        List<Interval> intervals,
        List<FaultInjector.Result> faults,
        long violationCount,
        List<Findings.Violation> violations) {
    /** One period of the run. {@code resources} is by role, and empty unless the cluster is local. */
    public record Interval(
            long endSeconds, long transactionsPerSecond, Timing.Summary timing, Map<String, ResourceUsage> resources) {}
}
