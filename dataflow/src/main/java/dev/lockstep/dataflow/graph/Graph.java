package dev.lockstep.dataflow.graph;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.SortedMultiset;
import com.google.common.collect.Streams;
import com.google.common.collect.TreeMultiset;
import com.google.common.graph.Traverser;
import dev.lockstep.dataflow.exchange.ExchangeOperator;
import dev.lockstep.dataflow.exchange.PackedRun;
import dev.lockstep.dataflow.join.IndexOperator;
import dev.lockstep.dataflow.join.LookupJoin;
import dev.lockstep.dataflow.operator.AggregateOperator;
import dev.lockstep.dataflow.operator.CombineOperator;
import dev.lockstep.dataflow.recursion.RecursionOperator;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.sink.SinkOperator;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedCollection;
import java.util.Set;
import java.util.TreeMap;

/**
 * The connected operators of a plan, or of the part of one that is being backfilled. Between timestamps, nodes are added and
 * removed in time proportional to their number.
 */
public final class Graph {
    /** The number of graphs that a shard runs at once; their exchanges have different channels. */
    private static final int GRAPH_COUNT = 2;

    private final NavigableMap<Integer, Vertex> vertices = new TreeMap<>();
    private final Map<Integer, TableFeed> feeds = new TreeMap<>();
    private final SortedMultiset<Integer> stages = TreeMultiset.create(List.of(PhysicalNode.SOURCE_STAGE));
    private final Int2ObjectMap<Vertex> exchangesByChannel = new Int2ObjectOpenHashMap<>();
    private final NavigableMap<Integer, SinkOperator> sinks = new TreeMap<>();

    private final Set<Integer> sourceIds;
    private final boolean isBackfill;
    private final FlushQueue queue = new FlushQueue();

    /** The vertices that are flushed at every timestamp: those that read the clock, and all of a backfill. */
    private final Set<Vertex> clockedVertices = new LinkedHashSet<>();

    /** The vertices that the next timestamp flushes, because an operator may have output before its first input. */
    private final Set<Vertex> newVertices = new LinkedHashSet<>();

    private PhysicalPlan plan;

    /**
     * Connects operators, replacing their earlier connections.
     *
     * @param operators by node id
     * @param sourceIds the nodes that the caller feeds instead of their inputs
     */
    public Graph(
            PhysicalPlan plan,
            NavigableMap<Integer, StreamOperator> operators,
            Set<Integer> sourceIds,
            boolean isBackfill) {
        this.plan = plan;
        this.sourceIds = sourceIds;
        this.isBackfill = isBackfill;
        changePlan(plan, List.of(), operators);
    }

    /** Returns the nodes whose output an operator receives from its graph, which leaves out a probed base table. */
    static List<Integer> getConnectedInputs(PhysicalNode node) {
        return probesTable(node) ? node.inputs().subList(0, 1) : node.inputs();
    }

    private static boolean probesTable(PhysicalNode node) {
        return node.operator() instanceof Operator.Join join && join.rightAccess() == Operator.RightAccess.TABLE;
    }

    /**
     * Changes to {@code newPlan}. Consumers stay in topological order, so every added id must exceed every remaining one.
     *
     * @param removedIds in ascending order
     */
    void changePlan(
            PhysicalPlan newPlan, List<Integer> removedIds, NavigableMap<Integer, StreamOperator> addedOperators) {
        Set<Vertex> affected = new LinkedHashSet<>();
        removedIds.reversed().forEach(id -> affected.addAll(removeVertex(id).inputs));
        plan = newPlan;
        addedOperators.forEach((id, operator) -> {
            Vertex vertex = addVertex(plan.getNode(id), operator);
            affected.add(vertex);
            affected.addAll(vertex.inputs);
        });
        affected.removeIf(vertex -> !vertex.equals(vertices.get(vertex.node.id())));
        affected.forEach(this::adaptToConsumers);
    }

