package dev.lockstep.dataflow.graph;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.join.LookupJoin;
import dev.lockstep.dataflow.operator.ScanOperator;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.runtime.UpdateBatch;
import dev.lockstep.dataflow.runtime.Updates;
import dev.lockstep.dataflow.table.TableDelta;
import dev.lockstep.plan.physical.Operator;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToIntFunction;

/** The consumers of one base table's deltas in one graph. */
final class TableFeed {
    private static final int RIGHT_INPUT = 1;

    private final FlushQueue queue;
    private final SortedMap<Integer, Subscriber> joins = new TreeMap<>(Comparator.reverseOrder());
    private final SortedMap<Integer, Subscriber> scans = new TreeMap<>();

    @SuppressWarnings("ArrayRecordComponent")
    private record Subscriber(Vertex vertex, int[] columns) {}

    TableFeed(FlushQueue queue) {
        this.queue = queue;
    }

    /** Adds a join that probes the table. */
    void addJoin(Vertex join, Operator.Scan scan) {
        joins.put(join.node.id(), new Subscriber(join, Ints.toArray(scan.columns())));
    }

    void addScan(Vertex vertex, Operator.Scan scan) {
        scans.put(vertex.node.id(), new Subscriber(vertex, Ints.toArray(scan.columns())));
    }

    /** Removes a join or scan, and returns whether any others remain. */
    boolean removeSubscriber(Vertex vertex) {
        joins.remove(vertex.node.id());
        scans.remove(vertex.node.id());
        return hasScans() || !joins.isEmpty();
    }

    List<StreamOperator> listScans() {
        return scans.values().stream().map(scan -> scan.vertex().operator).toList();
    }

    /** Returns a feed of only the scans for each value of {@code classifier}, in ascending order. */
    Map<Integer, TableFeed> groupScans(ToIntFunction<StreamOperator> classifier) {
        Map<Integer, TableFeed> feeds = new TreeMap<>();
        scans.forEach((id, scan) -> feeds.computeIfAbsent(
                        classifier.applyAsInt(scan.vertex().operator), _ -> new TableFeed(queue))
                .scans
                .put(id, scan));
        return feeds;
    }

    boolean hasScans() {
        return !scans.isEmpty();
    }

    /** Passes a chunk to the joins, the latest first, which keeps the invariant of {@link LookupJoin}. */
    void pushToJoins(TableDelta delta, Scratch scratch) {
        for (Subscriber join : joins.values()) {
            pushToJoin(join, delta, scratch);
        }
    }

    Set<Integer> getJoinIds() {
        return joins.keySet();
    }

    void pushToJoin(int joinId, TableDelta delta, Scratch scratch) {
        pushToJoin(requireNonNull(joins.get(joinId)), delta, scratch);
    }

    private void pushToJoin(Subscriber join, TableDelta delta, Scratch scratch) {
        if (delta.affects(join.columns())) {
            long mark = scratch.getMark();
            Batch rows = Updates.dropUnchanged(Batches.projectColumns(delta.getRows(), join.columns()), scratch);
            pushRows(join, RIGHT_INPUT, rows);
            scratch.release(mark);
        }
    }

    void pushToScans(TableDelta delta, Scratch scratch) {
        if (!hasScans()) {
            return;
        }
        long mark = scratch.getMark();
        UpdateBatch updates = UpdateBatch.extractUpdates(
                delta.getRows(),
                scratch,
                rows -> scans.values().forEach(scan -> pushRows(scan, ScanOperator.ALL_ROWS_CHANGED, rows)));
        for (Subscriber scan : scans.values()) {
            if (updates.isAnyChanged(scan.columns())) {
                queue.addVertex(scan.vertex());
                scan.vertex()
                        .operator
                        .pushUpdates(delta.updatesOnly(scan.columns()) ? ScanOperator.ALL_ROWS_CHANGED : 0, updates);
            }
        }
        scratch.release(mark);
    }

    void pushToScans(Batch rows) {
        scans.values().forEach(scan -> pushRows(scan, 0, rows));
    }

    private void pushRows(Subscriber subscriber, int inputIndex, Batch rows) {
        queue.addVertex(subscriber.vertex());
        subscriber.vertex().operator.push(inputIndex, rows);
    }
}
