package dev.lockstep.dataflow.sink;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Words;
import dev.lockstep.dataflow.runtime.Batches;
import dev.lockstep.dataflow.runtime.ColumnEvaluator;
import dev.lockstep.dataflow.runtime.OperatorContext;
import dev.lockstep.dataflow.runtime.Scratch;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.physical.Operator;
import java.util.List;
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
        void acceptRows(int route, Batch rows);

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
        if (routeTable.getColumns().length == 0 && predicate == null) {
            publishRows(0, projectRows(rows), receiver);
            return;
        }
        int[] routes = scratch.allocateIndexes();
        routeTable.findRoutes(rows, routes);
        if (predicate != null) {
            applyPredicate(predicate.evaluate(rows)[0], rows, routes, receiver);
        }
        Batch projected = projectRows(rows);
        if (Batches.containsError(projected, viewColumns)) {
            scratch.forEachRun(projected, routes, routeCount, (run, route) -> publishRows(route, run, receiver));
        } else {
            scratch.forEachRun(projected, routes, routeCount, (run, route) -> receiver.acceptRows(route, run));
        }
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

    private void applyPredicate(long[] results, Batch rows, int[] routes, Receiver receiver) {
        for (int row = 0; row < rows.getRowCount(); row++) {
            if (Words.isError(results[row]) && routes[row] < routeCount) {
                receiver.acceptError(routes[row], results[row], rows.getWeight(row));
            }
            routes[row] = results[row] == Words.TRUE ? routes[row] : routeCount;
        }
    }

    private Batch projectRows(Batch rows) {
        return new Batch(projection.evaluate(rows), rows.getWeights(), rows.getRowCount());
    }

    private void publishRows(int route, Batch rows, Receiver receiver) {
        Batch valid = Batches.removeErrorRows(
                rows, viewColumns, scratch, (error, row) -> receiver.acceptError(route, error, rows.getWeight(row)));
        receiver.acceptRows(route, valid);
    }
}
