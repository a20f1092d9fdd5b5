package dev.lockstep.query;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.dataflow.write.WriteFailure;
import dev.lockstep.expression.Expression;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.Grant;
import dev.lockstep.plan.catalog.Privilege;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.query.budget.QueryMemory;
import dev.lockstep.query.read.QueryRunner;
import dev.lockstep.query.write.PendingWrites;
import dev.lockstep.query.write.WriteContext;
import dev.lockstep.query.write.WriteTranslator;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.parser.ParsedStatement;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.statement.Statement.ChangeCatalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The state of one transaction, implicit or in a block: its snapshot, its DDL and its writes. */
final class SessionTransaction implements WriteContext {
    private final Backend backend;
    private final Waiter waiter;
    private final SessionBinder binder;
    private final PendingWrites writes;
    private final SessionSettings settings;
    private final Set<Grant> writeGrants = new HashSet<>();

    /** By each grant on a committed relation that a copy has read, a catalog with that relation. */
    private final Map<Grant, Catalog> sourceGrants = new HashMap<>(0);

    private final TransactionBindings bindings = new TransactionBindings();
    private final List<HeldCursor> heldCursors = new ArrayList<>(0);
    private @Nullable PendingCatalog pendingCatalog;
    private @Nullable Snapshot snapshot;
    private @Nullable Runnable holdRelease;
    private boolean isSnapshotStrict;

    /** The last options against whose min_timestamp the snapshot was checked. */
    private ReadOptions checkedOptions = ReadOptions.STRICT;

    private @Nullable Long nowTimestamp;
    private boolean hasWriteCatalog;
    private final Savepoints savepoints;
    private long writeCount;

    /** The part of {@link #writeCount} that DDL has caused, by rewrites and checks of constraints. */
    private long ddlWriteCount;

    private boolean hasQuery;

    /** Whether a query has read a table or a materialized view, also with AS OF. */
    private boolean hasReadRows;

    /** The newest timestamp at which a write has read rows. */
    private long writeSnapshotTimestamp;

    /** {@code writes} is empty; sessions reuse its buffers between transactions. */
    SessionTransaction(
            Backend backend,
            Waiter waiter,
            SessionBinder binder,
            PendingWrites writes,
            SessionSettings settings,
            QueryMemory.Reservation savepointMemory) {
        this.savepoints = new Savepoints(savepointMemory);
        this.backend = backend;
        this.waiter = waiter;
        this.binder = binder;
        this.writes = writes;
        this.settings = settings;
    }

    /** Returns {@code now()} for writes. Its first use fixes it, to the cluster's time as a strict read finds it. */
    long getNowTimestamp() {
        if (nowTimestamp == null) {
            Snapshot strict = snapshot != null && isSnapshotStrict
                    ? snapshot
                    : waiter.await(backend.acquireSnapshot(ReadOptions.STRICT));
            nowTimestamp = backend.getTimeMillis(strict.timestamp());
        }
        return nowTimestamp;
    }

    /** Updates the cached catalog before the first write is bound, since another gateway may have recreated its table. */
    void refreshCatalog(ParsedStatement statement) {
        if (!hasWriteCatalog && pendingCatalog == null && statement.isWrite()) {
            waiter.await(backend.fetchWriteCatalog());
            hasWriteCatalog = true;
        }
    }

    /** Returns the writes, to which the caller adds the statement that was bound last. */
    PendingWrites openWrites() {
        checkWritable();
        writeCount++;
        writeGrants.addAll(binder.getLastGrants());
        return writes;
    }

    /** Records the names that a write, which was bound last, has resolved. */
    void addWrite(Statement statement, ParsedStatement parsed) {
        checkWritable();
        bindings.addWrite(statement, parsed.syntax(), getCommittedTargets());
    }

    /** Returns the committed catalog on which the binding of the last write is based. */
    private Catalog getCommittedTargets() {
        PendingCatalog pending = findPendingCatalog();
        return pending == null ? binder.getLastTargetCatalog() : pending.getBase();
    }

    @Override
    public void authorizeWriter(TransactionWriter writer) {
        binder.authorizeWriter(writer);
        writer.requireGrants(writeGrants);
        if (findPendingCatalog() == null) {
            writer.requireCatalog(bindings.createCommitCheck().andThen(createSourceGrantCheck()));
        }
    }

