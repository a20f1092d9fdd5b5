package dev.lockstep.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.optimizer.Optimizer;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.CatalogUser;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.Dependencies;
import dev.lockstep.plan.catalog.Grant;
import dev.lockstep.plan.catalog.Privilege;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.sql.binder.Binder;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.query.ViewText;
import dev.lockstep.sql.statement.Statement.ChangeCatalog;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** The catalog changes that rebuild materialized views. A view with a new creation version is backfilled again. */
public final class ViewRebuilds {
    private static final long REBUILD_POLL_MILLIS = 20;
    private static final long BACKFILL_POLL_MILLIS = 100;
    private static final int MAX_REBUILD_POLL_COUNT = 1500;

    /** The binding revision of the one release in which ADD COLUMN could make a backfill miss and repeat rows. */
    private static final int UNSTABLE_BACKFILL_REVISION = 4;

    private ViewRebuilds() {}

    /** Returns whether an earlier release has bound one of the views. */
    public static boolean hasOldBindings(Catalog catalog) {
        return catalog.getViews().stream().anyMatch(CatalogView::hasOldBinding);
    }

    /** Returns whether {@code next} is the version that has bound again the views of an earlier release. */
    public static boolean isUpgrade(Catalog base, Catalog next) {
        return hasOldBindings(base) && !hasOldBindings(next);
    }

    /** Throws UNAVAILABLE if one of {@code relationIds} is, or reads, a view whose stored plan the upgrade has yet to check. */
    public static void checkUpgraded(Catalog catalog, Collection<Integer> relationIds) {
        Set<Integer> visitedIds = new HashSet<>();
        Deque<Integer> remainingIds = new ArrayDeque<>(relationIds);
        while (!remainingIds.isEmpty()) {
            if (catalog.findRelation(remainingIds.remove()) instanceof CatalogView view && visitedIds.add(view.id())) {
                if (view.hasOldBinding()) {
                    throw new LockstepException(
                            ErrorCode.UNAVAILABLE,
                            "the views of an earlier release are being upgraded; retry. On a standby, that needs the upgrade of its primary, or a promotion");
                }
                remainingIds.addAll(view.dependencyIds());
            }
        }
    }

    /** Returns the next version, in which {@code viewIds} are rebuilt, and so is each view that this release binds or plans with other results. */
    public static Catalog upgradeViews(Catalog base, Set<Integer> viewIds) {
        Catalog.Builder next = base.buildNextVersion();
        Set<Integer> reboundIds = new HashSet<>();
        Set<Integer> redefinedIds = new TreeSet<>();
        for (CatalogView view : base.getViews()) {
            // A view that was created before this upgrade ran has inlined its inputs' old plans.
            if (view.hasOldBinding() || view.dependencyIds().stream().anyMatch(reboundIds::contains)) {
                Catalog catalog = next.build();
                CatalogView bound = ViewRebinder.rebindView(catalog, view);
                next.putRelation(bound);
                if (!Collections.disjoint(LogicalPlans.getScannedRelationIds(view.plan()), redefinedIds)
                        || !haveSameRows(catalog, view, bound)) {
                    redefinedIds.add(view.id());
                }
                if (redefinedIds.contains(view.id()) || !LogicalPlans.areEqual(bound.plan(), view.plan())) {
                    reboundIds.add(view.id());
                }
            }
        }
        Iterables.concat(redefinedIds, viewIds, listUnreliableViewIds(base)).forEach(next::resetCreationVersion);
        return Optimizer.attachPlan(next.build());
    }

    /** The plans also differ after an ALTER TABLE, such as in the columns that a scan has. */
    private static boolean haveSameRows(Catalog catalog, CatalogView view, CatalogView bound) {
        try {
            return LogicalPlans.areEqual(bound.plan(), view.plan())
                    || (view.materialized()
                            && bound.columns().equals(view.columns())
                            && Optimizer.haveSameOperators(catalog, view, bound));
        } catch (RuntimeException _) {
            // The stored plan may have any defect of the earlier binder.
            return false;
        }
    }

    /** Returns the views of each table without a primary key whose added columns may have disturbed a backfill. All of them can share its state. */
    private static List<Integer> listUnreliableViewIds(Catalog catalog) {
        List<Integer> tableIds = catalog.getViews().stream()
                .filter(view -> view.bindingRevision() == UNSTABLE_BACKFILL_REVISION)
                .flatMap(view -> view.dependencyIds().stream())
                .filter(id -> catalog.findRelation(id) instanceof CatalogTable table
                        && !table.definition().hasPrimaryKey()
                        && !table.evolution().initialValues().isEmpty())
                .toList();
        return Dependencies.findDependents(catalog, tableIds).stream()
                .filter(id -> catalog.findRelation(id) instanceof CatalogView view && view.materialized())
                .toList();
    }

    /** Returns {@code change}, a bound REFRESH, if its view is suspended, and otherwise a statement without effect. */
    static ChangeCatalog resolveRefresh(Backend backend, Catalog base, CatalogUser user, ChangeCatalog change) {
        int viewId = requireNonNull(change.catalog())
                .listChangedViews(base)
                .getFirst()
                .id();
        base.checkGrant(user, new Grant(Privilege.ADMIN, viewId));
        if (!backend.getFailedViews().containsKey(viewId)) {
            return new ChangeCatalog(
                    change.commandTag(), null, List.of(change.commandTag() + " has no effect: the view is up to date"));
        }
        return change;
    }

