package dev.lockstep.query;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.write.WriteFailure;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.query.write.PendingWrites;
import dev.lockstep.sql.parser.ParsedStatement;
import dev.lockstep.sql.statement.Statement;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The state of one transaction, implicit or in a block: its snapshot, its DDL and its writes. */
final class SessionTransaction {
    private final Backend backend;
    private final Waiter waiter;
    private final PendingWrites writes;
    private final SessionSettings settings;
    private @Nullable PendingCatalog pendingCatalog;
    private @Nullable Snapshot snapshot;
    private @Nullable Long nowTimestamp;
    private @Nullable Catalog firstWriteCatalog;

    /** {@code writes} is empty; sessions reuse its buffers between transactions. */
    SessionTransaction(Backend backend, Waiter waiter, PendingWrites writes, SessionSettings settings) {
        this.backend = backend;
        this.waiter = waiter;
        this.writes = writes;
        this.settings = settings;
    }

    /** Returns {@code now()} for writes. The first write fixes it, to the snapshot's timestamp or else the clock. */
    long getNowTimestamp() {
        if (nowTimestamp == null) {
            nowTimestamp = snapshot != null ? snapshot.timestamp() : System.currentTimeMillis();
        }
        return nowTimestamp;
    }

    /** Updates the cached catalog before the first write is bound, since another gateway may have recreated its table. */
    void refreshCatalog(ParsedStatement statement) {
        if (firstWriteCatalog == null && pendingCatalog == null && statement.isWrite()) {
            firstWriteCatalog = waiter.await(backend.fetchWriteCatalog());
        }
    }

    boolean hasChanges() {
        return pendingCatalog != null || !writes.getWrittenTableIds().isEmpty();
    }

    /** Discards the DDL, and keeps the snapshot and {@code now()}. The caller has cleared the writes. */
    void discardChanges() {
        pendingCatalog = null;
        firstWriteCatalog = null;
    }

    PendingWrites openWrites() {
        checkWritable();
        return writes;
    }

    /** Returns the catalog with this transaction's DDL, or null if it has none. */
    @Nullable
    Catalog findPendingCatalog() {
        return pendingCatalog == null ? null : pendingCatalog.getCatalog();
    }

    /** Applies the DDL of a statement, and returns the statement as it was bound. */
    Statement applyCatalogChange(Function<Catalog, Statement> statement) {
        checkWritable();
        if (pendingCatalog == null) {
            pendingCatalog = new PendingCatalog(backend, waiter);
        }
        Catalog previous = pendingCatalog.getCatalog();
        Statement change = pendingCatalog.apply(statement);
        writes.setCatalog(pendingCatalog.getCatalog());
        for (int tableId : writes.getWrittenTableIds()) {
            if (pendingCatalog.getCatalog().findRelation(tableId) == null) {
                throw new LockstepException(
                        ErrorCode.FEATURE_NOT_SUPPORTED,
                        "dropping a table that this transaction has written is not supported; commit first");
            }
        }
        new ColumnChanges(backend, waiter, previous, pendingCatalog.getCatalog()).checkRequiredColumns(writes);
        return change;
    }

    /** Returns whether the transaction has written a table that it creates. */
    boolean hasWrittenNewTable() {
        return pendingCatalog != null && writes.getWrittenTableIds().stream().anyMatch(pendingCatalog::createsRelation);
    }

    /** Binds the transaction's DDL again, against the newest catalog. */
    void rebindCatalogChanges() {
        PendingCatalog pending = requireNonNull(pendingCatalog);
        pending.rebindStatements(waiter.await(backend.fetchCatalog()));
        writes.setCatalog(pending.getCatalog());
    }

    /** Returns the snapshot that all reads of the transaction share; the first call's options choose it. */
    Snapshot acquireSnapshot(ReadOptions options) {
        if (snapshot == null) {
            snapshot = waiter.await(backend.acquireSnapshot(options));
        }
        Long asOfTimestamp = options.asOfTimestamp();
        if (asOfTimestamp != null && asOfTimestamp != snapshot.timestamp()) {
            throw LockstepException.format(
                    ErrorCode.INVALID_REQUEST,
                    "AS OF %d differs from timestamp=%d, which this transaction already reads",
                    asOfTimestamp,
                    snapshot.timestamp());
        }
        return snapshot;
    }

