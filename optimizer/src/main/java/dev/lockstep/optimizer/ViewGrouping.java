package dev.lockstep.optimizer;

import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogTable;
import dev.lockstep.plan.catalog.ViewGroup;
import dev.lockstep.plan.catalog.ViewGroups;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Assigns a catalog's new views to groups, removes the dropped ones, and collects the groups that must be planned again.
 *
 * <p>Only views with a table in common can share operators. A new view therefore joins the groups of the views and tables
 * that it reads, which merge as far as {@link #MAX_VIEW_COUNT} allows. That limit bounds the planning time of a statement.
 * The views of a group have the same pool, and one that is moving is alone, so that two pools can run the same operators for it.
 */
final class ViewGrouping {
    static final int MAX_VIEW_COUNT = 512;

    /** The limit once a table's views need several groups, when more sharing matters less than the time of a statement. */
    private static final int MAX_OVERFLOW_VIEW_COUNT = 128;

    private final Catalog catalog;
    private final Set<Integer> changedGroupIds = new TreeSet<>();
    private ViewGroups groups;

    ViewGrouping(Catalog catalog, List<Integer> changedViewIds) {
        this.catalog = catalog;
        this.groups = catalog.getViewGroups();
        for (int viewId : changedViewIds) {
            groups.findGroups(viewId).forEach(this::removeDroppedViews);
        }
        for (int viewId : changedViewIds) {
            if (catalog.findRelation(viewId) != null
                    && groups.findGroups(viewId).isEmpty()) {
                addView(viewId);
            }
        }
    }

    ViewGroups getGroups() {
        return groups;
    }

    List<ViewGroup> listChangedGroups() {
        return changedGroupIds.stream()
                .map(groups::findGroup)
                .filter(Objects::nonNull)
                .toList();
    }

    private void removeDroppedViews(ViewGroup group) {
        if (!changedGroupIds.contains(group.id())) {
            List<Integer> viewIds = group.viewIds().stream()
                    .filter(id -> catalog.findRelation(id) != null
                            && (group.viewIds().size() == 1
                                    || catalog.getPlacement(id)
                                            .listPools()
                                            .equals(catalog.getPlannedPlacement(id)
                                                    .listPools())))
                    .toList();
            setGroup(group.id(), viewIds, selectTableIds(ViewDefinitions.listDependencies(catalog, viewIds)));
        }
    }

    private void addView(int viewId) {
        NavigableSet<Integer> dependencyIds = ViewDefinitions.listDependencies(catalog, List.of(viewId));
        Set<Integer> viewIds = new TreeSet<>(List.of(viewId));
        Set<Integer> tableIds = new TreeSet<>(selectTableIds(dependencyIds));
        int groupId = groups.getNextId();
        Set<Integer> mergedIds = new TreeSet<>();
        // A view usually has a higher id than what it reads, so the groups of the nearest views come first.
        for (int dependencyId : dependencyIds.reversed()) {
            List<ViewGroup> candidates = groups.findGroups(dependencyId);
            int maxViewCount = candidates.size() > 1 ? MAX_OVERFLOW_VIEW_COUNT : MAX_VIEW_COUNT;
            for (ViewGroup group : candidates) {
                if (canShareGroup(viewId, group.viewIds().getFirst())
                        && viewIds.size() + group.viewIds().size() <= maxViewCount
                        && mergedIds.add(group.id())) {
                    viewIds.addAll(group.viewIds());
                    tableIds.addAll(group.tableIds());
                    groupId = Math.min(groupId, group.id());
                }
            }
        }
        mergedIds.remove(groupId);
        mergedIds.forEach(id -> groups = groups.withGroup(id, null));
        setGroup(groupId, viewIds, tableIds);
    }

    private boolean canShareGroup(int viewId, int otherId) {
        List<String> pools = catalog.getPlacement(viewId).listPools();
        return pools.size() == 1 && pools.equals(catalog.getPlacement(otherId).listPools());
    }

    private void setGroup(int groupId, Collection<Integer> viewIds, Collection<Integer> tableIds) {
        changedGroupIds.add(groupId);
        groups = groups.withGroup(
                groupId,
                viewIds.isEmpty() ? null : new ViewGroup(groupId, List.copyOf(viewIds), List.copyOf(tableIds)));
    }

    private List<Integer> selectTableIds(Collection<Integer> relationIds) {
        return relationIds.stream()
                .filter(id -> catalog.getRelation(id) instanceof CatalogTable)
                .toList();
    }
}
