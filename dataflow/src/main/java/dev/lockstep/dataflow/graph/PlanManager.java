package dev.lockstep.dataflow.graph;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.lockstep.dataflow.exchange.Outboxes;
import dev.lockstep.dataflow.exchange.Section;
import dev.lockstep.dataflow.read.ShardReader;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.ShardContext;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.sink.SinkOperator;
import dev.lockstep.dataflow.table.BaseTables;
import dev.lockstep.dataflow.table.TableDelta;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A shard's active plan and the next one. Operators with a fingerprint that both plans have keep their state. A new
 * catalog's tables exist at once; its views become active when their backfill has ended on every shard. A later catalog
 * with another plan restarts the backfill.
 */
public final class PlanManager {
    private final ShardContext shard;
    private final BaseTables tables;
    private final ShardReader reader;
    private final OperatorFactory factory;
    private final Deque<Retired> retired = new ArrayDeque<>();
    private Catalog activeCatalog = Catalog.EMPTY;
    private final Graph active = new Graph(PhysicalPlan.EMPTY, new TreeMap<>(), Set.of(), false);
    private @Nullable Pending pending;

    /** A dropped operator, whose expressions may still serve reads of earlier timestamps. */
    private record Retired(long timestamp, OperatorContext context) {}

    private record Pending(Catalog catalog, PlanChange change, Backfill backfill) {}

    public PlanManager(ShardContext shard, BaseTables tables, ShardReader reader, Outboxes outboxes) {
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

    public Graph getActiveGraph() {
        return active;
    }

    /** Returns the active graph, followed by the backfill's if there is one. */
    public List<Graph> getGraphs() {
        return pending == null
                ? List.of(active)
                : List.of(active, pending.backfill().getGraph());
    }

    public boolean isBackfilling() {
        return pending != null;
    }

    public double getBackfillProgress() {
        return pending == null ? 1 : pending.backfill().getProgress();
    }

    /** Starts the change to a catalog, and completes it at once if its plan has no new operator. */
    public void beginChange(Catalog catalog) {
        tables.setCatalogs(List.of(activeCatalog, catalog));
        if (pending != null && pending.catalog().getPhysicalPlan().equals(catalog.getPhysicalPlan())) {
            pending = new Pending(catalog, pending.change(), pending.backfill());
            return;
        }
        abandonBackfill();
        PlanChange change = new PlanChange(active, catalog.getPhysicalPlan());
        Backfill backfill = new Backfill(change, factory, tables, shard.scratch());
        pending = new Pending(catalog, change, backfill);
        if (backfill.getGraph().getOperators().isEmpty()) {
            switchPlan();
        }
    }

    /** Chooses this timestamp's backfill ranges, and returns whether they complete this shard's backfill. */
    public boolean planBackfill(int rowBudget) {
        return pending != null && pending.backfill().planScans(rowBudget);
    }

    public void pushTableDelta(TableDelta delta) {
        TableFeed feed = active.getFeeds().get(delta.getTableId());
        if (feed != null) {
            feed.pushToJoins(delta, shard.scratch());
            feed.pushToScans(delta);
        }
        if (pending != null) {
            pending.backfill().pushTableDelta(delta);
        }
    }

    public void receiveSection(Section section) {
        boolean isReceived = active.receiveSection(section)
                || (pending != null && pending.backfill().getGraph().receiveSection(section));
        checkState(isReceived, "no exchange has channel=%s", section.channel());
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
    }

    /** Releases the constants of the dropped operators that no read can reach anymore. */
    public void releaseRetiredOperators() {
        while (!retired.isEmpty()
                && retired.getFirst().timestamp() < shard.store().getHorizon()) {
            retired.removeFirst().context().releaseConstants();
        }
    }

    public PlanState getState() {
        return pending == null
                ? new PlanState(activeCatalog, null, List.of())
                : new PlanState(
                        activeCatalog, pending.catalog(), pending.backfill().getCursors());
    }

    /** Rebuilds the operators over restored tables. Cursors belong to one shard count, so rescaling restarts a backfill. */
    public void restoreState(PlanState state, boolean isRescaled) {
        Catalog pendingCatalog = state.pendingCatalog();
        List<Catalog> catalogs = pendingCatalog == null
                ? List.of(state.activeCatalog())
                : List.of(state.activeCatalog(), pendingCatalog);
        tables.setCatalogs(catalogs);
        PhysicalPlan plan = state.activeCatalog().getPhysicalPlan();
        connectPlan(
                state.activeCatalog(),
                new PlanChange(active, plan),
                node -> factory.createOperator(plan, node, node.fingerprint()));
        if (pendingCatalog != null) {
            beginChange(pendingCatalog);
            if (isRescaled) {
                abandonBackfill();
                beginChange(pendingCatalog);
            } else {
                requireNonNull(pending).backfill().restoreCursors(state.cursors());
            }
        }
    }

    private void connectPlan(
            Catalog catalog, PlanChange change, Function<PhysicalNode, StreamOperator> operatorSource) {
        activeCatalog = catalog;
        change.applyToGraph(operatorSource).forEach((id, operator) -> {
            if (operator instanceof SinkOperator sink && !sink.isPublishing()) {
                sink.startPublishing();
                sink.registerViews(
                        reader, active.getOperator(active.getInputIds(id).getFirst()));
            }
        });
    }

    /** Frees the state of a failed operator, whose views are empty from now on. */
    void dropFailedOperator(StreamOperator operator) {
        operator.getContext().dropState();
        if (operator instanceof SinkOperator sink && sink.isPublishing()) {
            sink.registerViews(reader, sink);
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
    }
}