    /** Like {@link #acquireSnapshot(ReadOptions)}, with the AS OF of {@code query} if it has one. */
    Snapshot acquireSnapshot(Statement.Select query, ReadOptions options) {
        return acquireSnapshot(
                query.asOfTimestamp() == null ? options : new ReadOptions(query.asOfTimestamp(), null, 0));
    }

    @Nullable
    Snapshot findSnapshot() {
        return snapshot;
    }

    /** Lets the next read choose another snapshot. Nothing may have been read from this one. */
    void releaseSnapshot() {
        snapshot = null;
    }

    /** Refuses a query whose PostgreSQL answer would depend on this transaction's uncommitted changes. */
    void checkReadable(LogicalPlan plan, Catalog committedCatalog) {
        if (hasChanges()) {
            checkReadable(plan, committedCatalog, new HashSet<>());
        }
    }

    /** Commits the DDL and the writes atomically. Returns the writes' timestamp, if there are any. */
    OptionalLong commit(SessionBinder binder) {
        boolean hasWrites = !writes.getWrittenTableIds().isEmpty();
        if (hasWrites && snapshot != null && settings.requiresConflictDetection()) {
            throw new LockstepException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "a transaction that both reads and writes is supported only at isolation level READ COMMITTED, because the commit does not check what its queries have read");
        }
        if (pendingCatalog != null && pendingCatalog.hasChanges()) {
            writes.resolveStatements();
            if (hasWrites) {
                return OptionalLong.of(pendingCatalog.commitWithWrites(writes, binder));
            }
            pendingCatalog.commit();
        }
        return hasWrites ? OptionalLong.of(commitWrites()) : OptionalLong.empty();
    }

    /** Commits writes without DDL. A concurrently recreated table is a conflict, because a retry will find it. */
    private long commitWrites() {
        try {
            return writes.commit();
        } catch (LockstepException failure) {
            if (failure.getCode() == ErrorCode.UNDEFINED_TABLE && firstWriteCatalog != null) {
                checkNoTableIsRecreated(firstWriteCatalog, waiter.await(backend.fetchCatalog()));
            }
            throw failure;
        }
    }

    private void checkNoTableIsRecreated(Catalog earlier, Catalog current) {
        for (int tableId : writes.getWrittenTableIds()) {
            CatalogRelation table = earlier.findRelation(tableId);
            if (table != null && current.findRelation(tableId) == null && current.findRelation(table.name()) != null) {
                throw WriteFailure.forCatalogConflict(table.name()).toException();
            }
        }
    }

    private void checkReadable(LogicalPlan plan, Catalog committedCatalog, Set<Integer> visitedIds) {
        for (int relationId : LogicalPlans.getScannedRelationIds(plan)) {
            boolean isNew = pendingCatalog != null
                    && !hasSameContent(
                            committedCatalog.findRelation(relationId),
                            pendingCatalog.getCatalog().getRelation(relationId));
            if (isNew || writes.getWrittenTableIds().contains(relationId)) {
                Catalog catalog = pendingCatalog != null ? pendingCatalog.getCatalog() : committedCatalog;
                throw LockstepException.format(
                        ErrorCode.FEATURE_NOT_SUPPORTED,
                        "reading a transaction's own uncommitted changes to \"%s\" is not supported; commit first",
                        catalog.getRelation(relationId).name());
            }
            if (visitedIds.add(relationId) && committedCatalog.findRelation(relationId) instanceof CatalogView view) {
                checkReadable(view.plan(), committedCatalog, visitedIds);
            }
        }
    }

    private static boolean hasSameContent(@Nullable CatalogRelation committed, CatalogRelation pending) {
        return committed instanceof CatalogView view
                ? pending instanceof CatalogView replacement && view.revision() == replacement.revision()
                : committed != null
                        && !StagingTable.isStaging(committed)
                        && committed.columns().size() >= pending.columns().size();
    }

    private void checkWritable() {
        if (settings.isReadOnly()) {
            throw new LockstepException(ErrorCode.READ_ONLY_TRANSACTION, "cannot write in a read-only transaction");
        }
    }
}
