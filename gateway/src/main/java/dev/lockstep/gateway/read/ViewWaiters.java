package dev.lockstep.gateway.read;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogRelation;
import dev.lockstep.plan.catalog.ViewPlacement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The statements that wait for a backfill or a move in any pool, however long that takes. Confined to the event loop. */
public final class ViewWaiters {
    /** With a {@code targetPool}, the wait is for the view's move to that pool. */
    private record Condition(int viewId, @Nullable String targetPool) {}

    private final CatalogCache catalogs;
    private final PoolReaders pools;
    private final Map<Condition, CompletableFuture<Void>> waiters = new LinkedHashMap<>();

    ViewWaiters(CatalogCache catalogs, PoolReaders pools) {
        this.catalogs = catalogs;
        this.pools = pools;
    }

    /** See {@link dev.lockstep.query.Backend#awaitView}. */
    public CompletableFuture<Void> awaitView(int viewId, @Nullable String targetPool) {
        CompletableFuture<Void> result = waiters.computeIfAbsent(
                        new Condition(viewId, targetPool), _ -> new CompletableFuture<>())
                .copy();
        completeWaiters();
        return result;
    }

    void completeWaiters() {
        for (Condition condition : List.copyOf(waiters.keySet())) {
            LockstepException failure = findFailure(condition);
            CompletableFuture<Void> waiter = failure != null || isMet(condition) ? waiters.remove(condition) : null;
            if (waiter != null && failure != null) {
                waiter.completeExceptionally(failure);
            } else if (waiter != null) {
                waiter.complete(null);
            }
        }
    }

    private boolean isMet(Condition condition) {
        Catalog catalog = catalogs.getCatalog();
        PoolReader reader = pools.openReader(catalog, condition.viewId);
        return catalog.findRelation(condition.viewId) == null
                || (reader.timeline().isViewActive(condition.viewId, catalog.getActivationVersion(condition.viewId))
                        && (condition.targetPool == null || condition.targetPool.equals(reader.pool())));
    }

    private @Nullable LockstepException findFailure(Condition condition) {
        Catalog catalog = catalogs.getCatalog();
        CatalogRelation view = catalog.findRelation(condition.viewId);
        ViewPlacement placement = catalog.getPlacement(condition.viewId);
        if (view == null || condition.targetPool == null || condition.targetPool.equals(placement.pool())) {
            return null;
        }
        FailureCause cause = pools.openReader(condition.targetPool)
                .timeline()
                .getFailedViews()
                .get(view.id());
        if (cause != null && cause.catalogVersion() >= catalog.getTargetActivationVersion(view.id())) {
            return LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED,
                    "view \"%s\" cannot be built in pool=%s: %s",
                    view.name(),
                    condition.targetPool,
                    cause.message());
        }
        return condition.targetPool.equals(placement.targetPool())
                ? null
                : LockstepException.format(
                        ErrorCode.INVALID_REQUEST,
                        "the move of view \"%s\" to pool=%s has failed or was canceled by another session",
                        view.name(),
                        condition.targetPool);
    }
}
