package dev.lockstep.query;

import com.google.common.collect.Iterables;
import dev.lockstep.core.Cursor;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.ConnectorActivation;
import dev.lockstep.plan.catalog.Grant;
import dev.lockstep.sql.binder.Binder;
import dev.lockstep.sql.parser.ParsedStatement;
import dev.lockstep.sql.statement.BoundStatement;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.statement.StatementDescription;
import dev.lockstep.sql.syntax.StatementSyntax;
import dev.lockstep.sql.system.SnapshotStatus;
import dev.lockstep.state.StateStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Binds and authorizes one user's statements: against the cached catalog first, and a fresh one if that fails. */
final class SessionBinder {
    private final Backend backend;
    private final Waiter waiter;
    private final Login login;
    private final SessionSettings settings;
    private Catalog lastCatalog = Catalog.EMPTY;
    private Catalog lastTargetCatalog = Catalog.EMPTY;
    private boolean lastStatementNamesRelations;
    private boolean lastStatementReadsOnlyStatus;
    private Set<Grant> lastGrants = Set.of();
    private Runnable lastAccessCheck = () -> {};
    private long requestMinTimestamp;

    SessionBinder(Backend backend, Waiter waiter, Login login, SessionSettings settings) {
        this.settings = settings;
        this.backend = backend;
        this.waiter = waiter;
        this.login = login;
    }

    /** Returns whether the statement is COMMIT or ROLLBACK. */
    static boolean isEndOfBlock(ParsedStatement parsed) {
        try {
            Statement statement = Binder.bind(Catalog.EMPTY, parsed, List.of()).statement();
            return statement instanceof Statement.Commit || statement instanceof Statement.Rollback;
        } catch (LockstepException _) {
            return false;
        }
    }

    /** Returns the version of the catalog that the last statement was bound against. */
    long getLastCatalogVersion() {
        return lastCatalog.getVersion();
    }

    /** Returns the catalog in which the names of the last statement's query were resolved. */
    Catalog getLastCatalog() {
        return lastCatalog;
    }

    /** Returns the catalog in which the tables that the last statement writes were resolved. */
    Catalog getLastTargetCatalog() {
        return lastTargetCatalog;
    }

    /** Returns the catalog of the tables that a statement writes, whatever the timestamp of its query. */
    Catalog getTargetCatalog(@Nullable PendingCatalog pendingCatalog) {
        return pendingCatalog == null ? backend.getCachedCatalog() : pendingCatalog.getCatalog();
    }

    /** Returns whether the last statement names a table, a view or a system catalog. */
    boolean lastStatementNamesRelations() {
        return lastStatementNamesRelations;
    }

    boolean lastStatementReadsOnlyStatus() {
        return lastStatementReadsOnlyStatus;
    }

    /** Returns the grants that the last statement needs, which name its tables and views. */
    Set<Grant> getLastGrants() {
        return lastGrants;
    }

    /** Returns a check that the user may still run the last statement. */
    Runnable getLastAccessCheck() {
        return lastAccessCheck;
    }

    /** Returns the session's user, or throws PERMISSION_DENIED if it has been dropped. */
    CatalogUser getUser(Catalog catalog) {
        return login.getUser(catalog);
    }

    /** Like {@link #getUser}, for a catalog in which the session's own transaction may have changed the password. */
    private CatalogUser getUserIgnoringPassword(Catalog catalog) {
        return catalog.getUser(login.userName(), login.catalogVersion());
    }

    void authorizeWriter(TransactionWriter writer) {
        writer.setUser(login.userName(), login.catalogVersion());
    }

    /** Binds a query against the catalog of its timestamp, and its target against the newest. The newest grants apply to the relations that still exist. */
    Statement bindAtSnapshot(
            Snapshot snapshot, @Nullable PendingCatalog pendingCatalog, ParsedStatement parsed, List<Literal> values) {
        Catalog catalog = snapshot.catalog();
        Catalog targetCatalog = getTargetCatalog(pendingCatalog);
        BoundStatement bound = Binder.bind(catalog, targetCatalog, parsed, values, settings.getTimeZone());
        IntPredicate isUncommitted =
                id -> pendingCatalog != null && pendingCatalog.isUncommitted(id) && catalog.findRelation(id) == null;
        bound.requiredGrants().stream()
                .filter(grant -> isUncommitted.test(grant.relationId()))
                .forEach(grant -> targetCatalog.checkGrant(getUserIgnoringPassword(targetCatalog), grant));
        recordBinding(bound, catalog, targetCatalog, isUncommitted);
        lastAccessCheck.run();
        return bound.statement();
    }

