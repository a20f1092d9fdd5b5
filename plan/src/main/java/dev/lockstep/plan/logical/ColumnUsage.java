package dev.lockstep.plan.logical;

import static java.util.Objects.requireNonNull;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expressions;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;

/** Finds whether a plan depends on one column of a table. */
public final class ColumnUsage {
    private ColumnUsage() {}

    /** Returns whether {@code root} outputs the column or evaluates an expression of it, rather than only passing it between nodes. */
    public static boolean usesColumn(LogicalPlan root, int tableId, int columnIndex) {
        IdentityHashMap<LogicalPlan, BitSet> copiesByNode = new IdentityHashMap<>();
        for (LogicalPlan node : LogicalPlans.listNodes(root)) {
            BitSet inputCopies = new BitSet();
            int offset = 0;
            for (LogicalPlan input : node.getInputs()) {
                for (int column :
                        requireNonNull(copiesByNode.get(input)).stream().toArray()) {
                    inputCopies.set(offset + column);
                }
                offset += node instanceof LogicalPlan.Join ? input.getColumnCount() : 0;
            }
            BitSet copies = new BitSet();
            List<Expression> expressions = inputCopies.isEmpty() ? List.of() : LogicalPlans.getExpressions(node);
            for (int index = 0; index < expressions.size(); index++) {
                if (node instanceof LogicalPlan.Project
                        && expressions.get(index) instanceof ColumnReference reference) {
                    copies.set(index, inputCopies.get(reference.index()));
                } else if (Expressions.getReferencedColumns(expressions.get(index))
                        .intersects(inputCopies)) {
                    return true;
                }
            }
            if (node instanceof LogicalPlan.TableScan scan) {
                copies.set(columnIndex, scan.tableId() == tableId && columnIndex < scan.getColumnCount());
            } else if (!(inputCopies.isEmpty()
                    || node instanceof LogicalPlan.Project
                    || node instanceof LogicalPlan.Aggregate)) {
                copies = inputCopies.get(0, node.getColumnCount());
            }
            copiesByNode.put(node, copies);
        }
        return !requireNonNull(copiesByNode.get(root)).isEmpty();
    }
}
