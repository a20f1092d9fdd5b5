package dev.lockstep.dataflow;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.dataflow.exchange.Routes;
import dev.lockstep.dataflow.output.StepOutput;
import dev.lockstep.plan.catalog.Catalog;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All shards of a dataflow in one process, for embedded use, tests and benchmarks. Not thread-safe: one caller runs the
 * steps, and the shards run on that thread or on one thread each.
 */
public final class LocalEngine implements AutoCloseable {
    private final List<Shard> shards;
    private final @Nullable ShardThreads threads;
    private @Nullable LocalStep lastStep;

    public LocalEngine(int shardCount, boolean isThreaded) {
        this(ShardConfiguration.of(0, shardCount), isThreaded);
    }

    /** @param configuration applies to every shard, whatever its shard index */
    public LocalEngine(ShardConfiguration configuration, boolean isThreaded) {
        this(
                IntStream.range(0, configuration.shardCount())
                        .mapToObj(index -> new Shard(configuration.withShardIndex(index)))
                        .toList(),
                isThreaded);
    }

    /** Takes over existing shards, such as restored ones, in the order of their indexes. */
    public LocalEngine(List<Shard> shards, boolean isThreaded) {
        this.shards = List.copyOf(shards);
        shards.forEach(shard -> shard.setRoutes(Routes.createShared(shards.size())));
        this.threads = isThreaded && shards.size() > 1 ? new ShardThreads(shards.size()) : null;
    }

    /** Returns the shards, for reads, checkpoints and statistics between steps. */
    public List<Shard> getShards() {
        return shards;
    }

    /**
     * Runs one timestamp and returns each shard's output.
     *
     * @param segments in the order in which they apply
     * @param catalog a new catalog, or null to keep the current one
     */
    public List<StepOutput> step(long timestamp, List<ChangeSegment> segments, @Nullable Catalog catalog) {
        LocalStep step = new LocalStep(shards, timestamp, segments, catalog);
        if (threads == null) {
            step.runSequentially();
        } else {
            threads.runOnAll(step::runShard);
        }
        lastStep = step;
        return step.getOutputs();
    }

    /** Returns the time that the shards worked in the last step: in each stage, in deferred operators, and in all. */
    public List<LongSummaryStatistics> summarizeStageNanos() {
        return lastStep == null ? List.of() : lastStep.summarizeNanos();
    }

    public Catalog getActiveCatalog() {
        return shards.getFirst().getActiveCatalog();
    }

    /** Returns whether further steps are needed before the last catalog is active. */
    public boolean isBackfilling() {
        return shards.stream().anyMatch(Shard::isBackfilling);
    }

    @Override
    public void close() {
        if (threads != null) {
            threads.close();
        }
        shards.forEach(Shard::close);
    }
}
