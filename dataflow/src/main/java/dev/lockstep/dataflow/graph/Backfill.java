package dev.lockstep.dataflow.graph;

import dev.lockstep.dataflow.control.BackfillStep;
import dev.lockstep.dataflow.operator.AggregateOperator;
import dev.lockstep.dataflow.operator.ConstantOperator;
import dev.lockstep.dataflow.runtime.DeferringOperator;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.ShardContext;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.table.BaseTable;
import dev.lockstep.dataflow.table.BaseTables;
import dev.lockstep.dataflow.table.TableDelta;
import dev.lockstep.plan.physical.Operator;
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
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Fills the operators that a new plan adds, over several timestamps, while the old plan serves. They are fed from base
 * tables and from the old plan's aggregates. An old operator in between is duplicated until the switch, because the
 * original's input cannot be replayed. The rows that a step reads depend only on logical state, so replicas read the
 * same ones.
 */
final class Backfill {
    private static final String DUPLICATE_PREFIX = "backfill/";
    private static final int FIRST_RANGE_ROW_COUNT = 64;

    /** Keeps a layout with fewer shards, or with a restarted backfill, from reading all that is left at the activation. */
    private static final int CATCH_UP_FACTOR = 4;

    private final Graph graph;
    private final Scratch scratch;
    private final ShardContext shard;
    private final ExpensiveCalls expensiveCalls;
    private long plannedRowCount;
    private final List<BackfillSource> sources = new ArrayList<>();
    private final List<AggregateSource> aggregateSources = new ArrayList<>();
    private final Map<Integer, TableSource> tableSources = new HashMap<>();

    /** The tables from which the aggregate sources are computed. */
    private final List<BaseTable> aggregatedTables = new ArrayList<>();

