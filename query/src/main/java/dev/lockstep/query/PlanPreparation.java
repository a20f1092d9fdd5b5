package dev.lockstep.query;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Sets;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.Pools;
import dev.lockstep.dataflow.ShardStatistics;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.dataflow.control.PreparationStatus;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.Dependencies;
import dev.lockstep.plan.catalog.PreparedPlan;
import dev.lockstep.plan.physical.PhysicalPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Has the workers build the plan of a transaction's DDL before it commits, so that the plan is active from the commit's own timestamp on.
 * A replaced view needs that, and so does a plan that relies on a dropped NOT NULL. The catalog holds one {@link PreparedPlan} at a time.
 */
public final class PlanPreparation {
    private static final long LEASE_MILLIS = 15_000;
    private static final long RENEWAL_INTERVAL_MILLIS = 5_000;
    private static final long MIN_POLL_MILLIS = 10;
    private static final long MAX_POLL_MILLIS = 250;

    private final Backend backend;
    private final Waiter waiter;

    /** The transaction's own plan, once its commit has been attempted. */
    private @Nullable PreparedPlan own;

    /** The ids from {@code firstId} up to {@code idLimit} are reserved for the transaction's new relations. */
    private int firstId;

    private int idLimit;

    PlanPreparation(Backend backend, Waiter waiter) {
        this.backend = backend;
        this.waiter = waiter;
    }

    /** Discards the prepared plan of {@code catalog} if its session has not renewed it until {@code timestamp}. */
    public static CompletableFuture<Void> discardExpiredPlan(Backend backend, Catalog catalog, long timestamp) {
        PreparedPlan prepared = catalog.findPreparedPlan();
        return prepared != null && prepared.expiryTimestamp() < timestamp
                ? commitPlan(backend, catalog, null)
                : completedFuture(null);
    }

    /** Returns the materialized views of {@code base} that may have other rows in {@code next}. */
    static List<Integer> listReplacedViewIds(Catalog base, Catalog next) {
        return next.listChangedViews(base).stream()
                .filter(view -> view.materialized()
                        && base.findRelation(view.id()) != null
                        && base.getFirstVersion(view.id()) != next.getFirstVersion(view.id()))
                .map(CatalogView::id)
                .toList();
    }

    /** Returns the tables of {@code base} that lose a NOT NULL in {@code next}. */
    static List<Integer> listRelaxedTableIds(Catalog base, Catalog next) {
        return next.listChangedTableIds(base).stream()
                .filter(id -> base.findRelation(id) instanceof CatalogTable before
                        && next.findRelation(id) instanceof CatalogTable after
                        && !after.listColumnsNullableOnlyHere(before).isEmpty())
                .toList();
    }

    /**
     * Returns the views whose delta at the commit must be the difference between their sinks. Those include the readers of a written table
     * that loses a NOT NULL, whose old operators would mishandle the commit's NULLs. A suspended one has no delta, and would be rebuilt.
     */
    private List<Integer> listComparedViewIds(Catalog base, Catalog next, Set<Integer> writtenTableIds) {
        Set<Integer> viewIds = new TreeSet<>(listReplacedViewIds(base, next));
        Map<Integer, FailureCause> failures = backend.getFailedViews();
        List<Integer> tableIds = listRelaxedTableIds(base, next).stream()
                .filter(writtenTableIds::contains)
                .toList();
        for (int id : tableIds.isEmpty() ? Set.<Integer>of() : Dependencies.findDependents(base, tableIds)) {
            FailureCause cause = failures.get(id);
            if (next.findRelation(id) instanceof CatalogView view
                    && view.materialized()
                    && (cause == null || cause.catalogVersion() < next.getCreationVersion(id))) {
                viewIds.add(id);
            }
        }
        return List.copyOf(viewIds);
    }

    boolean hasReservedId(Catalog base, int id) {
        return isOwn(base.findPreparedPlan()) && id >= firstId && id < idLimit;
    }

    /** Returns the catalog against which the transaction's statements are bound, given the newest one. */
    Catalog offerReservedIds(Catalog base) {
        return isOwn(base.findPreparedPlan()) ? base.withNextId(firstId) : base;
    }

    /**
     * Returns true if {@code next}, which has its plan, can be committed now. Otherwise it waits for the next step, after which the caller
     * binds its statements against the newest catalog and calls it again.
     */
    boolean tryComplete(Catalog base, Catalog next, Set<Integer> writtenTableIds) {
        PreparedPlan prepared = base.findPreparedPlan();
        Map<String, PhysicalPlan> plans = selectPlans(base, next);
        awaitUnpreparedPools(base, next, plans.keySet());
        List<Integer> comparedViewIds = listComparedViewIds(base, next, writtenTableIds);
        if (prepared != null && isOwn(prepared)) {
            // The workers have opened the prepared tables, so their ids cannot denote other ones.
            if (next.getNextId() > idLimit
                    || plans.isEmpty()
                    || !requireNonNull(own).newTables().equals(listNewTables(base, next))) {
                tryCommit(base, null);
            } else if (prepared.plans().equals(plans)
                    && prepared.replacedViewIds().equals(comparedViewIds)) {
                return true;
            } else {
                preparePlan(base, next, plans, comparedViewIds);
            }
        } else if (prepared != null
                && (!plans.isEmpty() || createsView(base, next, prepared.plans().keySet()))) {
            pollUntil(() -> !hasVersion(backend.getCachedCatalog().findPreparedPlan(), prepared.version()));
        } else if (!plans.isEmpty()) {
            firstId = base.getNextId();
            idLimit = next.getNextId();
            preparePlan(base, next, plans, comparedViewIds);
        } else {
            return true;
        }
        return false;
    }

