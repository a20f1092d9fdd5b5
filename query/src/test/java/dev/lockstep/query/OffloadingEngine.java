package dev.lockstep.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import dev.lockstep.dataflow.LocalEngine;
import dev.lockstep.dataflow.Shard;
import dev.lockstep.dataflow.ShardConfiguration;
import dev.lockstep.dataflow.ShardRestorer;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import dev.lockstep.state.checkpoint.CheckpointWriter;
import dev.lockstep.state.checkpoint.PartSource;
import dev.lockstep.state.chunk.StoredIndexes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** An embedded engine whose shards offload their history. Reads are pending when first polled, and fail for parts that no checkpoint retains. */
final class OffloadingEngine implements PartSource, AutoCloseable {
    private long minOffloadBytes = 8 << 10;

    private List<Shard> shards = new LocalEngine(createConfiguration(2), false).getShards();

    final EmbeddedBackend backend = new EmbeddedBackend(new LocalEngine(shards, false), 1_800_000_000_000L);

    private final List<byte[]> parts = new ArrayList<>();

    /** By part index, the last checkpoint that refers to it. */
    private final Map<Integer, Long> lastUses = new HashMap<>();

    private List<CheckpointManifest> manifests = List.of();
    private long readBytes;

    @Override
    public long getMinOffloadBytes() {
        return minOffloadBytes;
    }

    /** Keeps all tables in memory, as a worker does with small ones. It must precede the first checkpoint. */
    void disableOffloading() {
        minOffloadBytes = 1L << 40;
    }

    @Override
    public Read startRead(Part part, int offset, int length, Predicate<byte[]> isValid) {
        int index = Ints.fromByteArray(part.locator());
        long leasedTimestamp =
                shards.stream().mapToLong(Shard::getLeasedTimestamp).min().orElse(0);
        assertThat(lastUses.get(index)).isGreaterThanOrEqualTo(leasedTimestamp);
        byte[] bytes = Arrays.copyOfRange(parts.get(index), offset, offset + length);
        assertThat(isValid.test(bytes)).isTrue();
        readBytes += length;
        return new Read() {
            private int pollCount;

            @Override
            public byte[] getBytes() {
                return bytes;
            }

            @Override
            public boolean isDone() {
                return pollCount++ > 1;
            }
        };
    }

    /** Returns the bytes of parts that {@code action} reads. */
    long measureReadBytes(Runnable action) {
        long oldBytes = readBytes;
        action.run();
        return readBytes - oldBytes;
    }

    List<StoredIndexes> listStoredIndexes() {
        return manifests.stream()
                .flatMap(manifest -> manifest.logs().stream())
                .map(CheckpointManifest.Log::indexes)
                .toList();
    }

    /** Writes a checkpoint, and runs {@code concurrentAction} after it has begun. */
    void writeCheckpoint(Runnable concurrentAction) {
        backend.advanceTime(1);
        List<CheckpointWriter> writers = IntStream.range(0, shards.size())
                .mapToObj(index -> shards.get(index).beginCheckpoint(Iterables.get(manifests, index, null)))
                .toList();
        concurrentAction.run();
        manifests = writers.stream().map(this::writeParts).toList();
        Streams.forEachPair(shards.stream(), manifests.stream(), Shard::confirmCheckpoint);
    }

    /** Restores a new checkpoint into {@code shardCount} shards. */
    void restoreShards(int shardCount) {
        writeCheckpoint(() -> {});
        shards = List.of();
        List<Shard> restored = new ArrayList<>();
        for (int index = 0; index < shardCount; index++) {
            ShardRestorer restorer =
                    new ShardRestorer(createConfiguration(shardCount).withShardIndex(index), manifests);
            restorer.getParts()
                    .forEach(part -> restorer.acceptPart(
                            startRead(part, 0, part.sizeBytes(), part::matches).getBytes()));
            restored.add(restorer.finish());
        }
        shards = restored;
        backend.replaceEngine(_ -> new LocalEngine(restored, false));
    }

    @Override
    public void close() {
        backend.close();
    }

    private CheckpointManifest writeParts(CheckpointWriter writer) {
        int firstIndex = parts.size();
        while (!writer.isComplete()) {
            parts.addAll(writer.writeSlice());
        }
        CheckpointManifest manifest = writer.finish(IntStream.range(firstIndex, parts.size())
                .mapToObj(Ints::toByteArray)
                .toList());
        manifest.getParts().forEach(part -> lastUses.put(Ints.fromByteArray(part.locator()), manifest.timestamp()));
        return CheckpointManifest.decode(manifest.encode());
    }

    private ShardConfiguration createConfiguration(int shardCount) {
        return ShardConfiguration.of(0, shardCount).withPartSource(this);
    }
}
