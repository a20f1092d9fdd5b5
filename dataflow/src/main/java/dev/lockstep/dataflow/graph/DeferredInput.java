package dev.lockstep.dataflow.graph;

import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.table.BaseTables;
import dev.lockstep.dataflow.table.DeferredDelta;
import dev.lockstep.dataflow.table.TableDelta;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The table deltas of the timestamps that a pool skips, which its next step passes to the operators as one.
 *
 * <p>All tables are then ahead of the operators, and some joins probe them. So dOut = left ⋈ dRight + dLeft ⋈ (right + dRight): first
 * every such join gets its whole right delta, the latest in the plan first, and only then do the scans get theirs.
 */
public final class DeferredInput {
    private final PlanManager plans;
    private final BaseTables tables;
    private final Scratch scratch;
    private final Map<Integer, DeferredDelta> deltasByTableId = new TreeMap<>();

    public DeferredInput(PlanManager plans, BaseTables tables, Scratch scratch) {
        this.plans = plans;
        this.tables = tables;
        this.scratch = scratch;
    }

    public boolean isEmpty() {
        return deltasByTableId.isEmpty();
    }

    /** Ignores a table that no operator reads. A later backfill starts from its rows. */
    public void addDelta(TableDelta delta) {
        if (plans.getGraphs().stream().anyMatch(graph -> graph.getFeeds().containsKey(delta.getTableId()))) {
            deltasByTableId
                    .computeIfAbsent(delta.getTableId(), id -> new DeferredDelta(tables.getTable(id)))
                    .addDelta(delta);
        }
    }

    public void pushDeltas() {
        for (Graph graph : plans.getGraphs()) {
            NavigableMap<Integer, Runnable> pushesByJoinId = new TreeMap<>();
            deltasByTableId.forEach((tableId, delta) -> {
                TableFeed feed = graph.getFeeds().get(tableId);
                if (feed != null) {
                    feed.getJoinIds()
                            .forEach(joinId -> pushesByJoinId.put(
                                    joinId,
                                    () -> delta.forEachChunk(chunk -> feed.pushToJoin(joinId, chunk, scratch))));
                }
            });
            pushesByJoinId.reversed().values().forEach(Runnable::run);
        }
        deltasByTableId.values().forEach(delta -> delta.forEachChunk(plans::pushToScans));
        deltasByTableId.values().forEach(DeferredDelta::freeMemory);
        deltasByTableId.clear();
    }
}
