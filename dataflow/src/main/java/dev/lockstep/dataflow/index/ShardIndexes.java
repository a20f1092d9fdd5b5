package dev.lockstep.dataflow.index;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.lockstep.dataflow.read.ShardReader;
import dev.lockstep.dataflow.read.ViewSource;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.table.BaseTables;
import dev.lockstep.dataflow.table.KeyedTable;
import dev.lockstep.dataflow.table.KeylessTable;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogIndex;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.state.RowIndex;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.chunk.ChunkIndex;
import dev.lockstep.state.memory.CorruptStateException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maintains the secondary indexes of one shard between its steps. An index only narrows scans, and one that is incomplete does so less, so
 * replicas build theirs at their own pace, and a relation whose indexes throw an exception is scanned until the next catalog.
 */
public final class ShardIndexes {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardIndexes.class);
    private static final int SLICE_ROW_COUNT = 2048;

    /** A step indexes its appended rows if they are at most this many, and otherwise leaves them to {@link #buildSlice}. */
    private static final int STEP_ROW_COUNT = 1 << 15;

    private final StateStore store;
    private final BaseTables tables;
    private final ShardReader reader;
    private final Map<Integer, RowIndexes> rowIndexesByRelation = new TreeMap<>();
    private final Map<Integer, KeylessTable> keylessTables = new TreeMap<>();
    private Map<Integer, List<CatalogIndex>> definitionsByRelation = Map.of();
    private final Set<Integer> failedRelationIds = new HashSet<>();
    private long catalogVersion = -1;

    /** Drops the indexes that an earlier owner has left in {@code store}. */
    public ShardIndexes(StateStore store, BaseTables tables, ShardReader reader) {
        this.store = store;
        this.tables = tables;
        this.reader = reader;
        store.listRowIndexes().forEach(store::dropRowIndex);
        reader.setIndexFinder(
                (relationId, source) -> hasSource(relationId, source) ? rowIndexesByRelation.get(relationId) : null);
    }

    /** Must follow each step, and a restore. The tables have the definitions of {@code latest}, and the views those of {@code active}. */
    public void finishStep(Catalog latest, Catalog active) {
        boolean isNewCatalog = latest.getVersion() != catalogVersion;
        if (isNewCatalog) {
            catalogVersion = latest.getVersion();
            failedRelationIds.clear();
            definitionsByRelation =
                    latest.getIndexes().stream().collect(Collectors.groupingBy(CatalogIndex::relationId));
            for (int relationId : List.copyOf(Sets.union(rowIndexesByRelation.keySet(), keylessTables.keySet()))) {
                if (!definitionsByRelation.containsKey(relationId)) {
                    dropIndexes(relationId);
                }
            }
        }
        definitionsByRelation.forEach((relationId, definitions) -> tryMaintainIndexes(relationId, () -> {
            switch (tables.findTable(relationId)) {
                case KeylessTable table -> updateChunkIndexes(table, definitions);
                case KeyedTable table ->
                    table.setIndexes(updateRowIndexes(
                            latest.getRelation(relationId), table.getSource(), definitions, isNewCatalog));
                case null -> updateViewIndexes(relationId, active, definitions, isNewCatalog);
            }
            return true;
        }));
    }

    public boolean isBuilding() {
        return !definitionsByRelation.isEmpty()
                && (streamRowIndexes().anyMatch(index -> !index.isComplete())
                        || streamChunkIndexes().anyMatch(ChunkIndex::isExtensible));
    }

    /** Does about a millisecond of work between steps. Returns false if none was left, or if it must wait for a read. */
    public boolean buildSlice() {
        return Stream.of(rowIndexesByRelation, keylessTables)
                .flatMap(relations -> List.copyOf(relations.keySet()).stream())
                .anyMatch(relationId -> tryMaintainIndexes(relationId, () -> buildSlice(relationId)));
    }

    private boolean buildSlice(int relationId) {
        RowIndexes indexes = rowIndexesByRelation.get(relationId);
        if (indexes == null) {
            return getChunkIndexes(requireNonNull(keylessTables.get(relationId))).values().stream()
                    .filter(ChunkIndex::isExtensible)
                    .anyMatch(index -> index.extendIndex(4 * SLICE_ROW_COUNT));
        }
        RowIndex incomplete = Iterables.find(indexes.getIndexes().values(), index -> !index.isComplete(), null);
        if (incomplete != null) {
            extendIndex(incomplete, SLICE_ROW_COUNT);
            store.getPool().sweep();
        }
        return incomplete != null;
    }

    /** Returns the result of {@code work}, or false if the relation's indexes have failed. Each replay would repeat an exception that escaped. */
    private boolean tryMaintainIndexes(int relationId, BooleanSupplier work) {
        try {
            return !failedRelationIds.contains(relationId) && work.getAsBoolean();
        } catch (RuntimeException | StackOverflowError cause) {
            Throwables.throwIfInstanceOf(cause, CorruptStateException.class);
            LOGGER.error("Discarding the indexes of relationId={}, whose maintenance has failed", relationId, cause);
            failedRelationIds.add(relationId);
            dropIndexes(relationId);
            return false;
        }
    }

    /** Returns the statistics by index id. A view's indexes have none outside its pool. */
    public Map<Integer, IndexStatistics> collectStatistics() {
        Map<Integer, IndexStatistics> statistics = new TreeMap<>();
        for (int relationId : failedRelationIds) {
            requireNonNull(definitionsByRelation.get(relationId))
                    .forEach(definition -> statistics.put(definition.id(), new IndexStatistics(0, false, false)));
        }
        for (RowIndexes indexes : rowIndexesByRelation.values()) {
            indexes.getIndexes()
                    .forEach((definition, index) -> statistics.put(
                            definition.id(),
                            new IndexStatistics(index.getSizeBytes(), !index.isComplete(), index.isComplete())));
        }
        for (KeylessTable table : keylessTables.values()) {
            for (CatalogIndex definition : table.getIndexes()) {
                ChunkIndex index = requireNonNull(
                        getChunkIndexes(table).get(definition.getColumns().getFirst()));
                statistics.put(
                        definition.id(),
                        new IndexStatistics(index.getSizeBytes(), index.isExtensible(), index.isComplete()));
            }
        }
        return statistics;
    }

    private void updateChunkIndexes(KeylessTable table, List<CatalogIndex> definitions) {
        keylessTables.put(table.getDefinition().id(), table);
        table.setIndexes(definitions);
        getChunkIndexes(table).values().forEach(index -> index.indexNewChunks(STEP_ROW_COUNT));
    }

    /** A suspended view's state is dropped before its source is replaced. */
    private void updateViewIndexes(int viewId, Catalog active, List<CatalogIndex> definitions, boolean isNewCatalog) {
        ViewSource source = reader.findViewSource(viewId);
        CatalogRelation view = active.findRelation(viewId);
        if (source == null || view == null || store.findTable(source.table().getName()) != source.table()) {
            dropIndexes(viewId);
        } else {
            updateRowIndexes(view, source, definitions, isNewCatalog);
        }
    }

    private RowIndexes updateRowIndexes(
            CatalogRelation relation, ViewSource source, List<CatalogIndex> definitions, boolean isNewCatalog) {
        boolean isNewSource = !hasSource(relation.id(), source);
        if (isNewSource) {
            dropIndexes(relation.id());
        }
        RowIndexes indexes = rowIndexesByRelation.computeIfAbsent(relation.id(), _ -> new RowIndexes(store, source));
        if (isNewSource || isNewCatalog) {
            indexes.setIndexes(
                    definitions.stream()
                            .filter(index -> Collections.max(index.getColumns())
                                    < relation.columns().size())
                            .toList(),
                    relation.getColumnTypes());
        }
        for (RowIndex index : indexes.getIndexes().values()) {
            index.applyChanges(Scratch.CHUNK_ROWS);
            if (index.getUnindexedRowCount() <= STEP_ROW_COUNT) {
                extendIndex(index, STEP_ROW_COUNT);
            }
        }
        return indexes;
    }

    private boolean hasSource(int relationId, ViewSource source) {
        RowIndexes indexes = rowIndexesByRelation.get(relationId);
        return indexes != null
                && (tables.findTable(relationId) != null || indexes.getSource().equals(source));
    }

    private void dropIndexes(int relationId) {
        Optional.ofNullable(rowIndexesByRelation.remove(relationId))
                .ifPresent(indexes -> indexes.setIndexes(List.of(), List.of()));
        Optional.ofNullable(keylessTables.remove(relationId)).ifPresent(table -> table.setIndexes(List.of()));
    }

    private static void extendIndex(RowIndex index, int rowCount) {
        for (int count = 0; count < rowCount && !index.isComplete(); count += Scratch.CHUNK_ROWS) {
            index.extendIndex(Scratch.CHUNK_ROWS);
        }
    }

    private Stream<RowIndex> streamRowIndexes() {
        return store.listRowIndexes().stream();
    }

    private Stream<ChunkIndex> streamChunkIndexes() {
        return keylessTables.values().stream().flatMap(table -> getChunkIndexes(table).values().stream());
    }

    private static Map<Integer, ChunkIndex> getChunkIndexes(KeylessTable table) {
        return table.getLog().getIndexes().getIndexesByColumn();
    }
}
