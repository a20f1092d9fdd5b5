package dev.lockstep.gateway.pool;

import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.gateway.read.PoolReaders;
import dev.lockstep.gateway.read.Timeline;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.ViewPlacement;
import dev.lockstep.query.Backend;
import dev.lockstep.transport.Environment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands each moving view over once its target pool has backfilled it, or cancels the move if that has failed. Every gateway tries, and
 * the first commit wins, so a move does not depend on the session that began it.
 */
public final class ViewMover {
    private static final Logger LOGGER = LoggerFactory.getLogger(ViewMover.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

    private final Environment environment;
    private final Backend backend;
    private final PoolReaders pools;
    private CompletableFuture<?> attempt = CompletableFuture.completedFuture(null);

    private ViewMover(Environment environment, Backend backend, PoolReaders pools) {
        this.environment = environment;
        this.backend = backend;
        this.pools = pools;
    }

    public static void start(Environment environment, Backend backend, PoolReaders pools) {
        environment
                .getScheduler()
                .scheduleRepeating(CHECK_INTERVAL, new ViewMover(environment, backend, pools)::endMoves);
    }

    /** Neither outcome changes the plan, only which pool runs the view's operators. */
    private void endMoves() {
        Catalog base = backend.getCachedCatalog();
        if (!base.hasPlacements() || !attempt.isDone()) {
            return;
        }
        Catalog.Builder builder = base.buildNextVersion();
        base.getPlacements().forEach((viewId, placement) -> {
            if (placement.targetPool() != null) {
                builder.setPlacement(viewId, advanceMove(base, viewId, placement, placement.targetPool()));
            }
        });
        Catalog next = builder.build().withPhysicalPlan(base.getPhysicalPlan(), base.getViewGroups());
        if (!next.getPlacements().equals(base.getPlacements())) {
            attempt = backend.changeCatalog(next);
            environment.whenComplete(
                    attempt, _ -> {}, failure -> LOGGER.debug("Ending a move will be retried: {}", failure.toString()));
        }
    }

    private ViewPlacement advanceMove(Catalog catalog, int viewId, ViewPlacement placement, String targetPool) {
        Timeline target = pools.openReader(targetPool).timeline();
        long activationVersion = catalog.getTargetActivationVersion(viewId);
        boolean isActive = target.isViewActive(viewId, activationVersion);
        FailureCause cause = target.getFailedViews().get(viewId);
        if (cause != null && (isActive || cause.catalogVersion() >= activationVersion)) {
            LOGGER.warn("Canceling the move of viewId={} to pool={}: {}", viewId, targetPool, cause.message());
            return placement.cancelMove();
        }
        // A feed that had left a pool with wrong tables would keep that pool's rows, since only the pool's cursors end.
        boolean canLeave = !pools.openReader(placement.pool()).workers().mayBeUnchecked();
        return isActive && canLeave ? placement.finishMove(catalog.getVersion() + 1) : placement;
    }
}
