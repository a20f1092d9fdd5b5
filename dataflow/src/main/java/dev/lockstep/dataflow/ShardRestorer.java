package dev.lockstep.dataflow;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.graph.PlanState;
import dev.lockstep.dataflow.table.BaseTable;
import dev.lockstep.dataflow.table.OverflowSums;
import dev.lockstep.plan.catalog.CatalogArchive;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointRestorer;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Builds a shard from a checkpoint that any number of shards wrote. Pass the bytes of {@link #getParts} to {@link
 * #acceptPart} in that order, then call {@link #finish}; or {@link #close} to abandon the restore.
 */
public final class ShardRestorer implements AutoCloseable {
    private final ShardConfiguration configuration;
    private final StateStore store;
    private CheckpointRestorer restorer;
    private boolean isFinished;

    /** @param manifests of one checkpoint, including all that overlap this shard's range */
    public ShardRestorer(ShardConfiguration configuration, List<CheckpointManifest> manifests) {
        this(configuration, store -> new CheckpointRestorer(store, configuration.getRange(), manifests));
    }

    private ShardRestorer(ShardConfiguration configuration, Function<StateStore, CheckpointRestorer> restorerFactory) {
        this.configuration = configuration;
        this.store = configuration.createStore();
        this.restorer = restorerFactory.apply(store);
    }

    /** See {@link CheckpointRestorer#preloadTables}. */
    public static ShardRestorer preloadTables(ShardConfiguration configuration, List<CheckpointManifest> manifests) {
        return new ShardRestorer(
                configuration, store -> CheckpointRestorer.preloadTables(store, configuration.getRange(), manifests));
    }

    /** Follows a complete preload. {@link #getParts} then returns what it lacks of {@code manifests}. */
    public void continueWith(List<CheckpointManifest> manifests) {
        restorer = restorer.continueWith(manifests);
    }

    /** Returns a manifest of the default pool without its operators' state, from which another pool can start. */
    public static CheckpointManifest selectSeed(CheckpointManifest manifest) {
        PlanState state = PlanState.decode(manifest.metadata());
        Set<String> names = Stream.concat(
                        manifest.tables().stream().map(CheckpointManifest.Table::name),
                        manifest.logs().stream().map(CheckpointManifest.Log::name))
                .filter(name -> name.startsWith(BaseTable.STATE_PREFIX) || name.startsWith(OverflowSums.STATE_PREFIX))
                .collect(Collectors.toCollection(TreeSet::new));
        for (CatalogRelation dropped : state.getLatestCatalog().listDroppedRelations(state.activeCatalog())) {
            names.remove(BaseTable.getStateName(dropped.id()));
            names.remove(OverflowSums.getStateName(dropped.id()));
        }
        return manifest.selectState(names)
                .withMetadata(state.toSeed(manifest.timestamp()).encode(new CatalogArchive()));
    }

    public List<CheckpointManifest.Part> getParts() {
        return restorer.getParts();
    }

    /** Loads the next part. If the bytes are not that part's, it throws DATA_CORRUPTED and changes nothing. */
    public void acceptPart(byte[] bytes) {
        restorer.acceptPart(bytes);
    }

    public boolean isComplete() {
        return restorer.isComplete();
    }

    /** Returns the shard, whose next step follows the checkpoint's timestamp. */
    public Shard finish() {
        checkState(isComplete() && !isFinished, "parts are missing, or the shard was returned already");
        isFinished = true;
        PlanState planState = PlanState.decode(restorer.getSources().getFirst().metadata());
        Shard shard = new Shard(configuration, store, planState, restorer.isRescaled());
        checkStateNames(shard.listStateNames(!restorer.isRescaled() && !planState.isSeed()));
        return shard;
    }

    /** The store creates what it lacks, and a view over such empty state would be wrong without any error. */
    private void checkStateNames(List<String> expectedNames) {
        Set<String> missingNames = new TreeSet<>(expectedNames);
        for (CheckpointManifest manifest : restorer.getSources()) {
            manifest.tables().forEach(table -> missingNames.remove(table.name()));
            manifest.logs().forEach(log -> missingNames.remove(log.name()));
        }
        if (!missingNames.isEmpty()) {
            store.close();
            throw LockstepException.format(
                    ErrorCode.DATA_CORRUPTED, "the checkpoint lacks stateNames=%s", missingNames);
        }
    }

    /** Frees the memory, unless the shard has taken it over. */
    @Override
    public void close() {
        if (!isFinished) {
            store.close();
        }
    }
}
