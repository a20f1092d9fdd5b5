package dev.lockstep.state.checkpoint;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.checkpoint.CheckpointManifest.ChunkRun;
import dev.lockstep.state.checkpoint.CheckpointManifest.Part;
import dev.lockstep.state.checkpoint.CheckpointManifest.Table;
import dev.lockstep.state.chunk.ChunkLog;
import dev.lockstep.state.chunk.ChunkPart;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Fills an empty store with one shard's share of a checkpoint that was written by any number of shards. Each shard
 * restores on its own thread: fetch {@link #getParts} and pass their bytes to {@link #acceptPart} in that order.
 *
 * <p>Offloaded chunk logs and delta tables are restored by reference, so the time does not depend on their history. A restore
 * may {@linkplain #preloadTables begin} with one checkpoint and {@linkplain #continueWith end} with a later one, whose increments load
 * much faster than the log replays.
 */
public final class CheckpointRestorer {

    private final StateStore store;
    private final ShardRange range;
    private final boolean isPreload;

    /** By table name, the length of the prefix of its chain that the store already holds. */
    private final Map<String, Integer> preloadedPartCounts = new HashMap<>();

    private final List<CheckpointManifest> sources;
    private final List<Part> requiredParts = new ArrayList<>();
    private final Queue<Consumer<ByteReader>> loaders = new ArrayDeque<>();

    /**
     * Creates the checkpoint's tables and logs in {@code store}.
     *
     * @param manifests of one checkpoint; those that do not {@linkplain ShardRange#overlaps overlap} are ignored
     */
    public CheckpointRestorer(StateStore store, ShardRange range, List<CheckpointManifest> manifests) {
        this(store, range, manifests, List.of(), false);
    }

    private CheckpointRestorer(
            StateStore store,
            ShardRange range,
            List<CheckpointManifest> manifests,
            List<Table> preloadedTables,
            boolean isPreload) {
        this.isPreload = isPreload;
        this.store = store;
        this.range = range;
        this.sources = manifests.stream()
                .filter(manifest -> manifest.range().overlaps(range))
                .sorted(Comparator.comparingInt(manifest -> manifest.range().index()))
                .toList();
        checkSources();
        preloadedTables.forEach(this::reusePreloadedTable);
        sources.forEach(this::planSource);
        finishIfComplete();
    }

    /** Returns a restorer of only the large row tables. Once it is complete, {@link #continueWith} must follow. */
    public static CheckpointRestorer preloadTables(
            StateStore store, ShardRange range, List<CheckpointManifest> manifests) {
        List<CheckpointManifest> selected = manifests.stream()
                .map(manifest -> manifest.selectState(manifest.tables().stream()
                        .filter(table -> manifest.range().equals(range)
                                && !table.isDeltaTable()
                                && !table.parts().isEmpty())
                        .map(Table::name)
                        .collect(Collectors.toSet())))
                .toList();
        return new CheckpointRestorer(store, range, selected, List.of(), true);
    }

    /** Returns a restorer of what this preload lacks of the same checkpoint, or of any other. */
    public CheckpointRestorer continueWith(List<CheckpointManifest> manifests) {
        checkState(isPreload && isComplete(), "the restorer is not a complete preload");
        return new CheckpointRestorer(
                store, range, manifests, sources.getFirst().tables(), false);
    }

    private void reusePreloadedTable(Table preloaded) {
        if (!isRescaled() && sources.getFirst().tables().stream().anyMatch(table -> table.extendsChain(preloaded))) {
            preloadedPartCounts.put(preloaded.name(), preloaded.parts().size());
        } else {
            store.discardTable(preloaded.name());
        }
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
        return List.copyOf(requiredParts);
    }

    /** Returns whether all parts are loaded. */
    public boolean isComplete() {
        return loaders.isEmpty();
    }

    /** Loads the next part. If the bytes are not that part's, it throws DATA_CORRUPTED and changes nothing. */
    public void acceptPart(byte[] bytes) {
        int index = requiredParts.size() - loaders.size();
        if (!requiredParts.get(index).matches(bytes)) {
            throw LockstepException.format(
                    ErrorCode.DATA_CORRUPTED, "checkpoint part index=%d has a wrong size or checksum", index);
        }
        loaders.remove().accept(new ByteReader(bytes));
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
        if (source.tables().stream().anyMatch(rowLoader::hasForeignRows)) {
            planRowPass(source, rowLoader::hasForeignRows, rowLoader::scanPart, rowLoader::finishScan);
        }
        planRowPass(source, rowLoader::isLoaded, rowLoader::loadPart, rowLoader::finishLoad);
        for (CheckpointManifest.Log log : source.logs()) {
            if (isRescaled()) {
                planRescaledLog(log, source.range(), source.timestamp());
            } else {
                planLog(log, source.timestamp());
            }
        }
    }

    /** Queues the shared parts and those of the selected tables. {@code partConsumer} also takes the part's timestamp. */
    private void planRowPass(
            CheckpointManifest source,
            Predicate<Table> isSelected,
            ObjLongConsumer<ByteReader> partConsumer,
            Runnable completionListener) {
        List<Part> parts = new ArrayList<>(source.rowParts());
        source.tables().stream()
                .filter(isSelected)
                .forEach(table -> parts.addAll(table.parts()
                        .subList(
                                preloadedPartCounts.getOrDefault(table.name(), 0),
                                table.parts().size())));
        for (int index = 0; index < parts.size(); index++) {
            Part part = parts.get(index);
            boolean isLast = index == parts.size() - 1;
            addPart(part, reader -> {
                partConsumer.accept(reader, part.timestamp());
                if (isLast) {
                    completionListener.run();
                }
            });
        }
    }

    private void planLog(CheckpointManifest.Log source, long timestamp) {
        ChunkLog log = store.openLog(source.name());
        log.restoreRuns(source, timestamp);
        if (!log.isOffloaded()) {
            source.runs().forEach(run -> addPart(run.part(), reader -> log.loadRun(run, new ChunkPart(run, reader))));
        }
    }

    /**
     * Chunks have no key, so they are distributed over the shards that overlap their source: by runs if there are several. Neither
     * the distribution nor the new sequence numbers may depend on a shard's settings.
     */
    private void planRescaledLog(CheckpointManifest.Log source, ShardRange sourceRange, long timestamp) {
        ChunkLog log = store.openLog(source.name());
        boolean isByReference = Part.sumBytes(Lists.transform(source.runs(), ChunkRun::part))
                >= store.getPartSource().getMinOffloadBytes();
        for (ChunkRun run : source.runs()) {
            LongPredicate isOwnChunk = offset -> range.contains(sourceRange.scatter(run.fromSequence() + offset));
            if (source.runs().size() == 1) {
                addPart(run.part(), reader -> log.appendChunks(new ChunkPart(run, reader), isOwnChunk));
            } else if (isOwnChunk.test(0)) {
                ChunkRun appended = log.appendRun(run, isByReference, timestamp);
                if (!isByReference || !run.hasSummary()) {
                    addPart(run.part(), reader -> log.completeAppendedRun(appended, new ChunkPart(run, reader)));
                }
            }
        }
        log.getIndexes().addStoredIndexes(source.indexes());
    }

    private void addPart(Part part, Consumer<ByteReader> loader) {
        requiredParts.add(part);
        loaders.add(loader);
    }

    private void finishIfComplete() {
        if (isPreload || !isComplete()) {
            return;
        }
        CheckpointManifest source = sources.getFirst();
        store.resetHistory(source.timestamp());
        if (!isRescaled()) {
            store.markCheckpoint();
            store.confirmCheckpoint(source);
        }
    }
}
