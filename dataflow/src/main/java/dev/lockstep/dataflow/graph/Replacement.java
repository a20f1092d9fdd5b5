package dev.lockstep.dataflow.graph;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ColumnCodec;
import dev.lockstep.core.DataType;
import dev.lockstep.dataflow.exchange.Outbox;
import dev.lockstep.dataflow.output.ViewDelta;
import dev.lockstep.dataflow.runtime.ShardContext;
import dev.lockstep.dataflow.sink.SinkOperator;
import dev.lockstep.dataflow.sink.ViewDifference;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.PreparedPlan;
import dev.lockstep.plan.physical.PhysicalNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The views to which a {@link PreparedPlan} gives other sinks, with the deltas that lead their feeds from the old rows to the new ones. */
public final class Replacement {
    /** Stands for the prepared plan among the failed views. */
    static final int FAILURE_ID = Integer.MAX_VALUE - 1;

    private static final int SCANNED_ROWS_PER_STEP = 32_768;

    private final PreparedPlan prepared;
    private final ShardContext shard;
    private final Map<Integer, ViewDifference> differences = new TreeMap<>();
    private final ColumnCodec codec = new ColumnCodec();

    /** The views whose feeds end, because their columns change. It is null until a catalog adopts the plan. */
    private @Nullable Set<Integer> recreatedViewIds;

    private boolean isBackfilled;

    Replacement(PreparedPlan prepared, PlanChange change, Graph active, Graph backfill, ShardContext shard) {
        this.prepared = prepared;
        this.shard = shard;
        for (int viewId : prepared.replacedViewIds()) {
            differences.computeIfAbsent(viewId, _ -> createDifference(viewId, change, active, backfill, shard));
        }
    }

    /** Returns null unless both graphs have a sink of the view, with the same words. */
    static @Nullable ViewDifference createDifference(
            int viewId, PlanChange change, Graph active, Graph backfill, ShardContext shard) {
        ViewDifference.Side oldSide = findSide(viewId, active, change);
        ViewDifference.Side newSide = findSide(viewId, backfill, change);
        return oldSide != null && newSide != null && listWordTypes(oldSide).equals(listWordTypes(newSide))
                ? new ViewDifference(shard, viewId, oldSide, newSide)
                : null;
    }

    private static ViewDifference.@Nullable Side findSide(int viewId, Graph graph, PlanChange change) {
        PhysicalNode node = graph.getPlan().findSink(viewId);
        if (node == null || !graph.hasNode(node.id()) || !(graph.getOperator(node.id()) instanceof SinkOperator sink)) {
            return null;
        }
        // A backfill has only a gate in place of an active aggregate.
        PhysicalNode inputNode = graph.getPlan().getInput(node, 0);
        return new ViewDifference.Side(
                sink,
                Objects.requireNonNullElseGet(
                        change.findActiveOperator(inputNode), () -> graph.getOperator(inputNode.id())));
    }

    private static List<DataType> listWordTypes(ViewDifference.Side side) {
        return side.sink().getContext().getNode().valueTypes().stream()
                .map(DataType::removeBounds)
                .toList();
    }

    PreparedPlan getPreparedPlan() {
        return prepared;
    }

    /** Returns whether the current timestamp activates the plan. */
    boolean isAdopted() {
        return recreatedViewIds != null;
    }

    /** Returns whether an activation would have little work left. */
    boolean isReady() {
        return isBackfilled && differences.values().stream().allMatch(ViewDifference::isScanned);
    }

    /** Must follow each step after which the new sinks have all their rows. */
    void scanViews() {
        isBackfilled = true;
        long rowBudget = SCANNED_ROWS_PER_STEP;
        for (ViewDifference difference : differences.values()) {
            rowBudget = rowBudget > 0 && !difference.hasFailed() ? difference.scanRows(rowBudget) : rowBudget;
        }
    }

    /** Fails the plan if its deltas exceed the heap, while the old sinks still serve. If the next timestamp adopts the plan, the views of one sink are rebuilt. */
    public void reserveHeap(FailureProposer proposer) {
        List<ViewDifference> scanned = listPublishedDifferences().stream()
                .filter(ViewDifference::isScanned)
                .toList();
        if (!scanned.stream().allMatch(ViewDifference::tryReserveHeap)) {
            scanned.forEach(ViewDifference::releaseHeap);
            proposer.requireRebuild(
                    scanned.getFirst().getNewSink(),
                    "the deltas of viewCount=%d changed views together exceed max_operator_heap=%d of a worker"
                            .formatted(
                                    differences.size(),
                                    shard.scratch().getHeap().getLimitBytes()));
        }
    }

    /** Must precede the changes of the timestamp at which {@code next} follows {@code active}. */
    void adoptPlan(Catalog active, Catalog next) {
        recreatedViewIds = prepared.replacedViewIds().stream()
                .filter(viewId -> active.getCreationVersion(viewId) != next.getCreationVersion(viewId))
                .collect(Collectors.toSet());
        differences.values().forEach(ViewDifference::detachOldSink);
    }

    /** Returns the views whose deltas exceed the heap. The adoption is logged and cannot be refused, so those must be rebuilt. */
    Set<Integer> sendRows(Outbox outbox) {
        Set<Integer> unsentViewIds = new TreeSet<>();
        differences.forEach((viewId, difference) -> {
            if (!difference.hasFailed() && !difference.trySendRows(outbox)) {
                unsentViewIds.add(viewId);
            }
        });
        return unsentViewIds;
    }

    void receiveRows(ByteReader body) {
        requireNonNull(differences.get(body.readVarintAsInt())).receiveRows(body, codec);
    }

    /** Replaces the deltas of the old sinks, if the current timestamp activates the plan. */
    void replaceDeltas(List<ViewDelta> deltas) {
        Set<Integer> viewIds = recreatedViewIds;
        if (viewIds != null) {
            listPublishedDifferences().forEach(difference -> difference.replaceDelta(deltas));
            deltas.removeIf(delta -> viewIds.contains(delta.viewId()));
        }
    }

    void close() {
        differences.values().forEach(ViewDifference::close);
    }

    private List<ViewDifference> listPublishedDifferences() {
        return differences.values().stream()
                .filter(difference -> !difference.hasFailed())
                .toList();
    }
}
