package dev.lockstep.sql.query;

import com.google.common.base.Equivalence;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Failure;
import dev.lockstep.expression.Expression.Parameter;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.ConstantRows;
import dev.lockstep.plan.logical.LogicalPlan.Filter;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.decorrelation.Variables;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.syntax.QuerySyntax.CommonTable;
import dev.lockstep.sql.syntax.QuerySyntax.SetOperation;
import dev.lockstep.sql.syntax.QuerySyntax.SetOperator;
import java.util.List;
import java.util.Map;

/** Binds WITH RECURSIVE over the system catalogs, whose rows are constants. */
record RecursiveTables(String name, SetOperation union, Scope scope) {
    private static final int UNROLLED_ITERATION_COUNT = 2;

    static BoundQuery bindTable(CommonTable table, Scope scope) {
        if (!(table.query() instanceof SetOperation union && union.operator() == SetOperator.UNION)) {
            throw SqlErrors.createUnsupported("WITH RECURSIVE");
        }
        RecursiveTables tables = new RecursiveTables(table.name(), union, scope);
        BoundQuery seed = QueryBinder.bindQuery(union.left(), scope).withAliases(table.columnNames(), table.name());
        BoundQuery step = tables.bindIteration(seed);
        if (!scope.context().readsSystemView()
                || !scope.context().getReferencedRelationIds().isEmpty()) {
            throw SqlErrors.createUnsupported("WITH RECURSIVE outside the system catalogs");
        } else if (scope.context().listUnsharedNodes(seed.plan()).stream()
                .anyMatch(Equivalence.identity().equivalentTo(seed.plan()))) {
            // The second term does not refer to the table.
            return tables.combineRows(union, seed, step);
        }
        return PlanEvaluator.CURRENT.isBound() && isConstant(step.plan())
                ? tables.computeFixedPoint(seed)
                : tables.unrollIterations(seed);
    }

    private static boolean isConstant(LogicalPlan plan) {
        List<Expression> expressions = LogicalPlans.listNodes(plan).stream()
                .flatMap(node -> LogicalPlans.getExpressions(node).stream())
                .toList();
        return Variables.collect(expressions).isEmpty()
                && expressions.stream()
                        .noneMatch(expression -> Expressions.containsNow(expression)
                                || Expressions.containsNode(expression, Parameter.class::isInstance));
    }

    /** The limit on table references ends a recursion that has no fixed point. */
    private BoundQuery computeFixedPoint(BoundQuery seed) {
        SetOperation except = new SetOperation(SetOperator.EXCEPT, false, union.left(), union.right());
        BoundQuery result = evaluateQuery(union.isAll() ? seed : combineRows(union, seed, seed));
        BoundQuery iteration = result;
        while (true) {
            BoundQuery next = bindIteration(iteration);
            iteration = evaluateQuery(union.isAll() ? next : combineRows(except, next, result));
            if (((ConstantRows) iteration.plan()).rows().isEmpty()) {
                return result;
            }
            result = evaluateQuery(combineRows(union, result, iteration));
        }
    }

    /** A recursion that depends on an enclosing query's row fails if it needs a further iteration. */
    private BoundQuery unrollIterations(BoundQuery seed) {
        BoundQuery iteration = seed;
        BoundQuery result = seed;
        for (int count = 1; count < UNROLLED_ITERATION_COUNT; count++) {
            iteration = bindIteration(iteration);
            result = combineRows(union, result, iteration);
        }
        LogicalPlan failure = new Filter(
                bindIteration(iteration).plan(), new Failure(ErrorCode.FEATURE_NOT_SUPPORTED, DataType.BOOLEAN));
        // Below a limit, no condition of a reader can drop a row before it fails.
        return combineRows(
                union,
                result,
                BoundQuery.of(new LogicalPlan.TopK(failure, List.of(), List.of(), 0, 1), result.names()));
    }

    private BoundQuery combineRows(SetOperation operation, BoundQuery left, BoundQuery right) {
        return SetOperations.combine(operation, left, right, scope.context());
    }

    private BoundQuery evaluateQuery(BoundQuery query) {
        List<List<Expression>> rows = PlanEvaluator.CURRENT
                .get()
                .evaluateRows(new Statement.Select(
                        scope.context().finish(query.getVisiblePlan()), query.getColumns(), List.of(), null));
        return BoundQuery.of(
                new ConstantRows(
                        rows, query.getColumns().stream().map(Column::type).toList()),
                query.names());
    }

    private BoundQuery bindIteration(BoundQuery previous) {
        return BoundQuery.of(
                QueryBinder.bindQuery(union.right(), scope.withCommonTables(Map.of(name, previous)))
                        .withAliases(previous.names(), name)
                        .getVisiblePlan(),
                previous.names());
    }
}