    @Override
    public Snapshot acquireWriteSnapshot() {
        Snapshot strict = waiter.await(backend.acquireSnapshot(ReadOptions.STRICT));
        checkWriteGrants(strict.catalog());
        writeSnapshotTimestamp = strict.timestamp();
        return strict;
    }

    @Override
    public @Nullable Snapshot findReadSnapshot() {
        return snapshot == null || snapshot.isAsOf() ? null : snapshot;
    }

    @Override
    public @Nullable Snapshot findComparedSnapshot(int tableId) {
        return bindings.getCopiedTableIds().contains(tableId) ? snapshot : findReadSnapshot();
    }

    @Override
    public boolean isUncommitted(int relationId) {
        return pendingCatalog != null && pendingCatalog.hasChanges() && pendingCatalog.isUncommitted(relationId);
    }

    @Override
    public boolean hasCatalogChanges() {
        return findPendingCatalog() != null;
    }

    @Override
    public CatalogTable getTable(TableDefinition table, Catalog committed) {
        PendingCatalog pending = findPendingCatalog();
        if (pending != null) {
            pending.checkUnchanged(table.id(), committed);
        }
        if ((pending == null ? committed : pending.getCatalog()).findRelation(table.id())
                instanceof CatalogTable current) {
            return current;
        }
        throw WriteFailure.forCatalogConflict(table.name()).toException();
    }

    /** Returns this transaction's DDL, or null if none has had an effect. */
    @Nullable
    PendingCatalog findPendingCatalog() {
        return pendingCatalog != null && pendingCatalog.hasChanges() ? pendingCatalog : null;
    }

    ChangeCatalog applyCatalogChange(Function<Catalog, ChangeCatalog> statement) {
        checkWritable();
        if (pendingCatalog == null) {
            pendingCatalog = new PendingCatalog(backend, waiter);
        }
        Catalog previous = pendingCatalog.refreshCatalog();
        // A statement without effect on a standby's catalog may have one on the primary's.
        backend.checkPrimary();
        bindings.checkWrittenTables(pendingCatalog.getBase());
        ChangeCatalog change = pendingCatalog.apply(statement);
        if (pendingCatalog.hasChanges()) {
            writes.holdChunks();
        }
        for (int tableId : writes.getWrittenTableIds()) {
            if (pendingCatalog.getCatalog().findRelation(tableId) == null) {
                throw new LockstepException(
                        ErrorCode.FEATURE_NOT_SUPPORTED,
                        "rewriting or dropping a table that this transaction has written is not supported; commit first");
            }
        }
        long earlierWriteCount = writeCount;
        Statement.TableRewrite rewrite = change.rewrite();
        if (rewrite != null) {
            PendingCatalog pending = pendingCatalog;
            pending.getRewriteAttempts()
                    .runCopy(() -> rewriteTable(pending, previous.getTable(rewrite.tableId()), rewrite.values()));
        }
        redefineWrittenTables(pendingCatalog.getCatalog());
        pendingCatalog.checkNewConstraints(previous, writes.getWrittenTableIds(), this::openWrites);
        ddlWriteCount += writeCount - earlierWriteCount;
        return change;
    }

    /** Copies the newest rows of the rewritten tables. The client has seen nothing of the earlier copies. */
    private void repeatCatalogChanges(List<Function<Catalog, ChangeCatalog>> statements) {
        discardWrites();
        try {
            statements.forEach(this::applyCatalogChange);
        } catch (RuntimeException failure) {
            // The failure is that of the commit, not of an open statement.
            writes.clear();
            throw failure;
        }
    }

    private void discardWrites() {
        writes.clear();
        writeGrants.clear();
        sourceGrants.clear();
        bindings.clear();
        if (pendingCatalog != null) {
            pendingCatalog.forgetWrites();
        }
        writeCount = 0;
        ddlWriteCount = 0;
        if (findPendingCatalog() != null) {
            writes.holdChunks();
        }
        if (hasQuery) {
            writes.addQuery();
        }
    }

    /** Makes the commit conflict if IF NOT EXISTS then decides otherwise for the last statement, whose result was {@code change}. */
    void requireSameCreation(ChangeCatalog change) {
        requireNonNull(pendingCatalog).requireSameEffect(change, bound -> bound.catalog() != null);
    }

