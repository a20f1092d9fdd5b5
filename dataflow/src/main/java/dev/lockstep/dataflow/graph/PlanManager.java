package dev.lockstep.dataflow.graph;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.control.ControlState;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.dataflow.exchange.Outboxes;
import dev.lockstep.dataflow.exchange.PackedRun;
import dev.lockstep.dataflow.read.ShardReader;
import dev.lockstep.dataflow.read.ViewSource;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.ShardContext;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.sink.SinkOperator;
import dev.lockstep.dataflow.table.BaseTables;
import dev.lockstep.dataflow.table.TableDelta;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogArchive;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import dev.lockstep.state.RowTable;
import dev.lockstep.state.StateStore;
import dev.lockstep.state.TableLayout;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A shard's active plan and the next one. Operators with a fingerprint that both plans have keep their state. A new
 * catalog's tables exist at once; its views become active when their backfill has ended on every shard. A later catalog
 * with another plan restarts the backfill, and so does a logged failure. Operators that feed only failed views do
 * not exist, until a catalog gives such a view a new creation version.
 */
public final class PlanManager {
    /** Bounds the memory of dropped operators under frequent DDL. Reads that need older ones use the feed history. */
    private static final int MAX_RETIRED_WEIGHT = 4096;

    /** For this long a dropped operator is kept in any case, for the reads that were under way. */
    private static final long MIN_RETIRED_MILLIS = 2000;

    private final ShardContext shard;
    private final BaseTables tables;
    private final ShardReader reader;
    private final OperatorFactory factory;
    private final String pool;
    private final Deque<Retired> retired = new ArrayDeque<>();
    private final CatalogArchive archive = new CatalogArchive();
    private Catalog activeCatalog = Catalog.EMPTY;
    private final Graph active = new Graph(PhysicalPlan.EMPTY, new TreeMap<>(), Set.of(), false);
    private final Map<Integer, FailureCause> failedViews = new TreeMap<>();
    private @Nullable Pending pending;
    private long backfillTimestamp;
    private long retiredWeight;

    /** A dropped operator, whose expressions may still serve reads of earlier timestamps. */
    private record Retired(long timestamp, OperatorContext context) {
        int getWeight() {
            return 1 + ViewErrors.listViewIds(context.getNode()).size();
        }
    }

    private record Pending(Catalog catalog, Set<Integer> rebuiltViewIds, PlanChange change, Backfill backfill) {}

    public PlanManager(ShardContext shard, BaseTables tables, ShardReader reader, Outboxes outboxes, String pool) {
        this.pool = pool;
        this.shard = shard;
        this.tables = tables;
        this.reader = reader;
        this.factory = new OperatorFactory(shard, outboxes, tables);
    }

    public Catalog getActiveCatalog() {
        return activeCatalog;
    }

    public Catalog getLatestCatalog() {
        return pending == null ? activeCatalog : pending.catalog();
    }

    public String getPool() {
        return pool;
    }

    public Graph getActiveGraph() {
        return active;
    }

    /** Returns the active graph, followed by the backfill's if there is one. */
    public List<Graph> getGraphs() {
        return pending == null
                ? List.of(active)
                : List.of(active, pending.backfill().getGraph());
    }

    /** Returns the operators of {@link #getGraphs}, each after those that feed it. */
    public List<StreamOperator> listOperators() {
        return getGraphs().stream()
                .flatMap(graph -> graph.getOperators().values().stream())
                .toList();
    }

    /** Returns the views of the logged failures, by id. */
    public Map<Integer, FailureCause> getFailedViews() {
        return Collections.unmodifiableMap(failedViews);
    }

    /** Returns the timestamp at which the running backfill started. */
    public long getBackfillTimestamp() {
        return backfillTimestamp;
    }

    /** Returns whether the backfill rebuilds a failed view, whose feeds must first see it fail. */
    boolean isRebuilding() {
        return pending != null && !pending.rebuiltViewIds().isEmpty();
    }

    /** Returns whether the pending plan has the view and the active one does not. */
    boolean isPendingView(int viewId) {
        return active.getPlan().findSink(viewId) == null
                && getLatestCatalog().getPhysicalPlan(pool).findSink(viewId) != null;
    }

    @Nullable
    Backfill findBackfill() {
        return pending == null ? null : pending.backfill();
    }

    public boolean isBackfilling() {
        return pending != null;
    }

    public boolean isBackfillingFrom(int tableId) {
        return pending != null && pending.backfill().getGraph().getFeeds().containsKey(tableId);
    }

    public double getBackfillProgress() {
        return pending == null ? 1 : pending.backfill().getProgress();
    }

