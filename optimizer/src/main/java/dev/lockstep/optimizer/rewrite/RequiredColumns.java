package dev.lockstep.optimizer.rewrite;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * The output columns of each node that any of its consumers reads. A shared subplan is planned with only those: a join
 * that carried an unused, often updated column would emit all of a key's rows again at each update.
 */
final class RequiredColumns {
    private final IdentityHashMap<LogicalPlan, BitSet> columnsByNode = new IdentityHashMap<>();

    RequiredColumns(LogicalPlan root) {
        getColumns(root).set(0, root.getColumnCount());
        for (LogicalPlan node : LogicalPlans.listNodes(root).reversed()) {
            BitSet inputColumns = findInputColumns(node, getColumns(node));
            int offset = 0;
            for (LogicalPlan input : node.getInputs()) {
                getColumns(input).or(inputColumns.get(offset, offset + input.getColumnCount()));
                offset += node instanceof LogicalPlan.Join ? input.getColumnCount() : 0;
            }
        }
    }

    List<Integer> listColumns(LogicalPlan node) {
        return getColumns(node).stream().boxed().toList();
    }

    /** Records the columns of a node that a rewrite has created. */
    void addColumns(LogicalPlan node, List<Integer> columns) {
        columns.forEach(getColumns(node)::set);
    }

    private BitSet getColumns(LogicalPlan node) {
        return columnsByNode.computeIfAbsent(node, _ -> new BitSet());
    }

    /** The columns of a join's inputs are numbered consecutively. */
    private static BitSet findInputColumns(LogicalPlan node, BitSet outputColumns) {
        BitSet columns = new BitSet();
        List<Expression> expressions = node instanceof LogicalPlan.Project project
                ? outputColumns.stream().mapToObj(project.expressions()::get).toList()
                : LogicalPlans.getExpressions(node);
        expressions.forEach(expression -> columns.or(Expressions.getReferencedColumns(expression)));
        if (LogicalPlans.breaksTies(node)) {
            // Ties are broken on the whole row.
            columns.set(0, node.getInputs().getFirst().getColumnCount());
        } else if (node instanceof LogicalPlan.Recursion recursion) {
            columns.set(0, recursion.step().getColumnCount());
        } else if (!(node instanceof LogicalPlan.Project || node instanceof LogicalPlan.Aggregate)) {
            columns.or(outputColumns);
        }
        return columns;
    }
}
