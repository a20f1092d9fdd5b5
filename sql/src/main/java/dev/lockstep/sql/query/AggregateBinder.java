package dev.lockstep.sql.query;

import com.google.common.collect.Lists;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.expression.value.WordComparator;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.decorrelation.Variables;
import dev.lockstep.sql.syntax.ExpressionSyntax.FunctionCall;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Binds aggregate and GROUPING calls to variables. As in PostgreSQL, a call belongs to the innermost query that
 * provides one of the columns in its arguments, which may be an enclosing query.
 */
final class AggregateBinder {
    private static final int MAX_GROUPING_ARGUMENT_COUNT = 31;

    private final Scope scope;

    AggregateBinder(Scope scope) {
        this.scope = scope;
    }

    Expression bindAggregate(FunctionCall call) {
        int firstColumnIndex = scope.context().getResolvedColumns().size();
        List<Expression> arguments = Aggregates.bindArguments(call, scope);
        Expression filter = call.filter() == null ? null : scope.bindCondition(call.filter());
        List<SortKey> ordering = scope.bindOrdering(call.ordering());
        List<Expression> sortExpressions =
                ordering.stream().map(SortKey::expression).toList();
        if (call.distinct()
                && !arguments.stream().map(Coercions::resolveUnknown).toList().containsAll(sortExpressions)) {
            throw new LockstepException(
                    ErrorCode.INVALID_COLUMN_REFERENCE,
                    "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
        }
        if (call.distinct()
                && call.name().equals("array_agg")
                && arguments.stream()
                        .anyMatch(value -> !WordComparator.forType(value.type()).isEqualityIdentity())) {
            throw SqlErrors.createUnsupported("array_agg(DISTINCT) of a type whose equal values can differ");
        }
        QueryLevel owner = findOwner(
                Plans.concatenate(
                        arguments,
                        filter == null ? sortExpressions : Plans.concatenate(sortExpressions, List.of(filter))),
                scope.context()
                        .getResolvedColumns()
                        .subList(
                                firstColumnIndex,
                                scope.context().getResolvedColumns().size()));
        List<SortKey> concatenationOrdering = (ordering.isEmpty()
                        ? getImplicitOrdering(call, arguments, owner)
                        : ordering)
                .stream()
                        .map(key -> key.mapExpression(value -> Aggregates.guardOperand(value, filter)))
                        .toList();
        boolean isOrderedSet = FunctionCall.ORDERED_SET_NAMES.contains(call.name());
        return new Aggregates(
                        call,
                        isOrderedSet ? Plans.concatenate(arguments, sortExpressions) : arguments,
                        filter,
                        (function, primitiveArguments, type) -> {
                            boolean distinct = call.distinct() && !function.isExtremum();
                            List<SortKey> primitiveOrdering = switch (function) {
                                case COUNT, SUM, MIN, MAX -> List.of();
                                case STRING_AGG -> concatenationOrdering;
                                case MODE, PERCENTILE_DISCRETE, PERCENTILE_LOWER, PERCENTILE_UPPER ->
                                    List.of(new SortKey(
                                            primitiveArguments.getFirst(),
                                            ordering.getFirst().descending(),
                                            false));
                            };
                            AggregateCall primitive =
                                    new AggregateCall(function, primitiveArguments, distinct, primitiveOrdering, type);
                            if (call.name().equals("array_agg") && primitiveOrdering.isEmpty()) {
                                owner.getArrayElements()
                                        .put(
                                                primitive,
                                                Aggregates.guardOperand(
                                                        Coercions.resolveUnknown(arguments.getFirst()), filter));
                            }
                            return owner.getAggregates().computeIfAbsent(primitive, _ -> createResult(owner, type));
                        })
                .expand();
    }

    /** PostgreSQL finds distinct values by sorting them. Without an ordering, an array's elements would sort as text. */
    private static List<SortKey> getImplicitOrdering(FunctionCall call, List<Expression> arguments, QueryLevel owner) {
        if (!call.distinct()) {
            return owner.getInputOrdering();
        }
        return call.name().equals("array_agg")
                ? Lists.transform(arguments, value -> new SortKey(Coercions.resolveUnknown(value), false, false))
                : List.of();
    }

    Expression bindGrouping(List<Expression> arguments) {
        if (arguments.isEmpty() || arguments.size() > MAX_GROUPING_ARGUMENT_COUNT) {
            throw LockstepException.format(
                    ErrorCode.SYNTAX_ERROR, "GROUPING takes 1 to %d arguments", MAX_GROUPING_ARGUMENT_COUNT);
        }
        QueryLevel owner = findOwner(arguments, List.of());
        return owner.getGroupingCalls().computeIfAbsent(arguments, _ -> createResult(owner, DataType.INTEGER));
    }

    private ColumnReference createResult(QueryLevel owner, DataType type) {
        return scope.context().createVariable(new VariableDefinition.GroupResult(owner), type);
    }

    /** @param namedColumns those that the call names, also in its subqueries and in parts that constant folding has removed */
    private QueryLevel findOwner(List<Expression> operands, List<Expression> namedColumns) {
        QueryLevel owner = Stream.concat(
                        listLevels(Variables.collect(operands)),
                        listLevels(Variables.collect(namedColumns))
                                .filter(level -> level.getId() <= scope.level().getId()))
                .max(Comparator.comparingInt(QueryLevel::getId))
                .orElse(scope.level());
        if (Variables.collect(operands).stream()
                .anyMatch(variable ->
                        scope.context().getDefinition(variable).level().getId() > owner.getId())) {
            throw SqlErrors.createUnsupported("a subquery in an aggregate of an enclosing query");
        }
        owner.getClause().checkAllowsAggregates();
        return owner;
    }

    /** Returns the levels of the columns and results that {@code variables} read, looking into subqueries. */
    private Stream<QueryLevel> listLevels(Set<ColumnReference> variables) {
        return variables.stream()
                .map(scope.context()::getDefinition)
                .flatMap(definition -> definition.isComputedOnDemand()
                        ? listLevels(definition.getDependencies())
                        : Stream.of(definition.level()));
    }
}
