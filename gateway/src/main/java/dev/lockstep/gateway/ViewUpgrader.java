package dev.lockstep.gateway;

import dev.lockstep.gateway.read.CatalogCache;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.query.Backend;
import dev.lockstep.query.PlanPreparation;
import dev.lockstep.query.ViewRebuilds;
import dev.lockstep.transport.Environment;
import dev.lockstep.worker.coordinator.CoordinatorClient;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the views whose meaning a new release or JDK has changed, once all workers run it, and discards an expired prepared plan. Every gateway tries, and the first
 * commit wins.
 */
final class ViewUpgrader {
    private static final Logger LOGGER = LoggerFactory.getLogger(ViewUpgrader.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

    private final Environment environment;
    private final Backend backend;
    private final CatalogCache catalogs;
    private final CoordinatorClient coordinator;
    private final BooleanSupplier standbyCheck;
    private final Executor planner;
    private boolean mayHaveOldBindings = true;
    private CompletableFuture<?> attempt = CompletableFuture.completedFuture(null);

    private ViewUpgrader(
            Environment environment,
            Backend backend,
            CatalogCache catalogs,
            CoordinatorClient coordinator,
            BooleanSupplier standbyCheck) {
        this.standbyCheck = standbyCheck;
        this.environment = environment;
        this.backend = backend;
        this.catalogs = catalogs;
        this.coordinator = coordinator;
        this.planner = environment.createComputeExecutor("view-upgrade");
    }

    /** Does nothing while {@code standbyCheck} returns true, since a standby commits no catalog. */
    static void start(
            Environment environment,
            Backend backend,
            CatalogCache catalogs,
            CoordinatorClient coordinator,
            BooleanSupplier standbyCheck) {
        environment
                .getScheduler()
                .scheduleRepeating(
                        CHECK_INTERVAL,
                        new ViewUpgrader(environment, backend, catalogs, coordinator, standbyCheck)::upgradeIfNeeded);
    }

    private void upgradeIfNeeded() {
        Catalog catalog = backend.getCachedCatalog();
        if (catalog.getVersion() == 0 || !attempt.isDone() || standbyCheck.getAsBoolean()) {
            return;
        }
        if (catalog.findPreparedPlan() != null) {
            attempt = catalogs.acquireStrictSnapshot()
                    .thenCompose(strict ->
                            PlanPreparation.discardExpiredPlan(backend, strict.catalog(), strict.timestamp()));
        }
        mayHaveOldBindings = mayHaveOldBindings && ViewRebuilds.hasOldBindings(catalog);
        Set<Integer> viewIds = new TreeSet<>();
        backend.getFailedViews().forEach((viewId, cause) -> {
            // An earlier release may have suspended a view for the way in which it had planned it.
            if ((cause.isOutdated() || mayHaveOldBindings)
                    && catalog.findRelation(viewId) != null
                    && catalog.getCreationVersion(viewId) <= cause.catalogVersion()) {
                viewIds.add(viewId);
            }
        });
        if (mayHaveOldBindings || !viewIds.isEmpty()) {
            attempt = coordinator
                    .getClusterStatus()
                    .thenCompose(status -> status.isUpgrading() || !status.isServing()
                            ? CompletableFuture.completedFuture(null)
                            : commitRebuilds(catalog, viewIds));
            environment.whenComplete(
                    attempt,
                    _ -> {},
                    failure -> LOGGER.info("Rebuilding viewIds={} will be retried: {}", viewIds, failure.toString()));
        }
    }

    private CompletableFuture<Void> commitRebuilds(Catalog base, Set<Integer> viewIds) {
        CompletableFuture<Catalog> planned =
                CompletableFuture.supplyAsync(() -> ViewRebuilds.upgradeViews(base, viewIds), planner);
        return mayHaveOldBindings
                ? catalogs.commitUpgrade(planned).thenCompose(_ -> backend.awaitCatalogVersion(base.getVersion() + 1))
                : planned.thenCompose(backend::changeCatalog);
    }
}
