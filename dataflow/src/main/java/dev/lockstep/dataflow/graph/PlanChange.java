package dev.lockstep.dataflow.graph;

import com.google.common.collect.Iterables;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.sink.SinkOperator;
import dev.lockstep.plan.collection.PersistentMap;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The difference between the active graph and a later plan. A graph has only the nodes that feed a maintained view. */
final class PlanChange {
    private final Graph active;
    private final PhysicalPlan plan;
    private final List<Integer> removedIds = new ArrayList<>();
    private final List<PhysicalNode> addedNodes = new ArrayList<>();

    /** The nodes that feed only failed views. */
    private final BitSet unusedIds = new BitSet();

    /** @param isMaintained selects the views to maintain, by id; null if the graph and the plan have no failed view */
    PlanChange(Graph active, PhysicalPlan plan, @Nullable IntPredicate isMaintained) {
        this.active = active;
        this.plan = plan;
        if (isMaintained == null) {
            compareChangedNodes();
        } else {
            compareAllNodes(isMaintained);
        }
        if (isRenumbered()) {
            removedIds.clear();
            removedIds.addAll(active.getOperators().keySet());
            addedNodes.clear();
            plan.nodes().stream().filter(this::isUsed).forEach(addedNodes::add);
        }
    }

    private void compareChangedNodes() {
        for (PersistentMap.Change<Integer, PhysicalNode> change : plan.listChangesSince(active.getPlan())) {
            if (change.oldValue() != null) {
                removedIds.add(change.key());
            }
            if (change.newValue() != null) {
                addedNodes.add(change.newValue());
            }
        }
    }

    private void compareAllNodes(IntPredicate isMaintained) {
        BitSet inputIds = new BitSet();
        for (PhysicalNode node : plan.nodes().reversed()) {
            if (inputIds.get(node.id()) || ViewErrors.listViewIds(node).stream().anyMatch(isMaintained::test)) {
                node.inputs().forEach(inputIds::set);
            } else {
                unusedIds.set(node.id());
            }
        }
        BitSet keptIds = new BitSet();
        for (PhysicalNode node : Iterables.filter(plan.nodes(), this::isUsed)) {
            if (active.hasNode(node.id()) && active.getPlan().getNode(node.id()).equals(node)) {
                keptIds.set(node.id());
            } else {
                addedNodes.add(node);
            }
        }
        active.getOperators().keySet().stream().filter(id -> !keptIds.get(id)).forEach(removedIds::add);
    }

    private boolean isUsed(@Nullable PhysicalNode node) {
        return node != null && !unusedIds.get(node.id());
    }

    PhysicalPlan getPlan() {
        return plan;
    }

    /** Returns the active operator that has the fingerprint of {@code node}. */
    @Nullable
    StreamOperator findActiveOperator(PhysicalNode node) {
        PhysicalNode original = active.getPlan().findNode(node.fingerprint());
        return original == null || !active.hasNode(original.id()) ? null : active.getOperator(original.id());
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
                .filter(id -> !isUsed(plan.findNode(active.getPlan().getNode(id).fingerprint())))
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
