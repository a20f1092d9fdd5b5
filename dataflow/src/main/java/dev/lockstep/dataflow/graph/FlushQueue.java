package dev.lockstep.dataflow.graph;

import dev.lockstep.dataflow.exchange.ExchangeOperator;
import dev.lockstep.dataflow.sink.SinkOperator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The operators of a graph that may have input at the current timestamp, by stage and then in topological order. Flushing an
 * operator that had input queues its consumers, so a timestamp never visits the views that its changes do not reach.
 */
final class FlushQueue {
    private static final Comparator<Vertex> ORDER = (first, second) -> first.stage == second.stage
            ? Integer.compare(first.nodeId, second.nodeId)
            : Integer.compare(first.stage, second.stage);

    private final Queue<Vertex> sendingVertices = new PriorityQueue<>(ORDER);
    private final Queue<Vertex> deferredVertices = new PriorityQueue<>(ORDER);
    private final List<ExchangeOperator> senders = new ArrayList<>();
    private final SortedMap<Integer, SinkOperator> flushedSinks = new TreeMap<>();
    private int finishedStage;

    /** Queues a vertex, which is flushed if rows have been pushed to it by then. */
    void addVertex(Vertex vertex) {
        if (!vertex.isQueued) {
            vertex.isQueued = true;
            (vertex.isDeferrable() ? deferredVertices : sendingVertices).add(vertex);
        }
    }

    /** Queues a vertex that has work even if no rows are pushed to it. */
    void requireFlush(Vertex vertex) {
        vertex.flushedRowCount = -1;
        addVertex(vertex);
    }

    /** Flushes the operators of {@code stage} that feed an exchange, and sends the rows of the next stage's exchanges. */
    void finishSending(int stage) {
        finishedStage = stage;
        while (hasDueVertex(sendingVertices)) {
            flushVertex(sendingVertices.remove());
        }
        senders.forEach(ExchangeOperator::finishSending);
        senders.clear();
    }

    /** Flushes the next deferred operator of the finished stages, and returns false if there was none. */
    boolean flushDeferredOperator() {
        boolean isDue = hasDueVertex(deferredVertices);
        if (isDue) {
            flushVertex(deferredVertices.remove());
        }
        return isDue;
    }

    void flushDeferredOperators() {
        while (hasDueVertex(deferredVertices)) {
            flushVertex(deferredVertices.remove());
        }
    }

    /** Returns the sinks that were flushed since the last call, by node id. */
    List<SinkOperator> takeFlushedSinks() {
        List<SinkOperator> sinks = List.copyOf(flushedSinks.values());
        flushedSinks.clear();
        return sinks;
    }

    private boolean hasDueVertex(Queue<Vertex> vertices) {
        return !vertices.isEmpty() && vertices.element().stage <= finishedStage;
    }

    private void flushVertex(Vertex vertex) {
        vertex.isQueued = false;
        if (vertex.flushedRowCount == vertex.operator.getInputRowCount()) {
            return;
        }
        vertex.operator.finishInput();
        vertex.flushedRowCount = vertex.operator.getInputRowCount();
        if (vertex.operator instanceof SinkOperator sink) {
            flushedSinks.put(vertex.node.id(), sink);
        }
        for (Vertex consumer : vertex.consumers) {
            addVertex(consumer);
            if (consumer.operator instanceof ExchangeOperator exchange) {
                senders.add(exchange);
            }
        }
    }
}
