package dev.lockstep.plan.physical;

import static java.util.Objects.requireNonNull;

import dev.lockstep.plan.collection.PersistentMap;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedCollection;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The one dataflow that maintains all views: an immutable directed acyclic graph in which a node's id is above those of its
 * inputs. A node keeps its id in the plans that are derived from this one, so ids have gaps.
 */
public final class PhysicalPlan {
    /** The plan of a catalog without views. */
    public static final PhysicalPlan EMPTY = new PhysicalPlan(List.of());

    /** A plan is renumbered past this id, so that the exchange channels, which derive from ids, cannot overflow. */
    private static final int MAX_NODE_ID = 1 << 29;

    // These fields change only before a new plan is returned.
    private PersistentMap<Integer, PhysicalNode> nodesById = PersistentMap.createEmpty();
    private PersistentMap<String, PhysicalNode> nodesByFingerprint = PersistentMap.createEmpty();
    private PersistentMap<Integer, PhysicalNode> sinksByViewId = PersistentMap.createEmpty();
    private PersistentMap<Integer, Integer> consumerCounts = PersistentMap.createEmpty();

    public PhysicalPlan(List<PhysicalNode> nodes) {
        nodes.forEach(this::addNode);
    }

    private PhysicalPlan(PhysicalPlan original) {
        nodesById = original.nodesById;
        nodesByFingerprint = original.nodesByFingerprint;
        sinksByViewId = original.sinksByViewId;
        consumerCounts = original.consumerCounts;
    }

    /** Returns all nodes in topological order. */
    public SequencedCollection<PhysicalNode> nodes() {
        return nodesById.listValues();
    }

    public int getNodeCount() {
        return nodesById.getSize();
    }

    public int getViewCount() {
        return sinksByViewId.getSize();
    }

    public PhysicalNode getNode(int id) {
        return requireNonNull(nodesById.get(id));
    }

    public @Nullable PhysicalNode findNode(String fingerprint) {
        return nodesByFingerprint.get(fingerprint);
    }

    /** Returns the node that publishes a view. */
    public @Nullable PhysicalNode findSink(int viewId) {
        return sinksByViewId.get(viewId);
    }

    /** Returns the input of {@code node} at {@code inputIndex}. */
    public PhysicalNode getInput(PhysicalNode node, int inputIndex) {
        return getNode(node.inputs().get(inputIndex));
    }

    /** Returns the ids whose nodes differ from those of {@code base}, in ascending order. */
    public List<PersistentMap.Change<Integer, PhysicalNode>> listChangesSince(PhysicalPlan base) {
        return nodesById.listChangesSince(base.nodesById);
    }

    /** Returns this plan without the nodes of {@code removedIds} that it has, and then with {@code addedNodes}. */
    public PhysicalPlan withNodes(Collection<Integer> removedIds, Collection<PhysicalNode> addedNodes) {
        PhysicalPlan next = new PhysicalPlan(this);
        removedIds.stream().map(nodesById::get).filter(Objects::nonNull).forEach(next::removeNode);
        addedNodes.forEach(next::addNode);
        return next;
    }

    /**
     * Returns this plan with the sinks of {@code viewIds} replaced by those of {@code replacement}. Nodes with equal
     * fingerprints are shared, and those that no sink needs anymore are removed.
     */
    public PhysicalPlan replaceSinks(Collection<Integer> viewIds, PhysicalPlan replacement) {
        PhysicalPlan next = new PhysicalPlan(this);
        int lastId = nodesById.getLastKey(-1);
        Map<Integer, Integer> newIds = new HashMap<>();
        for (PhysicalNode node : replacement.nodes()) {
            PhysicalNode existing = findNode(node.fingerprint());
            newIds.put(node.id(), existing == null ? ++lastId : existing.id());
            if (existing == null) {
                next.addNode(node.mapIds(id -> requireNonNull(newIds.get(id))));
            }
        }
        NavigableSet<Integer> candidateIds = viewIds.stream()
                .map(this::findSink)
                .filter(Objects::nonNull)
                .filter(sink -> replacement.findNode(sink.fingerprint()) == null)
                .map(PhysicalNode::id)
                .collect(Collectors.toCollection(TreeSet::new));
        while (!candidateIds.isEmpty()) {
            PhysicalNode node = getNode(candidateIds.removeLast());
            if (next.consumerCounts.get(node.id()) == null) {
                next.removeNode(node);
                candidateIds.addAll(node.inputs());
            }
        }
        return lastId > MAX_NODE_ID ? EMPTY.replaceSinks(List.of(), next) : next;
    }

    /** Returns the nodes that feed {@code viewIds}, with the same ids. */
    public PhysicalPlan selectViews(Collection<Integer> viewIds) {
        NavigableSet<Integer> nodeIds = viewIds.stream()
                .map(this::findSink)
                .filter(Objects::nonNull)
                .map(PhysicalNode::id)
                .collect(Collectors.toCollection(TreeSet::new));
        for (Integer id = nodeIds.floor(Integer.MAX_VALUE); id != null; id = nodeIds.lower(id)) {
            nodeIds.addAll(getNode(id).inputs());
        }
        return new PhysicalPlan(nodeIds.stream().map(this::getNode).toList());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof PhysicalPlan plan && listChangesSince(plan).isEmpty();
    }

    @Override
    public int hashCode() {
        return nodesById.listValues().hashCode();
    }

    private void addNode(PhysicalNode node) {
        updateIndexes(node, node);
    }

    private void removeNode(PhysicalNode node) {
        updateIndexes(node, null);
    }

    /** Sets the index entries of {@code node} to {@code value}, or removes them if that is null. */
    private void updateIndexes(PhysicalNode node, @Nullable PhysicalNode value) {
        nodesById = nodesById.withValue(node.id(), value);
        nodesByFingerprint = nodesByFingerprint.withValue(node.fingerprint(), value);
        for (int inputId : node.inputs()) {
            int consumerCount = consumerCounts.getOrDefault(inputId, 0) + (value == null ? -1 : 1);
            consumerCounts = consumerCounts.withValue(inputId, consumerCount == 0 ? null : consumerCount);
        }
        if (node.operator() instanceof Operator.Sink sink) {
            for (Operator.Route route : sink.routes()) {
                // The sink that replaces this one may have been added already.
                if (value != null || node.equals(findSink(route.viewId()))) {
                    sinksByViewId = sinksByViewId.withValue(route.viewId(), value);
                }
            }
        }
    }
}
