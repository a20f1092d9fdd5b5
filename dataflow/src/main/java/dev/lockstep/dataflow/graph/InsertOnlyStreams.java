package dev.lockstep.dataflow.graph;

import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import java.util.BitSet;

/** Finds the streams of an ad hoc query that never retract a row, so that their consumers need not keep the losers. */
final class InsertOnlyStreams {
    private InsertOnlyStreams() {}

    /** Returns the ids of those nodes, for a plan that runs for one timestamp from empty state. */
    static BitSet findNodes(PhysicalPlan plan) {
        BitSet nodeIds = new BitSet();
        for (PhysicalNode node : plan.nodes()) {
            // An outer or anti join emits an unmatched row at once, and retracts it when a match arrives.
            boolean retracts =
                    node.operator() instanceof Operator.Join join && join.kind().keepsUnmatchedRows();
            boolean consolidates =
                    node.operator() instanceof Operator.Aggregate || node.operator() instanceof Operator.Recursion;
            nodeIds.set(
                    node.id(),
                    consolidates || (!retracts && node.inputs().stream().allMatch(nodeIds::get)));
        }
        return nodeIds;
    }
}
