package dev.lockstep.query.write;

import static java.util.Objects.requireNonNull;

import dev.lockstep.change.ChangeKind;
import dev.lockstep.change.ChangeList;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.StatementChanges;
import dev.lockstep.change.StatementHeader;
import dev.lockstep.core.AbortedException;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.ShardStatistics.TableStatistics;
import dev.lockstep.dataflow.write.InputMeter;
import dev.lockstep.dataflow.write.TableOverlay;
import dev.lockstep.dataflow.write.TransactionEvaluation;
import dev.lockstep.expression.Expression;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.query.Backend;
import dev.lockstep.query.Snapshot;
import dev.lockstep.query.Waiter;
import dev.lockstep.query.budget.QueryMemory;
import dev.lockstep.sql.query.TransactionTime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an open transaction's statements on the gateway, so that the client gets their outcomes before the commit. It
 * keeps the uploaded chunks for that, within a memory limit, and evaluates a table only when asked.
 */
final class OutcomePredictor implements AutoCloseable {
    /** Leaves most of a user's memory to its queries during a large load, whose chunks are probably never needed. */
    private static final long MAX_CHUNK_BYTES = Runtime.getRuntime().maxMemory() / 32;

    private static final long MIN_RESERVED_BYTES = 8 << 10;

    private final Backend backend;
    private final Waiter waiter;
    private final Supplier<WriteContext> context;
    private final RowChecks rowChecks;
    private final QueryMemory.Reservation reservation;
    private final List<Chunk> chunks = new ArrayList<>();
    private final Map<Integer, TableState> tables = new LinkedHashMap<>();
    private final WorkLimit workLimit = new WorkLimit();
    private @Nullable TransactionEvaluation evaluation;
    private long maxChunkBytes = MAX_CHUNK_BYTES;
    private long chunkBytes;
    private long builtChangeCount;
    private boolean comparesReads = true;

    /** The snapshot of the running evaluation. */
    private @Nullable Supplier<Snapshot> snapshots;

    /** An uploaded chunk, with the transaction's changes from {@code fromChange} up to {@code toChange}. */
    private record Chunk(ChangeSegment segment, long fromChange, long toChange) {}

    private static final class TableState {
        TableDefinition definition;

        /** By column, what an insert gets that precedes the column. */
        List<Expression> paddingValues = List.of();

        @Nullable
        TableOverlay overlay;

        boolean readsRows;
        boolean hasUnboundedCost;
        int scanCount;
        boolean isTruncated;

        /** The scanning statements that precede any TRUNCATE, and so pass over the stored rows. */
        int storedScanCount;

        long scanUnits;

        @Nullable
        LongSummaryStatistics shardRowCounts;

        /** Whether chunks with changes of the table have been discarded, so that it cannot be evaluated. */
        boolean isDiscarded;

        /** The number of the transaction's changes, of any table, that {@link #overlay} has passed. */
        long evaluatedChangeCount;

        TableState(TableDefinition definition) {
            this.definition = definition;
        }

        void dropOverlay() {
            overlay = null;
            shardRowCounts = null;
            evaluatedChangeCount = 0;
        }
    }

    OutcomePredictor(Backend backend, Waiter waiter, Supplier<WriteContext> context, RowChecks rowChecks) {
        this.context = context;
        this.rowChecks = rowChecks;
        this.backend = backend;
        this.waiter = waiter;
        reservation = waiter.getPredictionMemory();
    }

    /** Returns the findings for all tables so far. Those of a statement are valid only directly after its first evaluation. */
    TransactionEvaluation getEvaluation() {
        if (evaluation == null) {
            evaluation = new TransactionEvaluation(backend.getWriteHeadroomBytes());
        }
        return evaluation;
    }

    /** Notes that the transaction has a change of {@code kind}, which must precede its chunk. */
    void registerChange(TableDefinition table, ChangeKind kind) {
        TableState state = tables.computeIfAbsent(table.id(), _ -> new TableState(table));
        if (kind.isBroadcast() && ++state.scanCount > InputMeter.FREE_SCAN_COUNT) {
            state.hasUnboundedCost = true;
        }
        state.isTruncated |= kind == ChangeKind.TRUNCATE;
        state.storedScanCount += kind.isBroadcast() && !state.isTruncated ? 1 : 0;
        if (kind.readsRows() && !state.readsRows) {
            state.readsRows = true;
            state.dropOverlay();
        }
    }

    TableDefinition getDefinition(int tableId) {
        return requireNonNull(tables.get(tableId)).definition;
    }

