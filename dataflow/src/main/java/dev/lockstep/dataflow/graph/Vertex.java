package dev.lockstep.dataflow.graph;

import dev.lockstep.dataflow.exchange.ExchangeOperator;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.plan.physical.PhysicalNode;
import java.util.ArrayList;
import java.util.List;

/** An operator's position and scheduling state in one {@link Graph}. */
final class Vertex {
    final PhysicalNode node;
    final StreamOperator operator;
    final List<Vertex> inputs;

    // Copies from the node, which save the flush queue a cache miss per vertex.
    final int stage;
    final int nodeId;

    /** One element for each edge to another vertex. */
    final List<Vertex> consumers = new ArrayList<>(0);

    boolean isQueued;

    /** The operator's input row count at its last flush, or -1 before its first flush in this graph. */
    long flushedRowCount = -1;

    /** The number of edges on which the output reaches an exchange. */
    private int sendingEdgeCount;

    /** Connects {@code operator} to its inputs, and disconnects the consumers that it had in another graph. */
    Vertex(PhysicalNode node, StreamOperator operator, List<Vertex> inputs) {
        this.node = node;
        this.stage = node.stage();
        this.nodeId = node.id();
        this.operator = operator;
        this.inputs = List.copyOf(inputs);
        operator.getConsumers().clear();
        for (int index = 0; index < inputs.size(); index++) {
            Vertex input = inputs.get(index);
            input.consumers.add(this);
            input.operator.getConsumers().add(new StreamOperator.Edge(operator, index));
            if (isExchange()) {
                input.addSendingEdges(1);
            }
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
                input.addSendingEdges(-1);
            }
        }
    }

    boolean isExchange() {
        return operator instanceof ExchangeOperator;
    }

    /** Returns whether no exchange is downstream, so that no other shard waits for the output. */
    boolean isDeferrable() {
        return sendingEdgeCount == 0;
    }

    private void addSendingEdges(int count) {
        boolean wasDeferrable = isDeferrable();
        sendingEdgeCount += count;
        if (isDeferrable() != wasDeferrable && !isExchange()) {
            inputs.forEach(input -> input.addSendingEdges(count));
        }
    }
}