    private Vertex addVertex(PhysicalNode node, StreamOperator operator) {
        Vertex vertex = new Vertex(
                node,
                operator,
                getInputIds(node.id()).stream().map(this::getVertex).toList());
        List<StreamOperator> inputs =
                vertex.inputs.stream().map(input -> input.operator).toList();
        vertices.put(node.id(), vertex);
        stages.add(node.stage());
        (isBackfill || node.operator() instanceof Operator.TemporalFilter ? clockedVertices : newVertices).add(vertex);
        inputs.stream().map(StreamOperator::getFailure).filter(Objects::nonNull).forEach(operator::fail);

        if (probesTable(node)) {
            Operator.Scan scan = (Operator.Scan) plan.getInput(node, 1).operator();
            getFeed(scan.tableId()).addJoin(vertex, scan);
        }
        if (operator instanceof LookupJoin join) {
            connectJoin(join, node, inputs);
        } else if (operator instanceof ExchangeOperator exchange) {
            exchange.setChannel(getChannel(node.id()));
        } else if (operator instanceof SinkOperator sink) {
            sinks.put(node.id(), sink);
        } else if (operator instanceof RecursionOperator recursion) {
            recursion.connectLoop(listLoopOperators(vertex));
        }
        if (node.operator() instanceof Operator.Exchange) {
            exchangesByChannel.put(getChannel(node.id()), vertex);
        }
        return vertex;
    }

    /** Returns the working table of a recursion that has no consumers yet, and the operators between the two, in topological order. */
    private static List<StreamOperator> listLoopOperators(Vertex recursion) {
        Traverser<Vertex> dependents = Traverser.forGraph(vertex -> vertex.consumers);
        return Streams.stream(dependents.breadthFirst(recursion.inputs.getLast()))
                .filter(vertex -> !vertex.equals(recursion))
                .sorted(Comparator.comparingInt(vertex -> vertex.nodeId))
                .map(vertex -> vertex.operator)
                .toList();
    }

    /** A failed input may be a placeholder, which has none of the state that the join would read. */
    private void connectJoin(LookupJoin join, PhysicalNode node, List<StreamOperator> inputs) {
        if (join.hasFailed()) {
            return;
        }
        PhysicalNode left = plan.getInput(node, 0);
        int leftSourceId =
                left.operator() instanceof Operator.Combine ? left.inputs().getFirst() : left.id();
        try {
            join.connectInputs(inputs, getOperator(leftSourceId));
        } catch (RuntimeException cause) {
            join.reportBuildFailure(cause);
        }
    }

    private Vertex removeVertex(int nodeId) {
        Vertex vertex = requireNonNull(vertices.remove(nodeId));
        vertex.disconnectInputs();
        stages.remove(vertex.node.stage());
        clockedVertices.remove(vertex);
        newVertices.remove(vertex);

        exchangesByChannel.remove(getChannel(nodeId));
        sinks.remove(nodeId);
        unsubscribeFromTable(vertex);
        return vertex;
    }

    /** Applies the settings that depend on an operator's consumers. */
    private void adaptToConsumers(Vertex vertex) {
        if (vertex.node.operator() instanceof Operator.Scan scan) {
            if (vertex.consumers.isEmpty()) {
                unsubscribeFromTable(vertex);
            } else {
                getFeed(scan.tableId()).addScan(vertex, scan);
            }
        } else if (vertex.operator instanceof CombineOperator combine) {
            combine.setHashed(((Operator.Combine) vertex.node.operator()).hashed() && !feedsOnlyAggregate(combine));
        } else if (vertex.isExchange()) {
            vertex.inputs.forEach(this::adaptToConsumers);
        }
    }

    private void unsubscribeFromTable(Vertex vertex) {
        PhysicalNode source = probesTable(vertex.node) ? plan.getInput(vertex.node, 1) : vertex.node;
        if (source.operator() instanceof Operator.Scan scan
                && !getFeed(scan.tableId()).removeSubscriber(vertex)) {
            feeds.remove(scan.tableId());
        }
    }

    private int getChannel(int nodeId) {
        return GRAPH_COUNT * nodeId + (isBackfill ? 1 : 0);
    }

