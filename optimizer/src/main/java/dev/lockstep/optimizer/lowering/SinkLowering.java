package dev.lockstep.optimizer.lowering;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.optimizer.relation.Relation;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.optimizer.rewrite.ViewFamily;
import dev.lockstep.plan.physical.Operator;
import java.util.Comparator;
import java.util.List;

/** Adds the sink of a family of views, which absorbs the pending filter and projection where it can. */
final class SinkLowering {
    private SinkLowering() {}

    /** Adds the sink for {@code stream}, which binds the columns of the family's relation. */
    static void addSink(ViewFamily family, RowStream stream) {
        List<Expression> outputs = family.example().getColumns();
        List<Expression> routeKeys =
                Scalars.mapAll(family.routeColumns(), family.relation().getColumns()::get);
        List<Expression> rowValues = Scalars.concatenate(outputs, routeKeys);
        boolean isRoutable = !stream.findColumns(routeKeys).contains(-1);
        boolean readsInputState = isRoutable && exposesGroupKeys(stream, rowValues);
        RowStream input = stream;
        if (!isRoutable || !stream.isColocated(rowValues)) {
            List<Expression> values = Scalars.concatenate(rowValues, family.checks());
            input = stream.combine(values, List.of(), false).colocate(rowValues);
        } else if (!readsInputState) {
            input = stream.flushFilters();
        }
        Operator sink = new Operator.Sink(
                input.findColumns(routeKeys),
                family.members(),
                Expressions.and(input.filter(family.checks()).predicates()),
                Scalars.mapAll(outputs, input::bind),
                findUniqueKey(family.example()),
                readsInputState);
        input.builder().add(sink, input.node());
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
