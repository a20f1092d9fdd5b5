package dev.lockstep.state.checkpoint;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.state.Chunk;
import dev.lockstep.state.ChunkLog;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.checkpoint.CheckpointManifest.ChunkRun;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Fills an empty store with one shard's share of a checkpoint that was written by any number of shards. Each shard
 * restores on its own thread: fetch {@link #getParts} and pass their bytes to {@link #acceptPart} in that order.
 */
public final class CheckpointRestorer {
    private final StateStore store;
    private final ShardRange range;
    private final List<CheckpointManifest> sources;
    private final List<Part> parts = new ArrayList<>();
    private final List<Consumer<ByteReader>> loaders = new ArrayList<>();
    private int partIndex;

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

    public List<Part> getParts() {
        return List.copyOf(parts);
    }

    public boolean isComplete() {
        return partIndex == parts.size();
    }

    /** Loads the next part. If the bytes are not that part's, it throws DATA_CORRUPTED and changes nothing. */
    public void acceptPart(byte[] bytes) {
        if (!parts.get(partIndex).matches(bytes)) {
            throw LockstepException.format(
                    ErrorCode.DATA_CORRUPTED, "checkpoint part index=%d has a wrong size or checksum", partIndex);
        }
        loaders.get(partIndex++).accept(new ByteReader(bytes));
        finishIfComplete();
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
        for (Part part : source.rowParts()) {
            parts.add(part);
            loaders.add(reader -> rowLoader.loadPart(reader, part.timestamp()));
        }
        for (CheckpointManifest.Log log : source.logs()) {
            ChunkLog target = store.openLog(log.name());
            for (ChunkRun run : log.runs()) {
                parts.add(run.part());
                loaders.add(reader -> loadChunks(reader, source.range(), target));
            }
        }
    }

    /** Chunks have no key, so after rescaling they are dealt over the shards that overlap their source. */
    private void loadChunks(ByteReader reader, ShardRange sourceRange, ChunkLog log) {
        while (reader.hasRemaining()) {
            long sequence = reader.readVarint();
            Chunk chunk = new Chunk(reader.readVarintAsInt(), reader.readSignedVarint(), reader.readBytes());
            if (!isRescaled()) {
                log.skipTo(sequence);
            }
            if (range.contains(sourceRange.scatter(sequence))) {
                log.append(chunk);
            }
        }
    }

    private void finishIfComplete() {
        if (!isComplete()) {
            return;
        }
        CheckpointManifest source = sources.getFirst();
        store.resetHistory(source.timestamp());
        if (!isRescaled()) {
            source.logs().forEach(log -> store.openLog(log.name()).skipTo(log.sequenceLimit()));
            store.markCheckpoint();
        }
    }
}
