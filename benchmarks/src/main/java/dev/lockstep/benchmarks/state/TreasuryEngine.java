package dev.lockstep.benchmarks.state;

import dev.lockstep.benchmarks.compute.InputGenerator;
import dev.lockstep.benchmarks.treasury.TreasuryWorkload;
import dev.lockstep.benchmarks.workload.Workload;
import dev.lockstep.benchmarks.workload.WorkloadCatalog;
import dev.lockstep.dataflow.LocalEngine;
import dev.lockstep.dataflow.Shard;
import dev.lockstep.dataflow.ShardConfiguration;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.query.EmbeddedBackend;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/** The treasury workload's state in this process, loaded and ready for traffic at a fixed logical rate. */
final class TreasuryEngine implements AutoCloseable {
    /** 2027-01-01 00:00 UTC. */
    private static final long START_TIMESTAMP = 1_798_761_600_000L;

    private final LocalEngine engine;
    private final EmbeddedBackend backend;
    private final Iterator<InputGenerator.Step> traffic;

    /** @param rate transactions per second of logical time */
    TreasuryEngine(double scale, ShardConfiguration configuration, int rate, int stepMillis) {
        long startNanos = System.nanoTime();
        Workload workload = new TreasuryWorkload(scale, 1);
        engine = new LocalEngine(configuration, true);
        backend = new EmbeddedBackend(engine, START_TIMESTAMP);
        Catalog catalog = WorkloadCatalog.create(backend.getCachedCatalog(), workload, Set.of());
        backend.runStep(1, List.of(), catalog);
        InputGenerator input = new InputGenerator(workload, catalog, configuration.shardCount());
        input.generateLoad(
                backend.getTimestamp(), step -> backend.runStep(step.elapsedMillis(), step.segments(), null));
        traffic = input.generateTraffic(backend.getTimestamp(), rate, (int) ((long) rate * stepMillis / 1000))
                .iterator();
        System.out.printf("load: %.1f s, state %d MB%n", (System.nanoTime() - startNanos) / 1e9, getStateBytes() >> 20);
    }

    List<Shard> getShards() {
        return engine.getShards();
    }

    long getStateBytes() {
        return getShards().stream()
                .mapToLong(shard -> shard.getStatistics().sizeBytes())
                .sum();
    }

    /** Runs the next timestamp, and returns its duration in nanoseconds, without that of generating its input. */
    long runStep() {
        InputGenerator.Step step = traffic.next();
        long startNanos = System.nanoTime();
        backend.runStep(step.elapsedMillis(), step.segments(), null);
        return System.nanoTime() - startNanos;
    }

    @Override
    public void close() {
        backend.close();
    }
}
