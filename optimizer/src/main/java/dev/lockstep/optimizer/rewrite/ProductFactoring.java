package dev.lockstep.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.optimizer.relation.ErrorChecks;
import dev.lockstep.optimizer.relation.JoinChain;
import dev.lockstep.optimizer.relation.JoinStep;
import dev.lockstep.optimizer.relation.Relation;
import dev.lockstep.optimizer.relation.RelationNode;
import dev.lockstep.optimizer.relation.Relations;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.AggregateFunction;
import dev.lockstep.plan.logical.JoinKind;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites {@code sum(f * d)} over {@code facts JOIN dimension} as {@code sum(sum(f) * d)}, with the inner sum grouped by
 * the join key. A change of {@code d}, such as an exchange rate, then touches one row per group instead of one per fact.
 * It applies only to exact numerics, for which multiplication distributes over addition.
 */
final class ProductFactoring {
    /** The argument of a sum: {@code fact}, times {@code factor} of the last source if it has one. */
    private record Product(Expression fact, @Nullable Expression factor) {}

    private final Relations relations;
    private final RelationNode.Aggregation aggregation;
    private final JoinChain chain;
    private final int dimension;

    private ProductFactoring(Relations relations, RelationNode.Aggregation aggregation) {
        this.relations = relations;
        this.aggregation = aggregation;
        this.chain = aggregation.chain();
        this.dimension = chain.steps().size();
    }

    /** Returns an equivalent aggregation, which is {@code aggregation} itself if the rule does not apply. */
    static RelationNode.Aggregation apply(Relations relations, RelationNode.Aggregation aggregation) {
        ProductFactoring factoring = new ProductFactoring(relations, aggregation);
        return factoring.isApplicable() ? factoring.rewrite() : aggregation;
    }

    private boolean isApplicable() {
        return dimension > 0
                && chain.steps().getLast().kind() == JoinKind.INNER
                && chain.temporalFilters().stream().allMatch(filter -> isFactExpression(filter.bound()))
                && chain.predicates().stream().noneMatch(Expressions::isFallible)
                && aggregation.calls().stream().allMatch(this::isDecomposable)
                && !aggregation.calls().stream()
                        .flatMap(call -> call.arguments().stream())
                        .allMatch(this::isFactExpression);
    }

    private boolean isDecomposable(AggregateCall call) {
        if (call.function() == AggregateFunction.COUNT) {
            return !aggregation.keys().isEmpty() && call.arguments().stream().allMatch(this::isFactExpression);
        }
        return call.type().isFixedPoint() && splitProduct(call.arguments().getFirst()) != null;
    }

    private boolean isFactExpression(Expression expression) {
        return Scalars.isAvailable(expression, dimension - 1);
    }

    private @Nullable Product splitProduct(Expression argument) {
        if (isFactExpression(argument)) {
            return new Product(argument, null);
        }
        if (argument instanceof Call call
                && call.function() == ScalarFunction.MULTIPLY
                && call.type().kind() == TypeKind.NUMERIC) {
            for (List<Expression> operands :
                    List.of(call.arguments(), call.arguments().reversed())) {
                if (isFactExpression(operands.getFirst()) && Scalars.refersOnlyTo(operands.getLast(), dimension)) {
                    return new Product(operands.getFirst(), operands.getLast());
                }
            }
        }
        return null;
    }

    private RelationNode.Aggregation rewrite() {
        JoinStep step = chain.steps().getLast();
        List<Expression> outerPredicates = chain.predicates().stream()
                .filter(predicate -> !isFactExpression(predicate))
                .toList();
        Set<Expression> parts = new LinkedHashSet<>();
        Stream.of(step.getLeftKeys(), aggregation.keys(), outerPredicates)
                .flatMap(List::stream)
                .forEach(expression -> Scalars.collectAvailableParts(expression, dimension - 1, parts));
        List<Expression> innerKeys = List.copyOf(parts);
        JoinChain facts = new JoinChain(
                chain.root(),
                chain.steps().subList(0, dimension - 1),
                chain.predicates().stream().filter(this::isFactExpression).toList(),
                chain.temporalFilters());
        if (innerKeys.isEmpty() || !facts.findUniqueKeys(innerKeys).isEmpty()) {
            return aggregation;
        }
        boolean needsCheck = !facts.isTrivial();
        Relation inner = relations.intern(new RelationNode.Aggregation(
                needsCheck ? facts.deferErrors() : facts,
                innerKeys,
                Scalars.mapAll(aggregation.calls(), this::createInnerCall),
                List.of()));
        UnaryOperator<Expression> translate = expression -> translate(expression, innerKeys);
        List<Expression> checks =
                needsCheck ? List.of(ErrorChecks.createCheck(inner.getColumns().getLast())) : List.of();
        JoinChain outer = new JoinChain(
                inner,
                List.of(step.mapExpressions(translate)),
                Scalars.concatenate(Scalars.mapAll(outerPredicates, translate), checks),
                List.of());
        List<AggregateCall> calls = Scalars.mapAll(
                Scalars.listIndexes(aggregation.calls().size()),
                index -> createOuterCall(
                        aggregation.calls().get(index), inner.getColumns().get(innerKeys.size() + index)));
        return new RelationNode.Aggregation(outer, Scalars.mapAll(aggregation.keys(), translate), calls, List.of());
    }

    private AggregateCall createInnerCall(AggregateCall call) {
        if (call.function() == AggregateFunction.COUNT) {
            return call;
        }
        Expression fact =
                requireNonNull(splitProduct(call.arguments().getFirst())).fact();
        return AggregateCall.of(AggregateFunction.SUM, fact, Calls.getSumType(fact.type()));
    }

    private AggregateCall createOuterCall(AggregateCall call, Expression partial) {
        Expression factor = call.function() == AggregateFunction.COUNT
                ? null
                : requireNonNull(splitProduct(call.arguments().getFirst())).factor();
        Expression term =
                factor == null ? partial : Calls.bind(ScalarFunction.MULTIPLY, partial, translate(factor, List.of()));
        return AggregateCall.of(AggregateFunction.SUM, term, call.type());
    }

    /** Turns an expression over the chain into one over the inner aggregation and the dimension. */
    private Expression translate(Expression expression, List<Expression> innerKeys) {
        return Scalars.mapColumns(
                Scalars.referTo(expression, innerKeys),
                column -> Scalars.getSource(column) == dimension
                        ? Scalars.createColumn(1, Scalars.getColumn(column), column.type())
                        : column);
    }
}
