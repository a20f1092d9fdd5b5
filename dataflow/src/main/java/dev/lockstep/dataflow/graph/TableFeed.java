package dev.lockstep.dataflow.graph;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.join.LookupJoin;
import dev.lockstep.dataflow.operator.ScanOperator;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.StreamOperator;
import dev.lockstep.dataflow.runtime.Updates;
import dev.lockstep.dataflow.table.TableDelta;
import dev.lockstep.plan.physical.Operator;
import java.util.ArrayList;
import java.util.List;

/** The consumers of one base table's deltas in one graph. */
final class TableFeed {
    private static final int RIGHT_INPUT = 1;

    private final List<Subscriber> joins = new ArrayList<>();
    private final List<Subscriber> scans = new ArrayList<>();

    @SuppressWarnings("ArrayRecordComponent")
    private record Subscriber(StreamOperator operator, int[] columns) {}

    /** Adds a join that probes the table; joins must be added in topological order. */
    void addJoin(StreamOperator join, Operator.Scan scan) {
        joins.addFirst(new Subscriber(join, Ints.toArray(scan.columns())));
    }

    void addScan(StreamOperator operator, Operator.Scan scan) {
        scans.add(new Subscriber(operator, Ints.toArray(scan.columns())));
    }

    boolean hasScans() {
        return !scans.isEmpty();
    }

    /** Passes a chunk to the joins, the latest first, which keeps the invariant of {@link LookupJoin}. */
    void pushToJoins(TableDelta delta, Scratch scratch) {
        long mark = scratch.getMark();
        for (Subscriber join : joins) {
            if (delta.affects(join.columns())) {
                Batch rows = Updates.dropUnchanged(Batches.projectColumns(delta.getRows(), join.columns()), scratch);
                join.operator().push(RIGHT_INPUT, rows);
                scratch.release(mark);
            }
        }
    }

    void pushToScans(TableDelta delta) {
        for (Subscriber scan : scans) {
            if (delta.affects(scan.columns())) {
                scan.operator()
                        .push(delta.updatesOnly(scan.columns()) ? ScanOperator.ALL_ROWS_CHANGED : 0, delta.getRows());
            }
        }
    }

    void pushToScans(Batch rows) {
        scans.forEach(scan -> scan.operator().push(0, rows));
    }
}
