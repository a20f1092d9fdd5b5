package dev.lockstep.optimizer.lowering;

import com.google.common.collect.Iterables;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.optimizer.relation.Relation;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.optimizer.rewrite.ViewFamily;
import dev.lockstep.plan.physical.Operator;
import java.util.Comparator;
import java.util.List;

/** Adds the sink of a family of views, which evaluates the pending filter and projection where it can. */
final class SinkLowering {
    /** A change of one member rebuilds its whole sink, so a larger family has several. */
    private static final int MAX_ROUTE_COUNT = 128;

    /** The limit for a sink that stores its members' rows, all of which a rebuild stores again. */
    private static final int MAX_STORED_ROUTE_COUNT = 32;

    private SinkLowering() {}

    /** Adds the sink for {@code stream}, which binds the columns of the family's relation. */
    static void addSink(ViewFamily family, RowStream stream) {
        List<Expression> outputs = family.example().getColumns();
        List<Expression> routeKeys =
                Scalars.mapAll(family.routeColumns(), family.relation().getColumns()::get);
        List<Expression> rowValues = Scalars.concatenate(outputs, routeKeys);
        boolean isRoutable = !stream.findColumns(routeKeys).contains(-1);
        boolean readsInputState = isRoutable && exposesGroupKeys(stream, rowValues);
        List<Integer> uniqueKey = findUniqueKey(family.example());
        RowStream input = stream;
        if (!isRoutable || !stream.isColocated(rowValues)) {
            List<Expression> values = Scalars.concatenate(rowValues, family.checks());
            // Both versions of an updated row then reach one shard, which updates it in place.
            List<Expression> hashKeys = uniqueKey.isEmpty()
                    ? rowValues
                    : Scalars.concatenate(Scalars.mapAll(uniqueKey, outputs::get), routeKeys);
            RowStream combined = stream.combine(values, List.of(), false);
            input = combined.isColocated(rowValues) ? combined : combined.colocate(hashKeys);
        } else if (!readsInputState) {
            input = stream.flushFilters();
        }
        for (List<Operator.Route> routes :
                splitRoutes(family.members(), readsInputState ? MAX_ROUTE_COUNT : MAX_STORED_ROUTE_COUNT)) {
            Operator sink = new Operator.Sink(
                    input.findColumns(routeKeys),
                    routes,
                    Expressions.and(input.filter(family.checks()).predicates()),
                    Scalars.mapAll(outputs, input::bind),
                    uniqueKey,
                    readsInputState);
            input.builder().add(sink, input.node());
        }
    }

    /** Splits routes, which ascend by view id, at the leading bits of the ids, so that one route's removal changes one part. */
    private static List<List<Operator.Route>> splitRoutes(List<Operator.Route> routes, int maxCount) {
        if (routes.size() <= maxCount) {
            return List.of(routes);
        }
        int bit = Integer.highestOneBit(
                routes.getFirst().viewId() ^ routes.getLast().viewId());
        int splitIndex = Iterables.indexOf(routes, route -> (route.viewId() & bit) != 0);
        return Scalars.concatenate(
                splitRoutes(List.copyOf(routes.subList(0, splitIndex)), maxCount),
                splitRoutes(List.copyOf(routes.subList(splitIndex, routes.size())), maxCount));
    }

    /** Returns whether each view row is one row of an aggregate's state. */
    private static boolean exposesGroupKeys(RowStream stream, List<Expression> rowValues) {
        if (!(stream.node().operator() instanceof Operator.Aggregate)) {
            return false;
        }
        int keyCount = stream.builder()
                .getInputs(stream.node())
                .getFirst()
                .valueTypes()
                .size();
        return stream.findColumns(rowValues).containsAll(Scalars.listIndexes(keyCount));
    }

    private static List<Integer> findUniqueKey(Relation definition) {
        return definition.getUniqueKeys().stream()
                .min(Comparator.comparingInt(List::size))
                .orElse(List.of());
    }
}
