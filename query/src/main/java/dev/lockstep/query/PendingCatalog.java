package dev.lockstep.query;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.optimizer.Optimizer;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.sql.statement.Statement.ChangeCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** The DDL of an open transaction, which commits as one catalog version. */
final class PendingCatalog {
    private static final int MAX_ATTEMPT_COUNT = 100;

    private final List<Function<Catalog, ChangeCatalog>> statements = new ArrayList<>();
    private Catalog base;
    private Catalog catalog;

    PendingCatalog(Catalog base) {
        this.base = base;
        catalog = base;
    }

    /** Returns the catalog with the statements so far. */
    Catalog getCatalog() {
        return catalog;
    }

    /** Applies a statement, given as a function that binds and authorizes it against any catalog. */
    ChangeCatalog apply(Function<Catalog, ChangeCatalog> statement) {
        ChangeCatalog change = bind(statement);
        statements.add(statement);
        return change;
    }

    /**
     * Plans the dataflow and commits the catalog. After a concurrent change the statements are bound again if
     * {@code canRebind}, which may give new relations other ids.
     */
    void commit(Backend backend, Waiter waiter, boolean canRebind) {
        for (int attempt = 1; catalog.getVersion() != base.getVersion(); attempt++) {
            Catalog next = Optimizer.attachPlan(catalog.withVersion(base.getVersion() + 1));
            try {
                waiter.awaitCommit(backend.changeCatalog(next));
                if (canRebind && statements.size() == 1) {
                    ViewRebuilds.checkBuiltView(backend, waiter, base, next);
                }
                return;
            } catch (LockstepException failure) {
                if (failure.getCode() != ErrorCode.CATALOG_CONFLICT || !canRebind || attempt == MAX_ATTEMPT_COUNT) {
                    throw failure;
                }
            }
            catalog = waiter.await(backend.fetchCatalog());
            base = catalog;
            statements.forEach(this::bind);
        }
    }

    private ChangeCatalog bind(Function<Catalog, ChangeCatalog> statement) {
        ChangeCatalog change = statement.apply(catalog);
        if (change.catalog() != null) {
            catalog = change.catalog();
        }
        return change;
    }
}
