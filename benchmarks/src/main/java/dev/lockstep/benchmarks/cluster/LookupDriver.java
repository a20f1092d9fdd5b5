package dev.lockstep.benchmarks.cluster;

import dev.lockstep.benchmarks.workload.Workload;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.QueryOptions;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Sends strict key lookups on an open-loop schedule, and records their latency in microseconds. */
final class LookupDriver {
    private final Histogram latencies = new ConcurrentHistogram(3);
    private final AtomicLong failureCount = new AtomicLong();
    private volatile boolean isMeasuring;
    private volatile boolean isStopped;

    void start(LockstepClient client, Workload workload, double rate, RunClock clock) {
        if (rate > 0) {
            Thread.ofPlatform().daemon().name("lookups").start(() -> sendLookups(client, workload, rate, clock));
        }
    }

    void beginMeasurement() {
        isMeasuring = true;
    }

    void stop() {
        isStopped = true;
    }

    Histogram getLatencies() {
        return latencies.copy();
    }

    long getFailureCount() {
        return failureCount.get();
    }

    private void sendLookups(LockstepClient client, Workload workload, double rate, RunClock clock) {
        SplittableRandom random = new SplittableRandom();
        long startNanos = clock.getNanos();
        String query;
        for (long index = 0; !isStopped && (query = workload.generateLookup(random)) != null; index++) {
            long dueNanos = startNanos + (long) (index * RunClock.NANOS_PER_SECOND / rate);
            clock.sleepUntil(dueNanos);
            boolean isMeasured = isMeasuring;
            client.queryAsync(List.of(query), QueryOptions.STRICT).whenComplete((_, failure) -> {
                if (isMeasured && failure == null) {
                    latencies.recordValue((clock.getNanos() - dueNanos) / 1000);
                } else if (isMeasured) {
                    failureCount.incrementAndGet();
                }
            });
        }
    }
}
