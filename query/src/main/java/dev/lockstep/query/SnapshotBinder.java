package dev.lockstep.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.Grant;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.query.read.QueryRunner;
import dev.lockstep.sql.parser.ParsedStatement;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.statement.Statement.Select;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds one statement. A query is bound against the catalog of its transaction's snapshot, at which its views are active. */
record SnapshotBinder(
        Backend backend,
        Waiter waiter,
        SessionBinder binder,
        SessionTransaction transaction,
        ParsedStatement parsed,
        List<Literal> values) {
    /** Binds against the newest catalog, or for a query that DDL has since invalidated, against that of the snapshot. */
    Statement bindStatement() {
        return bindStatement(null);
    }

    /** Like {@link #bindStatement()}, for a request whose queries read at {@code asOfTimestamp} unless they have their own. */
    Statement bindStatement(@Nullable Long asOfTimestamp) {
        transaction.refreshCatalog(parsed);
        // The statement is bound against this version or a later one.
        Catalog known = backend.getCachedCatalog();
        Statement statement = bindNewestOrEarlier(asOfTimestamp);
        if (!(statement instanceof Statement.ChangeCatalog)) {
            backend.checkUpgraded(known, binder.getLastGrants());
        }
        return statement;
    }

    private Statement bindNewestOrEarlier(@Nullable Long asOfTimestamp) {
        try {
            return binder.bind(transaction.findPendingCatalog(), parsed, values);
        } catch (LockstepException failure) {
            Snapshot snapshot = findSnapshot(asOfTimestamp);
            Statement earlier = snapshot == null || !hasNamesOf(snapshot)
                    ? null
                    : tryBindAt(snapshot, parsed.isQuery() && !snapshot.isAsOf());
            if (earlier == null || findQuery(earlier) == null) {
                throw failure;
            }
            return earlier;
        }
    }

    /** Returns whether a query has the names of {@code snapshot}, instead of those of the transaction's own DDL. */
    private boolean hasNamesOf(Snapshot snapshot) {
        return snapshot.isAsOf() || transaction.findPendingCatalog() == null;
    }

    /**
     * Acquires the snapshot of a query that {@link #bindStatement} has just returned, and binds it there. If {@code
     * mayReplaceSnapshot}, a read without a freshness bound waits for views that are being backfilled. Any other statement is
     * returned unchanged.
     */
    Statement rebindQuery(Statement statement, ReadOptions options, boolean mayReplaceSnapshot) {
        Select query = findQuery(statement);
        if (query == null) {
            return statement;
        }
        if (!needsSnapshot(query, binder)) {
            return rebindWithoutSnapshot(statement, options);
        }
        boolean readsRows = !(statement instanceof Statement.CreateTableAs create) || create.withData();
        if (readsRows && transaction.findReadSnapshot() != null && transaction.findPendingCatalog() == null) {
            // The snapshot's definitions may lead to other tables than those that the transaction has written.
            transaction.checkReadable(query.plan(), binder.getLastCatalog());
        }
        long boundVersion = binder.getLastCatalogVersion();
        PendingCatalog pendingCatalog = transaction.findPendingCatalog();
        while (true) {
            Snapshot snapshot = transaction.acquireSnapshot(query, options);
            long version = snapshot.catalog().getVersion();
            Statement rebound = statement;
            if (pendingCatalog != null && !hasNamesOf(snapshot)) {
                checkPendingQuery(statement, pendingCatalog, snapshot);
            } else if (pendingCatalog != null
                    || snapshot.stored() != null
                    || (snapshot.isAsOf() && version >= boundVersion)) {
                // Its catalog also has the tables that were dropped since.
                rebound = bindAt(snapshot);
            } else if (version < boundVersion) {
                rebound = tryBindAt(snapshot, false);
            } else if (version != binder.getLastCatalogVersion() || version != boundVersion) {
                rebound = bindAt(snapshot);
            }
            if (rebound != null && snapshot.isAsOf() && snapshot.stored() == null) {
                checkPlainViewsExisted(snapshot);
                checkViewNames(snapshot);
            }
            List<Integer> viewIds = rebound == null ? List.of() : listViewIds(rebound, snapshot.catalog());
            if (rebound != null
                    && (viewIds.isEmpty()
                            || snapshot.isAsOf()
                            || waiter.await(backend.areViewsActive(snapshot, viewIds)))) {
                return rebound;
            }
            if (!mayReplaceSnapshot) {
                throw createUnavailableError(ErrorCode.CATALOG_CONFLICT, snapshot);
            }
            if (options.maxStalenessMillis() != null) {
                throw createUnavailableError(ErrorCode.STALENESS_EXCEEDED, snapshot);
            }
            if (rebound == null) {
                waiter.await(backend.awaitCatalogVersion(boundVersion));
            }
            viewIds.forEach(viewId -> waiter.await(backend.awaitView(snapshot.catalog(), viewId, null)));
            transaction.releaseSnapshot();
        }
    }

    /**
     * Binds a read that names relations but takes no snapshot, against a catalog that is as fresh as {@code options} require: SUBSCRIBE,
     * EXPLAIN, or a query of system catalogs.
     */
    Statement rebindWithoutSnapshot(Statement statement, ReadOptions options) {
        if (!binder.lastStatementNamesRelations()) {
            return statement;
        }
        ReadOptions catalogOptions = binder.lastStatementReadsOnlyStatus() ? ReadOptions.STRICT : options;
        Catalog fresh = binder.fetchCatalog(catalogOptions, binder.findSeenTimestamp(parsed, values));
        if (transaction.findPendingCatalog() != null) {
            if (findQuery(statement) == null) {
                binder.getLastGrants().forEach(grant -> transaction.checkCommitted(grant.relationId()));
            }
            if (statement instanceof Statement.ExplainQuery explain) {
                LogicalPlans.getScannedRelationIds(explain.plan()).forEach(transaction::checkCommitted);
            }
            return statement;
        }
        return fresh.getVersion() == binder.getLastCatalogVersion() ? statement : bindStatement();
    }

    /** Returns whether the query that was bound last depends on its timestamp, if only by the definition of a view. */
    static boolean needsSnapshot(Select query, SessionBinder binder) {
        return QueryRunner.needsSnapshot(query) || !binder.getLastGrants().isEmpty();
    }

    /** A scan refuses a table or materialized view that is newer than its timestamp, but no scan names a plain view. */
    private void checkPlainViewsExisted(Snapshot snapshot) {
        for (Grant grant : binder.getLastGrants()) {
            if (snapshot.catalog().findRelation(grant.relationId()) instanceof CatalogView view
                    && !view.materialized()
                    && !waiter.await(backend.isCatalogCommitted(
                            snapshot.catalog().getFirstVersion(view.id()), snapshot.timestamp()))) {
                throw LockstepException.format(
                        ErrorCode.UNDEFINED_TABLE,
                        "view \"%s\" was created after timestamp=%d",
                        view.name(),
                        snapshot.timestamp());
            }
        }
    }

    /** The sequencers may have discarded the definition of the view with the names that it had at the snapshot. */
    private void checkViewNames(Snapshot snapshot) {
        for (Grant grant : binder.getLastGrants()) {
            long version = snapshot.catalog().getNamingVersion(grant.relationId());
            if (version != 0
                    && snapshot.catalog().getRelation(grant.relationId()) instanceof CatalogView view
                    && !waiter.await(backend.isCatalogCommitted(version, snapshot.timestamp()))) {
                throw LockstepException.format(
                        ErrorCode.UNDEFINED_TABLE,
                        "view \"%s\" or one of its columns got its name after timestamp=%d",
                        view.name(),
                        snapshot.timestamp());
            }
        }
    }

    /** Throws unless a query that is bound against a pending catalog has the same meaning at {@code snapshot}. */
    private void checkPendingQuery(Statement statement, PendingCatalog pendingCatalog, Snapshot snapshot) {
        binder.getLastAccessCheck().run();
        for (Grant grant : binder.getLastGrants()) {
            if (!(statement instanceof Statement.InsertSelect insert
                    && insert.table().id() == grant.relationId())) {
                pendingCatalog.checkUnchanged(grant.relationId(), snapshot.catalog());
            }
        }
        for (int relationId : LogicalPlans.getScannedRelationIds(
                requireNonNull(findQuery(statement)).plan())) {
            transaction.checkCommitted(relationId);
            pendingCatalog.checkUnchanged(relationId, snapshot.catalog());
        }
    }

    private Statement bindAt(Snapshot snapshot) {
        return binder.bindAtSnapshot(snapshot, transaction.findPendingCatalog(), parsed, values);
    }

    /** Returns the transaction's snapshot, which an AS OF acquires if there is none yet. */
    private @Nullable Snapshot findSnapshot(@Nullable Long asOfTimestamp) {
        Long ownTimestamp = binder.findAsOfTimestamp(parsed, values);
        Long timestamp = ownTimestamp != null ? ownTimestamp : asOfTimestamp;
        return transaction.findSnapshot() != null || timestamp == null
                ? transaction.findSnapshot()
                : transaction.acquireSnapshot(new ReadOptions(timestamp, null, 0));
    }

    /** Returns null on a failure, except that it throws PERMISSION_DENIED if {@code reportsDenial}. */
    private @Nullable Statement tryBindAt(Snapshot snapshot, boolean reportsDenial) {
        try {
            Statement statement = bindAt(snapshot);
            // No upgrade changes the catalog or the rows of a named snapshot.
            if (snapshot.stored() == null) {
                backend.checkUpgraded(snapshot.catalog(), binder.getLastGrants());
            }
            return statement;
        } catch (LockstepException failure) {
            if (reportsDenial && failure.getCode() == ErrorCode.PERMISSION_DENIED) {
                throw failure;
            }
            return null;
        }
    }

    /** Returns the query of a statement, if it has one. */
    static @Nullable Select findQuery(Statement statement) {
        return switch (statement) {
            case Select select -> select;
            case Statement.DeclareCursor declare -> findQuery(declare.source());
            case Statement.CopyTo copy -> findQuery(copy.source());
            case Statement.InsertSelect insert -> insert.query();
            case Statement.CreateTableAs create -> create.query();
            case Statement.AnalyzeQuery analyze -> analyze.query();
            default -> null;
        };
    }

    /** Returns the views of a statement's feed. */
    static List<CatalogView> listSubscribedViews(Statement statement) {
        return switch (statement) {
            case Statement.Subscribe subscribe -> Lists.transform(subscribe.views(), Statement.SubscribedView::view);
            case Statement.DeclareCursor declare -> listSubscribedViews(declare.source());
            case Statement.CopyTo copy -> listSubscribedViews(copy.source());
            default -> List.of();
        };
    }

    /** Returns the materialized views that a query reads. */
    private static List<Integer> listViewIds(Statement statement, Catalog catalog) {
        return LogicalPlans.getScannedRelationIds(
                        requireNonNull(findQuery(statement)).plan())
                .stream()
                .filter(id -> catalog.findRelation(id) instanceof CatalogView)
                .toList();
    }

    private static LockstepException createUnavailableError(ErrorCode code, Snapshot snapshot) {
        return LockstepException.format(
                code,
                "a relation of the query was created after timestamp=%d or was still backfilling; read at a later timestamp",
                snapshot.timestamp());
    }
}
