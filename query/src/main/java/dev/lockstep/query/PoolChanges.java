package dev.lockstep.query;

import com.google.common.collect.Sets;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.sql.system.PoolStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The part of a DDL commit that concerns pools other than the default one. It waits only for the pools of the views that it builds. */
final class PoolChanges {
    private PoolChanges() {}

    /** Throws UNDEFINED_OBJECT if {@code next} places the first view in a pool that has no workers. */
    static void checkPools(Backend backend, Waiter waiter, Catalog base, Catalog next) {
        for (String pool : Sets.difference(next.listPools(), base.listPools())) {
            if (waiter.await(backend.fetchPools()).stream()
                    .map(PoolStatus::name)
                    .noneMatch(pool::equals)) {
                throw LockstepException.format(
                        ErrorCode.UNDEFINED_OBJECT,
                        "pool \"%s\" does not exist; start its workers with 'lockstep node --role worker --pool %s' or 'lockstep cluster start --pool %s=2'",
                        pool,
                        pool,
                        pool);
            }
        }
    }

    /** Completes once the views that the committed {@code next} creates, rebuilds or moves are readable in their pools. */
    static CompletableFuture<Void> awaitViews(Backend backend, Catalog base, Catalog next) {
        List<CompletableFuture<Void>> waits = new ArrayList<>();
        next.getPlacements().forEach((viewId, placement) -> {
            boolean isMove = placement.targetVersion() > base.getVersion();
            if (isMove || next.getCreationVersion(viewId) > base.getVersion()) {
                waits.add(backend.awaitView(next, viewId, isMove ? placement.targetPool() : null));
            }
        });
        return CompletableFuture.allOf(waits.toArray(CompletableFuture[]::new));
    }
}