    /** Waits for {@code activation}, or drops the one statement's new view and throws as soon as its backfill has failed. */
    static void watchBackfill(
            Backend backend, Waiter waiter, Catalog base, Catalog next, CompletableFuture<Void> activation) {
        List<CatalogView> newViews = listNewViews(base, next);
        while (!newViews.isEmpty() && !activation.isDone()) {
            waiter.awaitCommit(activation
                    .thenApply(_ -> true)
                    .completeOnTimeout(false, BACKFILL_POLL_MILLIS, TimeUnit.MILLISECONDS));
            if (newViews.stream()
                    .anyMatch(view -> backend.getFailedViews().containsKey(view.id())
                            && view.equals(backend.getCachedCatalog().findRelation(view.id())))) {
                checkBuiltView(backend, waiter, base, next);
                return;
            }
        }
    }

    private static List<CatalogView> listNewViews(Catalog base, Catalog next) {
        return next.listChangedViews(base).stream()
                .filter(view -> view.materialized() && base.findRelation(view.id()) == null)
                .toList();
    }

    /** Throws VIEW_DROPPED if the one statement's new view no longer exists. A drop ends the backfill, and so activates {@code next} too. */
    static void checkNotDropped(Backend backend, Waiter waiter, Catalog base, Catalog next) {
        for (CatalogView view : listNewViews(base, next)) {
            Catalog current = waiter.awaitCommit(backend.fetchCatalog().exceptionally(_ -> backend.getCachedCatalog()));
            if (current.getVersion() > next.getVersion() && current.findRelation(view.id()) == null) {
                throw LockstepException.format(
                        ErrorCode.VIEW_DROPPED,
                        "view \"%s\" was dropped by another session during its backfill",
                        view.name());
            }
        }
    }

    /** Throws if the one statement that led from {@code base} to the committed {@code next} has built a view that failed. A new one is dropped. */
    static void checkBuiltView(Backend backend, Waiter waiter, Catalog base, Catalog next) {
        for (CatalogView view : next.listChangedViews(base)) {
            FailureCause failure = backend.getFailedViews().get(view.id());
            if (failure != null
                    && !failure.isOutdated()
                    && next.getCreationVersion(view.id()) == next.getVersion()
                    && failure.catalogVersion() >= next.getVersion()
                    && (base.findRelation(view.id()) != null || dropView(backend, waiter, view, failure))) {
                throw LockstepException.format(
                        ErrorCode.LIMIT_EXCEEDED, "view \"%s\" cannot be built: %s", view.name(), failure.message());
            }
        }
    }

    /** Waits, for a bounded time, until the views that the activation of {@code version} has made outdated are readable again. */
    static void awaitRebuilds(Backend backend, Waiter waiter, long version) {
        for (int count = 0;
                count < MAX_REBUILD_POLL_COUNT
                        && backend.getFailedViews().values().stream()
                                .anyMatch(cause -> cause.isOutdated() && cause.catalogVersion() == version);
                count++) {
            waiter.awaitCommit(new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, REBUILD_POLL_MILLIS, TimeUnit.MILLISECONDS));
        }
    }

    /** Returns false if the view remains, as when another session has built on it; its creation then stands. */
    private static boolean dropView(Backend backend, Waiter waiter, CatalogView view, FailureCause cause) {
        try {
            PendingCatalog drop = new PendingCatalog(backend, waiter);
            drop.apply(catalog -> catalog.findRelation(view.id()) == null
                    ? new ChangeCatalog("DROP", null, List.of())
                    : bindChange(catalog, "DROP MATERIALIZED VIEW " + ViewText.quoteName(view.name())));
            drop.apply(catalog -> rebuildSuspendedViews(backend, catalog, cause::equals));
            drop.commit();
            rebuildAfterRestart(backend, waiter, cause, drop.getCatalog().getVersion());
            return true;
        } catch (LockstepException failure) {
            if (failure.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
                throw failure;
            }
            return false;
        }
    }

    /** The backfill that {@code cause} restarted may have met the limit again before the drop, which has at most {@code dropVersion}. */
    private static void rebuildAfterRestart(Backend backend, Waiter waiter, FailureCause cause, long dropVersion) {
        Predicate<FailureCause> isRepeated = later -> later.id() > cause.id() && later.catalogVersion() < dropVersion;
        if (backend.getFailedViews().values().stream().anyMatch(isRepeated)) {
            try {
                PendingCatalog rebuild = new PendingCatalog(backend, waiter);
                rebuild.apply(catalog -> rebuildSuspendedViews(backend, catalog, isRepeated));
                rebuild.commit();
            } catch (LockstepException _) {
                // The statement must report the failure of its own view, which is dropped. The others report theirs
                // when read.
            }
        }
    }

    /** Rebuilds the views that have been suspended along with a dropped one, whose operators they would have shared. */
    private static ChangeCatalog rebuildSuspendedViews(
            Backend backend, Catalog catalog, Predicate<FailureCause> causeFilter) {
        Catalog.Builder next = catalog.buildNextVersion();
        backend.getFailedViews().forEach((viewId, viewCause) -> {
            if (causeFilter.test(viewCause) && catalog.findRelation(viewId) != null) {
                next.resetCreationVersion(viewId);
            }
        });
        return new ChangeCatalog("REFRESH", next.build(), List.of());
    }

    private static ChangeCatalog bindChange(Catalog catalog, String sql) {
        return (ChangeCatalog)
                Binder.bind(catalog, SqlParser.parse(sql).getFirst(), List.of()).statement();
    }
}
