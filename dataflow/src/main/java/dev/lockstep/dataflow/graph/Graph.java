package dev.lockstep.dataflow.graph;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.lockstep.dataflow.exchange.ExchangeOperator;
import dev.lockstep.dataflow.exchange.Section;
import dev.lockstep.dataflow.join.LookupJoin;
import dev.lockstep.dataflow.operator.AggregateOperator;
import dev.lockstep.dataflow.operator.CombineOperator;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.sink.SinkOperator;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The connected operators of a plan, or of the part of one that is being backfilled. */
public final class Graph {
    /** The number of graphs that a shard runs at once; their exchanges have different channels. */
    private static final int GRAPH_COUNT = 2;

    private final PhysicalPlan plan;
    private final NavigableMap<Integer, StreamOperator> operators;
    private final Map<Integer, TableFeed> feeds = new TreeMap<>();
    private final List<List<StreamOperator>> operatorsByStage = new ArrayList<>();
    private final List<List<ExchangeOperator>> sendersByStage = new ArrayList<>();
    private final Int2ObjectMap<ExchangeOperator> exchangesByChannel = new Int2ObjectOpenHashMap<>();
    private final List<SinkOperator> sinks = new ArrayList<>();
    private final List<StreamOperator> statefulOperators = new ArrayList<>();
    private final Set<Integer> sourceIds;

    /** The operators with no exchange downstream, for whose output no other shard waits. */
    private final Set<StreamOperator> deferrableOperators = Sets.newIdentityHashSet();

    private final Deque<StreamOperator> deferredOperators = new ArrayDeque<>();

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
        this.operators = operators;
        this.sourceIds = sourceIds;
        for (int stage = 0; stage < plan.getStageCount(); stage++) {
            operatorsByStage.add(new ArrayList<>());
            sendersByStage.add(new ArrayList<>());
        }
        operators.values().forEach(operator -> operator.getConsumers().clear());
        operators.forEach((id, operator) -> connectInputs(plan.nodes().get(id), operator));
        operators.forEach((id, operator) -> registerOperator(plan.nodes().get(id), operator, isBackfill));
        for (StreamOperator operator : operators.reversed().values()) {
            if (operator.getConsumers().stream()
                    .map(StreamOperator.Edge::operator)
                    .allMatch(consumer ->
                            deferrableOperators.contains(consumer) && !(consumer instanceof ExchangeOperator))) {
                deferrableOperators.add(operator);
            }
        }
    }

    /** Returns the nodes whose output an operator receives from its graph, which leaves out a probed base table. */
    static List<Integer> getConnectedInputs(PhysicalNode node) {
        return probesTable(node) ? node.inputs().subList(0, 1) : node.inputs();
    }

    private static boolean probesTable(PhysicalNode node) {
        return node.operator() instanceof Operator.Join join && join.rightAccess() == Operator.RightAccess.TABLE;
    }

    private void connectInputs(PhysicalNode node, StreamOperator operator) {
        List<Integer> inputs = getInputIds(node.id());
        for (int index = 0; index < inputs.size(); index++) {
            getOperator(inputs.get(index)).getConsumers().add(new StreamOperator.Edge(operator, index));
            if (getOperator(inputs.get(index)).hasFailed()) {
                operator.fail();
            }
        }
        if (operator instanceof LookupJoin join) {
            PhysicalNode left = plan.getInput(node, 0);
            int leftSourceId =
                    left.operator() instanceof Operator.Combine ? left.inputs().getFirst() : left.id();
            join.connectInputs(inputs.stream().map(this::getOperator).toList(), getOperator(leftSourceId));
        }
        if (probesTable(node)) {
            Operator.Scan scan = (Operator.Scan) plan.getInput(node, 1).operator();
            getFeed(scan.tableId()).addJoin(operator, scan);
        }
    }

    private void registerOperator(PhysicalNode node, StreamOperator operator, boolean isBackfill) {
        operatorsByStage.get(node.stage()).add(operator);
        if (!operator.getContext().getTables().isEmpty()) {
            statefulOperators.add(operator);
        }
        if (node.operator() instanceof Operator.Scan scan
                && !operator.getConsumers().isEmpty()) {
            getFeed(scan.tableId()).addScan(operator, scan);
        } else if (operator instanceof ExchangeOperator exchange) {
            int channel = Section.FIRST_EXCHANGE + GRAPH_COUNT * node.id() + (isBackfill ? 1 : 0);
            exchange.setChannel(channel);
            exchangesByChannel.put(channel, exchange);
            sendersByStage.get(node.stage() - 1).add(exchange);
        } else if (operator instanceof CombineOperator combine) {
            combine.setHashed(((Operator.Combine) node.operator()).hashed() && !feedsOnlyAggregate(operator));
        } else if (operator instanceof SinkOperator sink) {
            sinks.add(sink);
        }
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
        operators.forEach((id, operator) -> {
            if (getInputIds(id).stream().allMatch(insertOnlyIds::get)) {
                operator.assumeInsertOnlyInput();
            }
        });
    }

    public PhysicalPlan getPlan() {
        return plan;
    }

    public int getStageCount() {
        return operatorsByStage.size();
    }

    /** Returns the operators by node id, in topological order. */
    public NavigableMap<Integer, StreamOperator> getOperators() {
        return operators;
    }

    public StreamOperator getOperator(int nodeId) {
        return requireNonNull(operators.get(nodeId));
    }

    List<Integer> getInputIds(int nodeId) {
        return sourceIds.contains(nodeId)
                ? List.of()
                : getConnectedInputs(plan.nodes().get(nodeId));
    }

    public List<SinkOperator> getSinks() {
        return sinks;
    }

    Set<Integer> listViewIds() {
        return sinks.stream().flatMap(sink -> sink.getViewIds().stream()).collect(Collectors.toSet());
    }

    List<StreamOperator> getStatefulOperators() {
        return statefulOperators;
    }

    Map<Integer, TableFeed> getFeeds() {
        return feeds;
    }

    private TableFeed getFeed(int tableId) {
        return feeds.computeIfAbsent(tableId, _ -> new TableFeed());
    }

    /** Passes a section to its exchange, and returns whether that is in this graph. */
    boolean receiveSection(Section section) {
        ExchangeOperator exchange = exchangesByChannel.get(section.channel());
        if (exchange != null) {
            exchange.receiveSection(section.body());
        }
        return exchange != null;
    }

    /** Flushes the operators of a stage in topological order, and sends the rows of the next stage's exchanges. */
    public void finishStage(int stage) {
        finishSending(stage);
        flushDeferredOperators();
    }

    /** As {@link #finishStage}, but defers the operators that are not needed for sending. */
    void finishSending(int stage) {
        if (stage < operatorsByStage.size()) {
            for (StreamOperator operator : operatorsByStage.get(stage)) {
                if (deferrableOperators.contains(operator)) {
                    deferredOperators.add(operator);
                } else {
                    operator.finishInput();
                }
            }
            sendersByStage.get(stage).forEach(ExchangeOperator::finishSending);
        }
    }

    /** Flushes the first deferred operator, and returns false if there was none. */
    public boolean flushDeferredOperator() {
        StreamOperator operator = deferredOperators.poll();
        if (operator != null) {
            operator.finishInput();
        }
        return operator != null;
    }

    public void flushDeferredOperators() {
        while (!deferredOperators.isEmpty()) {
            flushDeferredOperator();
        }
    }

    boolean isDeferrable(long owner) {
        return deferrableOperators.stream()
                .anyMatch(operator -> operator.getContext().getOwner() == owner);
    }
}