    /** Replaces the definition under which the changes of a table are evaluated, also the earlier ones. */
    void redefineTable(CatalogTable table) {
        TableState state = tables.computeIfAbsent(table.id(), _ -> new TableState(table.definition()));
        state.definition = table.definition();
        state.paddingValues = listPaddingValues(table);
        restartEvaluation();
    }

    /** The workers pad with the committed defaults, and with the initial values of the columns that the transaction's own DDL adds. */
    private List<Expression> listPaddingValues(CatalogTable table) {
        List<Expression> values = new ArrayList<>(table.listColumnValues(table.getOriginalColumnCount()));
        if (!context.get().hasCatalogChanges()) {
            List<Expression> defaults = table.defaults();
            for (int index = table.getOriginalColumnCount(); index < values.size(); index++) {
                values.set(index, TransactionTime.bindNow(defaults.get(index)));
            }
        }
        return values;
    }

    /** Notes that a registered change of {@code table} has a rule without a bounded cost. */
    void markUnboundedCost(TableDefinition table) {
        requireNonNull(tables.get(table.id())).hasUnboundedCost = true;
    }

    List<TableDefinition> listTablesWithUnboundedCost() {
        return tables.values().stream()
                .filter(state -> state.hasUnboundedCost)
                .map(state -> state.definition)
                .toList();
    }

    /** Keeps chunks for as long as the user's memory allows, because the workers cannot check them later. */
    void keepAllChunks() {
        maxChunkBytes = Long.MAX_VALUE;
    }

    void addChunk(ChangeSegment segment, int changeCount) {
        if (tables.values().stream().anyMatch(state -> !state.isDiscarded)) {
            chunks.add(new Chunk(segment, builtChangeCount, builtChangeCount + changeCount));
            chunkBytes += segment.getSizeBytes();
            reserveMemory();
        }
        builtChangeCount += changeCount;
    }

    /** Notes that no query will follow, so that it does not matter whether a row is newer than the transaction's queries. */
    void stopComparingReads() {
        comparesReads = false;
    }

    /** Forgets all rows and findings, so that tables are evaluated again from the first statement. */
    void restartEvaluation() {
        tables.values().forEach(TableState::dropOverlay);
        evaluation = null;
    }

    /**
     * Evaluates the statements of {@code table} that are new since the last call. Returns false if that exceeds the memory.
     *
     * @param openStatements the changes that follow the uploaded chunks, with their handles in {@code openPool}
     */
    boolean tryEvaluateTable(
            TableDefinition table,
            Supplier<Snapshot> newSnapshots,
            List<StatementChanges> openStatements,
            ValuePool openPool) {
        snapshots = newSnapshots;
        TableState state = requireNonNull(tables.get(table.id()));
        if (state.storedScanCount > InputMeter.FREE_SCAN_COUNT && !context.get().isUncommitted(table.id())) {
            if (state.shardRowCounts == null) {
                state.shardRowCounts = fetchShardRowCounts(table);
            }
            state.scanUnits = WorkLimit.checkScans(table, state.storedScanCount, state.shardRowCounts);
        }
        Supplier<Boolean> task = () -> tryEvaluateChanges(state, openStatements, openPool);
        return state.hasUnboundedCost ? workLimit.runEvaluation(waiter, table, task) : task.get();
    }

    /** Returns whether the evaluation of {@code table} at {@code evaluatedTimestamp} is certain to hold at {@code snapshot} too. */
    boolean holdsAt(TableDefinition table, long evaluatedTimestamp, Snapshot snapshot) {
        TableState state = requireNonNull(tables.get(table.id()));
        TableOverlay overlay = state.overlay;
        if (overlay == null) {
            return false;
        }
        AtomicBoolean isAffected = new AtomicBoolean();
        try {
            return workLimit.runEvaluation(waiter, table, () -> {
                createStoredRows(state).readChangedRows(evaluatedTimestamp, snapshot, (rows, pool) -> {
                    isAffected.set(overlay.dependsOnRows(rows, pool));
                    return !isAffected.get();
                });
                return !isAffected.get();
            });
        } catch (LockstepException failure) {
            if (failure.getCode() != ErrorCode.LIMIT_EXCEEDED) {
                throw failure;
            }
            return false;
        }
    }

    /** Returns the {@link InputMeter} units of the evaluated scans, most of whose rows the workers have filtered out. */
    long getScanUnits() {
        return tables.values().stream().mapToLong(state -> state.scanUnits).sum();
    }

