package dev.lockstep.sql.query;

import dev.lockstep.expression.Expression;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.AggregateFunction;
import dev.lockstep.plan.logical.SortKey;
import dev.lockstep.sql.decorrelation.Plans;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Orders the rows of one SELECT's {@code string_agg} and {@code array_agg} calls where their own orderings leave ties. SQL leaves that
 * order open, but it is the same for all calls, so that the elements of their results correspond.
 */
final class ConcatenationOrder {
    private ConcatenationOrder() {}

    /** Returns the aggregate calls of {@code level}, whose concatenations all break ties by the values of all of them. */
    static List<AggregateCall> breakTies(QueryLevel level) {
        List<AggregateCall> concatenations = level.getAggregates().keySet().stream()
                .filter(ConcatenationOrder::concatenatesRows)
                .toList();
        Set<Expression> values = new LinkedHashSet<>();
        for (AggregateCall call : concatenations) {
            Optional.ofNullable(level.getArrayElements().get(call)).ifPresent(values::add);
            // The operator breaks the remaining ties of a call by its own arguments.
            if (concatenations.size() > 1) {
                call.arguments().stream()
                        .filter(argument -> !(argument instanceof Expression.Literal))
                        .forEach(values::add);
            }
        }
        List<SortKey> tieBreakers = values.stream()
                .map(value -> new SortKey(concatenations.size() > 1 ? discardError(value) : value, false, false))
                .toList();
        return level.getAggregates().keySet().stream()
                .map(call -> concatenatesRows(call)
                        ? new AggregateCall(
                                call.function(),
                                call.arguments(),
                                false,
                                Plans.concatenate(call.ordering(), tieBreakers),
                                call.type())
                        : call)
                .toList();
    }

    /** Returns whether a concatenation of {@code level} has no ordering, neither its own nor that of its input. */
    static boolean hasUnorderedCall(QueryLevel level) {
        return level.getAggregates().keySet().stream()
                .anyMatch(call -> concatenatesRows(call) && call.ordering().isEmpty());
    }

    /** A call must not report the errors of another, whose result may be unused. */
    private static Expression discardError(Expression value) {
        return new Expression.Case(
                List.of(new Expression.When(Plans.testError(value), new Expression.Literal(null, value.type()))),
                value,
                value.type());
    }

    private static boolean concatenatesRows(AggregateCall call) {
        return call.function() == AggregateFunction.STRING_AGG && !call.distinct();
    }
}
