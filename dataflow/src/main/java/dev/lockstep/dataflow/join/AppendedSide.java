package dev.lockstep.dataflow.join;

import dev.lockstep.core.Batch;
import dev.lockstep.dataflow.runtime.AppendedRows;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.state.DeltaTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A side of a join in {@link AppendedRows}. */
record AppendedSide(AppendedRows rows, Scratch scratch) implements StoredSide {
    private static final int MAX_FOUND_ROW_COUNT = 4096;
    private static final int MIN_CONSOLIDATED_ROW_COUNT = 256;
    private static final double MAX_DISTINCT_FRACTION = 0.75;

    /**
     * Pairs the ranges of one group with the probes from {@code fromProbe} up to {@code toProbe}. A stored row costs the operators
     * downstream several times as much as its consolidation, so large ranges are consolidated until that removes few rows.
     */
    private static final class GroupVisitor implements Consumer<IntArrayList> {
        private final DeltaTable table;
        private final PairBuffer pairs;
        private final int fromProbe;
        private final int toProbe;
        private boolean consolidatesRows = true;

        GroupVisitor(DeltaTable table, PairBuffer pairs, int fromProbe, int toProbe) {
            this.table = table;
            this.pairs = pairs;
            this.fromProbe = fromProbe;
            this.toProbe = toProbe;
        }

        @Override
        public void accept(IntArrayList rowIds) {
            int storedCount = rowIds.size();
            if (consolidatesRows && storedCount >= MIN_CONSOLIDATED_ROW_COUNT) {
                table.consolidateFoundRows(rowIds);
                consolidatesRows = rowIds.size() <= MAX_DISTINCT_FRACTION * storedCount;
            }
            for (int index = 0; index < rowIds.size(); index++) {
                pairs.addPairs(rowIds.getInt(index), fromProbe, toProbe);
            }
            if (table.getFoundRowCount() > MAX_FOUND_ROW_COUNT) {
                pairs.flush();
                table.clearFoundRows();
            }
        }
    }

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
            table.findRows(key, rowIds, new GroupVisitor(table, pairs, from, to));
        }
        pairs.flush();
        table.clearFoundRows();
    }
}
