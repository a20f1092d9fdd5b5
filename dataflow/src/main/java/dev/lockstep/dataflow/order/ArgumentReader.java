package dev.lockstep.dataflow.order;

import dev.lockstep.state.DeltaTable;
import dev.lockstep.state.memory.Memory;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the distinct values that one argument of an {@link ExtremumOperator} has in one group, as rows of one column. */
final class ArgumentReader implements RowSource {
    private final DeltaTable table;
    private final long[] groupKey;
    private final int column;
    private @Nullable Long2LongOpenHashMap weights;

    ArgumentReader(DeltaTable table, long[] groupKey, int column) {
        this.table = table;
        this.groupKey = groupKey;
        this.column = column;
    }

    @Override
    public int getSize() {
        return getWeights().size();
    }

    @Override
    public void forEachRow(ObjLongConsumer<long[]> visitor) {
        long[] row = new long[1];
        getWeights().long2LongEntrySet().fastForEach(entry -> {
            row[0] = entry.getLongKey();
            visitor.accept(row, entry.getLongValue());
        });
    }

    private Long2LongOpenHashMap getWeights() {
        if (weights == null) {
            weights = sumWeights();
        }
        return weights;
    }

    private Long2LongOpenHashMap sumWeights() {
        if (table.isSplitDue(groupKey)) {
            table.splitBucket(groupKey);
        }
        IntArrayList rows = new IntArrayList();
        table.findRows(groupKey, rows);
        Long2LongOpenHashMap sums = new Long2LongOpenHashMap(rows.size());
        int weightColumn = table.getLayout().getWidth() - 1;
        for (int index = 0; index < rows.size(); index++) {
            long address = table.getAddress(rows.getInt(index));
            long word = Memory.getWord(address, column);
            long weight = Memory.getWord(address, weightColumn);
            if (sums.addTo(word, weight) == -weight) {
                sums.remove(word);
            }
        }
        table.clearFoundRows();
        return sums;
    }
}
