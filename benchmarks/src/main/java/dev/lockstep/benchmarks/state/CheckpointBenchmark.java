package dev.lockstep.benchmarks.state;

import dev.lockstep.dataflow.Shard;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointWriter;
import dev.lockstep.state.memory.MemoryBudget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Times the checkpoints of the treasury workload at its peak rate, and their restore in a new process.
 *
 * <pre>
 * write DIRECTORY SCALE SHARD_COUNT INCREMENT_COUNT
 * restore DIRECTORY
 * </pre>
 */
public final class CheckpointBenchmark {
    private static final int PEAK_RATE_AT_SCALE_1 = 300_000;
    private static final int STEP_MILLIS = 20;
    private static final int STEPS_PER_CHECKPOINT = 15_000 / STEP_MILLIS;

    /** The share of logical time for which the slices of a checkpoint run. */
    private static final long SLICE_NANOS_PER_STEP = STEP_MILLIS * 1_000_000L / 5;

    private final CheckpointDirectory directory;
    private final int shardCount;

    /** One shard's chain of checkpoints, and the cost of the last. */
    private final class ShardCheckpoints {
        final Shard shard;
        final Histogram sliceNanos = new Histogram(3);
        final List<byte[]> locators = new ArrayList<>();

        @Nullable
        CheckpointManifest manifest;

        long sizeBytes;

        ShardCheckpoints(Shard shard) {
            this.shard = shard;
        }

        CheckpointWriter beginCheckpoint() {
            sliceNanos.reset();
            locators.clear();
            sizeBytes = 0;
            long startNanos = System.nanoTime();
            CheckpointWriter writer = shard.beginCheckpoint(manifest);
            sliceNanos.recordValue(System.nanoTime() - startNanos);
            return writer;
        }

        void writeSlices(CheckpointWriter writer) {
            for (long totalNanos = 0; totalNanos < SLICE_NANOS_PER_STEP && !writer.isComplete(); ) {
                long startNanos = System.nanoTime();
                List<byte[]> parts = writer.writeSlice();
                long durationNanos = System.nanoTime() - startNanos;
                sliceNanos.recordValue(durationNanos);
                totalNanos += durationNanos;
                for (byte[] part : parts) {
                    locators.add(directory.writePart(part));
                    sizeBytes += part.length;
                }
            }
        }
    }

    private CheckpointBenchmark(CheckpointDirectory directory, int shardCount) {
        this.directory = directory;
        this.shardCount = shardCount;
    }

    public static void main(String[] arguments) throws IOException {
        CheckpointDirectory directory = new CheckpointDirectory(Files.createDirectories(Path.of(arguments[1])));
        if (arguments[0].equals("write")) {
            new CheckpointBenchmark(directory, Integer.parseInt(arguments[3]))
                    .writeCheckpoints(Double.parseDouble(arguments[2]), Integer.parseInt(arguments[4]));
        } else {
            directory.restoreShards(MemoryBudget.createUnlimited());
        }
    }

    private void writeCheckpoints(double scale, int incrementCount) {
        int rate = (int) (PEAK_RATE_AT_SCALE_1 * scale);
        try (TreasuryEngine engine = TreasuryEngine.load(scale, shardCount, rate, STEP_MILLIS, directory)) {
            List<ShardCheckpoints> shards =
                    engine.getShards().stream().map(ShardCheckpoints::new).toList();
            for (int index = 0; index <= incrementCount; index++) {
                runInterval(engine, shards, index < incrementCount ? STEPS_PER_CHECKPOINT : 0);
            }
        }
    }

    /** Writes a checkpoint between steps, and runs at least {@code stepCount} of them. */
    private void runInterval(TreasuryEngine engine, List<ShardCheckpoints> shards, int stepCount) {
        List<CheckpointWriter> writers =
                shards.stream().map(ShardCheckpoints::beginCheckpoint).toList();
        Histogram stepNanos = new Histogram(3);
        while (!writers.stream().allMatch(CheckpointWriter::isComplete)) {
            stepNanos.recordValue(engine.runStep());
            IntStream.range(0, shardCount)
                    .parallel()
                    .forEach(index -> shards.get(index).writeSlices(writers.get(index)));
        }
        Histogram sliceNanos = new Histogram(3);
        for (int index = 0; index < shardCount; index++) {
            ShardCheckpoints shard = shards.get(index);
            shard.manifest = writers.get(index).finish(shard.locators);
            directory.writeManifest(shard.manifest);
            shard.shard.confirmCheckpoint(shard.manifest);
            sliceNanos.add(shard.sliceNanos);
        }
        while (stepNanos.getTotalCount() < stepCount) {
            stepNanos.recordValue(engine.runStep());
        }
        System.out.printf(
                "checkpoint: %d MB in %.2f thread-seconds; slices %s; steps %s; state %d MB%n",
                shards.stream().mapToLong(shard -> shard.sizeBytes).sum() >> 20,
                sliceNanos.getMean() * (double) sliceNanos.getTotalCount() / 1e9,
                Durations.formatPercentiles(sliceNanos),
                Durations.formatPercentiles(stepNanos),
                TreasuryEngine.getStateBytes(engine.getShards()) >> 20);
    }
}
