package dev.lockstep.dataflow;

import static java.util.Objects.requireNonNull;

import dev.lockstep.change.ChangeSegment;
import dev.lockstep.dataflow.output.StepOutput;
import dev.lockstep.plan.catalog.Catalog;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.Phaser;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One timestamp of a {@link LocalEngine}: passes the payloads between its shards and collects their outputs. */
final class LocalStep {
    private final List<Shard> shards;
    private final List<ShardRun> runs = new ArrayList<>();

    /** One shard's part. Other shards read a stage's payloads only after the barrier that ends the stage. */
    private static final class ShardRun {
        final StepInput input;

        /** The payloads of the last even and the last odd stage, each for all shards. */
        final byte[] @Nullable [] payloadByParity = new byte[2][];

        final LongArrayList stageNanos = new LongArrayList();
        long deferredNanos;

        @Nullable
        StepOutput output;

        ShardRun(StepInput input) {
            this.input = input;
        }
    }

    /** @param segments in the order in which they apply; the shards take turns to decode them */
    LocalStep(List<Shard> shards, long timestamp, List<ChangeSegment> segments, @Nullable Catalog catalog) {
        this.shards = shards;
        for (int shardIndex = 0; shardIndex < shards.size(); shardIndex++) {
            List<InputSegment> assigned = new ArrayList<>();
            for (int order = shardIndex; order < segments.size(); order += shards.size()) {
                assigned.add(new InputSegment(order, segments.get(order), 0));
            }
            runs.add(new ShardRun(new StepInput(timestamp, assigned, catalog)));
        }
    }

    /** Runs all shards on the calling thread. */
    void runSequentially() {
        int[] indexes = IntStream.range(0, shards.size()).toArray();
        Arrays.stream(indexes).forEach(this::beginStep);
        for (int stage = 0; shards.getFirst().hasNextStage(); stage++) {
            for (int shardIndex : indexes) {
                runStage(shardIndex, stage);
            }
        }
        Arrays.stream(indexes).forEach(this::finishStep);
    }

    /** Runs one shard, which fills the waits at {@code barrier} with its deferred operators. Ends if that is terminated. */
    void runShard(int shardIndex, Phaser barrier) {
        beginStep(shardIndex);
        runStage(shardIndex, 0);
        ShardRun run = runs.get(shardIndex);
        for (int stage = 1; shards.get(shardIndex).hasNextStage(); stage++) {
            int phase = barrier.arrive();
            long startNanos = System.nanoTime();
            boolean hasWork = true;
            while (hasWork && barrier.getPhase() == phase) {
                hasWork = shards.get(shardIndex).runDeferredOperator();
            }
            run.deferredNanos += System.nanoTime() - startNanos;
            if (!ShardThreads.awaitAdvance(barrier, phase)) {
                return;
            }
            runStage(shardIndex, stage);
        }
        finishStep(shardIndex);
    }

    List<StepOutput> getOutputs() {
        return runs.stream().map(run -> requireNonNull(run.output)).toList();
    }

    /** Returns the shards' times in each stage, then in deferred operators and {@link Shard#finishStep}, then in all. */
    List<LongSummaryStatistics> summarizeNanos() {
        List<ToLongFunction<ShardRun>> parts = new ArrayList<>();
        IntStream.range(0, runs.getFirst().stageNanos.size())
                .forEach(stage -> parts.add(run -> run.stageNanos.getLong(stage)));
        parts.add(run -> run.deferredNanos);
        parts.add(run -> run.deferredNanos + run.stageNanos.longStream().sum());
        return parts.stream()
                .map(part -> runs.stream().mapToLong(part).summaryStatistics())
                .toList();
    }

    private void beginStep(int shardIndex) {
        shards.get(shardIndex).beginStep(runs.get(shardIndex).input);
    }

    private void runStage(int shardIndex, int stage) {
        long startNanos = System.nanoTime();
        List<byte[]> inbox = new ArrayList<>();
        for (int source = 0; stage > 0 && source < runs.size(); source++) {
            byte[] payload = runs.get(source).payloadByParity[(stage - 1) % 2];
            if (payload != null) {
                inbox.add(payload);
            }
        }
        ShardRun run = runs.get(shardIndex);
        run.payloadByParity[stage % 2] = shards.get(shardIndex).runStage(stage, inbox)[0];
        run.stageNanos.add(System.nanoTime() - startNanos);
    }

    private void finishStep(int shardIndex) {
        long startNanos = System.nanoTime();
        ShardRun run = runs.get(shardIndex);
        run.output = shards.get(shardIndex).finishStep();
        run.deferredNanos += System.nanoTime() - startNanos;
    }
}
