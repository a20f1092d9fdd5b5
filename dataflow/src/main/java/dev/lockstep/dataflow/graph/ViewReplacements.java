package dev.lockstep.dataflow.graph;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.ByteReader;
import dev.lockstep.dataflow.exchange.Outbox;
import dev.lockstep.dataflow.exchange.Section;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.read.ReadRouting;
import dev.lockstep.dataflow.runtime.ShardContext;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.sink.SinkOperator;
import dev.lockstep.dataflow.sink.ViewDifference;
import dev.lockstep.expression.Expression;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Gives each view whose query a plan change replaces the delta from its old rows to its new ones, at the timestamp of the switch.
 * That takes one stage after those of both plans.
 */
public final class ViewReplacements {
    private final ShardContext shard;
    private final Map<Integer, ViewDifference> differences = new TreeMap<>();
    private final List<ViewDelta> switchDeltas = new ArrayList<>();

    ViewReplacements(ShardContext shard) {
        this.shard = shard;
    }

    /** Compares the old and the new rows of {@code viewIds} once both graphs have finished the timestamp. A suspended view has no old rows. */
    void sendDifferences(List<Integer> viewIds, Graph active, PlanChange change, Graph backfill, Outbox outbox) {
        PhysicalPlan plan = change.getPlan();
        for (int viewId : viewIds) {
            PhysicalNode oldNode = requireNonNull(active.getPlan().findSink(viewId));
            PhysicalNode newNode = requireNonNull(plan.findSink(viewId));
            if (!active.hasNode(oldNode.id()) || !backfill.hasNode(newNode.id())) {
                continue;
            }
            SinkOperator oldSink = (SinkOperator) active.getOperator(oldNode.id());
            SinkOperator newSink = (SinkOperator) backfill.getOperator(newNode.id());
            if (oldSink.hasFailed() || newSink.hasFailed()) {
                continue;
            }
            PhysicalNode newInput = plan.getInput(newNode, 0);
            StreamOperator keptInput = change.findActiveOperator(newInput);
            long timestamp = shard.store().getTimestamp();
            ViewDifference difference = new ViewDifference(shard, viewId, newSink);
            differences.put(viewId, difference);
            difference.addSource(
                    oldSink.openSource(
                            viewId, active.getOperator(oldNode.inputs().getFirst())),
                    timestamp - 1,
                    -1);
            difference.addSource(
                    newSink.openSource(viewId, keptInput != null ? keptInput : backfill.getOperator(newInput.id())),
                    timestamp,
                    1);
            Optional<List<Expression>> key = ReadRouting.findViewPartitionKey(viewId, plan);
            if (key.isEmpty() || !key.equals(ReadRouting.findViewPartitionKey(viewId, active.getPlan()))) {
                difference.sendRows(outbox);
            }
        }
    }

    /** Consumes the body of a {@link Section#VIEW_DIFFERENCE}. Its view may have failed on this shard. */
    public void receiveRows(ByteReader body) {
        ViewDifference difference = differences.get(body.readVarintAsInt());
        if (difference != null) {
            difference.receiveRows(body);
        }
    }

    /** Encodes the deltas, in the stage after {@link #sendDifferences}. */
    void encodeDeltas() {
        differences.values().forEach(difference -> difference.takeDelta(switchDeltas));
    }

    /** Substitutes the encoded deltas for those of the old queries. */
    public void replaceDeltas(List<ViewDelta> deltas) {
        if (!differences.isEmpty()) {
            deltas.removeIf(delta -> differences.containsKey(delta.viewId()));
            deltas.addAll(switchDeltas);
            differences.clear();
            switchDeltas.clear();
        }
    }
}
