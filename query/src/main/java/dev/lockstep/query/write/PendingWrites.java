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
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.write.InputMeter;
import dev.lockstep.dataflow.write.WriteFailure;
import dev.lockstep.dataflow.write.WriteOutcome;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.query.Backend;
import dev.lockstep.query.CommitFailures;
import dev.lockstep.query.Snapshot;
import dev.lockstep.query.TransactionWriter;
import dev.lockstep.query.Waiter;
import dev.lockstep.query.budget.QueryMemory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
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
    private static final long MAX_HELD_BYTES = 256L << 20;
    private static final long RESERVATION_STEP_BYTES = 8 << 10;
    private static final int MAX_ATTEMPT_COUNT = 6;

    /** The {@link InputMeter} units of a few dozen rows under an expensive statement. Each attempt allows four times more. */
    private static final long FIRST_SLACK_UNITS = 16 << 20;

    private static final int MAX_CACHED_DRAFT_COUNT = 64;

    private final Backend backend;
    private final Waiter waiter;
    private final Supplier<WriteContext> context;
    private final ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
    private final Map<Integer, ChangeDraft> draftsByTableId = new HashMap<>();
    private final Map<Integer, TableDefinition> writtenTables = new HashMap<>();
    private final Set<Integer> updatedKeylessTableIds = new HashSet<>();
    private final List<ChangeSegment> heldChunks = new ArrayList<>();

    /** The number of the builder's changes of each statement, through the last one that has begun. */
    private final List<Integer> changeCounts = new ArrayList<>();

    private StatementOutcomes outcomes;
    private @Nullable PendingStatement statement;
    private long transactionId = ThreadLocalRandom.current().nextLong();
    private int statementCount;
    private final QueryMemory.Reservation reservation;
    private long heldBytes;
    private boolean isHoldingChunks;
    private boolean hasChunks;
    private boolean hasQuery;
    private @Nullable TransactionWriter writer;

    /** {@code context} gives the session's current transaction. */
    public PendingWrites(Backend backend, Waiter waiter, Supplier<WriteContext> context) {
        this.context = context;
        this.backend = backend;
        this.waiter = waiter;
        this.reservation = waiter.getChunkMemory();
        outcomes = createOutcomes();
    }

    public Set<Integer> getWrittenTableIds() {
        return writtenTables.keySet();
    }

    /** Returns whether the table was updated while it had no primary key. Such a statement may assign any column. */
    public boolean hasKeylessUpdate(int tableId) {
        return updatedKeylessTableIds.contains(tableId);
    }

    /** Returns the tables of the rows that were changed before a query. */
    public Set<Integer> getLockedTableIds() {
        return outcomes.getLockedTableIds();
    }

    /** Keeps chunks in memory until the commit, because they may name tables that the backend does not know yet. */
    public void holdChunks() {
        isHoldingChunks = true;
    }

    /** Evaluates the statements of a written table, as the workers will, under the definition that the transaction's DDL has given it. */
    public void redefineTable(CatalogTable table) {
        if (!table.definition().equals(writtenTables.put(table.id(), table.definition()))) {
            outcomes.redefineTable(table);
        }
    }

    /** Gives all complete statements their row counts, or throws the error of the first that fails. */
    public void resolveStatements() {
        outcomes.resolveStatements();
    }

    /** Returns whether {@link #resolveStatements} has work. */
    public boolean hasOpenStatements() {
        return outcomes.hasOpenStatements();
    }

    /** Notes a query of committed rows, which must follow {@link #resolveStatements}. It may throw a conflict. */
    public void addQuery() {
        hasQuery = true;
        outcomes.addQuery();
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

    /** Returns whether the preconditions that held at {@code checkedTimestamp} hold at {@code snapshot} too. It reads only the changes of {@code changedTableIds}. */
    public boolean keepsPreconditions(Snapshot snapshot, long checkedTimestamp, Set<Integer> changedTableIds) {
        return outcomes.holdsAt(snapshot, checkedTimestamp, changedTableIds);
    }

    /** Commits the transaction, resolves its statements and returns its timestamp. */
    public long commit() {
        return commitChunks(lastChunk -> waiter.awaitCommit(getWriter().commit(lastChunk)));
    }

    /** Like {@link #commit}, but {@code committer} saves the changes together with the DDL of {@code pendingCatalog}. */
    public long commitWithCatalog(Catalog pendingCatalog, ToLongFunction<TransactionWriter.PreparedWrites> committer) {
        getWriter().setCatalog(pendingCatalog);
        outcomes.markCheckedForCommit();
        return commitChunks(
                lastChunk -> committer.applyAsLong(waiter.await(getWriter().prepare(lastChunk))));
    }

    private long commitChunks(ToLongFunction<ChangeSegment> lastChunkCommitter) {
        waiter.checkCanceled();
        for (ChangeSegment chunk : heldChunks) {
            waiter.await(getWriter().appendChunk(chunk));
        }
        boolean isConditional = hasChunks || outcomes.isConditional();
        for (int attempt = 0; ; attempt++) {
            CommitConditions conditions = outcomes.beginCommit(FIRST_SLACK_UNITS << (2 * attempt));
            int changeCount = builder.getChangeCount();
            ChangeSegment lastChunk = isConditional ? buildChunk(conditions) : builder.buildChunk();
            if (isConditional && outcomes.isCheckedForCommit()) {
                outcomes.addChunk(lastChunk, changeCount);
            }
            long timestamp = lastChunkCommitter.applyAsLong(lastChunk);
            WriteOutcome outcome = isConditional
                    ? fetchOutcome(timestamp)
                    : new WriteOutcome(transactionId, new RowCountOffsets(), null);
            if (!WriteFailure.INPUT_CONFLICT.equals(outcome.failure())
                    || attempt + 1 == MAX_ATTEMPT_COUNT
                    || !tryUploadAgain(lastChunk, changeCount)) {
                outcomes.finishCommit(outcome);
                return timestamp;
            }
        }
    }

    private WriteOutcome fetchOutcome(long timestamp) {
        try {
            return waiter.awaitCommit(backend.fetchWriteOutcome(timestamp, transactionId));
        } catch (LockstepException failure) {
            throw CommitFailures.createPartialFailure("the transaction is in the log", failure);
        }
    }

    /** Uploads the chunks of an aborted attempt to a new writer, so that only an empty last chunk remains. */
    private boolean tryUploadAgain(ChangeSegment lastChunk, int changeCount) {
        StatementHeader header = requireNonNull(lastChunk.findHeader());
        outcomes.addChunk(
                lastChunk.withHeader(
                        new StatementHeader(transactionId, header.firstStatementIndex(), header.changeCounts(), null)),
                changeCount);
        List<ChangeSegment> chunks = outcomes.findChunks();
        if (chunks == null) {
            return false;
        }
        writer = null;
        heldChunks.clear();
        chunks.forEach(chunk -> waiter.await(getWriter().appendChunk(chunk)));
        return true;
    }

    /** Discards whatever is not committed. */
    public void clear() {
        if (builder.getOpenChangeCount() > 0) {
            // Building, unlike rolling back, also frees the pooled values.
            builder.buildChunk();
        }
        // A statement that fails in its first row leaves values without a change.
        builder.getPool().sweep();
        if (statementCount > 0 || hasQuery) {
            outcomes.close();
            outcomes = createOutcomes();
        }
        writtenTables.clear();
        updatedKeylessTableIds.clear();
        heldChunks.clear();
        changeCounts.clear();
        statement = null;
        transactionId = ThreadLocalRandom.current().nextLong();
        statementCount = 0;
        heldBytes = 0;
        reservation.close();
        isHoldingChunks = false;
        hasChunks = false;
        hasQuery = false;
        writer = null;
    }

    ValuePool getPool() {
        return builder.getPool();
    }

    /** Starts a statement, to which all changes up to {@link #endStatement} belong. */
    void beginStatement(TableDefinition table, String command) {
        if (!writtenTables.computeIfAbsent(table.id(), _ -> table).equals(table)) {
            redefineTable(context.get().getTable(table, backend.getCachedCatalog()));
        }
        statement = new PendingStatement(statementCount++, table, command);
        changeCounts.add(0);
    }

    PendingStatement endStatement() {
        outcomes.addStatement(requireNonNull(statement));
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
        long earlierChangeCount = requireNonNull(statement).changeCount;
        builder.addChange(shape, words);
        finishChange(shape.getKind());
        boolean hasOneRow = earlierChangeCount == 0 && !shape.getKind().isBroadcast();
        if (earlierChangeCount <= 1 && shape.getKind().hasRule()) {
            outcomes.registerRule(statement, shape.getRule(), hasOneRow);
            if (shape.getKind().isBroadcast()) {
                outcomes.registerScan(statement, shape.getRule().predicate());
            }
        }
    }

    /** Counts the change that was just added, and uploads a full chunk. Invalidates the handles of {@link #getPool}. */
    void finishChange(ChangeKind kind) {
        PendingStatement current = requireNonNull(statement);
        if (current.changeCount == 0) {
            outcomes.registerChange(current, kind);
            if (kind == ChangeKind.UPDATE_WHERE && !current.table.hasPrimaryKey()) {
                updatedKeylessTableIds.add(current.table.id());
            }
        }
        current.changeCount++;
        changeCounts.set(changeCounts.size() - 1, changeCounts.getLast() + 1);
        if (builder.isFull()) {
            uploadChunk();
        }
        updateReservation();
    }

    private void uploadChunk() {
        int changeCount = builder.getChangeCount();
        ChangeSegment chunk = buildChunk(null);
        hasChunks = true;
        if (isHoldingChunks) {
            outcomes.keepAllChunks();
        }
        outcomes.addChunk(chunk, changeCount);
        if (!isHoldingChunks) {
            waiter.await(getWriter().appendChunk(chunk));
            return;
        }
        heldChunks.add(chunk);
        heldBytes += chunk.getSizeBytes();
        updateReservation();
        if (heldBytes > MAX_HELD_BYTES) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED,
                    "a transaction with DDL may write at most %d bytes; commit the DDL first",
                    MAX_HELD_BYTES);
        }
    }

    private void updateReservation() {
        reservation.resize((heldBytes + builder.estimateSizeBytes()) & -RESERVATION_STEP_BYTES);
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
                context,
                builder.getPool(),
                () -> StatementChanges.splitChanges(
                        builder.getChanges(), statementCount - changeCounts.size(), changeCounts));
    }

    private TransactionWriter getWriter() {
        if (writer == null) {
            writer = backend.beginTransaction();
        }
        context.get().authorizeWriter(writer);
        return writer;
    }
}
