package dev.lockstep.dataflow.read;

import dev.lockstep.core.Batch;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.index.RowIndexes;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.dataflow.table.BaseTable;
import dev.lockstep.dataflow.table.BaseTables;
import dev.lockstep.dataflow.table.DeletedMissedUpdates;
import dev.lockstep.dataflow.table.KeyedTable;
import dev.lockstep.dataflow.table.KeylessTable;
import dev.lockstep.dataflow.table.Prescan;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.state.ChangedKeys;
import dev.lockstep.state.RowSnapshot;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.TableLayout;
import dev.lockstep.state.checkpoint.CheckpointManifest;
import dev.lockstep.state.chunk.ChunkLog;
import dev.lockstep.state.chunk.ChunkScan;
import dev.lockstep.state.chunk.ColumnBounds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Serves one shard's tables and views as of any timestamp within the store's history, one bounded page at a time, between
 * steps. A view's source and errors are themselves kept by timestamp, because a new plan may move a view to other state.
 */
public final class ShardReader {
    private static final int RANGE_ROW_COUNT = 512;

    /** A range whose rows are too large or too expensive for a page is read again, smaller by this factor. */
    private static final int RANGE_DIVISOR = 8;

    private static final int MAX_LOOKUP_BYTES = 8 << 20;
    private static final int MAX_GARBAGE_BYTES = 1 << 20;

    private static final int MAX_LOOKUP_ROW_COUNT = 8192;
    private static final int CHUNK_COST_IN_ROWS = 8;

    /** The layout of a position in {@link #readEarlierMissedUpdates}. Chunks are numbered below the offset. */
    private static final int HORIZON_SHIFT = 44;

    private static final long DELETED_ROWS_OFFSET = 1L << (HORIZON_SHIFT - 1);

    private final StateStore store;
    private final BaseTables tables;
    private final SnapshotCache snapshots;
    private final ViewSources sources;
    private final NavigableMap<Long, List<ViewError>> errorsByTimestamp = new TreeMap<>(Map.of(0L, List.of()));

    private final SearchCache<ChunkSearch> chunkSearches;
    private final SearchCache<ExtremeRowScan> extremeScans;
    private BiFunction<Integer, ViewSource, @Nullable RowIndexes> indexFinder = (_, _) -> null;
    private long lastStepTimestamp;
    private long garbageBytes;

    public ShardReader(StateStore store, BaseTables tables) {
        this.store = store;
        this.tables = tables;
        this.sources = new ViewSources(store);
        this.snapshots = new SnapshotCache(store);
        this.chunkSearches = new SearchCache<>(store);
        this.extremeScans = new SearchCache<>(store);
    }

    /** {@code finder} returns the indexes of a relation if they are those of the given source. */
    public void setIndexFinder(BiFunction<Integer, ViewSource, @Nullable RowIndexes> finder) {
        indexFinder = finder;
    }

    /** Returns the current source of a view, if this shard serves it. */
    public @Nullable ViewSource findViewSource(int viewId) {
        return sources.findNewestSource(viewId);
    }

    /** Serves a view from {@code source} for the current and later timestamps. */
    public void setView(int viewId, ViewSource source) {
        sources.setSource(viewId, source);
    }

    /** Makes a view unreadable at the current and later timestamps. */
    public void removeView(int viewId) {
        sources.setSource(viewId, null);
    }

    /** Forgets the sources that were replaced before the store's drop horizon. It must follow each step. */
    public void releaseReplacedSources() {
        sources.releaseReplacedSources();
    }

    /** Records this shard's errors at the current timestamp. It must be called at the end of every step. */
    public void recordErrors(List<ViewError> errors) {
        if (!errors.equals(errorsByTimestamp.lastEntry().getValue())) {
            errorsByTimestamp.put(store.getTimestamp(), List.copyOf(errors));
            discardHistory(errorsByTimestamp);
        }
        snapshots.expireLeases();
        // A search outlasts one step of any length.
        chunkSearches.expireSearches(lastStepTimestamp);
        extremeScans.expireSearches(lastStepTimestamp);
        lastStepTimestamp = store.getTimestamp();
    }