    /** Copies the committed rows of {@code table} to the new table that has its name. One that this transaction has created has none. */
    private void rewriteTable(PendingCatalog pending, CatalogTable table, List<Expression> values) {
        if (pending.isUncommitted(table.id())) {
            // The workers apply all writes under the last definition, and never assign a column of its key.
            boolean keepsRows = table.evolution().initialValues().isEmpty()
                    && !writes.hasKeylessUpdate(table.id())
                    && values.equals(table.listColumnValues(table.columns().size()));
            if (!keepsRows && writes.getWrittenTableIds().contains(table.id())) {
                throw SqlErrors.createUnsupported("rewriting a table that this transaction has written");
            }
            return;
        }
        Snapshot source = acquireWriteSnapshot();
        pending.recordCopy(table.id(), source);
        TableDefinition target = pending.getCatalog().getTable(table.name()).definition();
        LogicalPlan plan = new LogicalPlan.Project(pending.createCommittedScan(table, table.getColumnTypes()), values);
        Statement.Select query = new Statement.Select(plan, target.columns(), List.of(), null);
        new WriteTranslator(openWrites(), this::getNowTimestamp)
                .addInsert(target, new QueryRunner(backend, waiter, source).run(query), null);
        writes.resolveStatements();
    }

    private void redefineWrittenTables(Catalog catalog) {
        List.copyOf(writes.getWrittenTableIds()).forEach(id -> writes.redefineTable(catalog.getTable(id)));
    }

    /** Returns the snapshot that all reads of the transaction share; the first call's options choose it, and each call's must allow it. */
    Snapshot acquireSnapshot(ReadOptions options) {
        if (snapshot == null) {
            Snapshot acquired = waiter.await(backend.acquireSnapshot(options.withMinTimestamp(writeSnapshotTimestamp)));
            if (acquired.stored() != null) {
                QueryMemory.Reservation reservation = waiter.openHeapReservation();
                reservation.resize(acquired.stored().getCatalogHeapBytes());
                holdRelease = reservation::close;
            }
            snapshot = acquired;
            checkedOptions = options;
            isSnapshotStrict = options.asOfTimestamp() == null && options.maxStalenessMillis() == null;
        }
        Long asOfTimestamp = options.asOfTimestamp();
        if (asOfTimestamp != null && asOfTimestamp != snapshot.timestamp()) {
            throw LockstepException.format(
                    ErrorCode.INVALID_REQUEST,
                    "AS OF %d differs from timestamp=%d, which this transaction already reads",
                    asOfTimestamp,
                    snapshot.timestamp());
        }
        if (!options.hasMinTimestampOf(checkedOptions)) {
            checkMinTimestamp(snapshot, options);
            checkedOptions = options;
        }
        return snapshot;
    }

    /** Throws unless {@code chosen} is in the history of the min_timestamp of {@code options} and, without AS OF, not below it. */
    private void checkMinTimestamp(Snapshot chosen, ReadOptions options) {
        waiter.await(backend.acquireSnapshot(options.withAsOf(chosen.timestamp())));
        if (!chosen.isAsOf() && chosen.timestamp() < options.getRequestedTimestamp()) {
            throw WriteFailure.forConflict("the transaction already reads timestamp=%d, which is below min_timestamp=%d"
                            .formatted(chosen.timestamp(), options.getRequestedTimestamp()))
                    .toException();
        }
    }

    /** Like {@link #acquireSnapshot(ReadOptions)}, with the AS OF of {@code query} if it has one. */
    Snapshot acquireSnapshot(Statement.Select query, ReadOptions options) {
        return acquireSnapshot(
                query.asOfTimestamp() == null ? addPools(options, query) : options.withAsOf(query.asOfTimestamp()));
    }

    /** Returns {@code options} with the pools of the views that {@code query} reads. */
    ReadOptions addPools(ReadOptions options, Statement.Select query) {
        Catalog catalog = backend.getCachedCatalog();
        return snapshot == null && catalog.hasPlacements()
                ? options.withRelations(catalog, LogicalPlans.getScannedRelationIds(query.plan()))
                : options;
    }

    /** Returns the newest timestamp at which a write has read rows, or 0. */
    long getWriteSnapshotTimestamp() {
        return writeSnapshotTimestamp;
    }

    @Nullable
    Snapshot findSnapshot() {
        return snapshot;
    }

    /** Keeps the snapshot readable until {@link #releaseSnapshot}. */
    void holdSnapshot() {
        if (holdRelease == null && snapshot != null) {
            holdRelease = backend.holdSnapshot(snapshot);
        }
    }

