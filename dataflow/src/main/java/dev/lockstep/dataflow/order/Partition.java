package dev.lockstep.dataflow.order;

import com.google.common.math.LongMath;
import dev.lockstep.core.Batch;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.dataflow.runtime.Arrangement;
import dev.lockstep.dataflow.runtime.HeapLedger;
import dev.lockstep.dataflow.runtime.OperatorStoppedException;
import dev.lockstep.dataflow.runtime.ResourceLimitException;
import dev.lockstep.state.RowTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** One partition of a {@link PartitionOperator}, with the changes that the current timestamp makes to it. */
final class Partition implements RowSource {
    /** A reference in a list of rows, and one in the array that it is copied from. */
    private static final long PEAK_BYTES_PER_DUPLICATE = 2 * SortedPartition.REFERENCE_BYTES;

    private final Arrangement state;
    private final HeapLedger.Charge summaryCharge;
    private final Key key;
    private final Batch delta;
    private final int[] deltaRows;
    private final int from;
    private final int to;
    private int firstRow = RowTable.ABSENT;
    private int size;

    /** The words of the partition columns. */
    @SuppressWarnings("ArrayRecordComponent")
    record Key(long[] words) {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Key key && Arrays.equals(words, key.words);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(words);
        }
    }

    /** The partition's changes are the rows {@code deltaRows[from..to)} of {@code delta}. */
    Partition(
            Arrangement state,
            HeapLedger.Charge summaryCharge,
            Key key,
            Batch delta,
            int[] deltaRows,
            int from,
            int to) {
        this.state = state;
        this.summaryCharge = summaryCharge;
        this.key = key;
        this.delta = delta;
        this.deltaRows = deltaRows;
        this.from = from;
        this.to = to;
    }

    Key getKey() {
        return key;
    }

    /** Sets the id of the first stored row, which changes when the delta is stored. */
    void setFirstRow(int row) {
        firstRow = row;
        size = row == RowTable.ABSENT ? 0 : state.getTable().getGroupSize(row);
    }

    @Override
    public int getSize() {
        return size;
    }

    @Override
    public void forEachRow(ObjLongConsumer<long[]> visitor) {
        RowTable table = state.getTable();
        long[] words = new long[delta.getColumnCount()];
        for (int row = firstRow; row != RowTable.ABSENT; row = table.getNextInGroup(row)) {
            visitor.accept(state.readValues(row, words), state.getWeight(row));
        }
    }

    /** Visits each changed row and its change of weight. The array is reused between rows. */
    void forEachChange(ObjLongConsumer<long[]> visitor) {
        forEachChange(WordRange.ALL, visitor);
    }

    /** Visits the changes but those that {@code range} excludes. */
    void forEachChange(WordRange range, ObjLongConsumer<long[]> visitor) {
        long[][] columns = delta.getColumns();
        long[] words = new long[columns.length];
        for (int index = from; index < to; index++) {
            int row = deltaRows[index];
            if (range.excludes(columns, row)) {
                continue;
            }
            for (int column = 0; column < words.length; column++) {
                words[column] = columns[column][row];
            }
            visitor.accept(words, delta.getWeight(row));
        }
    }

    /** Returns the stored rows in order, each repeated as often as its weight says. */
    List<long[]> listRows(RowOrdering ordering) {
        List<long[]> rows = new ArrayList<>();
        forEachRow((words, weight) -> appendCopies(rows, words.clone(), weight));
        rows.sort(ordering::compareCharged);
        return rows;
    }

    void appendCopies(List<long[]> rows, long[] row, long count) {
        if (count > PartitionOperator.MAX_EXPANDED_ROWS - rows.size()) {
            throw new ResourceLimitException(
                    "max_partition_rows",
                    PartitionOperator.MAX_EXPANDED_ROWS,
                    LongMath.saturatedAdd(count, rows.size()));
        }
        if (count > 1) {
            checkHeapRoom(Math.max(count, rows.size() + count - size) * PEAK_BYTES_PER_DUPLICATE);
        }
        WorkBudget.chargeCurrent(count + WorkBudget.UNITS_PER_ROW);
        rows.addAll(Collections.nCopies((int) count, row));
    }

    /** Stops the operator if {@code sizeBytes} more would fail it. A list that it keeps is charged with its summary. */
    private void checkHeapRoom(long sizeBytes) {
        if (!summaryCharge.tryAddBytes(sizeBytes)) {
            throw new OperatorStoppedException();
        }
        summaryCharge.addBytes(-sizeBytes);
    }
}
