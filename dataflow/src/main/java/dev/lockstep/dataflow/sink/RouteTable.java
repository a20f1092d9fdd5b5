package dev.lockstep.dataflow.sink;

import com.google.common.primitives.Ints;
import dev.lockstep.core.Batch;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.plan.physical.Operator;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Finds the route of each row of a sink's input by the words of its route columns. */
final class RouteTable {
    private static final int SLOTS_PER_ROUTE = 16;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final Scratch scratch;
    private final int routeCount;
    private final int[] columns;
    /** By column and route, with an unused word at the index that means no route. */
    private final long[][] routeWords;
    /** Linear probing; a slot is a route index, or the route count if empty. */
    private final int[] slots;

    RouteTable(OperatorContext context, Operator.Sink sink) {
        ValuePool pool = context.getShard().getPool();
        scratch = context.getShard().scratch();
        routeCount = sink.routes().size();
        columns = Ints.toArray(sink.routeColumns());
        routeWords = new long[columns.length][routeCount + 1];
        slots = new int[Integer.highestOneBit(routeCount) * SLOTS_PER_ROUTE];
        Arrays.fill(slots, routeCount);
        for (int route = 0; route < routeCount; route++) {
            long hash = 0;
            for (int column = 0; column < columns.length; column++) {
                long word = Evaluator.evaluateConstant(
                        sink.routes().get(route).values().get(column), pool);
                pool.retain(word);
                context.addCleanup(() -> pool.release(word));
                routeWords[column][route] = word;
                hash = mix(hash, word);
            }
            slots[findSlot(hash, routeWords, route)] = route;
        }
    }

    int[] getColumns() {
        return columns;
    }

    /** Returns a scratch column with each row's route index, or the route count if it has none. */
    long[] findRoutes(Batch rows) {
        int count = rows.getRowCount();
        if (columns.length == 0) {
            return scratch.allocateZeros(count);
        }
        long[] routes = scratch.allocateColumn();

        long[][] words = Batches.projectColumns(rows, columns).getColumns();
        long[] hashes = scratch.allocateZeros(count);
        for (long[] column : words) {
            for (int row = 0; row < count; row++) {
                hashes[row] = mix(hashes[row], column[row]);
            }
        }
        for (int row = 0; row < count; row++) {
            routes[row] = slots[getHomeSlot(hashes[row])];
        }
        for (int column = 0; column < words.length; column++) {
            long[] expected = routeWords[column];
            long[] actual = words[column];
            for (int row = 0; row < count; row++) {
                if (actual[row] != expected[(int) routes[row]] && routes[row] != routeCount) {
                    routes[row] = slots[findSlot(hashes[row], words, row)];
                }
            }
        }
        return routes;
    }

    /** Returns whether each route column of a row is an error or has the route's value. */
    boolean mayHaveRoute(Batch rows, int row, int route) {
        return IntStream.range(0, columns.length).allMatch(column -> {
            long word = rows.getWord(columns[column], row);
            return Words.isError(word) || word == routeWords[column][route];
        });
    }

    private int findSlot(long hash, long[][] words, int row) {
        int slot = getHomeSlot(hash);
        while (slots[slot] != routeCount && !hasWords(slots[slot], words, row)) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    private int getHomeSlot(long hash) {
        return (int) (hash >>> Long.numberOfLeadingZeros(slots.length - 1L));
    }

    private boolean hasWords(int route, long[][] words, int row) {
        long difference = 0;
        for (int column = 0; column < words.length; column++) {
            difference |= routeWords[column][route] ^ words[column][row];
        }
        return difference == 0;
    }

    private static long mix(long hash, long word) {
        return (Long.rotateLeft(hash, 29) ^ word ^ (word >>> Integer.SIZE)) * MULTIPLIER;
    }
}
