package dev.lockstep.dataflow.recursion;

import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.state.RowTable;
import java.util.function.ObjLongConsumer;

/** The rows of UNION ALL: one for each derivation. */
final class CountedRows implements IterationRows {
    private final int width;
    private final RowTable weights;
    private final ObjLongConsumer<long[]> listener;

    CountedRows(OperatorContext context, ObjLongConsumer<long[]> listener) {
        this.listener = listener;
        width = 1 + context.getNode().valueTypes().size();
        weights = context.openTable("rows", context.getInputShape(0).createLayout(Batches.listRange(0, width), 1));
    }

    /** Adds {@code addend} to the only value of {@code key}, removes the row if that becomes 0, and returns the sum. */
    static long addToValue(RowTable table, long[] key, long addend) {
        int row = table.findOrInsert(key);
        long sum = Math.addExact(table.get(row, key.length), addend);
        if (sum == 0) {
            table.remove(row);
        } else {
            table.set(row, key.length, sum);
        }
        return sum;
    }

    @Override
    public void applyChange(long[] words, long weight) {
        addToValue(weights, words, weight);
        listener.accept(words, weight);
    }

    @Override
    public void forEachRow(ObjLongConsumer<long[]> visitor) {
        long[] words = new long[width];
        for (int row = weights.getNextRow(0); row != RowTable.ABSENT; row = weights.getNextRow(row + 1)) {
            for (int column = 0; column < width; column++) {
                words[column] = weights.get(row, column);
            }
            visitor.accept(words, weights.get(row, width));
        }
    }
}
