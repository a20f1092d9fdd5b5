package dev.lockstep.plan.catalog;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/** Follows the dependencies of views. */
public final class Dependencies {
    private Dependencies() {}

    /** Returns relationIds and the ids of all views that read any of them, directly or not. */
    public static Set<Integer> findDependents(Catalog catalog, Collection<Integer> relationIds) {
        Set<Integer> ids = new HashSet<>(relationIds);
        for (CatalogView view : catalog.getViews()) {
            if (view.dependencyIds().stream().anyMatch(ids::contains)) {
                ids.add(view.id());
            }
        }
        return ids;
    }
}
