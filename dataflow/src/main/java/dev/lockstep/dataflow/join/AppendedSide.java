package dev.lockstep.dataflow.join;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.runtime.AppendedRows;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.state.DeltaTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A side of a join in {@link AppendedRows}. */
record AppendedSide(AppendedRows rows, Scratch scratch) implements StoredSide {
    private static final int MAX_FOUND_ROW_COUNT = 4096;

    @Override
    public void addRows(Batch delta, long @Nullable [] counters) {
        rows.addRows(delta);
    }

    @Override
    public void forEachPair(Batch probes, int[] probeKeys, PairConsumer consumer) {
        DeltaTable table = rows.getTable();
        if (table.getRowCount() == 0) {
            return;
        }
        Batch keys = Batches.projectColumns(probes, probeKeys);
        PairBuffer pairs = new PairBuffer(rows::readRows, consumer, scratch);
        IntArrayList rowIds = new IntArrayList();
        int prefetchedCount = 0;
        for (int from = 0, to = 0; from < keys.getRowCount(); from = to) {
            if (from >= prefetchedCount) {
                prefetchedCount = table.prefetchGroups(keys.getColumns(), from, keys.getRowCount());
            }
            long[] key = keys.copyRow(from);
            while (to < keys.getRowCount() && Arrays.equals(key, keys.copyRow(to))) {
                to++;
            }
            if (table.isSplitDue(key)) {
                // A split moves rows, so the buffered ids are read first.
                pairs.flush();
                table.splitBucket(key);
            }
            int fromProbe = from;
            int toProbe = to;
            table.findRows(key, rowIds, found -> {
                for (int index = 0; index < found.size(); index++) {
                    pairs.addPairs(found.getInt(index), fromProbe, toProbe);
                }
                if (table.getFoundRowCount() > MAX_FOUND_ROW_COUNT) {
                    pairs.flush();
                    table.clearFoundRows();
                }
            });
        }
        pairs.flush();
        table.clearFoundRows();
    }
}