    /**
     * Returns a page.
     *
     * @throws LockstepException UNAVAILABLE before the shard reaches the timestamp, TIMESTAMP_COMPACTED once it is too
     *     old, UNDEFINED_TABLE if the relation does not exist at it, or the error of a row for which the filter fails
     */
    public ReadPage read(ReadRequest request) {
        if (isReadableAtHorizon(request)) {
            return readEarlierMissedUpdates(request);
        }
        checkTimestamp(request.timestamp());
        if (request.position() == ReadRequest.RENEWAL) {
            snapshots.renewLease(request.timestamp(), Map.of());
            return ReadPage.of(new Batch(0), store.getPool(), ReadPage.END, List.of());
        }
        if (request.relationId() == TableDefinition.MISSED_UPDATES.id()) {
            checkPosition(request, 0);
        }
        return switch (tables.findTableAt(request.relationId(), request.timestamp())) {
            case KeylessTable table when request.sharedTimestamp() != 0 -> readSharingRuns(table, request);
            case KeylessTable table
            when request.changedAfter() != 0 -> buildPage(request, 0, page -> readChangedChunks(table, request, page));
            case BaseTable _
            when request.filter().equals(Expressions.FALSE) && request.changedAfter() == 0 ->
                buildPage(request, 0, _ -> ReadPage.END);
            case KeylessTable table ->
                buildPage(request, table.getRowCount(), page -> readChunks(table, request, page));
            case KeyedTable table
            when request.changedAfter() != 0 -> buildPage(request, 0, page -> readChangedRows(table, request, page));
            case KeyedTable table
            when request.keys() != null -> buildPage(request, 0, page -> readKeys(table, request, page));
            case KeyedTable table -> {
                Prescan.SortedRows candidates = findPrescannedRows(table, request);
                yield candidates == null
                        ? readSource(table.getSource(), table, request)
                        : buildPage(
                                request,
                                candidates.getCount(),
                                page -> readCandidates(table, candidates, request, page));
            }
            case null -> readSource(sources.getSource(request.relationId(), request.timestamp()), null, request);
        };
    }

    static List<Expression> listKeyColumns(TableDefinition table) {
        return table.primaryKey().stream()
                .<Expression>map(column -> new Expression.ColumnReference(
                        column, table.columns().get(column).type()))
                .toList();
    }

    /** Returns whether a request is for missed updates from before a restore. */
    private boolean isReadableAtHorizon(ReadRequest request) {
        return request.relationId() == TableDefinition.MISSED_UPDATES.id()
                && request.timestamp() < store.getHorizon()
                && request.timestamp() >= store.getTimestamp() - StateStore.HISTORY_MILLIS
                && tables.getMissedUpdates().getDeletedRows().isCompleteAfter(request.timestamp());
    }

    /**
     * Reads the earlier rows of the horizon, and then those that were deleted in between. Their positions depend on the horizon, so
     * its distance from the timestamp is part of each, and only a replica with the same horizon can continue the scan.
     */
    private ReadPage readEarlierMissedUpdates(ReadRequest request) {
        ReadRequest later = selectEarlierMissedUpdates(request);
        DeletedMissedUpdates deleted = tables.getMissedUpdates().getDeletedRows();
        if (request.position() == ReadRequest.RENEWAL || deleted.isEmptyAt(later.timestamp())) {
            return read(later);
        }
        long origin = (later.timestamp() - request.timestamp()) << HORIZON_SHIFT;
        checkPosition(request, origin);
        long offset = request.position() == ReadRequest.START ? 0 : request.position() - origin;
        KeylessTable stored = tables.getMissedUpdates().getTable();
        return buildPage(later, stored.getRowCount(), page -> {
            if (offset < DELETED_ROWS_OFFSET) {
                long position = readChunks(stored, later.withPosition(offset), page);
                return origin + (position == ReadPage.END ? DELETED_ROWS_OFFSET : position);
            }
            long position = readChunks(
                    deleted.getTable(),
                    deleted.getTable().getLog(),
                    later.withPosition(offset - DELETED_ROWS_OFFSET),
                    page,
                    _ -> true,
                    _ -> true,
                    rows -> DeletedMissedUpdates.selectDeletedAfter(rows, request.timestamp()));
            return position == ReadPage.END ? position : origin + DELETED_ROWS_OFFSET + position;
        });
    }