    StatementDescription describe(
            @Nullable PendingCatalog pendingCatalog, ParsedStatement parsed, List<DataType> types) {
        Long timestamp = findAsOfTimestamp(parsed, List.of());
        Function<Catalog, StatementDescription> describer =
                catalog -> Binder.describe(catalog, getTargetCatalog(pendingCatalog), parsed, types);
        if (timestamp == null) {
            return hasAsOfParameter(parsed)
                    ? describeWithDroppedRelations(pendingCatalog, describer)
                    : resolve(pendingCatalog, () -> findSeenTimestamp(parsed, List.of()), describer);
        }
        try {
            Snapshot snapshot = waiter.await(backend.acquireSnapshot(new ReadOptions(timestamp, null, 0)));
            return describer.apply(snapshot.catalog());
        } catch (LockstepException failure) {
            if (failure.getCode() == ErrorCode.QUERY_CANCELED) {
                throw failure;
            }
            // A timestamp that is unreadable now may be readable at the execution, which otherwise reports the failure.
            try {
                return resolve(pendingCatalog, settings::getMinTimestamp, describer);
            } catch (LockstepException _) {
                throw failure;
            }
        }
    }

    boolean hasAsOfParameter(ParsedStatement parsed) {
        try {
            Binder.findAsOfTimestamp(parsed.syntax(), List.of(), settings.getTimeZone());
            return false;
        } catch (LockstepException _) {
            return true;
        }
    }

    /** The timestamp is not known yet, so a name that no current relation has may mean any that is still readable. */
    private StatementDescription describeWithDroppedRelations(
            @Nullable PendingCatalog pendingCatalog, Function<Catalog, StatementDescription> describer) {
        try {
            return resolve(pendingCatalog, settings::getMinTimestamp, describer);
        } catch (LockstepException failure) {
            if (failure.getCode() != ErrorCode.UNDEFINED_TABLE) {
                throw failure;
            }
            long newest = waiter.await(backend.acquireSnapshot(new ReadOptions(null, null, 0)))
                    .timestamp();
            List<Long> timestamps = new ArrayList<>(List.of(Math.max(1, newest - StateStore.HISTORY_MILLIS)));
            backend.findSnapshotService()
                    .ifPresent(service -> waiter.await(service.listSnapshots()).stream()
                            .map(SnapshotStatus::timestamp)
                            .sorted(Comparator.reverseOrder())
                            .forEach(timestamps::add));
            for (long timestamp : timestamps) {
                try {
                    return describer.apply(waiter.await(backend.acquireSnapshot(new ReadOptions(timestamp, null, 0)))
                            .catalog());
                } catch (LockstepException earlierFailure) {
                    if (earlierFailure.getCode() == ErrorCode.QUERY_CANCELED) {
                        throw earlierFailure;
                    }
                }
            }
            throw failure;
        }
    }

    /** Returns the AS OF of a statement that may name dropped tables, or null if it has none or {@code values} do not give it. */
    @Nullable
    Long findAsOfTimestamp(ParsedStatement parsed, List<Literal> values) {
        try {
            return Binder.findAsOfTimestamp(parsed.syntax(), values, settings.getTimeZone());
        } catch (LockstepException _) {
            return null;
        }
    }

    /** A pending catalog has the grants of the time when it was opened, so the newest ones are checked as well. */
    Statement bind(@Nullable PendingCatalog pendingCatalog, ParsedStatement parsed, List<Literal> values) {
        IntPredicate isUncommitted = id -> pendingCatalog != null && pendingCatalog.isUncommitted(id);
        Statement statement = resolve(
                pendingCatalog,
                () -> findSeenTimestamp(parsed, values),
                catalog -> bindAgainst(catalog, isUncommitted, parsed, values, settings.getTimeZone()));
        if (pendingCatalog != null && !(statement instanceof Statement.Rollback)) {
            lastAccessCheck.run();
        }
        return statement;
    }

    /** Binds DDL, whose commit binds it again unless {@code catalog} is based on the newest version. */
    Statement.ChangeCatalog bindChange(
            Catalog catalog, ParsedStatement parsed, List<Literal> values, SqlTimeZone zone) {
        return (Statement.ChangeCatalog) bindAgainst(catalog, _ -> true, parsed, values, zone);
    }

    private Statement bindAgainst(
            Catalog catalog,
            IntPredicate isUncommitted,
            ParsedStatement parsed,
            List<Literal> values,
            SqlTimeZone zone) {
        CatalogUser user = getUserIgnoringPassword(catalog);
        getUser(backend.getCachedCatalog());
        BoundStatement bound = Binder.bind(catalog, parsed, values, zone);
        bound.checkAccess(catalog, user);
        recordBinding(bound, catalog, catalog, isUncommitted);
        if (bound.statement() instanceof Statement.ChangeCatalog change && change.catalog() != null) {
            if (change.commandTag().equals(StatementSyntax.RefreshView.COMMAND_TAG)) {
                return ViewRebuilds.resolveRefresh(backend, catalog, user, change);
            }
            return new Statement.ChangeCatalog(
                    change.commandTag(),
                    ConnectorActivation.resolveMarks(
                            backend.getSecretCipher().encryptPasswords(change.catalog()),
                            backend.getIncarnationId(),
                            System.currentTimeMillis()),
                    change.notices(),
                    change.rewrite());
        }
        return bound.statement();
    }

    /** Frees the catalogs of the last statement. */
    void forgetLastBinding() {
        lastCatalog = Catalog.EMPTY;
        lastTargetCatalog = Catalog.EMPTY;
        lastAccessCheck = () -> {
            throw new IllegalStateException("no statement was bound since the transaction ended");
        };
    }