    Backfill(PlanChange change, OperatorFactory factory, BaseTables tables, ShardContext shard) {
        this.shard = shard;
        this.scratch = shard.scratch();
        NavigableMap<Integer, StreamOperator> operators = new TreeMap<>();
        Set<Integer> gateIds = new HashSet<>();
        PhysicalPlan plan = change.getPlan();
        NavigableSet<Integer> neededIds = change.listNewNodeIds();
        while (!neededIds.isEmpty()) {
            PhysicalNode node = plan.getNode(neededIds.removeLast());
            StreamOperator original = change.findActiveOperator(node);
            String stateName = (original == null ? "" : DUPLICATE_PREFIX) + node.fingerprint();
            if (original instanceof AggregateOperator aggregate
                    && !aggregate.getContext().isInLoop()) {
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
        addAggregatedTables(plan, gateIds, tables);
        expensiveCalls = ExpensiveCalls.countCalls(operators.values());
    }

    private void addAggregatedTables(PhysicalPlan plan, Set<Integer> gateIds, BaseTables tables) {
        Set<Integer> tableIds = new HashSet<>();
        for (NavigableSet<Integer> nodeIds = new TreeSet<>(gateIds); !nodeIds.isEmpty(); ) {
            PhysicalNode node = plan.getNode(nodeIds.removeLast());
            nodeIds.addAll(node.inputs());
            if (node.operator() instanceof Operator.Scan scan && tableIds.add(scan.tableId())) {
                aggregatedTables.add(tables.getTable(scan.tableId()));
            }
        }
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
                TableSource source = new TableSource(tables.getTable(tableId), feed, shard);
                tableSources.put(tableId, source);
                sources.add(source);
            }
        });
    }

    BackfillPacer createPacer(int maxRowCount, boolean isCoalescing) {
        return new BackfillPacer(
                maxRowCount,
                expensiveCalls,
                tableSources.values().stream().anyMatch(TableSource::isInInsertionOrder),
                isCoalescing);
    }

    boolean hasExpensiveCalls() {
        return expensiveCalls.totalCount() > 0;
    }

    Graph getGraph() {
        return graph;
    }

    /**
     * Chooses about {@code rowBudget} rows to read at this timestamp, and returns whether they are the last. Small sources
     * go first: a dimension row that came last would join with all of its facts at once.
     */
    boolean planScans(int rowBudget, boolean isPaced) {
        List<BackfillSource> bySize = new ArrayList<>(sources);
        bySize.sort(Comparator.comparingLong(BackfillSource::getRemainingRowCount));
        plannedRowCount = 0;
        for (BackfillSource source : bySize) {
            int rowCount = (int) Math.max(1, rowBudget - plannedRowCount);
            rowCount = isPaced ? limitRowCount(source, rowCount) : rowCount;
            if (!source.planRange(rowCount)) {
                plannedRowCount = rowCount;
                return false;
            }
            plannedRowCount += source.getRemainingRowCount();
        }
        return true;
    }

    /** Plans {@code step}, or only the live changes if it is null, and returns the phase that this shard is ready for. */
    int planStep(@Nullable BackfillStep step) {
        boolean isActivation = step != null && step.phase() == BackfillStep.ACTIVATION;
        if (isActivation) {
            planAllRows();
        } else if (step != null) {
            planScans(step.rowCount() * (getProgress() < step.progress() ? CATCH_UP_FACTOR : 1), true);
        }
        int nextPhase = sources.stream().allMatch(BackfillSource::isPlannedToEnd)
                ? BackfillStep.ACTIVATION
                : BackfillStep.SCANNING;
        for (Map.Entry<Integer, StreamOperator> node : graph.getOperators().entrySet()) {
            if (node.getValue() instanceof DeferringOperator operator
                    && !node.getValue().getContext().isInLoop()
                    && !node.getValue().hasFailed()) {
                long rowCount = step != null && node.getKey() <= step.phase() ? step.rowCount() : 0;
                operator.planOutput(isActivation ? Long.MAX_VALUE : rowCount);
                nextPhase = operator.hasDeferredOutput() ? Math.min(nextPhase, node.getKey()) : nextPhase;
            }
        }
        return nextPhase;
    }

    /** Returns about how many rows the last {@link #planScans} chose: of the unfinished source, if there is one. */
    long getPlannedRowCount() {
        return plannedRowCount;
    }

    boolean readsStoredRows() {
        return !tableSources.isEmpty() || !aggregateSources.isEmpty();
    }

    void planAllRows() {
        sources.forEach(BackfillSource::planAllRows);
    }

    long getRowCount() {
        return sources.stream().mapToLong(BackfillSource::getRowCount).sum();
    }

    /**
     * Like {@link #getRowCount}, with the rows of an aggregate's tables in place of its groups. All replicas agree on it, although they
     * learn of an aggregate's failure at different timestamps.
     */
    long getTableRowCount() {
        return getRowCount()
                - aggregateSources.stream()
                        .mapToLong(BackfillSource::getRowCount)
                        .sum()
                + aggregatedTables.stream().mapToLong(BaseTable::getRowCount).sum();
    }

    long getTotalNanos() {
        return graph.getOperators().values().stream()
                .mapToLong(operator -> operator.getUsage().getTotalNanos())
                .sum();
    }

    /** Starts each source slowly, because the cost of its rows is not known yet. */
    private int limitRowCount(BackfillSource source, int rowCount) {
        int firstRowCount = hasExpensiveCalls() ? 1 : FIRST_RANGE_ROW_COUNT;
        return (int) Math.min(rowCount, Math.max(firstRowCount, source.getRowCount() - source.getRemainingRowCount()));
    }

    void pushTableDelta(TableDelta delta) {
        TableFeed feed = graph.getFeeds().get(delta.getTableId());
        if (feed != null) {
            feed.pushToJoins(delta, scratch);
        }
        pushToScans(delta);
    }

    void pushToScans(TableDelta delta) {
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
        long rowCount = getRowCount();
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
