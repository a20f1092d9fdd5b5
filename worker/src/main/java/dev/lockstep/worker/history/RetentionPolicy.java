package dev.lockstep.worker.history;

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
import java.util.TreeMap;

/**
 * How long each view's history is kept.
 *
 * @param retentionMillisByView the materialized views of the active catalog
 * @param viewIdLimit above the id of every view that has been active
 */
public record RetentionPolicy(
        Map<Integer, Long> retentionMillisByView, int viewIdLimit, Collection<HistoryHold> holds) {
    static final long DEFAULT_RETENTION_MILLIS = CatalogView.DEFAULT_HISTORY_RETENTION.toMillis();

    /** Bounds the history that a dead sink keeps on the log nodes. The sink then takes a new snapshot. */
    static final long MAX_HOLD_MILLIS = Duration.ofHours(1).toMillis();

    private record RetentionClass(long retentionMillis, boolean isHeld) {}

    public static RetentionPolicy of(Catalog catalog, Collection<HistoryHold> holds) {
        Map<Integer, Long> retentions = new TreeMap<>();
        catalog.getMaterializedViews()
                .forEach(view ->
                        retentions.put(view.id(), view.historyRetention().toMillis()));
        return new RetentionPolicy(retentions, catalog.getNextId(), holds);
    }

    /** Returns whether the deltas of {@code viewId} up to {@code timestamp}, which is {@code ageMillis} old, are kept. */
    boolean isRetained(int viewId, long timestamp, long ageMillis) {
        return ageMillis <= retentionMillisByView.getOrDefault(viewId, DEFAULT_RETENTION_MILLIS)
                || (ageMillis <= MAX_HOLD_MILLIS
                        && holds.stream()
                                .anyMatch(hold -> hold.afterTimestamp() < timestamp
                                        && hold.viewIds().contains(viewId)));
    }

    /** Returns whether those deltas are retained, or an {@code AS OF} read may need them after a restore. */
    boolean isStored(int viewId, long timestamp, long ageMillis) {
        return ageMillis <= StateStore.HISTORY_MILLIS || isRetained(viewId, timestamp, ageMillis);
    }

    /** Groups the views that are held or have their own retention by when they expire. */
    List<ViewSet> getSeparateViewSets() {
        Map<RetentionClass, List<Integer>> viewsByClass = new LinkedHashMap<>();
        retentionMillisByView.forEach((viewId, retentionMillis) -> {
            boolean isHeld = holds.stream().anyMatch(hold -> hold.viewIds().contains(viewId));
            viewsByClass
                    .computeIfAbsent(new RetentionClass(retentionMillis, isHeld), _ -> new ArrayList<>())
                    .add(viewId);
        });
        viewsByClass.remove(new RetentionClass(DEFAULT_RETENTION_MILLIS, false));
        return viewsByClass.values().stream().map(ViewSet::of).toList();
    }
}