    private void recordBinding(
            BoundStatement bound, Catalog catalog, Catalog targetCatalog, IntPredicate isUncommitted) {
        lastGrants = bound.requiredGrants();
        List<Grant> grants = lastGrants.stream()
                .filter(grant -> grant.relationId() == Grant.ALL_RELATIONS || !isUncommitted.test(grant.relationId()))
                .toList();
        lastCatalog = catalog;
        lastTargetCatalog = targetCatalog;
        lastStatementNamesRelations = !lastGrants.isEmpty() || bound.readsSystemView();
        lastStatementReadsOnlyStatus = bound.readsOnlyStatus();
        lastAccessCheck = () -> {
            Catalog newest = backend.getCachedCatalog();
            CatalogUser user = getUser(newest);
            grants.forEach(grant -> checkGrant(grant, catalog, newest, user));
        };
    }

    /** Returns a thread-safe check that the user holds, in a later catalog, the keys of {@code bindingCatalogs}, whose values have their relations. */
    Consumer<Catalog> createGrantCheck(Map<Grant, Catalog> bindingCatalogs) {
        return newest -> bindingCatalogs.forEach(
                (grant, catalog) -> checkGrant(grant, catalog, newest, getUserIgnoringPassword(newest)));
    }

    /** Throws unless {@code user} of {@code newest} holds a grant on a relation of {@code catalog}, which may have been rewritten or dropped since. */
    private static void checkGrant(Grant grant, Catalog catalog, Catalog newest, CatalogUser user) {
        boolean isDropped =
                grant.relationId() != Grant.ALL_RELATIONS && newest.findRelation(grant.relationId()) == null;
        CatalogTable successor = isDropped ? findRewrittenTable(catalog, newest, grant.relationId()) : null;
        if (successor != null) {
            newest.checkGrant(user, new Grant(grant.privilege(), successor.id()));
        } else if (isDropped) {
            checkDroppedGrant(catalog, user, grant);
        } else {
            newest.checkGrant(user, grant);
        }
    }

    /** Returns the table of {@code newest} that has taken over the grants of one in {@code catalog} through rewrites. */
    private static @Nullable CatalogTable findRewrittenTable(Catalog catalog, Catalog newest, int relationId) {
        if (!(catalog.findRelation(relationId) instanceof CatalogTable table)) {
            return null;
        }
        int originalId = table.evolution().originalId() == 0
                ? relationId
                : table.evolution().originalId();
        return Iterables.find(
                newest.getTables(), candidate -> candidate.evolution().originalId() == originalId, null);
    }

    /** A dropped relation has no grants. The user's on all relations apply, and those of {@code catalog}, which has it, until any is revoked. */
    private static void checkDroppedGrant(Catalog catalog, CatalogUser newestUser, Grant grant) {
        CatalogUser earlierUser = catalog.findUser(newestUser.name());
        catalog.checkGrant(
                earlierUser != null
                                && !newestUser.hasGrant(grant)
                                && earlierUser.nonce() == newestUser.nonce()
                                && earlierUser.revocationCount() == newestUser.revocationCount()
                        ? earlierUser
                        : newestUser,
                grant);
    }

    /** Returns a catalog that is as fresh as a read with {@code options} must be. With a freshness bound, that needs no sequencer. */
    Catalog fetchCatalog(ReadOptions options, long seenTimestamp) {
        boolean isBounded = options.maxStalenessMillis() != null;
        if (isBounded || options.getRequestedTimestamp() != 0) {
            waiter.await(backend.acquireSnapshot(options));
            if (isBounded || seenTimestamp <= options.getRequestedTimestamp()) {
                return backend.getCachedCatalog();
            }
        }
        return waiter.await(backend.fetchCatalog(seenTimestamp));
    }

    /** Sets the min_timestamp of the current request, if that has one beside the session's. */
    void setRequestMinTimestamp(long timestamp) {
        requestMinTimestamp = timestamp;
    }

    /** Returns the newest timestamp that the client claims to have seen, so that its names may be from then. */
    long findSeenTimestamp(ParsedStatement parsed, List<Literal> values) {
        long minTimestamp = Math.max(requestMinTimestamp, settings.getMinTimestamp());
        try {
            Cursor cursor = Binder.findFeedCursor(parsed.syntax(), values, settings.getTimeZone());
            return cursor == null ? minTimestamp : Math.max(minTimestamp, cursor.timestamp());
        } catch (LockstepException _) {
            return minTimestamp;
        }
    }

    private <T> T resolve(
            @Nullable PendingCatalog pendingCatalog, LongSupplier seenTimestamp, Function<Catalog, T> resolver) {
        if (pendingCatalog != null) {
            return resolver.apply(pendingCatalog.getCatalog());
        }
        Catalog cached = backend.getCachedCatalog();
        try {
            return resolver.apply(cached);
        } catch (LockstepException failure) {
            Catalog fresh = waiter.await(backend.fetchCatalog(seenTimestamp.getAsLong()));
            if (fresh.getVersion() == cached.getVersion()) {
                throw failure;
            }
            return resolver.apply(fresh);
        }
    }
}
