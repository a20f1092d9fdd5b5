package dev.lockstep.dataflow.join;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.runtime.Arrangement;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.state.RowTable;

/** A side of a join in an {@link Arrangement}, where each distinct row is stored once. */
record IndexedSide(Arrangement rows, Scratch scratch) implements StoredSide {
    @Override
    public void addRows(Batch delta) {
        rows.addRows(delta);
    }

    @Override
    public void forEachPair(Batch probeKeys, PairConsumer consumer) {
        RowTable table = rows.getTable();
        if (table.getRowCount() == 0) {
            return;
        }
        int probeCount = probeKeys.getRowCount();
        int[] firstRows = scratch.allocateIndexes();
        int[] rowIds = scratch.allocateIndexes();
        int[] probeIndexes = scratch.allocateIndexes();
        table.findGroups(probeKeys.getColumns(), probeCount, firstRows);
        long mark = scratch.getMark();
        int count = 0;
        for (int from = 0, to = 0; from < probeCount; from = to) {
            while (to < probeCount && firstRows[to] == firstRows[from]) {
                to++;
            }
            for (int row = firstRows[from]; row != RowTable.ABSENT; row = table.getNextInGroup(row)) {
                if (count + to - from > Scratch.CHUNK_ROWS) {
                    consumer.acceptPairs(rows.readRows(rowIds, count), rowIds, probeIndexes);
                    scratch.release(mark);
                    count = 0;
                }
                for (int probe = from; probe < to; probe++, count++) {
                    rowIds[count] = row;
                    probeIndexes[count] = probe;
                }
            }
        }
        if (count > 0) {
            consumer.acceptPairs(rows.readRows(rowIds, count), rowIds, probeIndexes);
        }
    }
}
