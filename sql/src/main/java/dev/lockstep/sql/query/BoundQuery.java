package dev.lockstep.sql.query;

import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.sql.decorrelation.Plans;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A bound query. The plan has one column per name, and then the columns that only {@code ordering} needs.
 *
 * @param outputs for each name, its column; or the untyped constant that fills the column, to which a set operation or
 *     an INSERT may still give a type
 */
public record BoundQuery(LogicalPlan plan, List<String> names, List<Expression> outputs, List<SortKey> ordering) {
    /** Returns an unordered query with all columns of {@code plan}. */
    public static BoundQuery of(LogicalPlan plan, List<String> names) {
        return new BoundQuery(plan, names, Plans.getColumns(plan), List.of());
    }

    /** Returns the plan without the columns that only the ordering needs. */
    public LogicalPlan getVisiblePlan() {
        return Plans.keepLeadingColumns(plan, names.size());
    }

    /** Returns the ordering if it needs only the visible columns, and otherwise none. */
    public List<SortKey> getVisibleOrdering() {
        return plan.getColumnCount() == names.size() ? ordering : List.of();
    }

    public List<Column> getColumns() {
        List<DataType> types = plan.getColumnTypes();
        return IntStream.range(0, names.size())
                .mapToObj(index -> new Column(names.get(index), types.get(index), true))
                .toList();
    }

    /** Returns this query with its leading columns renamed. */
    public BoundQuery withAliases(List<String> aliases, String relationName) {
        return new BoundQuery(plan, Namespace.applyAliases(names, aliases, relationName), outputs, ordering);
    }
}