    /** Throws UNAVAILABLE unless the scan of {@code request} starts, or has been at positions from {@code origin} on. */
    private static void checkPosition(ReadRequest request, long origin) {
        if (request.position() != ReadRequest.START && request.position() >> HORIZON_SHIFT != origin >> HORIZON_SHIFT) {
            throw LockstepException.format(
                    ErrorCode.UNAVAILABLE,
                    "the scan as of timestamp=%d began on a replica that has restored another checkpoint; repeat the read",
                    request.timestamp());
        }
    }

    /** The table's first column is the timestamp at which the row was added. */
    private ReadRequest selectEarlierMissedUpdates(ReadRequest request) {
        Expression isEarlier = new Expression.Call(
                ScalarFunction.LESS_OR_EQUAL,
                List.of(
                        new Expression.ColumnReference(0, DataType.BIGINT),
                        new Expression.Literal(request.timestamp(), DataType.BIGINT)),
                DataType.BOOLEAN);
        Expression filter = Expressions.and(isEarlier, Expressions.bindNow(request.filter(), request.timestamp()));
        return new ReadRequest(
                request.relationId(),
                store.getHorizon(),
                filter,
                request.columns(),
                request.position(),
                request.keys(),
                request.keepsFailingRows());
    }

    private void checkTimestamp(long timestamp) {
        if (timestamp > store.getTimestamp()) {
            throw LockstepException.format(
                    ErrorCode.UNAVAILABLE, "timestamp=%d is after the newest one, %d", timestamp, store.getTimestamp());
        }
        if (timestamp < store.getHorizon()) {
            throw LockstepException.format(
                    ErrorCode.TIMESTAMP_COMPACTED,
                    "timestamp=%d is older than the oldest readable timestamp, %d",
                    timestamp,
                    store.getHorizon());
        }
    }

    private List<ViewError> getErrors(ReadRequest request) {
        return errorsByTimestamp.floorEntry(request.timestamp()).getValue().stream()
                .filter(error -> error.viewId() == request.relationId())
                .toList();
    }

    private long readChunks(KeylessTable table, ReadRequest request, PageBuilder page) {
        ChunkSearch search = table.getIndexes().isEmpty() ? null : openSearch(table, request);
        ChunkScan scan = search == null ? table.getLog() : search.advanceSearch(page);
        long position = scan == null
                ? waitForIndex(table, request)
                : readChunks(
                        table,
                        scan,
                        request,
                        page,
                        page.createBoundsFilter(),
                        page.getNeededColumns()::get,
                        rows -> rows);
        if (search != null
                && position != ReadPage.END
                && !chunkSearches.tryKeepSearch(request, search)
                && position == request.position()
                && scan != table.getLog()) {
            throw LockstepException.format(
                    ErrorCode.OVERLOADED,
                    "too many index lookups of table \"%s\" are waiting for reads",
                    table.getDefinition().name());
        }
        return position;
    }

    private ChunkSearch openSearch(KeylessTable table, ReadRequest request) {
        ChunkSearch search = chunkSearches.takeSearch(request);
        return search == null || search.isOutdated() ? new ChunkSearch(table, request) : search;
    }

    private long waitForIndex(KeylessTable table, ReadRequest request) {
        checkPolledReads(table);
        snapshots.renewLease(request.timestamp(), Map.of());
        return request.position();
    }

    /** {@code filter} and {@code isColumnNeeded} refer to the stored columns, and the request to those that {@code selector} returns. */
    private long readChunks(
            KeylessTable table,
            ChunkScan scan,
            ReadRequest request,
            PageBuilder page,
            Predicate<ColumnBounds> filter,
            IntPredicate isColumnNeeded,
            UnaryOperator<Batch> selector) {

        Batch rows = new Batch(table.getDefinition().columns().size());

        long position = scan.seekChunk(Math.max(request.position(), table.getFirstPosition()), filter);
        for (long limit = table.getPositionLimitAt(request.timestamp());
                position < limit;
                position = scan.seekChunk(position + 1, filter)) {
            // A page ends early rather than keep the shard waiting for a stored part.
            if (page.isFull() || !prefetchChunk(table, scan, position, request.timestamp())) {
                snapshots.renewLease(request.timestamp(), Map.of());
                return position;
            }
            rows.clear();
            table.decodeChunk(scan.read(position, request.timestamp()), isColumnNeeded, rows, store.getPool());
            page.countExaminedRows(CHUNK_COST_IN_ROWS
                    + rows.getRowCount() / (scan == table.getLog() ? 1 : ChunkSearch.CHUNK_ROWS_PER_EXAMINED_ROW));
            page.tryAddRows(selector.apply(rows), Long.MAX_VALUE);
        }
        return ReadPage.END;
    }

