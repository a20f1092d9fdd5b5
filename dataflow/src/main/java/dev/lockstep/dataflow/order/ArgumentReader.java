package dev.lockstep.dataflow.order;

import dev.lockstep.state.DeltaTable;
import dev.lockstep.state.memory.Memory;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.function.ObjLongConsumer;

/**
 * Reads the values that one argument of an {@link ExtremumOperator} has in one group, as rows of one column. It consolidates one
 * bucket at a time. A row and its retraction share a bucket, so every weight is positive, but a value can recur in several buckets.
 */
final class ArgumentReader implements RowSource {
    private final DeltaTable table;
    private final long[] groupKey;
    private final int column;

    /** The weights in the last bucket that was read. */
    private final Long2LongOpenHashMap weights = new Long2LongOpenHashMap();

    /** The number of the group's buckets, or 0 before the first scan. */
    private int bucketCount;

    private int valueCount;

    ArgumentReader(DeltaTable table, long[] groupKey, int column) {
        this.table = table;
        this.groupKey = groupKey;
        this.column = column;
    }

    @Override
    public int getSize() {
        if (bucketCount == 0) {
            scanBuckets(() -> {});
        }
        return valueCount;
    }

    @Override
    public void forEachRow(ObjLongConsumer<long[]> visitor) {
        if (bucketCount == 1) {
            visitWeights(visitor);
        } else {
            scanBuckets(() -> visitWeights(visitor));
        }
    }

    private void visitWeights(ObjLongConsumer<long[]> visitor) {
        long[] row = new long[1];
        weights.long2LongEntrySet().fastForEach(entry -> {
            row[0] = entry.getLongKey();
            visitor.accept(row, entry.getLongValue());
        });
    }

    /** Runs {@code bucketListener} each time that {@link #weights} holds another bucket. */
    private void scanBuckets(Runnable bucketListener) {
        if (table.isSplitDue(groupKey)) {
            table.splitBucket(groupKey);
        }
        bucketCount = 0;
        valueCount = 0;
        table.findRows(groupKey, new IntArrayList(), rows -> {
            sumWeights(rows);
            table.clearFoundRows();
            bucketCount++;
            valueCount += weights.size();
            bucketListener.run();
        });
    }

    private void sumWeights(IntArrayList rows) {
        weights.clear();
        weights.ensureCapacity(rows.size());
        int weightColumn = table.getLayout().getWidth() - 1;
        for (int index = 0; index < rows.size(); index++) {
            long address = table.getAddress(rows.getInt(index));
            long word = Memory.getWord(address, column);
            long weight = Memory.getWord(address, weightColumn);
            if (weights.addTo(word, weight) == -weight) {
                weights.remove(word);
            }
        }
    }
}
