package dev.lockstep.dataflow.runtime;

import com.google.common.primitives.Ints;
import dev.lockstep.expression.Expression;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import dev.lockstep.plan.physical.PhysicalPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds columns on which no two rows of a stream agree between timestamps, so that state can be updated in place. */
final class UniqueKeys {
    private UniqueKeys() {}

    /** Returns such columns of a node's output, or null if none are known. Every row then has weight 1. */
    static @Nullable List<Integer> findKey(PhysicalPlan plan, PhysicalNode node) {
        if (!node.measureTypes().isEmpty()) {
            return null;
        }
        return switch (node.operator()) {
            case Operator.Scan _ ->
                node.distribution().hashed() ? node.distribution().columns() : null;
            case Operator.Aggregate _ ->
                listColumns(plan.getInput(node, 0).valueTypes().size());
            case Operator.OrderedAggregate aggregate -> listColumns(aggregate.keyCount());
            case Operator.Filter _,
                    Operator.Index _,
                    Operator.Exchange _,
                    Operator.TopK _,
                    Operator.Window _,
                    Operator.TemporalFilter _ -> findKey(plan, plan.getInput(node, 0));
            case Operator.Project project -> mapKey(plan, node, listSourceColumns(project.expressions()));
            case Operator.Combine combine -> mapKey(plan, node, listSourceColumns(combine.keys()));
            case Operator.Join join ->
                join.rightAccess() == Operator.RightAccess.MULTIMAP
                                && join.kind().hasRightColumns()
                        ? null
                        : mapKey(plan, node, join.outputColumns());
            case Operator.Constant _,
                    Operator.Input _,
                    Operator.Union _,
                    Operator.Sink _,
                    Operator.WorkingTable _,
                    Operator.Recursion _ -> null;
        };
    }

    private static @Nullable List<Integer> mapKey(PhysicalPlan plan, PhysicalNode node, List<Integer> sourceColumns) {
        List<Integer> inputKey = findKey(plan, plan.getInput(node, 0));
        return inputKey == null || !sourceColumns.containsAll(inputKey)
                ? null
                : inputKey.stream().map(sourceColumns::indexOf).toList();
    }

    private static List<Integer> listSourceColumns(List<Expression> expressions) {
        return expressions.stream()
                .map(expression -> expression instanceof Expression.ColumnReference column ? column.index() : -1)
                .toList();
    }

    private static List<Integer> listColumns(int count) {
        return Ints.asList(Batches.listRange(0, count));
    }
}