    /** Starts the change to a catalog, and completes it at once if its plan has no new operator. */
    public void beginChange(Catalog catalog) {
        tables.setCatalogs(List.of(activeCatalog, catalog));
        Map<Integer, FailureCause> redefinedViews = listRedefinedViews(catalog);
        if (!redefinedViews.isEmpty()) {
            removeViews(redefinedViews);
        }
        Set<Integer> rebuiltViewIds = listRebuiltViewIds(catalog);
        if (pending != null
                && pending.rebuiltViewIds().equals(rebuiltViewIds)
                && pending.catalog().getPhysicalPlan(pool).equals(catalog.getPhysicalPlan(pool))) {
            pending = new Pending(catalog, rebuiltViewIds, pending.change(), pending.backfill());
            return;
        }
        abandonBackfill();
        PlanChange change = createChange(catalog, rebuiltViewIds);
        Backfill backfill = new Backfill(change, factory, tables, shard);
        pending = new Pending(catalog, rebuiltViewIds, change, backfill);
        backfillTimestamp = shard.store().getTimestamp();
        if (backfill.getGraph().getOperators().isEmpty()) {
            switchPlan();
        }
    }

    /** Removes the operators that only {@code views} and other failed views need. Every shard must do so at the same timestamp. */
    void failViews(Map<Integer, FailureCause> views) {
        if (!views.isEmpty()) {
            Catalog latest = getLatestCatalog();
            removeViews(views);
            beginChange(latest);
        }
    }

    /** Passes on a chunk that the joins have already had. */
    void pushToScans(TableDelta delta) {
        TableFeed feed = active.getFeeds().get(delta.getTableId());
        if (feed != null) {
            feed.pushToScans(delta, shard.scratch());
        }
        if (pending != null) {
            pending.backfill().pushToScans(delta);
        }
    }

    public void pushTableDelta(TableDelta delta) {
        TableFeed feed = active.getFeeds().get(delta.getTableId());
        if (feed != null) {
            feed.pushToJoins(delta, shard.scratch());
            feed.pushToScans(delta, shard.scratch());
        }
        if (pending != null) {
            pending.backfill().pushTableDelta(delta);
        }
    }

    public void receiveRun(PackedRun run) {
        boolean isReceived = active.receiveRun(run)
                || (pending != null && pending.backfill().getGraph().receiveRun(run));
        checkState(isReceived, "no exchange has channel=%s", run.getChannel());
    }

    /** A backfill reads the active aggregates, so nothing is deferred during one. */
    public void finishStage(int stage) {
        if (pending == null) {
            active.finishSending(stage);
        } else {
            active.finishStage(stage);
            pending.backfill().finishStage(stage);
        }
    }

    /** Makes the pending catalog active, and frees the operators that its plan does not have. */
    public void switchPlan() {
        Pending next = requireNonNull(pending);
        pending = null;
        next.backfill().disconnect();
        Map<String, StreamOperator> unused = new LinkedHashMap<>();
        for (StreamOperator operator : Iterables.concat(
                next.change().listUnusedOperators(),
                next.backfill().getGraph().getOperators().values())) {
            unused.put(operator.getContext().getStateName(), operator);
        }
        next.change().listDroppedViewIds().forEach(reader::removeView);
        connectPlan(next.catalog(), next.change(), node -> requireNonNull(unused.remove(node.fingerprint())));
        tables.setCatalogs(List.of(activeCatalog));
        unused.values().forEach(this::dropOperator);
        failedViews.keySet().removeAll(next.rebuiltViewIds());
        next.rebuiltViewIds().forEach(this::registerRebuiltView);
        for (int viewId : List.copyOf(failedViews.keySet())) {
            if (active.getPlan().findSink(viewId) == null) {
                failedViews.remove(viewId);
                reader.removeView(viewId);
            } else {
                registerEmptyView(viewId);
            }
        }
    }

    /** Frees the dropped operators that no read can reach anymore, and the oldest ones if there are too many or their memory makes the worker refuse writes. */
    public void releaseRetiredOperators() {
        StateStore store = shard.store();
        for (Retired oldest; (oldest = retired.peekFirst()) != null; retired.removeFirst()) {
            if (oldest.timestamp() < store.getTimestamp() - MIN_RETIRED_MILLIS
                    && (retiredWeight > MAX_RETIRED_WEIGHT
                            || store.getAllocator().getBudget().isExhausted())) {
                store.advanceDropHorizon(oldest.timestamp() + 1);
            }
            if (oldest.timestamp() >= store.getDropHorizon()) {
                break;
            }
            retiredWeight -= oldest.getWeight();
            oldest.context().releaseConstants();
        }
        reader.releaseReplacedSources();
    }

    /** Returns the encoded {@link PlanState}. */
    public byte[] encodeState(ControlState control) {
        PlanState state = pending == null
                ? new PlanState(activeCatalog, null, List.of(), control)
                : new PlanState(
                        activeCatalog, pending.catalog(), pending.backfill().getCursors(), control);
        return state.encode(archive);
    }

