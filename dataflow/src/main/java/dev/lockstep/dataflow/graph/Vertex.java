package dev.lockstep.dataflow.graph;

import dev.lockstep.dataflow.exchange.ExchangeOperator;
import dev.lockstep.dataflow.join.BypassOperator;
import dev.lockstep.dataflow.join.ReplicatedJoin;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.plan.physical.PhysicalNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An operator's position and scheduling state in one {@link Graph}. */
final class Vertex {
    static final int NO_DEADLINE = Integer.MAX_VALUE;

    final PhysicalNode node;
    final StreamOperator operator;
    final List<Vertex> inputs;

    /** A copy from the node, which saves the flush queue a cache miss per vertex. */
    final int nodeId;

    /** Whether a {@link StageSchedule} may make the stage earlier than the node's. */
    final boolean hasVariableStage;

    int stage;

    /** For a {@link ReplicatedJoin}, whether it waits only for its bypass. */
    boolean skipsExchange;

    /** For a bypass, its join. */
    @Nullable
    Vertex bypassTarget;

    /** One element for each edge to another vertex. */
    final List<Vertex> consumers = new ArrayList<>(0);

    boolean isQueued;

    /** The operator's input row count at its last flush, or -1 before its first flush in this graph. */
    long flushedRowCount = -1;

    /** The first stage that sends rows which depend on the output, or {@link #NO_DEADLINE}. */
    int deadline = NO_DEADLINE;

    /** Connects {@code operator} to its inputs, and disconnects the consumers that it had in another graph. */
    Vertex(PhysicalNode node, StreamOperator operator, List<Vertex> inputs) {
        this.node = node;
        this.nodeId = node.id();
        this.operator = operator;
        this.inputs = List.copyOf(inputs);
        this.hasVariableStage =
                operator instanceof ReplicatedJoin || inputs.stream().anyMatch(input -> input.hasVariableStage);
        updateStage();
        if (operator instanceof ReplicatedJoin join) {
            getBypass().bypassTarget = this;
            join.connectBypass((BypassOperator) getBypass().operator);
        }
        operator.getConsumers().clear();
        for (int index = 0; index < inputs.size(); index++) {
            Vertex input = inputs.get(index);
            input.consumers.add(this);
            input.operator.getConsumers().add(new StreamOperator.Edge(operator, index));
            input.lowerDeadline(getInputDeadline());
        }
    }

    /** Disconnects a vertex that has no consumers left. */
    void disconnectInputs() {
        for (int index = 0; index < inputs.size(); index++) {
            Vertex input = inputs.get(index);
            List<StreamOperator.Edge> edges = input.operator.getConsumers();
            edges.remove(edges.lastIndexOf(new StreamOperator.Edge(operator, index)));
            input.consumers.remove(input.consumers.lastIndexOf(this));
            if (isExchange()) {
                input.raiseDeadline();
            }
        }
    }

    boolean isExchange() {
        return operator instanceof ExchangeOperator;
    }

    /** Derives the stage from those of the inputs. */
    void updateStage() {
        if (skipsExchange) {
            stage = Math.max(StageSchedule.DECISION_STAGE, getBypass().stage);
        } else {
            stage = inputs.stream().mapToInt(input -> input.stage).max().orElse(node.stage()) + (isExchange() ? 1 : 0);
        }
    }

    /** Derives the deadline from the consumers. */
    void updateDeadline() {
        deadline = consumers.stream().mapToInt(Vertex::getInputDeadline).min().orElse(NO_DEADLINE);
    }

    private Vertex getBypass() {
        return inputs.getFirst().inputs.getFirst();
    }

    private int getInputDeadline() {
        return isExchange() ? stage - 1 : skipsExchange ? NO_DEADLINE : deadline;
    }

    private void lowerDeadline(int newDeadline) {
        if (newDeadline < deadline) {
            deadline = newDeadline;
            inputs.forEach(input -> input.lowerDeadline(getInputDeadline()));
        }
    }

    private void raiseDeadline() {
        if (deadline != NO_DEADLINE
                && consumers.stream().noneMatch(consumer -> consumer.getInputDeadline() == deadline)) {
            updateDeadline();
            inputs.forEach(Vertex::raiseDeadline);
        }
    }
}
