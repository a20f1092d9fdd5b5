package dev.lockstep.dataflow;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.dataflow.output.StepOutput;
import dev.lockstep.plan.catalog.Catalog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * All shards of a dataflow in one process, for embedded use, tests and benchmarks. Not thread-safe: one caller runs the
 * steps, and the shards run on that thread or on one thread each.
 */
public final class LocalEngine implements AutoCloseable {
    private final List<Shard> shards;
    private final @Nullable ShardThreads threads;
    /** By stage parity and source, the payloads by destination. A stage reads those of the other parity. */
    private final byte[][][] @Nullable [] outboxes;

    /** By stage and shard, the time that the last step took. */
    private long[][] stageNanos = new long[0][];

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
        this.threads = isThreaded && shards.size() > 1 ? new ShardThreads(shards.size()) : null;
        this.outboxes = new byte[2][shards.size()][][];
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
        StepOutput[] outputs = new StepOutput[shards.size()];
        int[] stageCounts = new int[shards.size()];
        long[] firstNanos = runOnShards(index -> {
            stageCounts[index] =
                    shards.get(index).beginStep(new StepInput(timestamp, assignSegments(segments, index), catalog));
            runStage(index, 0);
        });
        stageNanos = new long[stageCounts[0]][];
        stageNanos[0] = firstNanos;
        for (int nextStage = 1; nextStage < stageCounts[0]; nextStage++) {
            int stage = nextStage;
            stageNanos[stage] = runOnShards(index -> {
                runStage(index, stage);
                if (stage == stageCounts[0] - 1) {
                    outputs[index] = shards.get(index).finishStep();
                }
            });
        }
        return List.of(outputs);
    }

    /** Returns, for each stage of the last step, the time that the shards worked in it. */
    public List<LongSummaryStatistics> summarizeStageNanos() {
        return Arrays.stream(stageNanos)
                .map(nanos -> Arrays.stream(nanos).summaryStatistics())
                .toList();
    }

    public Catalog getActiveCatalog() {
        return shards.getFirst().getActiveCatalog();
    }

    /** Returns whether further steps are needed before the last catalog is active. */
    public boolean isBackfilling() {
        return shards.getFirst().isBackfilling();
    }

    @Override
    public void close() {
        if (threads != null) {
            threads.close();
        }
        shards.forEach(Shard::close);
    }

    private List<InputSegment> assignSegments(List<ChangeSegment> segments, int shardIndex) {
        List<InputSegment> assigned = new ArrayList<>();
        for (int order = shardIndex; order < segments.size(); order += shards.size()) {
            assigned.add(new InputSegment(order, segments.get(order), 0));
        }
        return assigned;
    }

    private void runStage(int shardIndex, int stage) {
        List<byte[]> inbox = new ArrayList<>();
        for (int source = 0; stage > 0 && source < shards.size(); source++) {
            byte[] payload = outboxes[(stage - 1) % 2][source][shardIndex];
            if (payload != null) {
                inbox.add(payload);
            }
        }
        outboxes[stage % 2][shardIndex] = shards.get(shardIndex).runStage(stage, inbox);
    }

    /** Returns each shard's time in nanoseconds. */
    private long[] runOnShards(IntConsumer task) {
        long[] nanos = new long[shards.size()];
        IntConsumer timedTask = index -> {
            long startNanos = System.nanoTime();
            task.accept(index);
            nanos[index] = System.nanoTime() - startNanos;
        };
        if (threads != null) {
            threads.runOnAll(timedTask);
        } else {
            IntStream.range(0, shards.size()).forEach(timedTask);
        }
        return nanos;
    }
}
