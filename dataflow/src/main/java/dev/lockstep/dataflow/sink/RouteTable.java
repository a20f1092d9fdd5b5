package dev.lockstep.dataflow.sink;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.core.Hashing;
import dev.lockstep.core.ValuePool;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.plan.physical.Operator;
import java.util.Arrays;

/** Finds the route of each row of a sink's input by the words of its route columns. */
final class RouteTable {
    private static final int SLOTS_PER_ROUTE = 8;

    private final int[] columns;
    private final long[][] routeWords;
    /** Linear probing; a slot is a route index, or the route count if empty. */
    private final int[] slots;

    RouteTable(OperatorContext context, Operator.Sink sink) {
        ValuePool pool = context.getShard().getPool();
        int routeCount = sink.routes().size();
        columns = Ints.toArray(sink.routeColumns());
        routeWords = new long[columns.length][routeCount];
        slots = new int[Integer.highestOneBit(routeCount) * SLOTS_PER_ROUTE];
        Arrays.fill(slots, routeCount);
        for (int route = 0; route < routeCount; route++) {
            for (int column = 0; column < columns.length; column++) {
                long word = Evaluator.evaluateConstant(
                        sink.routes().get(route).values().get(column), pool);
                pool.retain(word);
                context.addCleanup(() -> pool.release(word));
                routeWords[column][route] = word;
            }
            slots[findSlot(routeWords, route, routeCount)] = route;
        }
    }

    int[] getColumns() {
        return columns;
    }

    /** Sets each row's element of {@code routes} to its route index, or to {@code routeCount} if it has none. */
    void findRoutes(Batch rows, int routeCount, int[] routes) {
        long[][] words = Batches.projectColumns(rows, columns).getColumns();
        for (int row = 0; row < rows.getRowCount(); row++) {
            routes[row] = slots[findSlot(words, row, routeCount)];
        }
    }

    private int findSlot(long[][] words, int row, int routeCount) {
        long hash = Hashing.SEED;
        for (long[] column : words) {
            hash = Hashing.combine(hash, column[row]);
        }
        int slot = (int) hash & (slots.length - 1);
        while (slots[slot] != routeCount && !hasWords(slots[slot], words, row)) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    private boolean hasWords(int route, long[][] words, int row) {
        long difference = 0;
        for (int column = 0; column < words.length; column++) {
            difference |= routeWords[column][route] ^ words[column][row];
        }
        return difference == 0;
    }
}
