package dev.lockstep.sql.binder;

import dev.lockstep.core.Pools;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.ViewPlacement;
import dev.lockstep.plan.logical.LogicalPlans;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds the option that places a materialized view in a pool. */
final class PoolBinder {
    static final String OPTION_NAME = "pool";

    private PoolBinder() {}

    /** A view without the option joins the pool of the views that it reads, because any other pool would compute those again. */
    static ViewPlacement bindPlacement(Catalog catalog, CatalogView view, @Nullable String pool) {
        if (pool != null) {
            return ViewPlacement.of(Pools.checkName(pool));
        }
        Set<String> inputPools = catalog.listPools(LogicalPlans.getScannedRelationIds(view.plan()));
        if (inputPools.size() > 1) {
            throw Options.createInvalidValue(
                    OPTION_NAME, "is required, because the view reads views of pools=" + inputPools);
        }
        return ViewPlacement.of(inputPools.stream().findFirst().orElse(Pools.DEFAULT));
    }

    /** Starts the view's move to {@code pool} in {@code next}, the successor of {@code catalog}. */
    static void bindMove(Catalog catalog, int viewId, String pool, Catalog.Builder next) {
        next.setPlacement(
                viewId, catalog.getPlacement(viewId).startMove(Pools.checkName(pool), catalog.getVersion() + 1));
    }
}