    /** An aggregate sums its input in a hash table itself. */
    private static boolean feedsOnlyAggregate(StreamOperator operator) {
        if (operator.getConsumers().size() != 1) {
            return false;
        }
        StreamOperator consumer = operator.getConsumers().getFirst().operator();
        boolean isSingleShard = operator.getContext().getShard().shardCount() == 1;
        return consumer instanceof AggregateOperator
                || (consumer instanceof ExchangeOperator && isSingleShard && feedsOnlyAggregate(consumer));
    }

    /** Lets operators drop the state that only later timestamps need, because there will be none. */
    public void assumeSingleTimestamp() {
        BitSet insertOnlyIds = InsertOnlyStreams.findNodes(plan);
        getOperators().forEach((id, operator) -> {
            if (!operator.getContext().isInLoop() && getInputIds(id).stream().allMatch(insertOnlyIds::get)) {
                operator.assumeInsertOnlyInput();
            }
        });
    }

    /** Returns the joins whose left input depends on another join with the same index. */
    public Set<StreamOperator> listChainedJoins() {
        Set<StreamOperator> chained = new LinkedHashSet<>();
        for (IndexOperator index : Iterables.filter(getOperators().values(), IndexOperator.class)) {
            List<StreamOperator> joins = Lists.transform(index.getConsumers(), StreamOperator.Edge::operator);
            List<StreamOperator> successors = joins.stream()
                    .flatMap(join -> join.getConsumers().stream())
                    .map(StreamOperator.Edge::operator)
                    .toList();
            Iterables.addAll(chained, Iterables.filter(ViewErrors.listDependents(successors), joins::contains));
        }
        return chained;
    }

    public PhysicalPlan getPlan() {
        return plan;
    }

    public int getStageCount() {
        return stages.elementSet().last() + 1;
    }

    /** Returns the operators by node id, in topological order. */
    public NavigableMap<Integer, StreamOperator> getOperators() {
        return Maps.transformValues(vertices, vertex -> vertex.operator);
    }

    public StreamOperator getOperator(int nodeId) {
        return getVertex(nodeId).operator;
    }

    boolean hasNode(int nodeId) {
        return vertices.containsKey(nodeId);
    }

    private Vertex getVertex(int nodeId) {
        return requireNonNull(vertices.get(nodeId));
    }

    List<Integer> getInputIds(int nodeId) {
        return sourceIds.contains(nodeId) ? List.of() : getConnectedInputs(plan.getNode(nodeId));
    }

    public SequencedCollection<SinkOperator> getSinks() {
        return sinks.sequencedValues();
    }

    /** Returns the sinks that may have deltas, because they had input since the last call. */
    public List<SinkOperator> takeFlushedSinks() {
        return queue.takeFlushedSinks();
    }

    Map<Integer, TableFeed> getFeeds() {
        return feeds;
    }

    private TableFeed getFeed(int tableId) {
        return feeds.computeIfAbsent(tableId, _ -> new TableFeed(queue));
    }

    /** Passes a run to its exchange, and returns whether that is in this graph. */
    boolean receiveRun(PackedRun run) {
        Vertex vertex = exchangesByChannel.get(run.getChannel());
        if (vertex != null && vertex.operator instanceof ExchangeOperator exchange) {
            exchange.receiveRun(run);
            queue.requireFlush(vertex);
        }
        return vertex != null;
    }

    /** Flushes the operators of a stage in topological order, and sends the rows of the next stage's exchanges. */
    public void finishStage(int stage) {
        finishSending(stage);
        flushDeferredOperators();
    }

    /** As {@link #finishStage}, but defers the operators that are not needed for sending. */
    void finishSending(int stage) {
        if (stage == 0) {
            clockedVertices.forEach(queue::requireFlush);
            newVertices.forEach(queue::requireFlush);
            newVertices.clear();
        }
        queue.finishSending(stage);
    }

    /** Flushes the first deferred operator, and returns false if there was none. */
    public boolean flushDeferredOperator() {
        return queue.flushDeferredOperator();
    }

    public void flushDeferredOperators() {
        queue.flushDeferredOperators();
    }
}
