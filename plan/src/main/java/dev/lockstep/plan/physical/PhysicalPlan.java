package dev.lockstep.plan.physical;

import java.util.List;

/** The one dataflow that maintains all views: a directed acyclic graph whose nodes are in topological order. */
public record PhysicalPlan(List<PhysicalNode> nodes) {
    /** The plan of a catalog without views. */
    public static final PhysicalPlan EMPTY = new PhysicalPlan(List.of());

    /** Returns the number of stages of one timestamp, including stage 0 and the sources' stage. */
    public int getStageCount() {
        return 1 + nodes.stream().mapToInt(PhysicalNode::stage).max().orElse(PhysicalNode.SOURCE_STAGE);
    }

    /** Returns the input of {@code node} at {@code inputIndex}. */
    public PhysicalNode getInput(PhysicalNode node, int inputIndex) {
        return nodes.get(node.inputs().get(inputIndex));
    }
}
