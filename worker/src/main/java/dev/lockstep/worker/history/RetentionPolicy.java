package dev.lockstep.worker.history;

import com.google.common.base.Suppliers;
import dev.lockstep.dataflow.write.WriteOutcome;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.state.StateStore;
import dev.lockstep.worker.output.ViewSet;
import dev.lockstep.worker.topology.HistoryHold;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** How long each view's history is kept. */
public final class RetentionPolicy {
    static final long DEFAULT_RETENTION_MILLIS = CatalogView.DEFAULT_HISTORY_RETENTION.toMillis();

    /** Bounds the history that a dead sink keeps on the log nodes. The sink then takes a new snapshot. */
    static final long MAX_HOLD_MILLIS = Duration.ofHours(1).toMillis();

    private static final RetentionClass DEFAULT_CLASS = new RetentionClass(DEFAULT_RETENTION_MILLIS, false);

    private final Catalog catalog;
    private final Collection<HistoryHold> holds;

    /** Computed when it is first needed, because most policies are replaced before that while DDL runs. */
    private final Supplier<Map<Integer, Long>> retentions;

    private final Supplier<List<Integer>> longLivedViews;
    private final Supplier<RetentionPolicy> fullDisksPolicy;

    record RetentionClass(long retentionMillis, boolean isHeld) {}

    private RetentionPolicy(
            Catalog catalog, Collection<HistoryHold> holds, PendingRetentions pending, boolean areDisksFull) {
        this.catalog = catalog;
        this.holds = holds;
        this.retentions = Suppliers.memoize(() -> {
            Map<Integer, Long> millisByView = new LinkedHashMap<>();
            for (CatalogView view : catalog.getMaterializedViews()) {
                long newestMillis = pending.getRetentionMillis(view);
                millisByView.put(
                        view.id(),
                        areDisksFull
                                ? newestMillis
                                : Math.max(newestMillis, view.historyRetention().toMillis()));
            }
            millisByView.values().removeIf(millis -> millis == PendingRetentions.DROPPED);
            return millisByView;
        });
        this.longLivedViews = Suppliers.memoize(() -> getRetentionMillisByView().keySet().stream()
                .filter(viewId -> {
                    RetentionClass retention = getRetentionClass(viewId);
                    return retention.isHeld || retention.retentionMillis > DEFAULT_RETENTION_MILLIS;
                })
                .toList());
        this.fullDisksPolicy = Suppliers.memoize(() -> new RetentionPolicy(catalog, holds, pending, true));
    }

    public static RetentionPolicy of(Catalog catalog, Collection<HistoryHold> holds) {
        return of(catalog, holds, new PendingRetentions());
    }

    /** A longer retention applies from its commit. The policy must be replaced whenever {@code pending} changes. */
    public static RetentionPolicy of(Catalog catalog, Collection<HistoryHold> holds, PendingRetentions pending) {
        return new RetentionPolicy(catalog, holds, pending, false);
    }

    /** Returns the policy in which drops and shorter retentions also apply from their commit, which the replica may need space to reach. */
    RetentionPolicy getFullDisksPolicy() {
        return fullDisksPolicy.get();
    }

    /** Returns the retention of each materialized view of the active catalog. */
    Map<Integer, Long> getRetentionMillisByView() {
        return retentions.get();
    }

    /** Returns the views whose history may be kept for longer than {@link #DEFAULT_RETENTION_MILLIS}. */
    List<Integer> getLongLivedViews() {
        return longLivedViews.get();
    }

    /** Returns an id above that of every view that has been active. */
    int getViewIdLimit() {
        return catalog.getNextId();
    }

    /** Returns whether the deltas of {@code viewId} up to {@code timestamp}, which is {@code ageMillis} old, are kept. */
    boolean isRetained(int viewId, long timestamp, long ageMillis) {
        return ageMillis <= getRetentionMillisByView().getOrDefault(viewId, DEFAULT_RETENTION_MILLIS)
                || (ageMillis <= MAX_HOLD_MILLIS
                        && holds.stream()
                                .anyMatch(hold -> hold.afterTimestamp() < timestamp
                                        && hold.viewIds().contains(viewId)));
    }

    /** Returns whether those deltas are retained, or an {@code AS OF} read may need them after a restore. */
    boolean isStored(int viewId, long timestamp, long ageMillis) {
        return ageMillis <= StateStore.HISTORY_MILLIS || isRetained(viewId, timestamp, ageMillis);
    }

    /** Returns whether those deltas need not be stored, or belong to a view that the active catalog has dropped. */
    boolean isDiscardable(int viewId, long timestamp, long ageMillis) {
        boolean isDropped =
                viewId != WriteOutcome.VIEW_ID && viewId < getViewIdLimit() && catalog.findRelation(viewId) == null;
        return isDropped || !isStored(viewId, timestamp, ageMillis);
    }

    /** Groups the views that are held or have their own retention by when they expire. */
    List<ViewSet> getSeparateViewSets() {
        Map<RetentionClass, List<Integer>> viewsByClass = new LinkedHashMap<>();
        for (int viewId : getRetentionMillisByView().keySet()) {
            viewsByClass
                    .computeIfAbsent(getRetentionClass(viewId), _ -> new ArrayList<>())
                    .add(viewId);
        }
        viewsByClass.remove(DEFAULT_CLASS);
        return viewsByClass.values().stream().map(ViewSet::of).toList();
    }

    /** Returns the class of the section of {@code views}. The sections of one class expire in order. */
    RetentionClass getRetentionClass(ViewSet views) {
        return views.ids().length == 0 ? DEFAULT_CLASS : getRetentionClass(views.ids()[0]);
    }

    private RetentionClass getRetentionClass(int viewId) {
        return new RetentionClass(
                getRetentionMillisByView().getOrDefault(viewId, DEFAULT_RETENTION_MILLIS),
                holds.stream().anyMatch(hold -> hold.viewIds().contains(viewId)));
    }
}