    /** Rebuilds the operators over restored tables. Cursors belong to one shard count, so rescaling restarts a backfill. */
    public void restoreState(PlanState state, boolean isRescaled) {
        Catalog pendingCatalog = state.pendingCatalog();
        List<Catalog> catalogs = pendingCatalog == null
                ? List.of(state.activeCatalog())
                : List.of(state.activeCatalog(), pendingCatalog);
        tables.setCatalogs(catalogs);
        PhysicalPlan plan = state.activeCatalog().getPhysicalPlan(pool);
        failedViews.putAll(state.control().failedViews());
        connectPlan(
                state.activeCatalog(),
                createChange(state.activeCatalog(), Set.of()),
                node -> factory.createOperator(plan, node, node.fingerprint()));
        failedViews.keySet().forEach(this::registerEmptyView);
        if (pendingCatalog != null) {
            beginChange(pendingCatalog);
            if (isRescaled) {
                abandonBackfill();
                beginChange(pendingCatalog);
            } else if (!state.isSeed()) {
                requireNonNull(pending).backfill().restoreCursors(state.cursors());
            }
            backfillTimestamp = state.control().backfillTimestamp();
        }
    }

    private void connectPlan(
            Catalog catalog, PlanChange change, Function<PhysicalNode, StreamOperator> operatorSource) {
        activeCatalog = catalog;
        change.applyToGraph(operatorSource).forEach((id, operator) -> {
            if (operator instanceof SinkOperator sink && !sink.isPublishing()) {
                sink.startPublishing();
                sink.getViewIds().forEach(viewId -> registerView(id, viewId));
            }
        });
    }

    /** The sink of a rebuilt view is not new if it has kept running for another view. */
    private void registerRebuiltView(int viewId) {
        PhysicalNode sink = active.getPlan().findSink(viewId);
        if (sink != null) {
            registerView(sink.id(), viewId);
        }
    }

    private void registerView(int sinkId, int viewId) {
        if (active.getOperator(sinkId) instanceof SinkOperator sink) {
            sink.registerView(
                    reader,
                    viewId,
                    active.getOperator(active.getInputIds(sinkId).getFirst()));
        }
    }

    /** Frees the state of the failed operators, whose views are empty from now on. */
    void freeFailedOperators() {
        for (StreamOperator operator : listOperators()) {
            if (operator.hasFailed() && !operator.getContext().isDropped()) {
                operator.getContext().dropState();
                if (operator instanceof SinkOperator sink && sink.isPublishing()) {
                    sink.getViewIds().forEach(this::registerEmptyView);
                }
            }
        }
    }

    private void removeViews(Map<Integer, FailureCause> views) {
        abandonBackfill();
        failedViews.putAll(views);
        PlanChange change = createChange(activeCatalog, Set.of());
        change.listUnusedOperators().forEach(this::dropOperator);
        change.applyToGraph(node -> {
            throw new IllegalStateException("nodeId=%d has no operator".formatted(node.id()));
        });
        views.keySet().forEach(this::registerEmptyView);
    }

    private PlanChange createChange(Catalog catalog, Set<Integer> rebuiltViewIds) {
        return new PlanChange(
                active,
                catalog.getPhysicalPlan(pool),
                failedViews.isEmpty()
                        ? null
                        : viewId -> !failedViews.containsKey(viewId) || rebuiltViewIds.contains(viewId));
    }

    private Set<Integer> listRebuiltViewIds(Catalog catalog) {
        return new TreeSet<>(Maps.filterEntries(
                        failedViews,
                        view -> catalog.getCreationVersion(view.getKey())
                                > view.getValue().catalogVersion())
                .keySet());
    }

    /** Returns a failure for each running view that {@code catalog} creates anew, because no delta leads to its new rows. */
    private Map<Integer, FailureCause> listRedefinedViews(Catalog catalog) {
        FailureCause cause = new FailureCause(
                0,
                shard.store().getTimestamp(),
                activeCatalog.getVersion(),
                "its definition has a new meaning in this release",
                true);
        Map<Integer, FailureCause> views = new TreeMap<>();
        for (CatalogView view : catalog.listChangedViews(getLatestCatalog())) {
            long creationVersion = activeCatalog.getCreationVersion(view.id());
            if (active.getPlan().findSink(view.id()) != null
                    && creationVersion != 0
                    && creationVersion != catalog.getCreationVersion(view.id())
                    && !failedViews.containsKey(view.id())) {
                views.put(view.id(), cause);
            }
        }
        return views;
    }

    private void registerEmptyView(int viewId) {
        PhysicalNode sink = active.getPlan().findSink(viewId);
        if (sink != null) {
            RowTable table =
                    shard.store().openTable("empty", TableLayout.of(1, 0).withVersioning(true));
            reader.setView(
                    viewId,
                    new ViewSource(
                            table, List.of(), _ -> new Batch(sink.valueTypes().size())));
        }
    }

    private void abandonBackfill() {
        if (pending != null) {
            pending.backfill().disconnect();
            pending.backfill().getGraph().getOperators().values().forEach(this::dropOperator);
            pending = null;
        }
    }

    private void dropOperator(StreamOperator operator) {
        operator.getContext().dropState();
        shard.errors().removeOwner(operator.getContext().getOwner());
        retired.add(new Retired(shard.store().getTimestamp(), operator.getContext()));
        retiredWeight += retired.getLast().getWeight();
    }
}