    /** Does not seek, because that reads the following runs ahead. */
    private ReadPage readSharingRuns(KeylessTable table, ReadRequest request) {
        List<SharedRun> runs = new ArrayList<>();
        long limit = table.getPositionLimitAt(request.timestamp());
        ReadPage rowPage = buildPage(request, 0, page -> {
            long position = Math.max(request.position(), table.getFirstPosition());
            while (position < limit && !page.isFull()) {
                CheckpointManifest.ChunkRun run = table.getLog().findUnchangedRun(position, request.timestamp());
                Batch rows = new Batch(table.getDefinition().columns().size(), 0);
                if (run != null && run.part().timestamp() <= request.sharedTimestamp()) {
                    runs.add(new SharedRun(run.part().locator(), run.indexOffset(), run.bounds()));
                    position = run.toSequence();
                } else if (prefetchChunk(table, table.getLog(), position, request.timestamp())) {
                    table.readChunk(position++, request.timestamp(), _ -> true, rows);
                    page.tryAddRows(rows, Long.MAX_VALUE);
                } else {
                    break;
                }
                page.countExaminedRows(CHUNK_COST_IN_ROWS + rows.getRowCount());
            }
            return position < limit ? position : ReadPage.END;
        });
        return rowPage.withSharedRuns(runs);
    }

    private boolean prefetchChunk(KeylessTable table, ChunkScan scan, long position, long timestamp) {
        boolean isReadable = scan.prefetchChunk(position, timestamp);
        if (!isReadable) {
            checkPolledReads(table);
        }
        return isReadable;
    }

    private void checkPolledReads(KeylessTable table) {
        if (store.getPartSource().hasFailingPoll()) {
            throw LockstepException.format(
                    ErrorCode.UNAVAILABLE,
                    "the older rows of table \"%s\" cannot be read from the log nodes",
                    table.getDefinition().name());
        }
    }

    /** A position is an index into the request's keys. */
    private long readKeys(KeyedTable table, ReadRequest request, PageBuilder page) {
        List<long[]> keys = request.decodeKeys(store.getPool());
        int position = (int) request.position();
        for (int keyCount = RANGE_ROW_COUNT; position < keys.size() && !page.isFull(); ) {
            int end = Math.min(keys.size(), position + keyCount);
            Batch rows = new Batch(table.getDefinition().columns().size());
            List<long[]> range = keys.subList(position, end);
            if (request.hasTrimmedKeys()) {
                range = range.stream()
                        .flatMap(key -> table.listPaddedKeys(key).stream())
                        .toList();
            }
            RowSnapshot.lookUp(store, table.getRows(), request.timestamp(), range, rows);
            table.restoreExactSums(rows);
            if (page.tryAddRows(
                    table.toTableOrder(rows), keyCount == 1 ? Long.MAX_VALUE : 2 * page.getMaxSizeBytes())) {
                position = end;
            } else {
                keyCount /= RANGE_DIVISOR;
            }
        }
        return position == keys.size() ? ReadPage.END : position;
    }

    private Prescan.@Nullable SortedRows findPrescannedRows(KeyedTable table, ReadRequest request) {
        Prescan scan = request.keepsFailingRows() ? table.getPrescans().findScan(request.filter()) : null;
        return scan == null ? null : scan.sortRows(table.getRows(), request.timestamp(), store.getTimestamp());
    }

    /** The positions are those of a whole scan, which another replica may continue. */
    private long readCandidates(
            KeyedTable table, Prescan.SortedRows candidates, ReadRequest request, PageBuilder page) {
        RowTable stored = table.getRows();
        int index = candidates.findIndex(request.position());
        for (int keyCount = RANGE_ROW_COUNT; index < candidates.getCount() && !page.isFull(); ) {
            List<long[]> keys = new ArrayList<>();
            int end = index;
            while (end < candidates.getCount()
                    && (keys.size() < keyCount || candidates.getPosition(end) == candidates.getPosition(end - 1))) {
                int row = candidates.getRow(end++);
                keys.add(new long[stored.getLayout().keyWidth()]);
                Arrays.setAll(keys.getLast(), column -> stored.get(row, column));
            }
            Batch rows = new Batch(stored.getLayout().getWidth());
            RowSnapshot.lookUp(store, stored, request.timestamp(), keys, rows);
            if (page.tryAddRows(
                    table.toTableOrder(rows), keyCount == 1 ? Long.MAX_VALUE : 2 * page.getMaxSizeBytes())) {
                page.countExaminedRows(CHUNK_COST_IN_ROWS * keys.size());
                index = end;
            } else {
                keyCount /= RANGE_DIVISOR;
            }
        }
        return index == candidates.getCount() ? ReadPage.END : candidates.getPosition(index);
    }

