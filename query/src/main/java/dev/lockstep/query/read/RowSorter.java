package dev.lockstep.query.read;

import dev.lockstep.core.Batch;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.dataflow.read.SortOrder;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.plan.logical.SortKey;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.longs.LongComparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Sorts a whole result in memory for its ORDER BY. */
final class RowSorter {
    /** The rows while their arrays double, the sorted copy and the order. */
    private static final int COPIES_PER_ROW = 4;

    private RowSorter() {}

    /** The expressions of {@code ordering} are column references. The source must not sweep the pool. */
    static Batch sortRows(RowSource source, int columnCount, List<SortKey> ordering, ValuePool pool, QueryMeter meter) {
        Batch rows = new Batch(columnCount);
        AtomicLong sizeBytes = new AtomicLong();
        meter.addHeapGauge(sizeBytes::get);
        for (Batch batch; (batch = source.fetchBatch()) != null; ) {
            rows.appendAll(batch);
            sizeBytes.set(COPIES_PER_ROW * estimateSizeBytes(rows));
            meter.updateReservations();
        }
        int[] order = IntStream.range(0, rows.getRowCount()).toArray();
        IntComparator comparator = ordering.stream()
                .map(key -> createComparator(rows, key, pool))
                .reduce(IntComparator::thenComparing)
                .orElseThrow();
        long comparisonUnits = WorkBudget.UNITS_PER_ROW + pool.getSizeBytes() / (order.length + 1L) / Long.BYTES;
        IntArrays.mergeSort(order, (left, right) -> {
            WorkBudget.chargeCurrent(comparisonUnits);
            return comparator.compare(left, right);
        });
        Batch sorted = new Batch(columnCount, order.length);
        for (int row : order) {
            WorkBudget.chargeCurrent(WorkBudget.UNITS_PER_ROW * columnCount);
            sorted.appendRow(rows, row, rows.getWeight(row));
        }
        sizeBytes.set(0);
        return sorted;
    }

    private static long estimateSizeBytes(Batch rows) {
        return (long) rows.getRowCount() * (rows.getColumnCount() + 1) * Long.BYTES;
    }

    private static IntComparator createComparator(Batch rows, SortKey key, ValuePool pool) {
        long[] words = rows.getColumn(((ColumnReference) key.expression()).index());
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (Words.isError(words[row])) {
                throw LockstepException.fromErrorWord(words[row]);
            }
        }
        LongComparator order = SortOrder.createComparator(key, pool);
        return (left, right) -> order.compare(words[left], words[right]);
    }
}
