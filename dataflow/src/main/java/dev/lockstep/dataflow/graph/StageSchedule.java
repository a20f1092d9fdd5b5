package dev.lockstep.dataflow.graph;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import dev.lockstep.core.ByteReader;
import dev.lockstep.dataflow.exchange.ExchangeOperator;
import dev.lockstep.dataflow.exchange.Outbox;
import dev.lockstep.dataflow.exchange.Section;
import dev.lockstep.dataflow.join.ReplicatedJoin;
import dev.lockstep.plan.physical.PhysicalNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedCollection;

/**
 * The stages of a graph's vertices at the current timestamp. A plan's stages are upper bounds: a {@link ReplicatedJoin} whose
 * copy has all keys does not wait for its exchange, and the operators after it run a stage earlier. All shards know which joins
 * those are in {@link #DECISION_STAGE}, when they have received the changes of the copies.
 */
final class StageSchedule {
    static final int DECISION_STAGE = PhysicalNode.SOURCE_STAGE + 1;

    private final FlushQueue queue;
    private final SortedMultiset<Integer> plannedStages = TreeMultiset.create(List.of(PhysicalNode.SOURCE_STAGE));
    private final SortedMultiset<Integer> stages = TreeMultiset.create(List.of(PhysicalNode.SOURCE_STAGE));
    private final Map<Integer, Vertex> joinsByChannel = new LinkedHashMap<>();
    private boolean isDecided;

    StageSchedule(FlushQueue queue) {
        this.queue = queue;
    }

    void addVertex(Vertex vertex, int channel) {
        plannedStages.add(vertex.node.stage());
        stages.add(vertex.stage);
        if (vertex.operator instanceof ReplicatedJoin) {
            joinsByChannel.put(channel, vertex);
        } else if (vertex.operator instanceof ExchangeOperator exchange) {
            exchange.setStageSource(
                    () -> isDecided || !vertex.hasVariableStage ? vertex.stage : ExchangeOperator.UNKNOWN_STAGE);
        }
    }

    void removeVertex(Vertex vertex, int channel) {
        plannedStages.remove(vertex.node.stage());
        stages.remove(vertex.stage);
        joinsByChannel.remove(channel);
    }

    int getPlannedStageCount() {
        return plannedStages.elementSet().last() + 1;
    }

    /** Returns the number of stages, or an upper bound until they are decided. */
    int getStageCount() {
        return isDecided ? stages.elementSet().last() + 1 : getPlannedStageCount();
    }

    void beginStep() {
        isDecided = false;
    }

    /** Broadcasts this shard's changes of the copied tables, after they have been applied. */
    void sendTableChanges(int shardIndex, Outbox outbox) {
        joinsByChannel.forEach((channel, vertex) -> {
            byte[] changes = ((ReplicatedJoin) vertex.operator).encodeTableChanges();
            if (changes != null) {
                outbox.broadcastSection(
                        shardIndex,
                        Section.TABLE_COPY,
                        body -> body.writeVarint(channel).writeRaw(changes));
                receiveTableChanges(channel, new ByteReader(changes));
            }
        });
    }

    boolean hasChannel(int channel) {
        return joinsByChannel.containsKey(channel);
    }

    void receiveTableChanges(int channel, ByteReader changes) {
        Vertex vertex = requireNonNull(joinsByChannel.get(channel), () -> "no join has channel=" + channel);
        ((ReplicatedJoin) vertex.operator).receiveTableChanges(changes);
        queue.requireFlush(vertex);
    }

    /**
     * Sets the stages and deadlines for the rest of the timestamp.
     *
     * @param vertices all of the graph, in topological order
     * @param keepsPlannedStages whether every join must wait for its exchange
     */
    void decideStages(SequencedCollection<Vertex> vertices, boolean keepsPlannedStages) {
        isDecided = true;
        boolean isChanged = false;
        for (Vertex vertex : joinsByChannel.values()) {
            boolean skipsExchange = !keepsPlannedStages && !((ReplicatedJoin) vertex.operator).needsExchange();
            isChanged |= skipsExchange != vertex.skipsExchange;
            vertex.skipsExchange = skipsExchange;
        }
        if (isChanged) {
            List<Vertex> queued = queue.removeVertices();
            for (Vertex vertex : vertices) {
                stages.remove(vertex.stage);
                vertex.updateStage();
                stages.add(vertex.stage);
            }
            vertices.reversed().forEach(Vertex::updateDeadline);
            queued.forEach(queue::addVertex);
        }
    }
}