    /** A pool need not prepare a dropped NOT NULL if the plan of {@code base} does not rely on it. The plan that serves during a backfill still may. */
    private void awaitUnpreparedPools(Catalog base, Catalog next, Set<String> preparedPools) {
        List<Integer> relaxedIds = listRelaxedTableIds(base, next);
        if (relaxedIds.isEmpty()) {
            return;
        }
        Set<Integer> dependentIds = Dependencies.findDependents(base, relaxedIds);
        List<CatalogView> views = base.getMaterializedViews();
        Set<String> pools = views.stream()
                .filter(view -> dependentIds.contains(view.id()))
                .map(view -> base.getPlacement(view.id()).pool())
                .filter(pool -> !preparedPools.contains(pool))
                .collect(Collectors.toSet());
        if (pools.contains(Pools.DEFAULT)) {
            waiter.await(backend.awaitCatalogVersion(base.getVersion()));
        }
        for (CatalogView view : views) {
            if (pools.contains(base.getPlacement(view.id()).pool())) {
                waiter.await(backend.awaitView(base, view.id(), null));
            }
        }
    }

    /** Returns {@code next} as it is committed after {@link #tryComplete}. */
    Catalog adoptPlan(Catalog base, Catalog next) {
        return isOwn(base.findPreparedPlan())
                ? next.withNextId(base.getNextId()).withPreparedPlan(null)
                : next;
    }

    /** Starts to discard the transaction's plan. If that fails, the plan expires. */
    void discardPlan() {
        if (own != null) {
            var _ = backend.fetchCatalog()
                    .thenCompose(catalog -> isOwn(catalog.findPreparedPlan())
                            ? commitPlan(backend, catalog, null)
                            : completedFuture(null));
        }
    }

    /** Returns the plans of the pools that must prepare {@code next}, by name. */
    public static Map<String, PhysicalPlan> selectPlans(Catalog base, Catalog next) {
        boolean dropsNotNull = !listRelaxedTableIds(base, next).isEmpty();
        List<Integer> replacedIds = listReplacedViewIds(base, next);
        Map<String, PhysicalPlan> plans = new TreeMap<>();
        for (String pool : Sets.union(base.listPools(), Set.of(Pools.DEFAULT))) {
            if ((dropsNotNull
                            || replacedIds.stream()
                                    .anyMatch(id ->
                                            base.getPlacement(id).listPools().contains(pool)))
                    && !base.getPhysicalPlan(pool).equals(next.getPhysicalPlan(pool))) {
                plans.put(pool, next.getPhysicalPlan(pool));
            }
        }
        return plans;
    }

    /**
     * Returns whether the workers can apply {@code next} after {@code base}. They would publish no delta for a view that is replaced without
     * its prepared plan, would ignore a change of a pool's plan while that pool prepares another, and cannot redefine a prepared table.
     */
    public static boolean isValidSuccessor(Catalog base, Catalog next) {
        Map<String, PhysicalPlan> requiredPlans = selectPlans(base, next);
        PreparedPlan before = base.findPreparedPlan();
        PreparedPlan after = next.findPreparedPlan();
        if (before != null) {
            Catalog opened = next.withPreparedTables();
            if (before.newTables().stream()
                    .anyMatch(
                            table -> opened.findRelation(table.id()) != null && !opened.hasTable(table.definition()))) {
                return false;
            }
        }
        if (!requiredPlans.isEmpty()) {
            return before != null
                    && after == null
                    && before.plans().equals(requiredPlans)
                    && Set.copyOf(before.replacedViewIds()).containsAll(listReplacedViewIds(base, next));
        }
        return after == null
                || after.plans().keySet().stream()
                        .allMatch(pool -> base.getPhysicalPlan(pool).equals(next.getPhysicalPlan(pool)));
    }

    /** A new view would discard the other transaction's plan, so a stream of them would keep that from ever committing. */
    private static boolean createsView(Catalog base, Catalog next, Set<String> pools) {
        return next.listChangedViews(base).stream()
                .anyMatch(view -> view.materialized()
                        && base.findRelation(view.id()) == null
                        && pools.contains(next.getPlacement(view.id()).pool()));
    }

