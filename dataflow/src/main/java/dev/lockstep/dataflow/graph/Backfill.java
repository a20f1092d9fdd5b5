package dev.lockstep.dataflow.graph;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.TreeBasedTable;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Fills the operators that a new plan adds, over several timestamps, while the old plan serves. They are fed from base
 * tables and from the old plan's aggregates. An old operator in between is duplicated until the switch, because the
 * original's input cannot be replayed. The rows that a step reads depend only on logical state, so replicas read the
 * same ones.
 *
 * <p>Each change of the plan makes a new backfill, which takes over the unchanged {@link BackfillComponent}s of the previous one.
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
    private boolean readsAllRows;
    private final List<BackfillSource> sources = new ArrayList<>();
    private final List<AggregateSource> aggregateSources = new ArrayList<>();
    private final Map<String, AggregateSource> gatesByName = new HashMap<>();
    private final Map<String, ConstantSource> constantsByName = new LinkedHashMap<>();
    private final List<BackfillComponent> components;
    private final Map<String, BackfillComponent> componentsByName = new HashMap<>();
    private final Set<Integer> unfinishedScanIds = new TreeSet<>();
    private final BaseTables tables;

    /** By table id and {@link BackfillComponent#scanId}. */
    private final TreeBasedTable<Integer, Integer, TableSource> tableSources = TreeBasedTable.create();

    /** The tables from which the aggregate sources are computed. */
    private final List<BaseTable> aggregatedTables = new ArrayList<>();

    /** @param dropper frees an operator of the disconnected {@code previous} that this backfill does not take over */
    Backfill(
            PlanChange change,
            OperatorFactory factory,
            BaseTables tables,
            ShardContext shard,
            @Nullable Backfill previous,
            Consumer<StreamOperator> dropper) {
        this.shard = shard;
        this.scratch = shard.scratch();
        this.tables = tables;
        PhysicalPlan plan = change.getPlan();
        NavigableMap<Integer, List<Integer>> inputIdsByNode = new TreeMap<>();
        Set<Integer> gateIds = new HashSet<>();
        for (NavigableSet<Integer> neededIds = change.listNewNodeIds(); !neededIds.isEmpty(); ) {
            PhysicalNode node = plan.getNode(neededIds.removeLast());
            if (change.findActiveOperator(node) instanceof AggregateOperator aggregate
                    && !aggregate.getContext().isInLoop()) {
                gateIds.add(node.id());
            }
            List<Integer> inputIds = gateIds.contains(node.id()) ? List.of() : Graph.getConnectedInputs(node);
            inputIdsByNode.put(node.id(), inputIds);
            neededIds.addAll(inputIds);
        }
        components = BackfillComponent.findComponents(plan, inputIdsByNode);
        components.forEach(component ->
                component.nodeIds.forEach(id -> componentsByName.put(getStateName(change, id), component)));
        NavigableMap<Integer, StreamOperator> operators =
                previous == null ? new TreeMap<>() : takeOperators(change, previous, dropper);
        for (int id : inputIdsByNode.descendingKeySet()) {
            operators.computeIfAbsent(id, _ -> createOperator(change, factory, plan.getNode(id)));
            if (gateIds.contains(id)) {
                aggregateSources.add(requireNonNull(gatesByName.get(getStateName(change, id))));
                aggregateSources.getLast().connect();
            }
        }
        graph = new Graph(plan, operators, gateIds, true);
        addSources(previous);
        addAggregatedTables(plan, gateIds);
        expensiveCalls = ExpensiveCalls.countCalls(operators.values());
    }

    private static String getStateName(PlanChange change, int nodeId) {
        PhysicalNode node = change.getPlan().getNode(nodeId);
        return (change.findActiveOperator(node) == null ? "" : DUPLICATE_PREFIX) + node.fingerprint();
    }

    private StreamOperator createOperator(PlanChange change, OperatorFactory factory, PhysicalNode node) {
        String stateName = getStateName(change, node.id());
        if (change.findActiveOperator(node) instanceof AggregateOperator aggregate
                && !aggregate.getContext().isInLoop()) {
            AggregateSource source =
                    new AggregateSource(aggregate, factory.createContext(change.getPlan(), node, stateName));
            gatesByName.put(stateName, source);
            return source.getGate();
        }
        return factory.createOperator(change.getPlan(), node, stateName);
    }

    /** Returns the operators of the components without a new node, by node id. A new node would have missed the rows so far. */
    private NavigableMap<Integer, StreamOperator> takeOperators(
            PlanChange change, Backfill previous, Consumer<StreamOperator> dropper) {
        Map<String, StreamOperator> unused = new LinkedHashMap<>();
        previous.graph
                .getOperators()
                .values()
                .forEach(operator -> unused.put(operator.getContext().getStateName(), operator));
        int newScanId = previous.components.stream()
                .mapToInt(component -> component.scanId + 1)
                .max()
                .orElse(0);
        NavigableMap<Integer, StreamOperator> operators = new TreeMap<>();
        for (BackfillComponent component : components) {
            Map<Integer, String> names = Maps.toMap(component.nodeIds, id -> getStateName(change, id));
            component.isRetained = unused.keySet().containsAll(names.values());
            component.scanId = newScanId;
            if (component.isRetained) {
                names.forEach((id, name) -> {
                    operators.put(id, unused.remove(name));
                    gatesByName.compute(name, (_, _) -> previous.gatesByName.get(name));
                    constantsByName.compute(name, (_, _) -> previous.constantsByName.get(name));
                    component.scanId = requireNonNull(previous.componentsByName.get(name)).scanId;
                });
            }
        }
        unused.values().forEach(dropper);
        return operators;
    }

    private void addAggregatedTables(PhysicalPlan plan, Set<Integer> gateIds) {
        Set<Integer> tableIds = new HashSet<>();
        for (NavigableSet<Integer> nodeIds = new TreeSet<>(gateIds); !nodeIds.isEmpty(); ) {
            PhysicalNode node = plan.getNode(nodeIds.removeLast());
            nodeIds.addAll(node.inputs());
            if (node.operator() instanceof Operator.Scan scan && tableIds.add(scan.tableId())) {
                aggregatedTables.add(tables.getTable(scan.tableId()));
            }
        }
    }

    private void addSources(@Nullable Backfill previous) {
        aggregateSources.forEach(source -> addSource(source, List.of(getComponent(source.getGate()))));
        for (StreamOperator operator : graph.getOperators().values()) {
            if (operator instanceof ConstantOperator constant) {
                addSource(
                        constantsByName.computeIfAbsent(
                                constant.getContext().getStateName(), _ -> new ConstantSource(constant)),
                        List.of(getComponent(constant)));
            }
        }
        graph.getFeeds()
                .forEach((tableId, feed) -> feed.groupScans(scan -> getComponent(scan).scanId)
                        .forEach((scanId, scans) -> {
                            TableSource source = new TableSource(tables.getTable(tableId), scans, shard);
                            TableSource earlier = previous == null ? null : previous.tableSources.get(tableId, scanId);
                            if (earlier != null) {
                                source.restoreCursor(earlier.getCursor());
                            }
                            tableSources.put(tableId, scanId, source);
                            addSource(source, Lists.transform(scans.listScans(), this::getComponent));
                        }));
    }

    private void addSource(BackfillSource source, List<BackfillComponent> consumers) {
        sources.add(source);
        consumers.forEach(component -> component.sources.add(source));
    }

    private BackfillComponent getComponent(StreamOperator operator) {
        return requireNonNull(componentsByName.get(operator.getContext().getStateName()));
    }

    /** Returns the operators of the components that build {@code viewIds}. */
    Set<StreamOperator> listOperators(Set<Integer> viewIds) {
        return components.stream()
                .filter(component -> component.isPostponed(viewIds))
                .flatMap(component -> component.nodeIds.stream())
                .map(graph::getOperator)
                .collect(Collectors.toSet());
    }

    List<BackfillComponent> getComponents() {
        return components;
    }

    /** Returns the {@link BackfillComponent#scanId}s that have work left on this shard after the planned step. */
    Set<Integer> getUnfinishedScanIds() {
        return unfinishedScanIds;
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

    /** Plans {@code step}, or only the live changes if it is null, and returns the phase that this shard is ready for. An activation omits the views of {@code postponedViewIds}. */
    int planStep(@Nullable BackfillStep step, Set<Integer> postponedViewIds) {
        boolean isActivation = step != null && step.phase() == BackfillStep.ACTIVATION;
        Predicate<BackfillComponent> isActivated =
                component -> isActivation && !component.isPostponed(postponedViewIds);
        components.stream()
                .filter(isActivated)
                .forEach(component -> component.sources.forEach(BackfillSource::planAllRows));
        if (step != null && !isActivation) {
            planScans(step.rowCount() * (getProgress() < step.progress() ? CATCH_UP_FACTOR : 1), true);
        }
        unfinishedScanIds.clear();
        int nextPhase = BackfillStep.ACTIVATION;
        for (BackfillComponent component : components) {
            int outputPhase = planOutput(
                    component,
                    isActivation ? null : step,
                    isActivated.test(component) || (readsAllRows && component.isRetained));
            int phase = component.sources.stream().allMatch(BackfillSource::isPlannedToEnd)
                    ? outputPhase
                    : BackfillStep.SCANNING;
            if (phase != BackfillStep.ACTIVATION) {
                unfinishedScanIds.add(component.scanId);
            }
            nextPhase = Math.min(nextPhase, phase);
        }
        readsAllRows = false;
        return nextPhase;
    }

    /** Returns the first node that has deferred output left, or {@link BackfillStep#ACTIVATION}. */
    private int planOutput(BackfillComponent component, @Nullable BackfillStep step, boolean emitsAllRows) {
        int nextPhase = BackfillStep.ACTIVATION;
        for (int id : component.nodeIds) {
            if (graph.getOperator(id) instanceof DeferringOperator operator
                    && !graph.getOperator(id).getContext().isInLoop()
                    && !graph.getOperator(id).hasFailed()) {
                long rowCount = step != null && id <= step.phase() ? step.rowCount() : 0;
                operator.planOutput(emitsAllRows ? Long.MAX_VALUE : rowCount);
                nextPhase = !emitsAllRows && operator.hasDeferredOutput() ? Math.min(nextPhase, id) : nextPhase;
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

    /** Makes the next {@link #planStep} leave no work. */
    void planAllRows() {
        readsAllRows = true;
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
        tableSources.row(delta.getTableId()).values().forEach(source -> source.pushLiveRows(delta));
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

    BackfillProgress saveProgress(Set<Integer> postponedViewIds) {
        return new BackfillProgress(
                sources.stream().map(BackfillSource::getCursor).toList(),
                components.stream().map(component -> component.scanId).toList(),
                List.copyOf(postponedViewIds),
                false);
    }

    void restoreProgress(BackfillProgress progress) {
        for (int index = 0; index < progress.scanIds().size(); index++) {
            components.get(index).scanId = progress.scanIds().get(index);
        }
        components.forEach(component -> component.sources.clear());
        sources.clear();
        tableSources.clear();
        addSources(null);
        List<Long> cursors = progress.cursors();
        for (int index = 0; index < sources.size(); index++) {
            sources.get(index).restoreCursor(cursors.get(index));
        }
    }
}