    /** Lets the next read choose another snapshot. Unless the transaction ends, nothing may have been read from this one. */
    void releaseSnapshot() {
        if (snapshot != null && snapshot.stored() != null) {
            // Its catalog is no longer counted.
            binder.forgetLastBinding();
        }
        if (holdRelease != null) {
            holdRelease.run();
            holdRelease = null;
        }
        snapshot = null;
    }

    /** Refuses a query whose PostgreSQL answer would depend on this transaction's uncommitted changes. */
    void checkReadable(LogicalPlan plan, Catalog committedCatalog) {
        if (hasChanges()) {
            checkReadable(plan, committedCatalog, new HashSet<>());
        }
    }

    /** Refuses a statement that takes a relation from the committed catalog, if only this transaction has it. */
    void checkCommitted(int relationId) {
        if (isUncommitted(relationId) || (pendingCatalog != null && pendingCatalog.isReplaced(relationId))) {
            throw createUncommittedError(requireNonNull(pendingCatalog).getCatalog(), relationId);
        }
    }

    /** Returns a query with the same result that reads no column which only this transaction has added. */
    Statement.Select toCommittedColumns(Statement.Select query, Catalog committed) {
        return pendingCatalog == null || !pendingCatalog.hasChanges()
                ? query
                : query.withPlan(pendingCatalog.replaceUncommittedColumns(query.plan(), committed));
    }

    /** Notes a query at the snapshot whose result the transaction stores. With an AS OF of its own, the client has chosen to omit later writes. */
    void addCopySource(Statement.Select query) {
        for (Grant grant : binder.getLastGrants()) {
            if (grant.privilege() == Privilege.READ && !isUncommitted(grant.relationId())) {
                sourceGrants.putIfAbsent(grant, binder.getLastCatalog());
            }
        }
        if (snapshot != null && query.asOfTimestamp() == null) {
            bindings.addCopy(snapshot.catalog(), LogicalPlans.getScannedRelationIds(query.plan()));
        }
    }

    /** Returns whether the transaction stores the result of a query that reads the table, or a view of it. */
    boolean isCopied(CatalogTable table) {
        return bindings.getCopiedTableIds().contains(table.id());
    }

    /**
     * Must follow a statement that removes or overwrites rows of {@code table}. If that table was copied, the transaction commits only if
     * the statement finds exactly the rows that it would have found at the snapshot, so that it destroys nothing which the copy has not seen.
     */
    void requireCopiedRows(CatalogTable table) {
        if (isCopied(table)) {
            bindings.addRemoval(table.id());
            writes.resolveStatements();
            lockChangedRows();
        } else if (snapshot != null && getCommittedTargets().findRelation(table.id()) instanceof CatalogTable stored) {
            bindings.checkNoSuccessor(stored, snapshot, getCommittedTargets());
        }
    }

    /** Notes a query that reads rows at the snapshot. */
    void addQuery() {
        hasReadRows = true;
        if (findReadSnapshot() != null) {
            lockChangedRows();
        }
    }

    /** Returns whether a copy has taken its AS OF from an earlier query, so that a retry would meet the same newer rows. */
    boolean hasCopyAtInheritedAsOf() {
        return snapshot != null
                && snapshot.isAsOf()
                && !bindings.getCopiedTableIds().isEmpty();
    }

    private void lockChangedRows() {
        hasQuery = true;
        // A conflict leaves the writes invalid, so that no savepoint may keep them.
        writeCount++;
        writes.addQuery();
        writeCount--;
    }

    void addSavepoint(String name, long sequence) {
        savepoints.addSavepoint(new Savepoints.Savepoint(
                name,
                sequence,
                writeCount,
                pendingCatalog == null ? 0 : pendingCatalog.getStatementCount(),
                settings.saveState()));
    }

    void releaseSavepoint(String name) {
        savepoints.releaseSavepoint(name);
    }

    /** Returns whether a savepoint can recover from a failed statement, and discards the writes that none can keep. */
    boolean suspendAfterFailure() {
        if (!savepoints.isEmpty() && savepoints.getNewest().writeCount() != writeCount) {
            writes.clear();
        }
        return !savepoints.isEmpty();
    }

