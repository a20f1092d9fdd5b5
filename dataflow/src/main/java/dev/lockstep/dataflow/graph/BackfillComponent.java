package dev.lockstep.dataflow.graph;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import dev.lockstep.plan.physical.PhysicalPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** Connected operators of a {@link Backfill}. They share no operator with the others, so they keep their progress when those change. */
final class BackfillComponent {
    final NavigableSet<Integer> nodeIds;
    final List<Integer> viewIds;
    final List<BackfillSource> sources = new ArrayList<>();

    /** The components that started together have the same id, and share their scans of the tables. */
    int scanId;

    /** Whether an earlier backfill has created the operators. */
    boolean isRetained;

    private BackfillComponent(PhysicalPlan plan, Set<Integer> nodeIds) {
        this.nodeIds = new TreeSet<>(nodeIds);
        this.viewIds = this.nodeIds.stream()
                .flatMap(id -> ViewErrors.listViewIds(plan.getNode(id)).stream())
                .toList();
    }

    /** Returns whether an activation that postpones {@code postponedViewIds} leaves this unfinished. The scan of a probed table has no view, and nothing waits for it. */
    boolean isPostponed(Set<Integer> postponedViewIds) {
        return viewIds.isEmpty() ? !postponedViewIds.isEmpty() : !Collections.disjoint(postponedViewIds, viewIds);
    }

    /** Returns the components in the order of their first nodes. */
    static List<BackfillComponent> findComponents(
            PhysicalPlan plan, NavigableMap<Integer, List<Integer>> inputIdsByNode) {
        SetMultimap<Integer, Integer> neighbors = HashMultimap.create();
        inputIdsByNode.forEach((id, inputIds) -> {
            neighbors.putAll(id, inputIds);
            inputIds.forEach(inputId -> neighbors.put(inputId, id));
        });
        Traverser<Integer> traverser = Traverser.forGraph(neighbors::get);
        List<BackfillComponent> components = new ArrayList<>();
        Set<Integer> visitedIds = new HashSet<>();
        for (int id : inputIdsByNode.keySet()) {
            if (!visitedIds.contains(id)) {
                components.add(new BackfillComponent(plan, Sets.newHashSet(traverser.breadthFirst(id))));
                visitedIds.addAll(components.getLast().nodeIds);
            }
        }
        return components;
    }
}
