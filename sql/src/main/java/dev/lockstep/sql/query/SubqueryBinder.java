package dev.lockstep.sql.query;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.And;
import dev.lockstep.expression.Expression.Case;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Failure;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.Or;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.AggregateFunction;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.Aggregate;
import dev.lockstep.plan.logical.LogicalPlan.ConstantRows;
import dev.lockstep.plan.logical.LogicalPlan.Filter;
import dev.lockstep.plan.logical.LogicalPlan.Project;
import dev.lockstep.plan.logical.LogicalPlan.TableScan;
import dev.lockstep.plan.logical.LogicalPlan.TopK;
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.decorrelation.Variables;
import dev.lockstep.sql.syntax.ExpressionSyntax.QuantifiedSubquery;
import dev.lockstep.sql.syntax.QuerySyntax;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Binds subquery expressions to variables, which {@link RowSource} joins when an expression needs them. */
final class SubqueryBinder {

    private final Scope scope;

    SubqueryBinder(Scope scope) {
        scope.level().getClause().checkAllowsSubqueries();
        this.scope = scope;
    }

    Expression bindExists(QuerySyntax query) {
        LogicalPlan plan = bindPlan(query);
        return createExistence(plan instanceof Project project ? project.input() : plan);
    }

    Expression bindScalar(QuerySyntax query) {
        LogicalPlan plan = bindPlan(query);
        if (plan.getColumnCount() != 1) {
            throw LockstepException.format(
                    ErrorCode.SYNTAX_ERROR, "subquery must return one column, not %d", plan.getColumnCount());
        }
        boolean hasAtMostOneRow = hasAtMostOneRow(plan);
        LogicalPlan singleRow = hasAtMostOneRow || hasExactlyOneRow(plan) ? plan : reduceToOneRow(plan);
        JoinKind joinKind = hasAtMostOneRow ? JoinKind.LEFT : JoinKind.INNER;
        return scope.context()
                .createVariable(
                        new VariableDefinition.SubqueryValue(scope.level(), joinKind, singleRow),
                        plan.getColumnTypes().getFirst());
    }

    /** ANY is true if some comparison is true, else NULL if some comparison is NULL. ALL is NOT ANY of the negation. */
    Expression bindQuantified(QuantifiedSubquery syntax, Supplier<List<Expression>> operandBinder) {
        ParameterUses parameterUses = scope.context().getParameterUses();
        int precedingUseCount = parameterUses.getUseCount();
        List<Expression> operandFields = operandBinder.get();
        // PostgreSQL analyzes the subquery first.
        LogicalPlan plan = parameterUses.bindAfter(precedingUseCount, () -> bindPlan(syntax.query()));
        List<Expression> operand = operandFields.stream().map(this::createAlias).toList();
        Optional<String> opposite = ScalarFunction.findBySqlName(syntax.symbol())
                .filter(function -> syntax.isAll() && function.isComparison())
                .map(function -> function.negateComparison().getDisplayName());
        String symbol = opposite.orElse(syntax.symbol());
        Expression comparison = Comparisons.applyPredicate(symbol, operand, Plans.getColumns(plan));
        Expression hasMatch = createExistence(
                new Filter(plan, syntax.isAll() && opposite.isEmpty() ? Expressions.not(comparison) : comparison));
        Expression hasNull = operand.size() == 1
                ? testNullOperands(operand.getFirst(), plan)
                : createExistence(new Filter(plan, Calls.bind(ScalarFunction.IS_NULL, comparison)));
        Expression any = new Or(List.of(hasMatch, new And(List.of(hasNull, new Literal(null, DataType.BOOLEAN)))));
        return scope.context()
                .createVariable(
                        new VariableDefinition.Quantified(scope.level(), syntax.isAll() ? Expressions.not(any) : any),
                        DataType.BOOLEAN);
    }

    /** A scalar comparison is NULL only if an operand is. Testing each side by itself avoids a join of all pairs. */
    private Expression testNullOperands(Expression operand, LogicalPlan plan) {
        Expression hasNullRow = createExistence(new Filter(
                plan, Calls.bind(ScalarFunction.IS_NULL, Plans.getColumns(plan).getFirst())));
        Expression isOperandNull = Calls.bind(ScalarFunction.IS_NULL, Coercions.resolveUnknown(operand));
        return new Or(List.of(hasNullRow, new And(List.of(isOperandNull, createExistence(plan)))));
    }

    private LogicalPlan bindPlan(QuerySyntax query) {
        BoundQuery bound = QueryBinder.bindQuery(query, scope);
        scope.context().getParameterUses().recordTypes(bound.plan());
        return bound.getVisiblePlan();
    }

    private Expression createAlias(Expression value) {
        if (value instanceof ColumnReference
                || Variables.collect(List.of(value)).isEmpty()) {
            return value;
        }
        return scope.context().createVariable(new VariableDefinition.Alias(scope.level(), value), value.type());
    }

    private Expression createExistence(LogicalPlan plan) {
        return scope.context().createVariable(new VariableDefinition.Existence(scope.level(), plan), DataType.BOOLEAN);
    }

    private static boolean hasExactlyOneRow(LogicalPlan plan) {
        return switch (plan) {
            case Project project -> hasExactlyOneRow(project.input());
            case Aggregate aggregate -> aggregate.groupKeys().isEmpty();
            case ConstantRows constant -> constant.rows().size() == 1;
            default -> false;
        };
    }

    /** Recognizes LIMIT 1 and a lookup by primary key, which need no count of their rows. */
    private boolean hasAtMostOneRow(LogicalPlan plan) {
        return switch (plan) {
            case Project project -> hasAtMostOneRow(project.input());
            case TopK topK -> topK.partitionKeys().isEmpty() && topK.limit() <= 1;
            case Filter(TableScan scan, Expression predicate) -> {
                List<Integer> primaryKey = scope.context()
                        .getCatalog()
                        .getTable(scan.tableId())
                        .definition()
                        .primaryKey();
                List<Expression> columns = Plans.getColumns(scan);
                yield !primaryKey.isEmpty()
                        && primaryKey.stream()
                                .allMatch(index -> Plans.findEquatedValues(predicate, columns.get(index))
                                        .anyMatch(value -> !Expressions.containsNode(value, Variables::isInputColumn)));
            }
            default -> false;
        };
    }

    /** Yields NULL for no row, and an error value for several. */
    private static LogicalPlan reduceToOneRow(LogicalPlan plan) {
        Expression value = Plans.getColumns(plan).getFirst();
        LogicalPlan aggregate = new Aggregate(
                plan,
                List.of(),
                List.of(AggregateCall.countRows(), AggregateCall.of(AggregateFunction.MAX, value, value.type())));
        List<Expression> results = Plans.getColumns(aggregate);
        When severalRows = new When(
                Calls.bind(ScalarFunction.GREATER, results.getFirst(), Plans.createBigint(1)),
                new Failure(ErrorCode.CARDINALITY_VIOLATION, value.type()));
        return new Project(aggregate, List.of(new Case(List.of(severalRows), results.getLast(), value.type())));
    }
}