    /** Returns the chunks so far, or null if some have been discarded. */
    @Nullable
    List<ChangeSegment> findChunks() {
        return tables.values().stream().anyMatch(state -> state.isDiscarded)
                ? null
                : chunks.stream().map(Chunk::segment).toList();
    }

    private SnapshotRows createStoredRows(TableState state) {
        return new SnapshotRows(
                backend,
                waiter,
                state.definition,
                state.readsRows,
                context.get(),
                () -> requireNonNull(snapshots).get(),
                workLimit,
                comparesReads && state.readsRows ? rowChecks : null);
    }

    private LongSummaryStatistics fetchShardRowCounts(TableDefinition table) {
        return waiter.await(backend.fetchStatistics()).stream()
                .map(shard -> shard.tables().get(table.id()))
                .filter(Objects::nonNull)
                .mapToLong(TableStatistics::rowCount)
                .summaryStatistics();
    }

    private boolean tryEvaluateChanges(TableState state, List<StatementChanges> openStatements, ValuePool openPool) {
        TableDefinition table = state.definition;
        if (state.overlay == null && !state.isDiscarded) {
            state.overlay = new TableOverlay(table, createStoredRows(state), state.readsRows);
        }
        for (int index = 0; index < chunks.size(); index++) {
            Chunk chunk = chunks.get(index);
            if (chunk.toChange > state.evaluatedChangeCount && !state.isDiscarded) {
                ChangeList changes = new ChangeList();
                ValuePool pool = new ValuePool();
                chunk.segment.appendTo(changes, new ColumnCodec(), pool);
                StatementHeader header = requireNonNull(chunk.segment.findHeader());
                evaluateChunk(
                        state,
                        StatementChanges.splitChanges(changes, header.firstStatementIndex(), header.changeCounts()),
                        chunk.fromChange,
                        pool);
            }
        }
        evaluateChunk(state, openStatements, builtChangeCount, openPool);
        if (state.overlay != null) {
            state.overlay.finishStatements();
            reserveMemory();
        }
        return !state.isDiscarded;
    }

    /** Returns the error for a statement whose outcome is needed, and for which {@link #tryEvaluateTable} has failed. */
    static LockstepException createLimitError(TableDefinition table) {
        return LockstepException.format(
                ErrorCode.LIMIT_EXCEEDED,
                "evaluating the transaction's uncommitted changes to table \"%s\" exceeds the gateway's memory for one user; commit them first",
                table.name());
    }

    @Override
    public void close() {
        reservation.close();
    }

    private void evaluateChunk(TableState state, List<StatementChanges> statements, long fromChange, ValuePool pool) {
        List<StatementChanges> newStatements = statements.stream()
                .filter(statement -> fromChange + statement.from() >= state.evaluatedChangeCount
                        && statement.getFirstShape().getTableId() == state.definition.id())
                .toList();
        if (state.overlay != null && !newStatements.isEmpty()) {
            workLimit.allowRows(statements.getLast().to(), pool.getSizeBytes());
            state.overlay.addStatements(getEvaluation(), padInserts(state, newStatements, pool), pool);
            state.evaluatedChangeCount = fromChange + statements.getLast().to();
            reserveMemory();
        }
    }

    private static List<StatementChanges> padInserts(
            TableState state, List<StatementChanges> statements, ValuePool pool) {
        if (state.paddingValues.isEmpty()) {
            return statements;
        }
        ChangeList padded = statements
                .getFirst()
                .changes()
                .padInserts(id -> id == state.definition.id() ? state.paddingValues : List.of(), 0, pool);
        int[] rows = padded.computeRows();
        return statements.stream()
                .map(statement -> new StatementChanges(
                        statement.statementIndex(), padded, rows, statement.from(), statement.to()))
                .toList();
    }

    /** Discards everything if the memory is exhausted.  */
    private void reserveMemory() {
        long sizeBytes = chunkBytes;
        for (TableState state : tables.values()) {
            sizeBytes += state.overlay == null ? 0 : state.overlay.getSizeBytes();
        }
        if (chunkBytes > maxChunkBytes || !tryResize(sizeBytes)) {
            for (TableState state : tables.values()) {
                state.isDiscarded = true;
                state.dropOverlay();
            }
            chunks.clear();
            chunkBytes = 0;
            reservation.close();
        }
    }

    /** A small transaction is covered by its connection's reservation, and so takes no shared lock. */
    private boolean tryResize(long sizeBytes) {
        try {
            reservation.resize(sizeBytes < MIN_RESERVED_BYTES ? 0 : sizeBytes);
            return true;
        } catch (AbortedException _) {
            return false;
        }
    }
}
