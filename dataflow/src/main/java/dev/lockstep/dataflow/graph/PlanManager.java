package dev.lockstep.dataflow.graph;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.control.ControlState;
import dev.lockstep.dataflow.control.FailureCause;
import dev.lockstep.dataflow.control.PreparationStatus;
import dev.lockstep.dataflow.exchange.Outboxes;
import dev.lockstep.dataflow.exchange.PackedRun;
import dev.lockstep.dataflow.read.ShardReader;
import dev.lockstep.dataflow.read.ViewSource;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.ShardContext;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.sink.SinkOperator;
import dev.lockstep.dataflow.sink.ViewDifference;
import dev.lockstep.dataflow.table.BaseTables;
import dev.lockstep.dataflow.table.TableDelta;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogArchive;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.plan.catalog.PreparedPlan;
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
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A shard's active plan and the next one. Operators with a fingerprint that both plans have keep their state. A new
 * catalog's tables exist at once; its views become active when their backfill has ended on every shard. A later catalog
 * restarts the backfill of the operators that it extends, and may become active without the other views. A logged failure restarts all.
 * Operators that feed only failed views do
 * not exist, until a catalog gives such a view a new creation version.
 *
 * <p>While no other plan is pending, the catalog's {@link PreparedPlan} is, in the default pool. It is backfilled, and then waits for a catalog that adopts it.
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

    /** Present while the pending plan is a prepared one. */
    private @Nullable Replacement replacement;

    /** The views of the active catalog that the active plan lacks, because the pending backfill is still building them. */
    private Set<Integer> postponedViewIds = Set.of();

    private boolean retainsBackfills;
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

    public Set<Integer> getPostponedViewIds() {
        return postponedViewIds;
    }

    /** In a log without control records, a backfill's progress decides its activation, so each change must restart it as it did then. */
    public void setRetainsBackfills(boolean retainsBackfills) {
        this.retainsBackfills = retainsBackfills;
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

    /** Returns the difference between a view's active sink and its pending one, or null if it lacks either. */
    @Nullable
    ViewDifference createDifference(int viewId) {
        Pending next = requireNonNull(pending);
        return Replacement.createDifference(
                viewId, next.change(), active, next.backfill().getGraph(), shard);
    }

    /** Returns the views of the components whose views are all among {@code viewIds}, new, and not moving to this pool. */
    Set<Integer> selectPostponedViews(List<Integer> viewIds) {
        Set<Integer> candidateIds = Set.copyOf(viewIds);
        Set<Integer> selectedIds = new TreeSet<>();
        for (BackfillComponent component : requireNonNull(pending).backfill().getComponents()) {
            if (component.viewIds.stream()
                    .allMatch(viewId -> candidateIds.contains(viewId)
                            && isPendingView(viewId)
                            && !failedViews.containsKey(viewId)
                            && getLatestCatalog().getPlacement(viewId).pool().equals(pool))) {
                selectedIds.addAll(component.viewIds);
            }
        }
        return selectedIds;
    }

    /** Returns the views of {@code unfinishedScanIds} if other DDL waits for them and can be activated without restarting them, and otherwise none. */
    List<Integer> listOvertakenViews(Set<Integer> unfinishedScanIds) {
        Pending next = pending;
        if (next == null || replacement != null) {
            return List.of();
        }
        List<BackfillComponent> components = next.backfill().getComponents().stream()
                .filter(component -> !component.viewIds.isEmpty())
                .toList();
        List<BackfillComponent> unfinished = components.stream()
                .filter(component -> unfinishedScanIds.contains(component.scanId))
                .toList();
        List<Integer> viewIds = unfinished.stream()
                .flatMap(component -> component.viewIds.stream())
                .toList();
        long version = next.catalog().getVersion();
        boolean isAwaited = unfinished.size() < components.size()
                || (version > activeCatalog.getVersion()
                        && viewIds.stream().allMatch(viewId -> next.catalog().getCreationVersion(viewId) < version));
        if (viewIds.isEmpty() || !isAwaited || selectPostponedViews(viewIds).size() < viewIds.size()) {
            return List.of();
        }
        PhysicalPlan plan = next.change().getPlan();
        PhysicalPlan activatedPlan = plan.replaceSinks(viewIds, PhysicalPlan.EMPTY);
        boolean keepsOriginals = unfinished.stream()
                .flatMap(component -> component.nodeIds.stream())
                .map(plan::getNode)
                .allMatch(node -> (next.change().findActiveOperator(node) == null)
                        == (activatedPlan.findNode(node.fingerprint()) == null));
        return keepsOriginals ? viewIds : List.of();
    }

    public @Nullable Replacement findReplacement() {
        return replacement;
    }

    /** Returns whether {@code operator} belongs to a prepared plan that no catalog has adopted, so that no view depends on it. */
    boolean isPreparedOperator(StreamOperator operator) {
        return replacement != null
                && !replacement.isAdopted()
                && getGraphs().getLast().getOperators().containsValue(operator);
    }

    /** Returns how far the catalog's prepared plan is. */
    public PreparationStatus getPreparationStatus() {
        PreparedPlan prepared = getLatestCatalog().findPreparedPlan();
        if (prepared == null) {
            return PreparationStatus.NONE;
        }
        FailureCause failure = findFailure(prepared);
        boolean isReady = replacement != null
                && replacement.isReady()
                && getGraphs().getLast().getOperators().values().stream().noneMatch(StreamOperator::hasFailed);
        return new PreparationStatus(prepared.version(), isReady, failure == null ? "" : failure.message());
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
        tables.setCatalogs(List.of(activeCatalog, catalog.withPreparedTables()));
        PreparedPlan prepared = getLatestCatalog().findPreparedPlan();
        PreparedPlan nextPrepared = catalog.findPreparedPlan();
        if (prepared != null
                && nextPrepared == null
                && catalog.getPhysicalPlan(pool).equals(prepared.plans().get(pool))) {
            adoptPreparedPlan(prepared, catalog);
        } else if (replacement != null
                && nextPrepared != null
                && nextPrepared.plans().containsKey(pool)) {
            // The catalog keeps or renews a prepared plan only while the plans of its pools stay.
            setPendingCatalog(catalog);
            activeCatalog = catalog;
            if (nextPrepared.version() != replacement.getPreparedPlan().version()) {
                startPreparation(nextPrepared);
            }
            tables.setCatalogs(List.of(catalog.withPreparedTables()));
        } else {
            beginBackfill(catalog);
        }
    }

    /** Starts to backfill the catalog's prepared plan, unless it has failed or another backfill runs. It must precede each step's stages. */
    public void beginPreparation() {
        PreparedPlan prepared = activeCatalog.findPreparedPlan();
        if (pending == null
                && prepared != null
                && prepared.plans().containsKey(pool)
                && findFailure(prepared) == null) {
            startPreparation(prepared);
        }
    }

    private void startPreparation(PreparedPlan prepared) {
        startReplacement(
                prepared,
                activeCatalog,
                Sets.intersection(failedViews.keySet(), Set.copyOf(prepared.replacedViewIds()))
                        .immutableCopy());
    }

    private @Nullable FailureCause findFailure(PreparedPlan prepared) {
        FailureCause cause = failedViews.get(Replacement.FAILURE_ID);
        return cause != null && cause.catalogVersion() >= prepared.version() ? cause : null;
    }

    /** Makes this timestamp activate the plan. It does the whole backfill if that has been restarted since the gateway saw its end. */
    private void adoptPreparedPlan(PreparedPlan prepared, Catalog catalog) {
        Set<Integer> rebuiltViewIds = listRebuiltViewIds(catalog);
        if (replacement == null || !requireNonNull(pending).rebuiltViewIds().equals(rebuiltViewIds)) {
            startReplacement(prepared, catalog, rebuiltViewIds);
        }
        setPendingCatalog(catalog);
        requireNonNull(replacement).adoptPlan(activeCatalog, catalog);
    }

    private void startReplacement(PreparedPlan prepared, Catalog catalog, Set<Integer> rebuiltViewIds) {
        Pending started = startBackfill(catalog, requireNonNull(prepared.plans().get(pool)), rebuiltViewIds);
        replacement = new Replacement(
                prepared, started.change(), active, started.backfill().getGraph(), shard);
    }

    private Pending startBackfill(Catalog catalog, PhysicalPlan plan, Set<Integer> rebuiltViewIds) {
        if (!retainsBackfills) {
            abandonBackfill();
        }
        closeReplacement();
        Backfill previous = findBackfill();
        if (previous != null) {
            previous.disconnect();
        }
        return continueBackfill(catalog, plan, rebuiltViewIds, previous, this::dropOperator);
    }

    private Pending continueBackfill(
            Catalog catalog,
            PhysicalPlan plan,
            Set<Integer> rebuiltViewIds,
            @Nullable Backfill previous,
            Consumer<StreamOperator> dropper) {
        PlanChange change = createChange(plan, rebuiltViewIds);
        pending = new Pending(
                catalog, rebuiltViewIds, change, new Backfill(change, factory, tables, shard, previous, dropper));
        backfillTimestamp = shard.store().getTimestamp();
        return pending;
    }

    private void setPendingCatalog(Catalog catalog) {
        Pending previous = requireNonNull(pending);
        pending = new Pending(catalog, previous.rebuiltViewIds(), previous.change(), previous.backfill());
    }

    private void beginBackfill(Catalog catalog) {
        if (replacement != null) {
            abandonBackfill();
        }
        Map<Integer, FailureCause> redefinedViews = listRedefinedViews(catalog);
        if (!redefinedViews.isEmpty()) {
            removeViews(redefinedViews);
        }
        Set<Integer> rebuiltViewIds = listRebuiltViewIds(catalog);
        if (pending != null
                && pending.rebuiltViewIds().equals(rebuiltViewIds)
                && pending.catalog().getPhysicalPlan(pool).equals(catalog.getPhysicalPlan(pool))) {
            setPendingCatalog(catalog);
            return;
        }
        Backfill backfill = startBackfill(catalog, catalog.getPhysicalPlan(pool), rebuiltViewIds)
                .backfill();
        if (backfill.getGraph().getOperators().isEmpty()) {
            switchPlan(Set.of());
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
        tables.getTable(delta.getTableId()).recordNulls(delta.getRows());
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

    /** Makes the pending catalog active, and frees the operators that its plan does not have. The backfill of {@code viewIds} continues. */
    void switchPlan(Set<Integer> viewIds) {
        Pending next = requireNonNull(pending);
        pending = null;
        postponedViewIds = viewIds;
        closeReplacement();
        next.backfill().disconnect();
        PhysicalPlan plan = next.change().getPlan();
        PlanChange change = viewIds.isEmpty()
                ? next.change()
                : createChange(plan.replaceSinks(viewIds, PhysicalPlan.EMPTY), next.rebuiltViewIds());
        Map<String, StreamOperator> unused = new LinkedHashMap<>();
        for (StreamOperator operator : Iterables.concat(
                change.listUnusedOperators(),
                next.backfill().getGraph().getOperators().values())) {
            unused.put(operator.getContext().getStateName(), operator);
        }
        change.listDroppedViewIds().forEach(reader::removeView);
        connectPlan(next.catalog(), change, node -> requireNonNull(unused.remove(node.fingerprint())));
        tables.setCatalogs(List.of(activeCatalog.withPreparedTables()));
        Set<StreamOperator> continuing = next.backfill().listOperators(viewIds);
        unused.values().stream()
                .filter(operator -> !continuing.contains(operator))
                .forEach(this::dropOperator);
        failedViews.keySet().removeAll(next.rebuiltViewIds());
        if (!viewIds.isEmpty()) {
            continueBackfill(activeCatalog, plan, Set.of(), next.backfill(), operator -> {
                if (continuing.contains(operator)
                        && unused.containsKey(operator.getContext().getStateName())) {
                    dropOperator(operator);
                }
            });
        }
        next.rebuiltViewIds().forEach(this::registerRebuiltView);
        for (int viewId : List.copyOf(failedViews.keySet())) {
            if (viewId == Replacement.FAILURE_ID && activeCatalog.findPreparedPlan() != null) {
                continue;
            }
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
                ? new PlanState(activeCatalog, null, BackfillProgress.NONE, control)
                : new PlanState(
                        activeCatalog, pending.catalog(), pending.backfill().saveProgress(postponedViewIds), control);
        return state.encode(archive);
    }

    /** Rebuilds the operators over restored tables. Cursors belong to one shard count, so rescaling restarts a backfill. */
    public void restoreState(PlanState state, boolean isRescaled) {
        Catalog pendingCatalog = state.pendingCatalog();
        List<Catalog> catalogs = pendingCatalog == null
                ? List.of(state.activeCatalog().withPreparedTables())
                : List.of(state.activeCatalog(), pendingCatalog.withPreparedTables());
        tables.setCatalogs(catalogs);
        postponedViewIds = new TreeSet<>(state.backfill().postponedViewIds());
        PhysicalPlan plan =
                state.activeCatalog().getPhysicalPlan(pool).replaceSinks(postponedViewIds, PhysicalPlan.EMPTY);
        failedViews.putAll(state.control().failedViews());
        connectPlan(
                state.activeCatalog(),
                createChange(plan, Set.of()),
                node -> factory.createOperator(plan, node, node.fingerprint()));
        failedViews.keySet().forEach(this::registerEmptyView);
        if (pendingCatalog != null) {
            beginChange(pendingCatalog);
            beginPreparation();
            if (isRescaled || state.hasOutdatedCursors()) {
                abandonBackfill();
                beginChange(pendingCatalog);
                beginPreparation();
            } else if (!state.isSeed()) {
                requireNonNull(pending).backfill().restoreProgress(state.backfill());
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

    /** A sink can have failed before its activation. The view must not stay on its former sink then, whose state is freed. */
    private void registerView(int sinkId, int viewId) {
        if (!(active.getOperator(sinkId) instanceof SinkOperator sink)) {
            return;
        }
        if (sink.hasFailed()) {
            registerEmptyView(viewId);
        } else {
            sink.registerView(
                    reader,
                    viewId,
                    active.getOperator(active.getInputIds(sinkId).getFirst()));
        }
    }

    /** Frees the state of the failed operators, whose views are empty from now on. An undecided failure must wait, because that of a dropped operator is not proposed. */
    void freeFailedOperators() {
        for (StreamOperator operator : listOperators()) {
            FailureCause cause = operator.getFailure();
            if (cause != null
                    && cause.id() != FailureCause.UNCOMMITTED
                    && !operator.getContext().isDropped()) {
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
        PlanChange change = createChange(active.getPlan(), Set.of());
        change.listUnusedOperators().forEach(this::dropOperator);
        change.applyToGraph(node -> {
            throw new IllegalStateException("nodeId=%d has no operator".formatted(node.id()));
        });
        views.keySet().forEach(this::registerEmptyView);
    }

    private PlanChange createChange(PhysicalPlan plan, Set<Integer> rebuiltViewIds) {
        return new PlanChange(
                active,
                plan,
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

    private void closeReplacement() {
        if (replacement != null) {
            replacement.close();
            replacement = null;
        }
    }

    private void abandonBackfill() {
        closeReplacement();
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
