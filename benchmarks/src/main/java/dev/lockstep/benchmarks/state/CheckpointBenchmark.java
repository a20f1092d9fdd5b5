package dev.lockstep.benchmarks.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.lockstep.dataflow.Shard;
import dev.lockstep.dataflow.ShardConfiguration;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointWriter;
import dev.lockstep.state.memory.MemoryBudget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Times the checkpoints of the treasury workload at its peak rate, and their restore in a new process.
 *
 * <pre>
 * write DIRECTORY SCALE SHARD_COUNT INCREMENT_COUNT [POSTING_RETENTION_SECONDS]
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
                    .writeCheckpoints(
                            Double.parseDouble(arguments[2]),
                            Integer.parseInt(arguments[4]),
                            arguments.length > 5
                                    ? "ALTER TABLE postings SET (retention = '%d seconds', retention_column = booked_at);"
                                            .formatted(Integer.parseInt(arguments[5]))
                                    : "");
        } else {
            directory.restoreShards(MemoryBudget.createUnlimited());
        }
    }

    private void writeCheckpoints(double scale, int incrementCount, String extraDdl) {
        int rate = (int) (PEAK_RATE_AT_SCALE_1 * scale);
        try (TreasuryEngine engine = TreasuryEngine.load(
                scale, ShardConfiguration.of(0, shardCount).withPartSource(directory), rate, STEP_MILLIS, extraDdl)) {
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
            CheckpointManifest previous = shard.manifest;
            shard.manifest = writers.get(index).finish(shard.locators);
            directory.writeManifest(shard.manifest);
            shard.shard.confirmCheckpoint(shard.manifest);
            if (previous != null) {
                directory.deleteParts(previous, shard.manifest);
            }
            sliceNanos.add(shard.sliceNanos);
        }
        while (stepNanos.getTotalCount() < stepCount) {
            stepNanos.recordValue(engine.runStep());
        }
        System.out.printf(
                "checkpoint: %d MB in %.2f thread-seconds; slices %s; steps %s; state %d MB, stored %d MB%n",
                shards.stream().mapToLong(shard -> shard.sizeBytes).sum() >> 20,
                sliceNanos.getMean() * (double) sliceNanos.getTotalCount() / 1e9,
                Durations.formatPercentiles(sliceNanos),
                Durations.formatPercentiles(stepNanos),
                TreasuryEngine.getStateBytes(engine.getShards()) >> 20,
                shards.stream()
                                .flatMap(shard -> requireNonNull(shard.manifest).getParts().stream())
                                .mapToLong(CheckpointManifest.Part::sizeBytes)
                                .sum()
                        >> 20);
        printLargestTables(shards);
    }

    private static void printLargestTables(List<ShardCheckpoints> shards) {
        Map<String, Long> bytesByName = new TreeMap<>();
        for (ShardCheckpoints shard : shards) {
            CheckpointManifest manifest = requireNonNull(shard.manifest);
            Stream.concat(
                            manifest.tables().stream().map(CheckpointManifest.Table::name),
                            manifest.logs().stream().map(CheckpointManifest.Log::name))
                    .forEach(name -> manifest.selectState(Set.of(name)).getParts().stream()
                            .filter(part -> part.timestamp() == manifest.timestamp()
                                    && !manifest.rowParts().contains(part))
                            .forEach(part -> bytesByName.merge(name, (long) part.sizeBytes(), Long::sum)));
        }
        bytesByName.replaceAll((_, sizeBytes) -> sizeBytes >> 20);
        System.out.println("  MB by table: " + Maps.filterValues(bytesByName, megabytes -> megabytes > 1));
    }
}