    private long readChangedRows(KeyedTable table, ReadRequest request, PageBuilder page) {
        List<long[]> keys = request.changedAfter() < store.getHorizon()
                ? null
                : ChangedKeys.findKeys(table.getRows(), request.changedAfter());
        Batch rows = new Batch(table.getDefinition().columns().size());
        if (keys != null && !keys.isEmpty()) {
            RowSnapshot.lookUp(store, table.getRows(), request.changedAfter(), keys, rows);
            RowSnapshot.lookUp(store, table.getRows(), request.timestamp(), keys, rows);
        }
        if (keys == null || !page.tryAddRows(table.toTableOrder(rows), MAX_LOOKUP_BYTES)) {
            throw createUnlistedChangesError(table, request);
        }
        return ReadPage.END;
    }

    private long readChangedChunks(KeylessTable table, ReadRequest request, PageBuilder page) {
        if (request.changedAfter() < store.getHorizon()) {
            throw createUnlistedChangesError(table, request);
        }
        ChunkLog log = table.getLog();
        long earlier = request.changedAfter();
        Batch rows = new Batch(table.getDefinition().columns().size());
        for (long position = log.seekChangedChunk(request.position(), earlier);
                position < table.getPositionLimitAt(request.timestamp());
                position = log.seekChangedChunk(position + 1, earlier)) {
            boolean isChanged = log.hasChangedAfter(position, earlier);
            boolean isReplaced = isChanged && position < table.getPositionLimitAt(earlier);
            if (page.isFull()
                    || (isReplaced && !prefetchChunk(table, log, position, earlier))
                    || (isChanged && !prefetchChunk(table, log, position, request.timestamp()))) {
                return position;
            }
            rows.clear();
            if (isReplaced) {
                table.readChunk(position, earlier, page.getNeededColumns()::get, rows);
            }
            if (isChanged) {
                table.readChunk(position, request.timestamp(), page.getNeededColumns()::get, rows);
            }
            page.countExaminedRows(CHUNK_COST_IN_ROWS + rows.getRowCount());
            page.tryAddRows(rows, Long.MAX_VALUE);
        }
        return ReadPage.END;
    }

    private static LockstepException createUnlistedChangesError(BaseTable table, ReadRequest request) {
        return LockstepException.format(
                ErrorCode.LIMIT_EXCEEDED,
                "the changes of table \"%s\" after timestamp=%d are too many or too old to list",
                table.getDefinition().name(),
                request.changedAfter());
    }

    /** {@code filler} adds rows to the page and returns the next position. */
    private ReadPage buildPage(ReadRequest request, long scanRowCount, ToLongFunction<PageBuilder> filler) {
        ValuePool pool = store.getPool();
        long oldPoolBytes = pool.getSizeBytes();
        BaseTable table = tables.findTableAt(request.relationId(), request.timestamp());
        try (PageBuilder page =
                new PageBuilder(request, table == null ? null : table.getDefinition(), scanRowCount, pool)) {
            long nextPosition = filler.applyAsLong(page);
            return page.build(nextPosition, nextPosition == ReadPage.END ? getErrors(request) : List.of());
        } finally {
            garbageBytes += pool.getSizeBytes() - oldPoolBytes;
            if (garbageBytes > MAX_GARBAGE_BYTES) {
                garbageBytes = 0;
                pool.sweep();
            }
        }
    }

