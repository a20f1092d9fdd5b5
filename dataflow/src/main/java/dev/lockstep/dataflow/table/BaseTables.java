package dev.lockstep.dataflow.table;

import dev.lockstep.change.ChangeKind;
import dev.lockstep.change.ChangeList;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.StatementChanges;
import dev.lockstep.change.StatementHeader;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.Column;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.Expression;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.PreparedPlan;
import dev.lockstep.state.BlockCodec;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.memory.MemoryBudget;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One shard's base tables. In each step, stage 0 calls {@link #route} for the shard's segments, and stage 1 calls {@link
 * #receive} for what the other shards routed here and then {@link #apply}. What is routed is a sequence of
 * {@link RoutedChanges}.
 */
public final class BaseTables {
    /** Small shares are merged up to this many changes, so that probes and chunks are batched at any shard count. */
    private static final int TARGET_PENDING_COUNT = 4096;

    private static final int MAX_RETAINED_BYTES = 1 << 20;

    private static final long MAX_RETAINED_PENDING_BYTES = 8 << 20;

    private final StateStore store;
    private final Set<BaseTable> prescannedTables = new LinkedHashSet<>();
    private final ValuePool pool;
    private final int shardIndex;
    private final int shardCount;
    private final NavigableMap<Integer, BaseTable> tables = new TreeMap<>();

    private final NavigableMap<Integer, BaseTable> expiringTables = new TreeMap<>();

    /** The tables whose definition has changed at the current timestamp. */
    private final Map<Integer, CatalogTable> alteredTables = new TreeMap<>();

    private final TableBuffers tableBuffers = new TableBuffers();
    private final StepBuffers buffers;
    private final Map<Integer, Long> creationTimestamps = new HashMap<>();
    private final SequencedMap<Integer, DroppedTable> droppedTables = new LinkedHashMap<>();
    private final MissedUpdates missedUpdates;
    private final ChangeRouter router;
    private final BlockCodec chunkCodec = new BlockCodec();
    private final ColumnCodec codec = chunkCodec.getFastCodec();

    private ChangeList pending = new ChangeList();
    private final List<Share> shares = new ArrayList<>();
    private ByteWriter ownShares = new ByteWriter();
    private boolean hasAddedColumns;
    private List<Catalog> lastCatalogs = List.of(Catalog.EMPTY);

    /** This shard's changes of one segment, which {@code loader} appends to {@link #pending}. */
    private record Share(long order, boolean hasPermanentOverflows, Runnable loader) {}

    /** A table that stays readable at the timestamps before {@code timestamp}. */
    private record DroppedTable(BaseTable table, long timestamp) {}

    public BaseTables(StateStore store, int shardIndex, int shardCount) {
        this.store = store;
        this.pool = store.getPool();
        this.shardIndex = shardIndex;
        this.shardCount = shardCount;
        buffers = new StepBuffers(store);
        missedUpdates = new MissedUpdates(store);
        router = new ChangeRouter(shardCount, tables::get, store::getTimestamp);
        tables.put(TableDefinition.MISSED_UPDATES.id(), missedUpdates.getTable());
    }

    /** Sets whether NOT NULL applies to the defaults of the added columns that an insert lacks. It does not in a log that precedes revision 5. */
    public void setChecksDefaults(boolean checksDefaults) {
        router.setChecksDefaults(checksDefaults);
    }

    /** Opens the tables of one or two catalogs and drops all others. The last catalog with a table sets its retention. */
    public void setCatalogs(List<Catalog> catalogs) {
        Set<Integer> changedIds = new TreeSet<>(catalogs.getFirst().listChangedTableIds(lastCatalogs.getFirst()));
        changedIds.addAll(catalogs.getLast().listChangedTableIds(lastCatalogs.getLast()));
        closeRedefinedTables(lastCatalogs.getLast().findPreparedPlan(), catalogs.getLast());
        lastCatalogs = catalogs;
        for (int tableId : changedIds) {
            expiringTables.remove(tableId);
            Catalog catalog =
                    catalogs.getLast().findRelation(tableId) == null ? catalogs.getFirst() : catalogs.getLast();
            if (catalog.findRelation(tableId) instanceof CatalogTable stored) {
                adaptEmptyRows(stored.definition());
                BaseTable opened = openTable(extendToStoredColumns(stored));
                if (stored.retention() != null) {
                    expiringTables.put(tableId, opened);
                }
                continue;
            }
            BaseTable table = Objects.requireNonNull(tables.remove(tableId));
            alteredTables.remove(tableId);
            table.discardExpiryQueue();
            tableBuffers.releaseBuffers(table);
            table.drop();
            droppedTables.put(tableId, new DroppedTable(table, store.getTimestamp()));
        }
    }

    /** Must follow {@link #setCatalogs} at the timestamp at which {@code next} replaces {@code previous}. */
    public void beginCreatedTables(Catalog previous, Catalog next) {
        for (int tableId : next.listChangedTableIds(previous)) {
            if (previous.findRelation(tableId) == null && tables.containsKey(tableId)) {
                getTable(tableId).useInitialValues(next.getTable(tableId));
                alteredTables.put(tableId, next.getTable(tableId));
            }
        }
    }

    public MissedUpdates getMissedUpdates() {
        return missedUpdates;
    }

    public ValuePool getPool() {
        return pool;
    }

    public MemoryBudget getMemoryBudget() {
        return store.getAllocator().getBudget();
    }

    public @Nullable BaseTable findTable(int tableId) {
        return tables.get(tableId);
    }

    /** Returns a current or recently dropped table, or throws UNDEFINED_TABLE if it was created after {@code timestamp}. */
    public @Nullable BaseTable findTableAt(int tableId, long timestamp) {
        DroppedTable dropped = droppedTables.get(tableId);
        BaseTable table = dropped != null && timestamp < dropped.timestamp() ? dropped.table() : tables.get(tableId);
        if (table != null && timestamp < creationTimestamps.getOrDefault(tableId, 0L)) {
            throw LockstepException.format(
                    ErrorCode.UNDEFINED_TABLE,
                    "table \"%s\" was created after timestamp=%d",
                    table.getDefinition().name(),
                    timestamp);
        }
        return table;
    }

    public BaseTable getTable(int tableId) {
        return Objects.requireNonNull(tables.get(tableId), () -> "no table has tableId=" + tableId);
    }

    public Collection<BaseTable> getTables() {
        return Collections.unmodifiableCollection(tables.values());
    }

    /**
     * Routes a valid segment, less its first {@code skipCount} transactions.
     *
     * @param order the segment's rank among all segments of the timestamp
     * @param writerByShard is asked only for other shards that get any changes
     */
    public void route(long order, ChangeSegment segment, int skipCount, IntFunction<ByteWriter> writerByShard) {
        if (shardCount == 1 && skipCount == 0 && !hasAddedColumns && buffers.tryRetainOnHeap(segment.getSizeBytes())) {
            shares.add(new Share(order, segment.hasPermanentOverflows(), () -> segment.appendTo(pending, codec, pool)));
            return;
        }
        router.split(
                order,
                segment,
                skipCount,
                shardIndex,
                shard -> shard == shardIndex ? ownShares : writerByShard.apply(shard));
        receiveLargeOwnShares();
    }

    /** Keeps this shard's changes of a segment that all shards decode; its keyless inserts belong to {@code homeShard}. */
    public void keepOwnChanges(long order, ChangeSegment segment, int skipCount, int homeShard) {
        router.split(order, segment, skipCount, homeShard, shard -> shard == shardIndex ? ownShares : null);
        receiveLargeOwnShares();
    }

    /** See {@link ChangeRouter#splitStatements}. This shard's shares are written like the others, and not kept. */
    public void routeStatements(
            ChangeSegment chunk,
            StatementHeader header,
            Function<StatementChanges, IntFunction<@Nullable ByteWriter>> writerFactory) {
        router.splitStatements(chunk, header, shardIndex, writerFactory);
    }

    /** Consumes the rest of {@code reader}, whose array must stay unchanged until {@link #apply} returns. */
    public void receive(ByteReader reader) {
        while (reader.hasRemaining()) {
            addChanges(retainChanges(RoutedChanges.readFrom(reader)));
        }
    }

    /** Returns the same changes in a form that takes bounded heap until the end of {@link #apply}. */
    public RoutedChanges retainChanges(RoutedChanges changes) {
        return changes.retainIn(buffers);
    }

    /** Adds changes to the step. Those of equal order apply in the order of these calls. */
    public void addChanges(RoutedChanges changes) {

        shares.add(new Share(
                changes.order(), changes.hasPermanentOverflows(), () -> changes.appendTo(pending, codec, pool)));
    }

    /** Applies the step's changes in order, deletes the rows that have expired, and passes on the deltas. */
    public void apply(Consumer<TableDelta> consumer) {
        ApplyContext context = new ApplyContext(store.getTimestamp(), consumer, missedUpdates, false);
        missedUpdates.deleteOldRows(context);
        prescannedTables.removeIf(table -> table.prescans.removeExpiredScans());
        forgetDroppedTables();
        for (int tableId : alteredTables.keySet()) {
            if (tables.get(tableId) instanceof KeyedTable table) {
                table.resolveOverflows(context);
                tableBuffers.recordWrite(table);
            }
        }
        receive(readOwnShares());
        shares.sort(Comparator.comparingLong(Share::order));
        for (Share share : shares) {
            if (share.hasPermanentOverflows() != context.hasPermanentOverflows()) {
                applyPending(context);
                context = new ApplyContext(context.timestamp(), consumer, missedUpdates, share.hasPermanentOverflows());
            }
            share.loader().run();
            if (pending.getChangeCount() >= TARGET_PENDING_COUNT || pending.hasLargeShape()) {
                applyPending(context);
            }
        }
        shares.clear();
        buffers.clear();

        ownShares = ownShares.getArray().length > MAX_RETAINED_BYTES ? new ByteWriter() : ownShares;
        ownShares.clear();
        if (pending.getChangeCount() > 0) {
            applyPending(context);
        }
        alteredTables.forEach((tableId, table) -> getTable(tableId).adoptDefaults(table));
        alteredTables.clear();
        for (BaseTable table : expiringTables.values()) {
            table.expireRows(context);
            tableBuffers.recordWrite(table);
        }
    }

    private void receiveLargeOwnShares() {
        if (ownShares.getSize() > MAX_RETAINED_BYTES) {
            receive(readOwnShares());
            ownShares = new ByteWriter();
        }
    }

    private ByteReader readOwnShares() {
        return new ByteReader(ownShares.getArray(), 0, ownShares.getSize());
    }

    private void forgetDroppedTables() {
        while (!droppedTables.isEmpty() && droppedTables.firstEntry().getValue().timestamp() < store.getDropHorizon()) {
            Map.Entry<Integer, DroppedTable> expired = droppedTables.pollFirstEntry();
            creationTimestamps.remove(expired.getKey());
            releaseTable(expired.getValue().table());
        }
    }

    private static void releaseTable(BaseTable closed) {
        switch (closed) {
            case KeyedTable table -> table.freePaddings();
            case KeylessTable table -> table.releaseInitialWords();
        }
    }

    /** The log of release 0.2.0 may give the id of a prepared table, which is still empty, to a table with another definition. */
    private void closeRedefinedTables(@Nullable PreparedPlan prepared, Catalog next) {
        for (CatalogTable earlier : prepared == null ? List.<CatalogTable>of() : prepared.newTables()) {
            if (next.findRelation(earlier.id()) instanceof CatalogTable table
                    && !table.definition().equals(earlier.definition())) {
                BaseTable closed = Objects.requireNonNull(tables.remove(table.id()));
                alteredTables.remove(table.id());
                closed.discardExpiryQueue();
                tableBuffers.releaseBuffers(closed);
                releaseTable(closed);
                if (closed instanceof KeylessTable && table.definition().hasPrimaryKey()) {
                    closed.drop();
                }
            }
        }
    }

    /** Gives the layout of {@code table} to the state that such a prepared table has left, also in a checkpoint. Operators may refer to it, so it is kept if possible. */
    private void adaptEmptyRows(TableDefinition table) {
        RowTable rows = store.findTable(BaseTable.getStateName(table.id()));
        if (tables.containsKey(table.id()) || rows == null || rows.getRowCount() > 0) {
            return;
        }
        int missingCount = table.columns().size() - rows.getLayout().getWidth();
        if (rows.getLayout().keyWidth() != table.primaryKey().size() || missingCount < 0) {
            store.dropTable(rows.getName());
        } else if (missingCount > 0) {
            rows.addColumns(new long[missingCount]);
        }
    }

    private BaseTable openTable(CatalogTable stored) {
        BaseTable table = tables.get(stored.id());
        if (table == null) {
            creationTimestamps.put(stored.id(), store.getTimestamp());
            table = stored.definition().hasPrimaryKey()
                    ? new KeyedTable(store, stored.definition())
                    : new KeylessTable(store, stored, chunkCodec);
            tables.put(stored.id(), table);
        } else {
            tableBuffers.releaseBuffers(table);
            alteredTables.put(stored.id(), stored);
        }
        table.setCatalogTable(stored);
        hasAddedColumns |= !stored.evolution().initialValues().isEmpty();
        return table;
    }

    /** A table that was altered and then dropped during a backfill has more columns than the active catalog knows. */
    private CatalogTable extendToStoredColumns(CatalogTable table) {
        BaseTable opened = tables.get(table.id());
        RowTable restored = store.findTable(BaseTable.getStateName(table.id()));
        int columnCount = Math.max(
                opened == null ? 0 : opened.getDefinition().columns().size(),
                restored == null ? 0 : restored.getLayout().getWidth());
        Expression value = new Expression.Literal(null, DataType.TEXT);
        CatalogTable extended = table;
        while (extended.columns().size() < columnCount) {
            extended = extended.withAddedColumn(new Column("", DataType.TEXT, true), value, value);
        }
        return extended;
    }

    /** Scans one slice for a write that is about to commit. The slice ends early once {@code hasTime} is false. */
    public PrescanRequest.Status advancePrescan(PrescanRequest request, BooleanSupplier hasTime) {
        BaseTable table = tables.get(request.tableId());
        if (table == null) {
            return PrescanRequest.Status.UNNECESSARY;
        }
        prescannedTables.add(table);
        return table.prescans.advanceScan(request, hasTime);
    }

    /**
     * Tables do not depend on each other, so they take turns, each with up to a chunk of its changes. The changes of one
     * transaction often lead to the same rows of a join, which are then still cached.
     */
    private void applyPending(ApplyContext context) {
        for (ChangeList.Group group : pending.getGroups()) {
            BaseTable table = tables.get(group.shape().getTableId());
            if (table != null && group.shape().getKind() == ChangeKind.INSERT) {
                table.fillDefaults(group, context.timestamp(), pool);
            }
        }
        Map<Integer, TableChanges> changesByTable = new TreeMap<>();
        TableChanges[] changesByGroup = pending.getGroups().stream()
                .map(group ->
                        changesByTable.computeIfAbsent(group.shape().getTableId(), _ -> new TableChanges(pending)))
                .toArray(TableChanges[]::new);
        int[] nextRows = new int[changesByGroup.length];
        for (int index = 0; index < pending.getChangeCount(); index++) {
            int groupIndex = pending.getGroupIndex(index);
            changesByGroup[groupIndex].add(groupIndex, nextRows[groupIndex]++);
            if (changesByGroup[groupIndex].getCount() == TableDelta.MAX_ROW_COUNT) {
                applyTableChanges(changesByTable, context);
            }
        }
        applyTableChanges(changesByTable, context);
        changesByTable.keySet().stream()
                .map(tables::get)
                .filter(Objects::nonNull)
                .forEach(BaseTable::forgetChanges);
        pending.clear();
        if (pending.getGroups().stream()
                        .mapToLong(group -> group.words().getCapacityBytes())
                        .sum()
                > MAX_RETAINED_PENDING_BYTES) {
            pending = new ChangeList();
        }

        missedUpdates.flushRows(context);
    }

    private void applyTableChanges(Map<Integer, TableChanges> changesByTable, ApplyContext context) {
        changesByTable.forEach((tableId, changes) -> {
            BaseTable table = tables.get(tableId);
            if (table != null && changes.getCount() > 0) {
                table.applyChanges(changes, context);
                tableBuffers.recordWrite(table);
            }
            changes.clear();
        });
    }
}
