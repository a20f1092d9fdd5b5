package dev.lockstep.dataflow.graph;

import dev.lockstep.dataflow.exchange.ExchangeOperator;
import dev.lockstep.dataflow.join.ReplicatedJoin;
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

    /** By {@link Vertex#deadline}. */
    private final List<Queue<Vertex>> sendingVertices = new ArrayList<>();

    private final Queue<Vertex> deferredVertices = new PriorityQueue<>(ORDER);
    private final List<ExchangeOperator> senders = new ArrayList<>();
    private final SortedMap<Integer, SinkOperator> flushedSinks = new TreeMap<>();
    private int finishedStage;

    /** Queues a vertex, which is flushed if rows have been pushed to it by then. */
    void addVertex(Vertex vertex) {
        if (!vertex.isQueued) {
            vertex.isQueued = true;
            getQueue(vertex.deadline).add(vertex);
        }
    }

    /** Empties the queue, so that stages and deadlines can change, and returns the vertices. */
    List<Vertex> removeVertices() {
        List<Vertex> removed = new ArrayList<>(deferredVertices);
        sendingVertices.forEach(removed::addAll);
        deferredVertices.clear();
        sendingVertices.forEach(Queue::clear);
        removed.forEach(vertex -> vertex.isQueued = false);
        return removed;
    }

    /** Queues a vertex that has work even if no rows are pushed to it. */
    void requireFlush(Vertex vertex) {
        vertex.flushedRowCount = -1;
        addVertex(vertex);
    }

    /** Flushes the operators that feed the next stage's exchanges, and sends the rows of those. */
    void finishSending(int stage) {
        finishedStage = stage;
        flushDueVertices(getQueue(stage));
        senders.forEach(ExchangeOperator::finishSending);
        senders.clear();
    }

    /** Flushes the operator of the finished stages that has the earliest deadline, and returns false if there was none. */
    boolean flushDeferredOperator() {
        for (Queue<Vertex> vertices : sendingVertices) {
            if (hasDueVertex(vertices)) {
                flushVertex(vertices.remove());
                return true;
            }
        }
        boolean isDue = hasDueVertex(deferredVertices);
        if (isDue) {
            flushVertex(deferredVertices.remove());
        }
        return isDue;
    }

    void flushDeferredOperators() {
        for (int deadline = 0; deadline < sendingVertices.size(); deadline++) {
            flushDueVertices(sendingVertices.get(deadline));
        }
        flushDueVertices(deferredVertices);
    }

    private void flushDueVertices(Queue<Vertex> vertices) {
        while (hasDueVertex(vertices)) {
            flushVertex(vertices.remove());
        }
    }

    private Queue<Vertex> getQueue(int deadline) {
        if (deadline == Vertex.NO_DEADLINE) {
            return deferredVertices;
        }
        while (sendingVertices.size() <= deadline) {
            sendingVertices.add(new PriorityQueue<>(ORDER));
        }
        return sendingVertices.get(deadline);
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
        if (vertex.operator instanceof ReplicatedJoin join) {
            join.applyTableChanges();
        } else if (vertex.bypassTarget != null) {
            addVertex(vertex.bypassTarget);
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
