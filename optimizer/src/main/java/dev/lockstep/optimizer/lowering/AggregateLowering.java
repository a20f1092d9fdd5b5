package dev.lockstep.optimizer.lowering;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Case;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.optimizer.relation.ErrorChecks;
import dev.lockstep.optimizer.relation.RelationNode;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.AggregateFunction;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import java.util.ArrayList;
import java.util.List;

/** Adds the aggregate operator of requests that have the same group keys, and derives each request's columns from it. */
final class AggregateLowering {
    private static final Expression ZERO = new Literal(0L, DataType.BIGINT);

    private final RowStream input;
    private final PhysicalNode aggregate;
    private final List<Expression> columns;

    /** Aggregates {@code input}, which has exactly the group keys and the measures and is hashed within the keys. */
    AggregateLowering(RowStream input) {
        this.input = input;
        this.aggregate = input.apply(new Operator.Aggregate()).node();
        this.columns = Scalars.createColumns(0, aggregate.valueTypes());
    }

    /** Returns the columns of the request's {@link RelationNode.Aggregation}. */
    RowStream finish(ChainRequest request) {
        RelationNode.Aggregation target = (RelationNode.Aggregation) request.target();
        List<Expression> outputs = new ArrayList<>(Scalars.mapAll(target.keys(), input::bind));
        target.calls().forEach(call -> outputs.add(finishCall(request, call)));

        List<Expression> conjuncts = new ArrayList<>(Scalars.mapAll(request.getGroupPredicates(), input::bind));
        if (!request.outputs().isEmpty() && !request.getRowCount().isWeight()) {
            conjuncts.add(createIsPositive(request.getRowCount()));
        } else if (request.checksByGroupKeys()) {
            conjuncts.add(ErrorChecks.createCheck(getColumn(request.getRowCount())));
        }
        boolean defersErrors = target.chain().defersErrors();
        if (defersErrors) {
            outputs.add(Expressions.and(conjuncts));
        }
        outputs.addAll(Scalars.mapAll(target.routeKeys(), input::bind));
        RowStream groups = RowStream.of(input.builder(), aggregate);
        return (defersErrors ? groups.prefilter(conjuncts) : groups.filter(conjuncts)).select(outputs);
    }

    /** Returns whether the groups are those of {@code needs}, with an exact sum for each of its measures. */
    boolean canSupply(ChainRequest.Needs needs) {
        return needs.keys().size() == input.node().valueTypes().size()
                && !input.findColumns(List.copyOf(needs.keys())).contains(-1)
                && needs.measures().stream()
                        .allMatch(measure ->
                                isPlainSum(measure) && input.measures().contains(measure));
    }

    /**
     * Returns one row per group, in which each summed expression has the group's sum as its value. Sums over these rows equal
     * sums over the input, but counts do not. A join can read them from the aggregate's state instead of storing its own.
     */
    RowStream readGroupsAsRows() {
        List<MeasureDefinition> sums =
                input.measures().stream().filter(AggregateLowering::isPlainSum).toList();
        return input.moveTo(aggregate)
                .addBindings(
                        Scalars.mapAll(sums, sum -> requireNonNull(sum.term())), Scalars.mapAll(sums, this::getColumn));
    }

    private static boolean isPlainSum(MeasureDefinition measure) {
        Expression term = measure.term();
        return measure.conditions().isEmpty()
                && term instanceof ColumnReference
                && term.type().isFixedPoint();
    }

    private Expression finishCall(ChainRequest request, AggregateCall call) {
        MeasureDefinition argumentCount = request.getArgumentCount(call);
        if (call.function() == AggregateFunction.COUNT) {
            return getColumn(argumentCount);
        }
        Expression total = request.listTerms(call).stream()
                .map(term -> getSignedSum(request, term))
                .reduce((left, right) -> Calls.bind(ScalarFunction.ADD, left, right))
                .orElseThrow();
        Expression sum = total.type().equals(call.type()) ? total : new Cast(total, call.type());
        if (!request.outputs().isEmpty() && argumentCount.equals(request.getRowCount())) {
            return sum;
        }
        Expression hasTerms = createIsPositive(argumentCount);
        if (request.listOperands(call).size() > 1) {
            // A NULL operand keeps a row out of the count, although an error in another operand makes the product an
            // error.
            hasTerms = Scalars.createPredicate(ScalarFunction.EQUAL, hasTerms, ErrorChecks.createCheck(sum));
        }
        return new Case(List.of(new When(hasTerms, sum)), new Literal(null, call.type()), call.type());
    }

    private Expression getSignedSum(ChainRequest request, SumTerm term) {
        Expression sum = getColumn(request.getSum(term));
        return term.isNegated() ? Calls.bind(ScalarFunction.NEGATE, sum) : sum;
    }

    private Expression createIsPositive(MeasureDefinition count) {
        return Scalars.createPredicate(ScalarFunction.GREATER, getColumn(count), ZERO);
    }

    private Expression getColumn(MeasureDefinition measure) {
        int weightColumn = input.node().valueTypes().size();
        return columns.get(
                measure.isWeight()
                        ? weightColumn
                        : weightColumn + 1 + input.measures().indexOf(measure));
    }
}
