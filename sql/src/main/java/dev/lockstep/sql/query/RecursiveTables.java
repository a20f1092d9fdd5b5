package dev.lockstep.sql.query;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.expression.Expression.Failure;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.Filter;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.syntax.QuerySyntax;
import dev.lockstep.sql.syntax.QuerySyntax.CommonTable;
import dev.lockstep.sql.syntax.QuerySyntax.SetOperation;
import dev.lockstep.sql.syntax.QuerySyntax.SetOperator;
import java.util.Map;

/** Unrolls WITH RECURSIVE to the few iterations that the system catalogs need. A further one is an error. */
final class RecursiveTables {
    private static final int MAX_ITERATION_COUNT = 2;

    private RecursiveTables() {}

    static BoundQuery bindTable(CommonTable table, Scope scope) {
        if (!(table.query() instanceof SetOperation union && union.operator() == SetOperator.UNION && union.isAll())) {
            throw SqlErrors.createUnsupported("WITH RECURSIVE");
        }
        BoundQuery iteration =
                QueryBinder.bindQuery(union.left(), scope).withAliases(table.columnNames(), table.name());
        BoundQuery result = iteration;
        for (int count = 1; count < MAX_ITERATION_COUNT; count++) {
            iteration = bindIteration(table.name(), union.right(), iteration, scope);
            result = SetOperations.combine(union, result, iteration);
        }
        LogicalPlan excess =
                bindIteration(table.name(), union.right(), iteration, scope).plan();
        if (!scope.context().readsSystemView()
                || !scope.context().getReferencedRelationIds().isEmpty()) {
            throw SqlErrors.createUnsupported("WITH RECURSIVE outside the system catalogs");
        }
        LogicalPlan failure = new Filter(excess, new Failure(ErrorCode.FEATURE_NOT_SUPPORTED, DataType.BOOLEAN));
        return SetOperations.combine(union, result, BoundQuery.of(failure, result.names()));
    }

    private static BoundQuery bindIteration(String name, QuerySyntax query, BoundQuery previous, Scope scope) {
        return BoundQuery.of(
                QueryBinder.bindQuery(query, scope.withCommonTables(Map.of(name, previous)))
                        .withAliases(previous.names(), name)
                        .getVisiblePlan(),
                previous.names());
    }
}