    /** Returns the savepoint's sequence. Writes are uploaded as they arrive, so either all or none of them can be undone. */
    long rollBackToSavepoint(String name) {
        Savepoints.Savepoint savepoint = savepoints.releaseSavepoint(name);
        if (savepoint.writeCount() != writeCount && savepoint.writeCount() != 0) {
            throw SqlErrors.createUnsupported("ROLLBACK TO a savepoint that has writes both before and after it");
        }
        boolean hasUndoneDdl = pendingCatalog != null && pendingCatalog.getStatementCount() > savepoint.ddlCount();
        if (pendingCatalog != null) {
            pendingCatalog.truncateStatements(savepoint.ddlCount());
        }
        if (savepoint.writeCount() != writeCount) {
            discardWrites();
        }
        if (pendingCatalog != null && hasUndoneDdl) {
            redefineWrittenTables(pendingCatalog.getCatalog());
        }
        settings.restoreState(savepoint.settings());
        savepoints.addSavepoint(savepoint);
        return savepoint.sequence();
    }

    void addHeldCursor(HeldCursor cursor) {
        heldCursors.removeIf(HeldCursor::isClosed);
        heldCursors.add(cursor);
    }

    boolean hasChanges() {
        return findPendingCatalog() != null || !writes.getWrittenTableIds().isEmpty();
    }

    /** Commits the DDL and the writes atomically. Returns their timestamp, if there are any. */
    OptionalLong commit() {
        boolean hasWrites = !writes.getWrittenTableIds().isEmpty();
        if (hasWrites && hasReadRows && settings.requiresConflictDetection()) {
            throw new LockstepException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "a transaction that both reads and writes is supported only at isolation level READ COMMITTED, because the commit does not check what its queries have read");
        }
        heldCursors.forEach(HeldCursor::checkQuery);
        if (pendingCatalog != null && pendingCatalog.hasChanges()) {
            writes.resolveStatements();
            if (hasWrites) {
                if (snapshot != null) {
                    pendingCatalog.recordReplacedSources(bindings, snapshot);
                }
                return OptionalLong.of(pendingCatalog.commitWithWrites(
                        writes,
                        committed -> {
                            checkWriteGrants(committed);
                            bindings.checkWrittenTables(committed);
                        },
                        findReadSnapshot(),
                        writeCount == ddlWriteCount ? this::repeatCatalogChanges : null));
            }
            return OptionalLong.of(pendingCatalog.commit());
        }
        return hasWrites ? OptionalLong.of(writes.commit()) : OptionalLong.empty();
    }

    /** A write to a dropped table fails for that reason. */
    private void checkWriteGrants(Catalog committed) {
        CatalogUser user = binder.getUser(committed);
        for (Grant grant : writeGrants) {
            if (!isUncommitted(grant.relationId()) && committed.findRelation(grant.relationId()) != null) {
                committed.checkGrant(user, grant);
            }
        }
        createSourceGrantCheck().accept(committed);
    }

    /** Unlike a written table, a copied one may be rewritten or dropped before the commit. */
    private Consumer<Catalog> createSourceGrantCheck() {
        return binder.createGrantCheck(Map.copyOf(sourceGrants));
    }

    private void checkReadable(LogicalPlan plan, Catalog committedCatalog, Set<Integer> visitedIds) {
        for (int relationId : LogicalPlans.getScannedRelationIds(plan)) {
            checkCommitted(relationId);
            if (writes.getWrittenTableIds().contains(relationId)
                    || hasWrittenOtherVersion(committedCatalog, relationId)) {
                throw createUncommittedError(committedCatalog, relationId);
            }
            if (visitedIds.add(relationId) && committedCatalog.findRelation(relationId) instanceof CatalogView view) {
                checkReadable(view.plan(), committedCatalog, visitedIds);
            }
        }
    }

    /** Returns whether concurrent DDL has replaced a table that a query reads by a written one, or the reverse. An AS OF means the table of its timestamp. */
    private boolean hasWrittenOtherVersion(Catalog readCatalog, int relationId) {
        return findReadSnapshot() != null
                && findPendingCatalog() == null
                && readCatalog.findRelation(relationId) instanceof CatalogTable read
                && bindings.hasWrittenVersionOf(read, writes.getWrittenTableIds());
    }

    void checkWritable() {
        if (settings.isReadOnly()) {
            throw new LockstepException(ErrorCode.READ_ONLY_TRANSACTION, "cannot write in a read-only transaction");
        }
    }

    private static LockstepException createUncommittedError(Catalog catalog, int relationId) {
        return LockstepException.format(
                ErrorCode.FEATURE_NOT_SUPPORTED,
                "reading a transaction's own uncommitted changes to \"%s\" is not supported; commit first",
                catalog.getRelation(relationId).name());
    }
}
