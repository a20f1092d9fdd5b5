package dev.lockstep.dataflow.join;

import com.google.common.primitives.Longs;
import dev.lockstep.core.Batch;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.runtime.Arrangement;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.ColumnEvaluator;
import dev.lockstep.dataflow.runtime.HeapLedger;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.state.RowTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A side of a join with a {@link RangeCondition}. A probe of a large group reads only the rows whose interval may overlap
 * its own; every other pair has a false conjunct. A group's {@link IntervalIndex} is a cache, built at its first probe.
 */
final class RangeIndexedSide implements StoredSide {
    private static final int MIN_INDEXED_ROWS = 16;

    /** The heap of one row in a sorted set. */
    static final long SORTED_ENTRY_BYTES = 64;

    private final Arrangement rows;
    private final RowTable table;
    private final Scratch scratch;
    private final HeapLedger.Charge charge;
    private final int[] keyColumns;
    private final ColumnEvaluator storedIntervals;
    private final ColumnEvaluator probeIntervals;
    private final Map<List<Long>, IntervalIndex> indexes = new HashMap<>();

    RangeIndexedSide(
            Arrangement rows,
            int[] keyColumns,
            ColumnEvaluator storedIntervals,
            ColumnEvaluator probeIntervals,
            Scratch scratch) {
        this.rows = rows;
        this.table = rows.getTable();
        this.scratch = scratch;
        this.charge = scratch.getHeap().openCharge(indexes::clear);
        this.keyColumns = keyColumns;
        this.storedIntervals = storedIntervals;
        this.probeIntervals = probeIntervals;
    }

    /** The chunk must be consolidated. */
    @Override
    public void addRows(Batch delta, long @Nullable [] counters) {
        if (indexes.isEmpty()) {
            rows.addRows(delta, counters);
            return;
        }
        int[] oldRows = rows.findRows(delta);
        rows.addRows(delta, counters);
        int[] newRows = rows.findRows(delta);
        long[][] intervals = storedIntervals.evaluate(delta);
        Batch keys = Batches.projectColumns(delta, keyColumns);
        for (int row = 0; row < delta.getRowCount(); row++) {
            long[] key = keys.copyRow(row);
            IntervalIndex index = indexes.get(Longs.asList(key));
            if (index == null || oldRows[row] == newRows[row]) {
                continue;
            }
            charge.addBytes(oldRows[row] == RowTable.ABSENT ? SORTED_ENTRY_BYTES : -SORTED_ENTRY_BYTES);
            if (oldRows[row] == RowTable.ABSENT) {
                index.addRow(intervals[0][row], intervals[1][row], newRows[row]);
            } else if (table.findGroup(key) == RowTable.ABSENT) {
                indexes.remove(Longs.asList(key));
            } else {
                index.removeRow(intervals[0][row], intervals[1][row], oldRows[row]);
            }
        }
    }

    @Override
    public void forEachPair(Batch probes, int[] probeKeys, PairConsumer consumer) {
        Batch keys = Batches.projectColumns(probes, probeKeys);
        int[] firstRows = scratch.allocateIndexes();
        table.findGroups(keys.getColumns(), keys.getRowCount(), firstRows);
        long[][] intervals = probeIntervals.evaluate(probes);
        PairBuffer pairs = new PairBuffer(rows::readRows, consumer, scratch);
        for (int index = 0; index < probes.getRowCount(); index++) {
            int probe = index;
            int firstRow = firstRows[probe];
            IntConsumer visitor = row -> pairs.addPairs(row, probe, probe + 1);
            IntervalIndex groupIndex = firstRow != RowTable.ABSENT
                            && table.getGroupSize(firstRow) >= MIN_INDEXED_ROWS
                            && Words.isInline(Math.min(intervals[0][probe], intervals[1][probe]))
                    ? indexes.computeIfAbsent(Longs.asList(keys.copyRow(probe)), _ -> tryBuildIndex(firstRow))
                    : null;
            if (groupIndex != null) {
                groupIndex.forEachCandidate(intervals[0][probe], intervals[1][probe], visitor);
            } else {
                rows.forEachInGroup(firstRow, visitor);
            }
        }
        pairs.flush();
    }

    /** Returns null if the heap has no room for the index. */
    private @Nullable IntervalIndex tryBuildIndex(int firstRow) {
        long sizeBytes = table.getGroupSize(firstRow) * SORTED_ENTRY_BYTES;
        if (!charge.hasCacheRoom(sizeBytes)) {
            return null;
        }
        charge.addBytes(sizeBytes);
        IntervalIndex index = new IntervalIndex();
        PairConsumer indexer = (chunk, rowIds, _) -> {
            long[][] intervals = storedIntervals.evaluate(chunk);
            for (int row = 0; row < chunk.getRowCount(); row++) {
                index.addRow(intervals[0][row], intervals[1][row], rowIds[row]);
            }
        };
        PairBuffer.readGroup(rows, firstRow, indexer, scratch);
        return index;
    }
}