    private ReadPage readSource(ViewSource source, @Nullable KeyedTable table, ReadRequest request) {
        Batch rows = new Batch(source.table().getLayout().getWidth());
        RowSearch search = new RowSearch(store, source, table, request);
        Batch found = request.position() != ReadRequest.START ? null : findRows(source, request, search, rows);
        if (search.isPending()) {
            snapshots.renewLease(request.timestamp(), Map.of());
            return buildPage(request, 0, _ -> ReadRequest.START);
        }
        if (found != null) {
            return buildPage(
                    request,
                    found.getRowCount(),
                    page -> tryAddStoredRows(source, found, MAX_LOOKUP_BYTES, page)
                            ? ReadPage.END
                            : scanRows(source, request, rows, page));
        }
        return buildPage(request, source.table().getRowCount(), page -> scanRows(source, request, rows, page));
    }

    private @Nullable Batch findRows(ViewSource source, ReadRequest request, RowSearch search, Batch rows) {
        return request.filter().equals(Expressions.FALSE) || tryLookUp(source, request, rows)
                ? rows
                : search.findRows(indexFinder.apply(request.relationId(), source), extremeScans);
    }

    private long scanRows(ViewSource source, ReadRequest request, Batch rows, PageBuilder page) {
        RowTable table = source.table();
        RowSnapshot snapshot = snapshots.openSnapshot(table, request.timestamp());
        try {
            long position = scanSnapshot(source, snapshot, request, rows, page);
            if (position == RowTable.POSITION_LIMIT) {
                return ReadPage.END;
            }
            snapshots.renewLease(request.timestamp(), Map.of(table, snapshot));
            return position;
        } finally {
            snapshots.releaseSnapshot(table, request.timestamp(), snapshot);
        }
    }

    private static long scanSnapshot(
            ViewSource source, RowSnapshot snapshot, ReadRequest request, Batch rows, PageBuilder page) {
        long position = request.position();
        boolean isCaughtUp = snapshot.catchUp();
        int rangeRowCount = RANGE_ROW_COUNT;
        while (isCaughtUp && position < RowTable.POSITION_LIMIT && (position == request.position() || !page.isFull())) {
            rows.clear();
            long nextPosition = snapshot.readRange(position, rangeRowCount, rows);
            page.countExaminedRows(Math.max(CHUNK_COST_IN_ROWS, rangeRowCount));
            if (tryAddStoredRows(
                    source, rows, rangeRowCount == 1 ? Long.MAX_VALUE : 2 * page.getMaxSizeBytes(), page)) {
                position = nextPosition;
            } else {
                rangeRowCount /= RANGE_DIVISOR;
            }
        }
        return position;
    }

    /** Reads the rows through an index if the filter fixes the keys, or the prefixes of small groups. */
    private boolean tryLookUp(ViewSource source, ReadRequest request, Batch rows) {
        RowTable table = source.table();
        TableLayout layout = table.getLayout();
        Equalities equalities = new Equalities(request.filter());
        List<long[]> prefixes = equalities.listPrefixes(source.keyPrefix(), layout.keyWidth(), store.getPool());
        if (prefixes.getFirst().length < layout.keyWidth()) {
            if (!layout.hasGroups() || prefixes.getFirst().length < layout.groupWidth()) {
                return false;
            }
            prefixes = equalities.listPrefixes(source.keyPrefix(), layout.groupWidth(), store.getPool());
            long rowCount = prefixes.stream()
                    .mapToInt(table::findGroup)
                    .filter(firstRow -> firstRow != RowTable.ABSENT)
                    .mapToLong(table::getGroupSize)
                    .sum();
            if (rowCount > MAX_LOOKUP_ROW_COUNT) {
                return false;
            }
        }
        return RowSnapshot.lookUp(store, table, request.timestamp(), prefixes, rows);
    }

    /** Adds all rows or none. One row, or rows without a limit, are added whatever it costs to derive them. */
    private static boolean tryAddStoredRows(ViewSource source, Batch rows, long maxAddedBytes, PageBuilder page) {
        if (rows.getRowCount() <= 1 || maxAddedBytes == Long.MAX_VALUE) {
            return page.tryAddRows(source.deriveRows(rows), Long.MAX_VALUE);
        }
        Batch derived = page.tryCall(() -> source.deriveRows(rows));
        return derived != null && page.tryAddRows(derived, maxAddedBytes);
    }

    private void discardHistory(NavigableMap<Long, ?> valueByTimestamp) {
        Long oldestNeeded = valueByTimestamp.floorKey(store.getHorizon());
        if (oldestNeeded != null) {
            valueByTimestamp.headMap(oldestNeeded).clear();
        }
    }
}
