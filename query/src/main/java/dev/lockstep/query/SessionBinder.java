package dev.lockstep.query;

import dev.lockstep.core.DataType;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.Grant;
import dev.lockstep.sql.binder.Binder;
import dev.lockstep.sql.parser.ParsedStatement;
import dev.lockstep.sql.statement.BoundStatement;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.statement.StatementDescription;
import dev.lockstep.sql.syntax.StatementSyntax;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Binds and authorizes one user's statements: against the cached catalog first, and a fresh one if that fails. */
final class SessionBinder {
    private final Backend backend;
    private final Waiter waiter;
    private final Login login;
    private final SessionSettings settings;
    private long lastCatalogVersion;
    private boolean lastStatementNamesRelations;
    private Runnable lastAccessCheck = () -> {};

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
        return lastCatalogVersion;
    }

    /** Returns whether the last statement names a table, a view or a system catalog. */
    boolean lastStatementNamesRelations() {
        return lastStatementNamesRelations;
    }

    /** Returns a check that the user may still run the last statement. */
    Runnable getLastAccessCheck() {
        return lastAccessCheck;
    }

    /** Returns the session's user, or throws PERMISSION_DENIED if it has been dropped. */
    CatalogUser getUser(Catalog catalog) {
        return login.getUser(catalog);
    }

    void authorizeWriter(TransactionWriter writer) {
        writer.setUser(login.userName(), login.catalogVersion());
    }

    /** Binds a query against the catalog of its timestamp. The newest grants apply to the relations that still exist. */
    Statement bindAtSnapshot(Snapshot snapshot, ParsedStatement parsed, List<Literal> values) {
        BoundStatement bound = Binder.bind(snapshot.catalog(), parsed, values, settings.getTimeZone());
        recordBinding(bound, snapshot.catalog());
        lastAccessCheck.run();
        return bound.statement();
    }

    StatementDescription describe(@Nullable Catalog pendingCatalog, ParsedStatement parsed, List<DataType> types) {
        return resolve(pendingCatalog, catalog -> Binder.describe(catalog, parsed, types));
    }

    Statement bind(@Nullable Catalog pendingCatalog, ParsedStatement parsed, List<Literal> values) {
        return resolve(pendingCatalog, catalog -> bindAgainst(catalog, parsed, values, settings.getTimeZone()));
    }

    Statement bindAgainst(Catalog catalog, ParsedStatement parsed, List<Literal> values, SqlTimeZone zone) {
        CatalogUser user = getUser(catalog);
        BoundStatement bound = Binder.bind(catalog, parsed, values, zone);
        bound.checkAccess(catalog, user);
        recordBinding(bound, catalog);
        if (bound.statement() instanceof Statement.ChangeCatalog change && change.catalog() != null) {
            if (change.commandTag().equals(StatementSyntax.RefreshView.COMMAND_TAG)) {
                return ViewRebuilds.resolveRefresh(backend, catalog, user, change);
            }
            return new Statement.ChangeCatalog(
                    change.commandTag(),
                    backend.getSecretCipher().encryptPasswords(change.catalog()),
                    change.notices());
        }
        return bound.statement();
    }

    private void recordBinding(BoundStatement bound, Catalog catalog) {
        Set<Grant> grants = bound.requiredGrants();
        lastCatalogVersion = catalog.getVersion();
        lastStatementNamesRelations = !grants.isEmpty() || bound.readsSystemView();
        lastAccessCheck = () -> {
            Catalog newest = backend.getCachedCatalog();
            getUser(newest);
            for (Grant grant : grants) {
                boolean isDropped =
                        grant.relationId() != Grant.ALL_RELATIONS && newest.findRelation(grant.relationId()) == null;
                Catalog authority = isDropped ? catalog : newest;
                authority.checkGrant(getUser(authority), grant);
            }
        };
    }

    private <T> T resolve(@Nullable Catalog pendingCatalog, Function<Catalog, T> resolver) {
        if (pendingCatalog != null) {
            return resolver.apply(pendingCatalog);
        }
        Catalog cached = backend.getCachedCatalog();
        try {
            return resolver.apply(cached);
        } catch (LockstepException failure) {
            Catalog fresh = waiter.await(backend.fetchCatalog());
            if (fresh.getVersion() == cached.getVersion()) {
                throw failure;
            }
            return resolver.apply(fresh);
        }
    }
}