    /** DDL in another pool changes the node ids of the plans. The workers keep their operators if those replace the earlier ones. */
    private void preparePlan(
            Catalog base, Catalog next, Map<String, PhysicalPlan> plans, List<Integer> comparedViewIds) {
        List<CatalogTable> widenedTables = new ArrayList<>();
        for (int id : next.listChangedTableIds(base)) {
            if (next.findRelation(id) instanceof CatalogTable table
                    && base.findRelation(id) instanceof CatalogTable stored) {
                widenedTables.add(stored.withReservedColumns(table));
            }
        }
        PreparedPlan previous = own;
        own = new PreparedPlan(
                base.getVersion() + 1,
                plans,
                listNewTables(base, next),
                comparedViewIds,
                acquireSnapshot().timestamp() + LEASE_MILLIS);
        if (tryCommit(base.withTables(widenedTables).withNextId(Math.max(idLimit, base.getNextId())), own)) {
            Map<String, CompletableFuture<List<ShardStatistics>>> requests = new HashMap<>();
            pollUntil(() -> checkProgress(requests));
        } else {
            own = previous;
        }
    }

    private static List<CatalogTable> listNewTables(Catalog base, Catalog next) {
        return next.listChangedTableIds(base).stream()
                .filter(id -> base.findRelation(id) == null)
                .map(next::getTable)
                .toList();
    }

    /** Renews the lease, and returns whether all shards are ready or the plan has been discarded. Throws if it has failed. A slow pool must not delay the renewal, so it does not wait for {@code requests}. */
    private boolean checkProgress(Map<String, CompletableFuture<List<ShardStatistics>>> requests) {
        Snapshot snapshot = acquireSnapshot();
        PreparedPlan prepared = snapshot.catalog().findPreparedPlan();
        if (prepared == null || !isOwn(prepared)) {
            return true;
        }
        if (prepared.expiryTimestamp() - snapshot.timestamp() < LEASE_MILLIS - RENEWAL_INTERVAL_MILLIS) {
            tryCommit(snapshot.catalog(), prepared.withExpiryTimestamp(snapshot.timestamp() + LEASE_MILLIS));
        }
        requests.values()
                .removeIf(request ->
                        request.isDone() && (request.isCompletedExceptionally() || !isReady(prepared, request.join())));
        boolean isReady = true;
        for (String pool : prepared.plans().keySet()) {
            CompletableFuture<List<ShardStatistics>> request = requests.computeIfAbsent(pool, backend::fetchStatistics);
            isReady &= request.state() == Future.State.SUCCESS && isReady(prepared, request.join());
        }
        return isReady;
    }

    private static boolean isReady(PreparedPlan prepared, List<ShardStatistics> shards) {
        boolean isReady = true;
        for (ShardStatistics shard : shards) {
            PreparationStatus status =
                    shard.preparation().version() == prepared.version() ? shard.preparation() : PreparationStatus.NONE;
            if (!status.failureMessage().isEmpty()) {
                throw LockstepException.format(
                        ErrorCode.LIMIT_EXCEEDED, "the changed views cannot be built: %s", status.failureMessage());
            }
            isReady &= status.isReady();
        }
        return isReady;
    }

    private Snapshot acquireSnapshot() {
        return waiter.await(backend.acquireSnapshot(ReadOptions.STRICT));
    }

    /** A node's failure only delays the result. */
    private void pollUntil(BooleanSupplier condition) {
        for (long delayMillis = MIN_POLL_MILLIS;
                ;
                delayMillis = Math.min(MAX_POLL_MILLIS, delayMillis + MIN_POLL_MILLIS)) {
            try {
                if (condition.getAsBoolean()) {
                    return;
                }
            } catch (LockstepException failure) {
                if (!failure.getCode().isRetryable()) {
                    throw failure;
                }
            }
            waiter.await(new CompletableFuture<Boolean>().completeOnTimeout(true, delayMillis, TimeUnit.MILLISECONDS));
        }
    }

    /** Returns false if concurrent DDL has committed first. */
    private boolean tryCommit(Catalog catalog, @Nullable PreparedPlan prepared) {
        try {
            waiter.await(commitPlan(backend, catalog, prepared));
            return true;
        } catch (LockstepException failure) {
            if (failure.getCode() == ErrorCode.CATALOG_CONFLICT) {
                return false;
            }
            // The transaction itself has certainly not committed.
            throw failure.getCode() == ErrorCode.OUTCOME_UNKNOWN
                    ? new LockstepException(
                            ErrorCode.UNAVAILABLE, "the sequencers did not confirm the prepared plan; retry", failure)
                    : failure;
        }
    }

    private static CompletableFuture<Void> commitPlan(
            Backend backend, Catalog catalog, @Nullable PreparedPlan prepared) {
        return backend.commitCatalog(
                        new CatalogCommit(catalog.buildNextVersion().build().withPreparedPlan(prepared)))
                .thenAccept(_ -> {});
    }

    private boolean isOwn(@Nullable PreparedPlan prepared) {
        return own != null && hasVersion(prepared, own.version());
    }

    private static boolean hasVersion(@Nullable PreparedPlan prepared, long version) {
        return prepared != null && prepared.version() == version;
    }
}
