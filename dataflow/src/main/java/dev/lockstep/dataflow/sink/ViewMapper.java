package dev.lockstep.dataflow.sink;

import com.google.common.collect.ObjectArrays;
import dev.lockstep.core.Batch;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.ColumnEvaluator;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.dataflow.runtime.UpdateBatch;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.physical.Operator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Routes, filters and projects a sink's input. The same steps turn an aggregate's stored rows into a view's rows. */
final class ViewMapper {

    private final Scratch scratch;
    private final RouteTable routeTable;
    private final int routeCount;
    private final @Nullable ColumnEvaluator predicate;
    private final ColumnEvaluator projection;
    private final int[] viewColumns;

    /** Receives the results of {@link #mapRows}. */
    interface Receiver {
        /** Receives rows of any of the views, each followed by a column with its route index. */
        void acceptRows(Batch routedRows);

        void acceptError(int route, long errorWord, long weight);
    }

    /** @param columns the views' columns, followed by any that are only stored */
    ViewMapper(OperatorContext context, Operator.Sink sink, List<Expression> columns) {
        scratch = context.getShard().scratch();
        routeTable = new RouteTable(context, sink);
        routeCount = sink.routes().size();
        predicate = sink.predicate().equals(Expressions.TRUE)
                ? null
                : new ColumnEvaluator(List.of(Expressions.rejectNullConjuncts(sink.predicate())), context);
        projection = new ColumnEvaluator(columns, context);
        viewColumns = Batches.listRange(0, sink.expressions().size());
    }

    void mapRows(Batch input, Receiver receiver) {
        Batch rows = Batches.removeErrorRows(
                input, routeTable.getColumns(), scratch, (error, row) -> raiseRouteError(input, row, error, receiver));
        long[] routes = routeTable.findRoutes(rows);
        if (predicate != null) {
            applyPredicate(predicate.evaluate(rows)[0], rows, routes, receiver);
        }
        long[][] columns = ObjectArrays.concat(projection.evaluate(rows), routes);
        Batch routed = scratch.selectNonzeroRows(
                new Batch(columns, rows.getWeights(), rows.getRowCount()), markRoutedRows(routes, rows.getRowCount()));
        long[] keptRoutes = routed.getColumn(columns.length - 1);
        Batch valid = Batches.removeErrorRows(
                routed,
                viewColumns,
                scratch,
                (error, row) -> receiver.acceptError((int) keptRoutes[row], error, routed.getWeight(row)));
        if (!valid.isEmpty()) {
            receiver.acceptRows(valid);
        }
    }

    /**
     * Returns the updates that stay in one view, followed by a column with their route index. The other rows, and all rows of a chunk
     * with an error, go to {@code receiver}.
     */
    UpdateBatch mapUpdates(UpdateBatch input, Receiver receiver) {
        Consumer<Batch> rowMapper = rows -> mapRows(rows, receiver);
        UpdateBatch updates = input.removeKeyChanges(
                routeTable.getColumns(), scratch, moved -> moved.forEachChunk(scratch, rowMapper));
        UpdateBatch results = predicate == null ? null : predicate.evaluate(updates);
        if (!updates.containsError(routeTable.getColumns()) && (results == null || results.isInline(0))) {
            if (results != null) {
                updates = updates.filterRows(results.oldColumns()[0], results.newColumns()[0], scratch, rowMapper);
            }
            UpdateBatch projected = projection.evaluate(updates);
            if (!projected.containsError(viewColumns)) {
                long[] routes = routeTable.findRoutes(updates.getNewRows());
                long[] conditions = markRoutedRows(routes, updates.count());
                return projected.appendColumns(routes).filterRows(conditions, conditions, scratch, _ -> {});
            }
        }
        updates.forEachChunk(scratch, rowMapper);
        return updates.sliceUpdates(0, 0, scratch);
    }

    /** Raises the error of a route column for each view that the row's other route columns and the predicate allow. */
    private void raiseRouteError(Batch rows, int row, long error, Receiver receiver) {
        long mark = scratch.getMark();
        long result = predicate == null
                ? Words.TRUE
                : predicate.evaluate(scratch.gatherRows(rows, new int[] {row}, 0, 1))[0][0];
        scratch.release(mark);
        for (int route = 0; route < routeCount; route++) {
            if ((result == Words.TRUE || Words.isError(result)) && routeTable.mayHaveRoute(rows, row, route)) {
                receiver.acceptError(route, error, rows.getWeight(row));
            }
        }
    }

    /** Removes the route of each row for which the predicate is not true. */
    private void applyPredicate(long[] results, Batch rows, long[] routes, Receiver receiver) {
        int count = rows.getRowCount();
        if (Words.containsError(results, count)) {
            for (int row = 0; row < count; row++) {
                if (Words.isError(results[row]) && routes[row] < routeCount) {
                    receiver.acceptError((int) routes[row], results[row], rows.getWeight(row));
                }
            }
        }
        long noRoute = routeCount;
        for (int row = 0; row < count; row++) {
            long trueMask = -(results[row] & ~(results[row] >> (Long.SIZE - 1)));
            routes[row] = noRoute ^ ((noRoute ^ routes[row]) & trueMask);
        }
    }

    /** Returns a scratch column that is 0 for the rows without a route. */
    private long[] markRoutedRows(long[] routes, int count) {
        long[] conditions = scratch.allocateColumn();
        long noRoute = routeCount;
        for (int row = 0; row < count; row++) {
            conditions[row] = routes[row] ^ noRoute;
        }
        return conditions;
    }
}
