package dev.lockstep.dataflow.graph;

import dev.lockstep.dataflow.operator.AggregateOperator;
import dev.lockstep.dataflow.operator.ConstantOperator;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.table.BaseTables;
import dev.lockstep.dataflow.table.TableDelta;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;

/**
 * Fills the operators that a new plan adds, over several timestamps, while the old plan serves. They are fed from base
 * tables and from the old plan's aggregates. An old operator in between is duplicated until the switch, because the
 * original's input cannot be replayed. The amount read at each timestamp depends only on logical state, so replicas
 * finish together.
 */
final class Backfill {
    private static final String DUPLICATE_PREFIX = "backfill/";

    private final Graph graph;
    private final Scratch scratch;
    private final List<BackfillSource> sources = new ArrayList<>();
    private final List<AggregateSource> aggregateSources = new ArrayList<>();
    private final Map<Integer, TableSource> tableSources = new HashMap<>();

    Backfill(PlanChange change, OperatorFactory factory, BaseTables tables, Scratch scratch) {
        this.scratch = scratch;
        NavigableMap<Integer, StreamOperator> operators = new TreeMap<>();
        Set<Integer> gateIds = new HashSet<>();
        PhysicalPlan plan = change.getPlan();
        NavigableSet<Integer> neededIds = change.listNewNodeIds();
        while (!neededIds.isEmpty()) {
            PhysicalNode node = plan.getNode(neededIds.removeLast());
            StreamOperator original = change.findActiveOperator(node);
            String stateName = (original == null ? "" : DUPLICATE_PREFIX) + node.fingerprint();
            if (original instanceof AggregateOperator aggregate) {
                aggregateSources.add(new AggregateSource(aggregate, factory.createContext(plan, node, stateName)));
                operators.put(node.id(), aggregateSources.getLast().getGate());
                gateIds.add(node.id());
            } else {
                operators.put(node.id(), factory.createOperator(plan, node, stateName));
                neededIds.addAll(Graph.getConnectedInputs(node));
            }
        }
        graph = new Graph(plan, operators, gateIds, true);
        addSources(tables);
    }

    private void addSources(BaseTables tables) {
        sources.addAll(aggregateSources);
        for (StreamOperator operator : graph.getOperators().values()) {
            if (operator instanceof ConstantOperator constant) {
                sources.add(new ConstantSource(constant));
            }
        }
        graph.getFeeds().forEach((tableId, feed) -> {
            if (feed.hasScans()) {
                TableSource source = new TableSource(tables.getTable(tableId), feed, scratch);
                tableSources.put(tableId, source);
                sources.add(source);
            }
        });
    }

    Graph getGraph() {
        return graph;
    }

    /**
     * Chooses about {@code rowBudget} rows to read at this timestamp, and returns whether they are the last. Small sources
     * go first: a dimension row that came last would join with all of its facts at once.
     */
    boolean planScans(int rowBudget) {
        List<BackfillSource> bySize = new ArrayList<>(sources);
        bySize.sort(Comparator.comparingLong(BackfillSource::getRemainingRowCount));
        long remainingBudget = rowBudget;
        for (BackfillSource source : bySize) {
            if (!source.planRange((int) Math.max(1, remainingBudget))) {
                return false;
            }
            remainingBudget -= source.getRemainingRowCount();
        }
        return true;
    }

    void pushTableDelta(TableDelta delta) {
        TableFeed feed = graph.getFeeds().get(delta.getTableId());
        if (feed != null) {
            feed.pushToJoins(delta, scratch);
        }
        TableSource source = tableSources.get(delta.getTableId());
        if (source != null) {
            source.pushLiveRows(delta);
        }
    }

    /** Runs after the active graph has finished the same stage. */
    void finishStage(int stage) {
        for (BackfillSource source : sources) {
            if (source.getStage() == stage) {
                source.scanPlannedRange();
            }
        }
        graph.finishStage(stage);
    }

    /** Returns the fraction of the sources' rows that has been read. */
    double getProgress() {
        long rowCount = sources.stream().mapToLong(BackfillSource::getRowCount).sum();
        long remainingCount =
                sources.stream().mapToLong(BackfillSource::getRemainingRowCount).sum();
        return rowCount == 0 ? 1 : 1 - (double) remainingCount / rowCount;
    }

    /** Detaches the backfill from the active graph. */
    void disconnect() {
        aggregateSources.forEach(AggregateSource::disconnect);
    }

    List<Long> getCursors() {
        return sources.stream().map(BackfillSource::getCursor).toList();
    }

    void restoreCursors(List<Long> cursors) {
        for (int index = 0; index < sources.size(); index++) {
            sources.get(index).restoreCursor(cursors.get(index));
        }
    }
}
