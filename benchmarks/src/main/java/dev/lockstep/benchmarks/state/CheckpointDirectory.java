package dev.lockstep.benchmarks.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Ints;
import dev.lockstep.dataflow.Shard;
import dev.lockstep.dataflow.ShardConfiguration;
import dev.lockstep.dataflow.ShardRestorer;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.PartSource;
import dev.lockstep.state.memory.MemoryBudget;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Checkpoints as files, in place of the log nodes. Thread-safe. */
final class CheckpointDirectory implements PartSource {
    private final Path directory;
    private final AtomicInteger partCount = new AtomicInteger();

    CheckpointDirectory(Path directory) {
        this.directory = directory;
    }

    /** Returns the part's locator. */
    byte[] writePart(byte[] part) {
        int partIndex = partCount.getAndIncrement();
        writeFile("part-" + partIndex, part);
        return Ints.toByteArray(partIndex);
    }

    @Override
    public long getMinOffloadBytes() {
        return DEFAULT_MIN_OFFLOAD_BYTES;
    }

    @Override
    public Read startRead(CheckpointManifest.Part part, int offset, int length, Predicate<byte[]> isValid) {
        try (InputStream input = Files.newInputStream(directory.resolve(getFileName(part)))) {
            input.skipNBytes(offset);
            byte[] bytes = input.readNBytes(length);
            checkState(isValid.test(bytes), "file=%s has a wrong checksum at offset=%s", getFileName(part), offset);
            return () -> bytes;
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }

    void writeManifest(CheckpointManifest manifest) {
        writeFile("manifest-" + manifest.range().index(), manifest.encode());
    }

    /** Restores the last checkpoint up to its first step, on a thread for each shard, and prints the time. */
    List<Shard> restoreShards(MemoryBudget budget) {
        long startNanos = System.nanoTime();
        int shardCount = readManifest(0).range().count();
        List<CompletableFuture<Shard>> futures = IntStream.range(0, shardCount)
                .mapToObj(index -> CompletableFuture.supplyAsync(
                        () -> restoreShard(
                                ShardConfiguration.of(index, shardCount, budget).withPartSource(this)),
                        Thread.ofPlatform()::start))
                .toList();
        List<Shard> shards = futures.stream().map(CompletableFuture::join).toList();
        System.out.printf(
                "restore: %.2f s, state %d MB%n",
                (System.nanoTime() - startNanos) / 1e9, TreasuryEngine.getStateBytes(shards) >> 20);
        return shards;
    }

    private Shard restoreShard(ShardConfiguration configuration) {
        try (ShardRestorer restorer =
                new ShardRestorer(configuration, List.of(readManifest(configuration.shardIndex())))) {
            restorer.getParts().forEach(part -> restorer.acceptPart(readFile(getFileName(part))));
            return restorer.finish();
        }
    }

    private CheckpointManifest readManifest(int shardIndex) {
        return CheckpointManifest.decode(readFile("manifest-" + shardIndex));
    }

    private static String getFileName(CheckpointManifest.Part part) {
        return "part-" + Ints.fromByteArray(part.locator());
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
