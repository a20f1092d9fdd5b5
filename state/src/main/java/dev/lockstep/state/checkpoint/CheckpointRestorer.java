package dev.lockstep.state.checkpoint;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.core.ByteReader;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.checkpoint.CheckpointManifest.ChunkRun;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import dev.lockstep.state.chunk.Chunk;
import dev.lockstep.state.chunk.ChunkLog;
import dev.lockstep.state.chunk.MissingChunks;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/**
 * Fills an empty store with one shard's share of a checkpoint that was written by any number of shards. Each shard
 * restores on its own thread: fetch {@link #getParts} and pass their bytes to {@link #acceptPart} in that order.
 *
 * <p>Steps rarely read old chunks, so large chunk logs are left for {@link #getDeferredParts}, which load while steps
 * run. The time to the first step then depends on the keyed state alone. A rescaled checkpoint defers nothing.
 */
public final class CheckpointRestorer {
    private static final long MIN_DEFERRED_LOG_BYTES = 4 << 20;

    private final StateStore store;
    private final ShardRange range;
    private final List<CheckpointManifest> sources;
    private final PartQueue requiredParts = new PartQueue();
    private final PartQueue deferredParts = new PartQueue();

    /**
     * Creates the checkpoint's tables and logs in {@code store}.
     *
     * @param manifests of one checkpoint; those that do not {@linkplain ShardRange#overlaps overlap} are ignored
     */
    public CheckpointRestorer(StateStore store, ShardRange range, List<CheckpointManifest> manifests) {
        this.store = store;
        this.range = range;
        this.sources = manifests.stream()
                .filter(manifest -> manifest.range().overlaps(range))
                .sorted(Comparator.comparingInt(manifest -> manifest.range().index()))
                .toList();
        checkSources();
        sources.forEach(this::planSource);
        finishIfComplete();
    }

    /** Returns the manifests that overlap this shard, in shard order. */
    public List<CheckpointManifest> getSources() {
        return sources;
    }

    /** Returns whether the checkpoint was written by another number of shards. */
    public boolean isRescaled() {
        return !sources.getFirst().range().equals(range);
    }

    /** A part that also has other shards' rows is listed twice. */
    public List<Part> getParts() {
        return requiredParts.getParts();
    }

    /** Returns whether steps can run. */
    public boolean isComplete() {
        return requiredParts.isComplete();
    }

    /** See {@link PartQueue#acceptPart}. */
    public void acceptPart(byte[] bytes) {
        requiredParts.acceptPart(bytes);
        finishIfComplete();
    }

    /** Returns the parts of the {@link MissingChunks}, which may be loaded at any time. */
    public PartQueue getDeferredParts() {
        return deferredParts;
    }

    private void checkSources() {
        checkArgument(!sources.isEmpty(), "no manifest overlaps range=%s", range);
        CheckpointManifest first = sources.getFirst();
        List<ShardRange> expected = new ArrayList<>();
        for (int index = 0; index < first.range().count(); index++) {
            expected.add(new ShardRange(index, first.range().count()));
        }
        expected.removeIf(source -> !source.overlaps(range));
        checkArgument(
                sources.stream().map(CheckpointManifest::range).toList().equals(expected)
                        && sources.stream().allMatch(source -> source.timestamp() == first.timestamp()),
                "range=%s needs the manifests of ranges=%s at timestamp=%s",
                range,
                expected,
                first.timestamp());
    }

    private void planSource(CheckpointManifest source) {
        RowLoader rowLoader = new RowLoader(store, range, source, source.equals(sources.getFirst()));
        if (source.tables().stream().anyMatch(rowLoader::hasForeignRows)) {
            planRowPass(source, rowLoader::hasForeignRows, rowLoader::scanPart, rowLoader::finishScan);
        }
        planRowPass(source, rowLoader::isLoaded, rowLoader::loadPart, rowLoader::finishLoad);
        for (CheckpointManifest.Log log : source.logs()) {
            if (isRescaled()) {
                planRescaledLog(log, source.range());
            } else {
                planLog(log);
            }
        }
    }

    /** Queues the shared parts and those of the selected tables. {@code partConsumer} also takes the part's timestamp. */
    private void planRowPass(
            CheckpointManifest source,
            Predicate<CheckpointManifest.Table> isSelected,
            ObjLongConsumer<ByteReader> partConsumer,
            Runnable completionListener) {
        List<Part> parts = new ArrayList<>(source.rowParts());
        source.tables().stream().filter(isSelected).forEach(table -> parts.addAll(table.parts()));
        for (int index = 0; index < parts.size(); index++) {
            Part part = parts.get(index);
            boolean isLast = index == parts.size() - 1;
            requiredParts.add(part, reader -> {
                partConsumer.accept(reader, part.timestamp());
                if (isLast) {
                    completionListener.run();
                }
            });
        }
    }

    private void planLog(CheckpointManifest.Log source) {
        ChunkLog log = store.openLog(source.name());
        List<ChunkRun> runs = source.runs();
        long sizeBytes = runs.stream().mapToLong(run -> run.part().sizeBytes()).sum();
        long limit = source.sequenceLimit();
        MissingChunks[] missingByRun = new MissingChunks[runs.size() + 1];
        missingByRun[runs.size()] = new MissingChunks(limit, limit, Long.MAX_VALUE);
        for (int index = runs.size() - 1; index >= 0; index--) {
            long minSortKey = Math.min(runs.get(index).minSortKey(), missingByRun[index + 1].minSortKey());
            missingByRun[index] = new MissingChunks(runs.get(index).fromSequence(), limit, minSortKey);
        }
        log.beginRestore(missingByRun[0], source.rowCount());
        for (int index = 0; index < runs.size(); index++) {
            MissingChunks remaining = missingByRun[index + 1];
            (sizeBytes < MIN_DEFERRED_LOG_BYTES ? requiredParts : deferredParts)
                    .add(runs.get(index).part(), reader -> {
                        readChunks(reader, (chunk, sequence) -> log.restoreChunk(sequence, chunk));
                        log.setMissingChunks(remaining);
                    });
        }
    }

    /** Chunks have no key, so they are dealt over the shards that overlap their source. */
    private void planRescaledLog(CheckpointManifest.Log source, ShardRange sourceRange) {
        ChunkLog log = store.openLog(source.name());
        for (ChunkRun run : source.runs()) {
            requiredParts.add(
                    run.part(),
                    reader -> readChunks(reader, (chunk, sequence) -> {
                        if (range.contains(sourceRange.scatter(sequence))) {
                            log.append(chunk);
                        }
                    }));
        }
    }

    private static void readChunks(ByteReader reader, ObjLongConsumer<Chunk> consumer) {
        while (reader.hasRemaining()) {
            long sequence = reader.readVarint();
            consumer.accept(
                    new Chunk(reader.readVarintAsInt(), reader.readSignedVarint(), reader.readBytes()), sequence);
        }
    }

    private void finishIfComplete() {
        if (!isComplete()) {
            return;
        }
        CheckpointManifest source = sources.getFirst();
        store.resetHistory(source.timestamp());
        if (!isRescaled()) {
            store.markCheckpoint();
            store.confirmCheckpoint(source.timestamp());
        }
    }
}
