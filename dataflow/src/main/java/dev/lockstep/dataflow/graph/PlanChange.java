package dev.lockstep.dataflow.graph;

import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.sink.SinkOperator;
import dev.lockstep.plan.collection.PersistentMap;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The difference between the plan of the active graph and a later plan. */
final class PlanChange {
    private final Graph active;
    private final PhysicalPlan plan;
    private final List<Integer> removedIds = new ArrayList<>();
    private final List<PhysicalNode> addedNodes = new ArrayList<>();

    PlanChange(Graph active, PhysicalPlan plan) {
        this.active = active;
        this.plan = plan;
        for (PersistentMap.Change<Integer, PhysicalNode> change : plan.listChangesSince(active.getPlan())) {
            if (change.oldValue() != null) {
                removedIds.add(change.key());
            }
            if (change.newValue() != null) {
                addedNodes.add(change.newValue());
            }
        }
        if (isRenumbered()) {
            removedIds.clear();
            removedIds.addAll(active.getOperators().keySet());
            addedNodes.clear();
            addedNodes.addAll(plan.nodes());
        }
    }

    PhysicalPlan getPlan() {
        return plan;
    }

    /** Returns the active operator that has the fingerprint of {@code node}. */
    @Nullable
    StreamOperator findActiveOperator(PhysicalNode node) {
        PhysicalNode original = active.getPlan().findNode(node.fingerprint());
        return original == null ? null : active.getOperator(original.id());
    }

    /** Returns the ids of the later plan's nodes that have no active operator. */
    NavigableSet<Integer> listNewNodeIds() {
        return addedNodes.stream()
                .filter(node -> findActiveOperator(node) == null)
                .map(PhysicalNode::id)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns the active operators that the later plan does not have. */
    List<StreamOperator> listUnusedOperators() {
        return removedIds.stream()
                .filter(id -> plan.findNode(active.getPlan().getNode(id).fingerprint()) == null)
                .map(active::getOperator)
                .toList();
    }

    List<Integer> listDroppedViewIds() {
        return listUnusedOperators().stream()
                .flatMap(
                        operator -> operator instanceof SinkOperator sink ? sink.getViewIds().stream() : Stream.empty())
                .filter(viewId -> plan.findSink(viewId) == null)
                .toList();
    }

    /**
     * Changes the active graph, after which this object is obsolete. Returns the operators that it has connected, by node id.
     *
     * @param operatorSource supplies the operators of the new nodes
     */
    NavigableMap<Integer, StreamOperator> applyToGraph(Function<PhysicalNode, StreamOperator> operatorSource) {
        NavigableMap<Integer, StreamOperator> operators = new TreeMap<>();
        for (PhysicalNode node : addedNodes) {
            StreamOperator original = findActiveOperator(node);
            operators.put(node.id(), original != null ? original : operatorSource.apply(node));
        }
        active.changePlan(plan, removedIds, operators);
        return operators;
    }

    /** Returns whether an added node precedes one that stays, so that all nodes must be connected again in their order. */
    private boolean isRenumbered() {
        return !addedNodes.isEmpty()
                && !Set.copyOf(removedIds)
                        .containsAll(active.getOperators()
                                .tailMap(addedNodes.getFirst().id())
                                .keySet());
    }
}
