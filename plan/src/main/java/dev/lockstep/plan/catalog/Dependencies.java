package dev.lockstep.plan.catalog;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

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

    /** Returns {@code relationIds} and the ids of all relations that they read, directly or not. */
    public static Set<Integer> findInputs(Catalog catalog, Collection<Integer> relationIds) {
        Set<Integer> ids = new HashSet<>(relationIds);
        listInputViews(catalog, relationIds, _ -> true).forEach(view -> ids.addAll(view.dependencyIds()));
        return ids;
    }

    /** Returns {@code views} in an order in which each follows those that it reads. Only a replacement can make a view read a newer one. */
    static List<CatalogView> sortViews(Catalog catalog, List<CatalogView> views) {
        if (views.stream().allMatch(view -> view.dependencyIds().stream().allMatch(id -> id < view.id()))) {
            return views;
        }
        return listInputViews(catalog, Lists.transform(views, CatalogView::id), _ -> true);
    }

    /** Returns the views among {@code relationIds} and their inputs that are reached through views that pass {@code filter}, inputs first. */
    public static List<CatalogView> listInputViews(
            Catalog catalog, Collection<Integer> relationIds, Predicate<CatalogView> filter) {
        Function<Collection<Integer>, List<Integer>> selectViewIds = ids -> ids.stream()
                .filter(id -> catalog.findRelation(id) instanceof CatalogView view && filter.test(view))
                .toList();
        Traverser<Integer> traverser =
                Traverser.forGraph(id -> selectViewIds.apply(((CatalogView) catalog.getRelation(id)).dependencyIds()));
        return Streams.stream(traverser.depthFirstPostOrder(selectViewIds.apply(relationIds)))
                .map(id -> (CatalogView) catalog.getRelation(id))
                .toList();
    }
}
