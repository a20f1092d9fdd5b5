package dev.lockstep.benchmarks.state;

import dev.lockstep.benchmarks.compute.InputGenerator;
import dev.lockstep.benchmarks.treasury.TreasuryWorkload;
import dev.lockstep.benchmarks.workload.Workload;
import dev.lockstep.benchmarks.workload.WorkloadCatalog;
import dev.lockstep.dataflow.LocalEngine;
import dev.lockstep.dataflow.Shard;
import dev.lockstep.dataflow.ShardConfiguration;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.state.checkpoint.PartSource;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/** The treasury workload's state in this process, loaded and ready for traffic at a fixed logical rate. */
final class TreasuryEngine implements AutoCloseable {
    /** 2027-01-01 00:00 UTC. */
    private static final long START_TIMESTAMP = 1_798_761_600_000L;

    private final LocalEngine engine;
    private final Iterator<InputGenerator.Step> traffic;

    /** @param rate transactions per second of logical time */
    TreasuryEngine(LocalEngine engine, double scale, int rate, int stepMillis) {
        this.engine = engine;
        this.traffic = createInput(engine, new TreasuryWorkload(scale, getTimestamp(engine)))
                .generateTraffic(getTimestamp(engine), rate, (int) ((long) rate * stepMillis / 1000))
                .iterator();
    }

    /** Creates the views and loads the initial data. */
    static TreasuryEngine load(double scale, int shardCount, int rate, int stepMillis, PartSource parts) {
        long startNanos = System.nanoTime();
        Workload workload = new TreasuryWorkload(scale, 1);
        LocalEngine engine =
                new LocalEngine(ShardConfiguration.of(0, shardCount).withPartSource(parts), true);
        engine.step(START_TIMESTAMP, List.of(), WorkloadCatalog.create(Catalog.EMPTY, workload, Set.of()));
        createInput(engine, workload).generateLoad(START_TIMESTAMP, step -> runStep(engine, step));
        System.out.printf(
                "load: %.1f s, state %d MB%n",
                (System.nanoTime() - startNanos) / 1e9, getStateBytes(engine.getShards()) >> 20);
        return new TreasuryEngine(engine, scale, rate, stepMillis);
    }

    static long getStateBytes(List<Shard> shards) {
        return shards.stream()
                .mapToLong(shard -> shard.getStatistics().sizeBytes())
                .sum();
    }

    List<Shard> getShards() {
        return engine.getShards();
    }

    /** Runs the next timestamp, and returns its duration in nanoseconds, without that of generating its input. */
    long runStep() {
        return runStep(engine, traffic.next());
    }

    @Override
    public void close() {
        engine.close();
    }

    private static long runStep(LocalEngine engine, InputGenerator.Step step) {
        long startNanos = System.nanoTime();
        engine.step(getTimestamp(engine) + step.elapsedMillis(), step.segments(), null);
        return System.nanoTime() - startNanos;
    }

    private static InputGenerator createInput(LocalEngine engine, Workload workload) {
        return new InputGenerator(
                workload, engine.getActiveCatalog(), engine.getShards().size());
    }

    private static long getTimestamp(LocalEngine engine) {
        return engine.getShards().getFirst().getTimestamp();
    }
}
