package dev.lockstep.worker.history;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableMap;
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

    private final Catalog catalog;
    private final Collection<HistoryHold> holds;

    /** Computed when it is first needed, because most policies are replaced before that while DDL runs. */
    private final Supplier<Map<Integer, Long>> retentions;

    private record RetentionClass(long retentionMillis, boolean isHeld) {}

    private RetentionPolicy(Catalog catalog, Collection<HistoryHold> holds) {
        this.catalog = catalog;
        this.holds = holds;
        this.retentions = Suppliers.memoize(() -> catalog.getMaterializedViews().stream()
                .collect(ImmutableMap.toImmutableMap(
                        CatalogView::id, view -> view.historyRetention().toMillis())));
    }

    public static RetentionPolicy of(Catalog catalog, Collection<HistoryHold> holds) {
        return new RetentionPolicy(catalog, holds);
    }

    /** Returns the retention of each materialized view of the active catalog. */
    Map<Integer, Long> getRetentionMillisByView() {
        return retentions.get();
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
        getRetentionMillisByView().forEach((viewId, retentionMillis) -> {
            boolean isHeld = holds.stream().anyMatch(hold -> hold.viewIds().contains(viewId));
            viewsByClass
                    .computeIfAbsent(new RetentionClass(retentionMillis, isHeld), _ -> new ArrayList<>())
                    .add(viewId);
        });
        viewsByClass.remove(new RetentionClass(DEFAULT_RETENTION_MILLIS, false));
        return viewsByClass.values().stream().map(ViewSet::of).toList();
    }
}
