package dev.lockstep.query.write;

import static java.util.Objects.requireNonNull;

import dev.lockstep.change.ChangeDraft;
import dev.lockstep.change.ChangeKind;
import dev.lockstep.change.ChangeSegment;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.change.ChangeShape;
import dev.lockstep.change.CommitConditions;
import dev.lockstep.change.RowCountOffsets;
import dev.lockstep.change.StatementChanges;
import dev.lockstep.change.StatementHeader;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.write.WriteOutcome;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.query.Backend;
import dev.lockstep.query.Snapshot;
import dev.lockstep.query.TransactionWriter;
import dev.lockstep.query.Waiter;
import dev.lockstep.query.budget.QueryMemory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The changes of a session's open transaction, by statement. Full chunks are uploaded at once, so memory stays bounded.
 *
 * <p>A statement's outcome stays open for as long as its client does not wait for it. The workers then determine it at the
 * commit, without a read and without a conflict. Otherwise {@link #resolveStatements} predicts it, and the workers commit
 * the transaction only if they arrive at the same outcome.
 */
public final class PendingWrites {

    private static final long RESERVATION_STEP_BYTES = 8 << 10;
    private static final int MAX_CACHED_DRAFT_COUNT = 64;

    private final Backend backend;
    private final Waiter waiter;
    private final Consumer<TransactionWriter> authorizer;
    private final ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
    private final Map<Integer, ChangeDraft> draftsByTableId = new HashMap<>();

    /** The version of each written table that has the most columns. */
    private final Map<Integer, CatalogTable> writtenTables = new HashMap<>();

    /** The number of the builder's changes of each statement, through the last one that has begun. */
    private final List<Integer> changeCounts = new ArrayList<>();

    private StatementOutcomes outcomes;
    private @Nullable PendingStatement statement;
    private long transactionId = ThreadLocalRandom.current().nextLong();
    private int statementCount;
    private final QueryMemory.Reservation reservation;
    private @Nullable Catalog pendingCatalog;
    private boolean hasChunks;
    private @Nullable TransactionWriter writer;

    /** {@code authorizer} sets the session's user on each transaction's writer. */
    public PendingWrites(Backend backend, Waiter waiter, Consumer<TransactionWriter> authorizer) {
        this.authorizer = authorizer;
        this.backend = backend;
        this.waiter = waiter;
        this.reservation = waiter.openHeapReservation();
        outcomes = createOutcomes();
    }

    public Set<Integer> getWrittenTableIds() {
        return writtenTables.keySet();
    }

    /** Sets the catalog with the transaction's own DDL, against which the later chunks are validated. */
    public void setCatalog(Catalog catalog) {
        pendingCatalog = catalog;
    }

    /** Gives all complete statements their row counts, or throws the error of the first that fails. */
    public void resolveStatements() {
        outcomes.resolveStatements();
    }

    /** Returns whether a statement has failed whose outcome was still open, rather than the commit itself. */
    public boolean hasFailedStatement() {
        return outcomes.hasFailedStatement();
    }

    /** Returns whether a concurrent write could change the outcome of a statement. */
    public boolean hasPreconditions(Catalog committedCatalog) {
        return outcomes.dependsOnTablesOf(committedCatalog);
    }

    /**
     * Throws unless the workers are certain to commit the transaction directly after {@code snapshot}. All statements
     * must be resolved.
     */
    public void checkPreconditions(Snapshot snapshot) {
        outcomes.checkOutcomes(snapshot);
    }

    /** Commits the transaction, resolves its statements and returns its timestamp. */
    public long commit() {
        return commitChunks(lastChunk -> waiter.awaitCommit(getWriter().commit(lastChunk)));
    }

    /** Like {@link #commit}, but {@code committer} saves the changes together with the DDL. */
    public long commitWithCatalog(ToLongFunction<TransactionWriter.PreparedWrites> committer) {

        outcomes.markCheckedForCommit();
        return commitChunks(
                lastChunk -> committer.applyAsLong(waiter.await(getWriter().prepare(lastChunk))));
    }

    private long commitChunks(ToLongFunction<ChangeSegment> lastChunkCommitter) {
        waiter.checkCanceled();

        boolean isConditional = hasChunks || outcomes.isConditional();
        CommitConditions conditions = outcomes.beginCommit();
        int changeCount = builder.getChangeCount();
        ChangeSegment lastChunk = isConditional ? buildChunk(conditions) : builder.buildChunk();
        if (isConditional && outcomes.isCheckedForCommit()) {
            outcomes.addChunk(lastChunk, changeCount);
        }
        long timestamp = lastChunkCommitter.applyAsLong(lastChunk);
        outcomes.finishCommit(
                isConditional
                        ? waiter.awaitCommit(backend.fetchWriteOutcome(timestamp, transactionId))
                        : new WriteOutcome(transactionId, new RowCountOffsets(), null));
        return timestamp;
    }

    /** Discards whatever is not committed. */
    public void clear() {
        if (builder.getOpenChangeCount() > 0) {
            // Building, unlike rolling back, also frees the pooled values.
            builder.buildChunk();
        }
        if (statementCount > 0) {
            outcomes.close();
            outcomes = createOutcomes();
        }
        writtenTables.clear();
        changeCounts.clear();
        statement = null;
        transactionId = ThreadLocalRandom.current().nextLong();
        statementCount = 0;

        reservation.close();
        pendingCatalog = null;
        hasChunks = false;
        writer = null;
    }

    ValuePool getPool() {
        return builder.getPool();
    }

    /** Starts a statement, to which all changes up to {@link #endStatement} belong. */
    void beginStatement(CatalogTable table, String command) {
        CatalogTable earlier = writtenTables.putIfAbsent(table.id(), table);
        if (earlier != null && earlier.columns().size() < table.columns().size()) {
            uploadOpenChanges();
            writtenTables.put(table.id(), table);
        }
        statement = new PendingStatement(statementCount++, table.definition(), command);
        changeCounts.add(0);
    }

    PendingStatement endStatement() {
        TableDefinition table = requireNonNull(statement).table;
        if (table.columns().size() < getWrittenTable(table.id()).columns().size()) {
            uploadOpenChanges();
        }
        outcomes.addStatement(statement);
        updateReservation();
        return statement;
    }

    /** Returns an empty draft of the statement's table. {@link #finishChange} must follow each change that it appends. */
    ChangeDraft openDraft() {
        TableDefinition table = requireNonNull(statement).table;
        ChangeDraft draft = draftsByTableId.get(table.id());
        // A table that was created in a transaction that rolled back may have had the same id.
        if (draft == null || !draft.getTable().equals(table)) {
            if (draftsByTableId.size() >= MAX_CACHED_DRAFT_COUNT) {
                draftsByTableId.clear();
            }
            draft = new ChangeDraft(table, builder);
            draftsByTableId.put(table.id(), draft);
        }
        draft.clear();
        return draft;
    }

    void addChange(ChangeShape shape, long... words) {
        boolean isFirst = requireNonNull(statement).namedRowCount == 0;
        builder.addChange(shape, words);
        finishChange(shape.getKind());
        if (isFirst && shape.getKind().hasRule() && !shape.getRule().hasBoundedCost()) {
            outcomes.markUnboundedCost(statement.table);
        }
    }

    /** Counts the change that was just added, and uploads a full chunk. Invalidates the handles of {@link #getPool}. */
    void finishChange(ChangeKind kind) {
        PendingStatement current = requireNonNull(statement);
        if (current.namedRowCount == 0) {
            outcomes.registerChange(current, kind);
        }
        current.namedRowCount += kind.isBroadcast() ? 0 : 1;
        changeCounts.set(changeCounts.size() - 1, changeCounts.getLast() + 1);
        if (builder.isFull()) {
            uploadChunk();
        }
    }

    private void uploadChunk() {
        int changeCount = builder.getChangeCount();
        ChangeSegment chunk = buildChunk(null);
        hasChunks = true;
        if (pendingCatalog != null && outcomes.isConditional()) {
            outcomes.keepAllChunks();
        }
        outcomes.addChunk(chunk, changeCount);
        waiter.await(getWriter().appendChunk(chunk));
    }

    /** Ends the chunk early, because a prediction adds the omitted columns only to the inserts of complete chunks. */
    private void uploadOpenChanges() {
        if (builder.getOpenChangeCount() > 0) {
            uploadChunk();
        }
    }

    private CatalogTable getWrittenTable(int tableId) {
        return requireNonNull(writtenTables.get(tableId));
    }

    private void updateReservation() {
        reservation.resize(builder.estimateSizeBytes() & -RESERVATION_STEP_BYTES);
    }

    private ChangeSegment buildChunk(@Nullable CommitConditions conditions) {
        StatementHeader header = new StatementHeader(
                transactionId, statementCount - changeCounts.size(), List.copyOf(changeCounts), conditions);
        changeCounts.clear();
        changeCounts.add(0);
        return builder.buildChunk().withHeader(header);
    }

    private StatementOutcomes createOutcomes() {
        return new StatementOutcomes(
                backend,
                waiter,
                this::getWrittenTable,
                builder.getPool(),
                () -> StatementChanges.splitChanges(
                        builder.getChanges(), statementCount - changeCounts.size(), changeCounts));
    }

    private TransactionWriter getWriter() {
        if (writer == null) {
            writer = backend.beginTransaction();
            authorizer.accept(writer);
        }
        if (pendingCatalog != null) {
            writer.setCatalog(pendingCatalog);
        }
        return writer;
    }
}
