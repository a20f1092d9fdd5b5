package dev.lockstep.plan.catalog;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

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

    /** Returns the relations of {@code relationIds} and those that they read, each after its inputs and otherwise in the given order. */
    public static List<CatalogRelation> listWithInputs(
            Catalog catalog, Collection<Integer> relationIds, Function<CatalogView, Collection<Integer>> inputLister) {
        Traverser<Integer> traverser = Traverser.forGraph(
                id -> catalog.getRelation(id) instanceof CatalogView view ? inputLister.apply(view) : List.of());
        return Streams.stream(traverser.depthFirstPostOrder(relationIds))
                .map(catalog::getRelation)
                .toList();
    }
}
