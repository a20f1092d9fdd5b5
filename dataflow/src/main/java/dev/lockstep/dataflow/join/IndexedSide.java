package dev.lockstep.dataflow.join;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.runtime.Arrangement;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.UpdateBatch;
import dev.lockstep.state.RowTable;
import org.jspecify.annotations.Nullable;

/** A side of a join in an {@link Arrangement}, where each distinct row is stored once. */
record IndexedSide(Arrangement rows, Scratch scratch) implements StoredSide {
    @Override
    public void addRows(Batch delta, long @Nullable [] counters) {
        rows.addRows(delta, counters);
    }

    @Override
    public void addUpdates(UpdateBatch updates, Scratch unused) {
        rows.addUpdates(updates);
    }

    @Override
    public void forEachPair(Batch probes, int[] probeKeys, PairConsumer consumer) {
        RowTable table = rows.getTable();
        if (table.getRowCount() == 0) {
            return;
        }
        int probeCount = probes.getRowCount();
        int[] firstRows = scratch.allocateIndexes();
        table.findGroups(Batches.projectColumns(probes, probeKeys).getColumns(), probeCount, firstRows);
        PairBuffer pairs = new PairBuffer(rows::readRows, consumer, scratch);
        PairBuffer.forEachRun(
                firstRows,
                probeCount,
                (from, to) -> rows.forEachInGroup(firstRows[from], row -> pairs.addPairs(row, from, to)));
        pairs.flush();
    }
}
