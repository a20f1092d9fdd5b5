package dev.lockstep.dataflow;

import static java.util.Objects.requireNonNull;

import dev.lockstep.change.StatementHeader;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.graph.PlanState;
import dev.lockstep.dataflow.read.ReadPage;
import dev.lockstep.dataflow.read.ReadRequest;
import dev.lockstep.dataflow.read.ShardReader;
import dev.lockstep.dataflow.table.BaseTable;
import dev.lockstep.dataflow.table.BaseTables;
import dev.lockstep.dataflow.table.OverflowSums;
import dev.lockstep.dataflow.table.RoutedChanges;
import dev.lockstep.dataflow.write.WriteOutcome;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogCodec;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.checkpoint.CheckpointRestorer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds one shard's share of one table at past timestamps, from a checkpoint and the input since. Changes are
 * row-local, so this needs no exchange: every shard decodes all input and keeps its own rows. The rows of a keyless table
 * are not on the same shards as in the live dataflow, so a scan must read all shards from replays of one checkpoint.
 *
 * <p>One thread passes the bytes of {@link #getParts} to {@link #acceptPart}, calls {@link #finishRestore}, and then
 * calls {@link #beginTimestamp}, {@link #addSegments} and {@link #finishTimestamp} for each timestamp. It may {@link #read} finished
 * timestamps between any two of these calls.
 */
public final class TableReplay implements AutoCloseable {
    private final ShardConfiguration configuration;
    private final int tableId;
    private final StateStore store;
    private Catalog latestCatalog;

    private @Nullable CheckpointRestorer restorer;
    private @Nullable BaseTables tables;
    private @Nullable ShardReader reader;

    /** @param manifests those of the checkpoint that overlap the shard; none for the empty state */
    public TableReplay(ShardConfiguration configuration, int tableId, List<CheckpointManifest> manifests) {
        this.configuration = configuration;
        this.tableId = tableId;
        this.store = configuration.createStore();
        PlanState planState = manifests.isEmpty()
                ? PlanState.EMPTY
                : PlanState.decode(manifests.getFirst().metadata());
        this.latestCatalog = planState.getLatestCatalog();
        if (!manifests.isEmpty()) {
            restorer = new CheckpointRestorer(
                    store,
                    configuration.getRange(),
                    manifests.stream()
                            .map(manifest -> manifest.selectState(
                                    Set.of(BaseTable.getStateName(tableId), OverflowSums.getStateName(tableId))))
                            .toList());
        }
    }

    public List<CheckpointManifest.Part> getParts() {
        return restorer == null ? List.of() : restorer.getParts();
    }

    public void acceptPart(byte[] bytes) {
        requireNonNull(restorer).acceptPart(bytes);
    }

    public void finishRestore() {
        tables = new BaseTables(store, configuration.shardIndex(), configuration.shardCount());
        reader = new ShardReader(store, tables);
        applyCatalog(latestCatalog);
    }

    /** Starts the next timestamp, at which the encoded {@code catalogDifference} applies unless it is null. */
    public void beginTimestamp(long timestamp, byte @Nullable [] catalogDifference) {
        store.beginStep(timestamp);
        if (catalogDifference != null) {
            Catalog catalog = CatalogCodec.applyDifference(latestCatalog, catalogDifference);
            applyCatalog(catalog);
            getTables().beginCreatedTables(latestCatalog, catalog);
            addSegments(
                    UnavailableTables.addNewMirrors(new StepInput(timestamp, List.of(), catalog), latestCatalog),
                    Map.of());
            latestCatalog = catalog;
        }
    }

    /**
     * Adds some of the timestamp's segments, from those of all shards. The table's changes wait outside the heap.
     *
     * @param outcomes those of the timestamp's conditional transactions
     */
    public void addSegments(List<InputSegment> segments, Map<Long, WriteOutcome> outcomes) {
        for (InputSegment segment : segments) {
            StatementHeader header = segment.segment().findHeader();
            if (header != null
                    && requireNonNull(outcomes.get(header.transactionId())).failure() != null) {
                continue;
            }
            long hash = Hashing.combine(Hashing.combine(Hashing.SEED, store.getTimestamp()), segment.order());
            getTables()
                    .keepOwnChanges(
                            header == null ? segment.order() : RoutedChanges.CONDITIONAL_ORDER,
                            segment.segment(),
                            segment.skipCount(),
                            Hashing.getRangeIndex(hash, configuration.shardCount()));
        }
    }

    public void finishTimestamp() {
        getTables().apply(_ -> {});
        requireNonNull(reader).recordErrors(List.of());
        store.getPool().sweep();
    }

    /** See {@link ShardReader#read}. */
    public ReadPage read(ReadRequest request) {
        if (getTables().findTable(tableId) == null) {
            throw LockstepException.format(
                    ErrorCode.UNDEFINED_TABLE,
                    "the table with id=%d was created after timestamp=%d",
                    tableId,
                    request.timestamp());
        }
        return requireNonNull(reader).read(request);
    }

    @Override
    public void close() {
        store.close();
    }

    private void applyCatalog(Catalog catalog) {
        CatalogRelation table = catalog.findRelation(tableId);
        if (table != null) {
            getTables()
                    .setCatalogs(List.of(
                            Catalog.EMPTY.buildNextVersion().putRelation(table).build()));
        }
    }

    private BaseTables getTables() {
        return requireNonNull(tables, "the restore has not finished");
    }
}
