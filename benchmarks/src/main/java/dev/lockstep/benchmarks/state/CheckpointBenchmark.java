package dev.lockstep.benchmarks.state;

import com.google.common.primitives.Ints;
import dev.lockstep.dataflow.Shard;
import dev.lockstep.dataflow.ShardConfiguration;
import dev.lockstep.dataflow.ShardRestorer;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Times the checkpoints of the treasury workload at its peak rate, and their restore in a new process.
 *
 * <pre>
 * write DIRECTORY SCALE SHARD_COUNT INCREMENT_COUNT
 * restore DIRECTORY SHARD_COUNT
 * </pre>
 */
public final class CheckpointBenchmark {
    private static final int PEAK_RATE_AT_SCALE_1 = 300_000;
    private static final int STEP_MILLIS = 20;
    private static final int STEPS_PER_CHECKPOINT = 15_000 / STEP_MILLIS;

    /** The share of logical time for which the slices of a checkpoint run. */
    private static final long SLICE_NANOS_PER_STEP = STEP_MILLIS * 1_000_000L / 5;

    private final Path directory;
    private final int shardCount;
    private final AtomicInteger partCount = new AtomicInteger();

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
                    int partIndex = partCount.getAndIncrement();
                    writeFile("part-" + partIndex, part);
                    locators.add(Ints.toByteArray(partIndex));
                    sizeBytes += part.length;
                }
            }
        }
    }

    private CheckpointBenchmark(Path directory, int shardCount) {
        this.directory = directory;
        this.shardCount = shardCount;
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Files.createDirectories(Path.of(arguments[1]));
        if (arguments[0].equals("write")) {
            new CheckpointBenchmark(directory, Integer.parseInt(arguments[3]))
                    .writeCheckpoints(Double.parseDouble(arguments[2]), Integer.parseInt(arguments[4]));
        } else {
            new CheckpointBenchmark(directory, Integer.parseInt(arguments[2])).restoreShards();
        }
    }

    private void writeCheckpoints(double scale, int incrementCount) {
        int rate = (int) (PEAK_RATE_AT_SCALE_1 * scale);
        try (TreasuryEngine engine =
                new TreasuryEngine(scale, ShardConfiguration.of(0, shardCount), rate, STEP_MILLIS)) {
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
        while (stepNanos.getTotalCount() < stepCount || !writers.stream().allMatch(CheckpointWriter::isComplete)) {
            stepNanos.recordValue(engine.runStep());
            IntStream.range(0, shardCount)
                    .parallel()
                    .forEach(index -> shards.get(index).writeSlices(writers.get(index)));
        }
        Histogram sliceNanos = new Histogram(3);
        for (int index = 0; index < shardCount; index++) {
            ShardCheckpoints shard = shards.get(index);
            shard.manifest = writers.get(index).finish(shard.locators);
            writeFile("manifest-" + index, shard.manifest.encode());
            sliceNanos.add(shard.sliceNanos);
        }
        System.out.printf(
                "checkpoint: %d MB in %.2f thread-seconds; slices %s; steps %s; state %d MB%n",
                shards.stream().mapToLong(shard -> shard.sizeBytes).sum() >> 20,
                sliceNanos.getMean() * (double) sliceNanos.getTotalCount() / 1e9,
                Durations.formatPercentiles(sliceNanos),
                Durations.formatPercentiles(stepNanos),
                engine.getStateBytes() >> 20);
    }

    private void restoreShards() {
        long startNanos = System.nanoTime();
        List<CheckpointManifest> manifests = IntStream.range(0, shardCount)
                .mapToObj(index -> CheckpointManifest.decode(readFile("manifest-" + index)))
                .toList();
        List<CompletableFuture<Shard>> shards = IntStream.range(0, shardCount)
                .mapToObj(index ->
                        CompletableFuture.supplyAsync(() -> restoreShard(index, manifests), Thread.ofPlatform()::start))
                .toList();
        long stateBytes = shards.stream()
                .mapToLong(shard -> shard.join().getStatistics().sizeBytes())
                .sum();
        System.out.printf("restore: %.2f s, state %d MB%n", (System.nanoTime() - startNanos) / 1e9, stateBytes >> 20);
    }

    private Shard restoreShard(int shardIndex, List<CheckpointManifest> manifests) {
        try (ShardRestorer restorer = new ShardRestorer(ShardConfiguration.of(shardIndex, shardCount), manifests)) {
            restorer.getParts()
                    .forEach(part -> restorer.acceptPart(readFile("part-" + Ints.fromByteArray(part.locator()))));
            return restorer.finish();
        }
    }

    private void writeFile(String name, byte[] bytes) {
        try {
            Files.write(directory.resolve(name), bytes);
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }

    private byte[] readFile(String name) {
        try {
            return Files.readAllBytes(directory.resolve(name));
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }
}
