package dev.lockstep.verifier;

import dev.lockstep.verifier.actor.Actor;
import dev.lockstep.verifier.actor.Context;
import dev.lockstep.verifier.fault.LocalCluster;
import dev.lockstep.verifier.fault.ResourceUsage;
import dev.lockstep.verifier.history.Timing;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** Logs and keeps the throughput, latency and resource usage of each interval. */
final class ProgressMonitor implements Actor {
    private final Context context;
    private final Optional<LocalCluster> cluster;
    private final Duration interval;
    private final List<Report.Interval> intervals = new CopyOnWriteArrayList<>();
    private final long startNanos = System.nanoTime();
    private long previousNanos = startNanos;
    private long previousTransactionCount;

    ProgressMonitor(Context context, Optional<LocalCluster> cluster, Duration interval) {
        this.context = context;
        this.cluster = cluster;
        this.interval = interval;
    }

    List<Report.Interval> getIntervals() {
        return List.copyOf(intervals);
    }

    @Override
    public void runStep() throws IOException, InterruptedException {
        Thread.sleep(interval);
        Map<String, ResourceUsage> resources =
                cluster.isPresent() ? ResourceUsage.measureCluster(cluster.get()) : Map.of();
        long nanos = System.nanoTime();
        long transactionCount = context.findings().getCount("transactions");
        long rate = Math.round((transactionCount - previousTransactionCount) * 1e9 / (nanos - previousNanos));
        Timing.Summary timing = context.timing().takeInterval();
        intervals.add(new Report.Interval(TimeUnit.NANOSECONDS.toSeconds(nanos - startNanos), rate, timing, resources));
        previousNanos = nanos;
        previousTransactionCount = transactionCount;
        context.findings()
                .logMessage(
                        "%d transactions/s checked, visible p99 %d ms, stall %d ms, %d oracle samples, %d violations%s"
                                .formatted(
                                        rate,
                                        timing.visibleP99Millis(),
                                        timing.maxStallMillis(),
                                        context.findings().getCount("oracle_samples"),
                                        context.findings().getViolationCount(),
                                        resources.isEmpty() ? "" : " " + resources));
    }
}
