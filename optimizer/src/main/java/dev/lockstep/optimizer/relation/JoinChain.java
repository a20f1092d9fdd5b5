package dev.lockstep.optimizer.relation;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.physical.Operator;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A left-deep join with the conjuncts that filter its result. The root is source 0 and step i adds source i + 1; see
 * {@link Scalars} for the column indexes. Chains with equal prefixes therefore have equal expressions over them.
 *
 * @param matchTests the predicates that test whether a lookup found a row, and whose errors another part of the target
 *     raises, so that filtering by them once is enough
 * @param defersErrors whether a row for which a predicate fails must reach the consumer, with the error in a check column:
 *     the sink of a family, which knows the one view that depends on the row, or a join, which may drop it
 */
public record JoinChain(
        Relation root,
        List<JoinStep> steps,
        List<Expression> predicates,
        List<Operator.TemporalFilter> temporalFilters,
        List<Expression> matchTests,
        boolean defersErrors) {
    /** Creates a chain that raises its errors. */
    public JoinChain(
            Relation root,
            List<JoinStep> steps,
            List<Expression> predicates,
            List<Operator.TemporalFilter> temporalFilters) {
        this(root, steps, predicates, temporalFilters, List.of(), false);
    }

    /** Returns the chain without filters. */
    public static JoinChain of(Relation root, JoinStep... steps) {
        return new JoinChain(root, List.of(steps), List.of(), List.of());
    }

    public JoinChain withSteps(List<JoinStep> otherSteps) {
        return new JoinChain(root, otherSteps, predicates, temporalFilters, matchTests, defersErrors);
    }

    /** Adds {@code tests} to the predicates, and {@code testsRaisedElsewhere} to the match tests. */
    public JoinChain addMatchTests(List<Expression> tests, List<Expression> testsRaisedElsewhere) {
        return new JoinChain(
                root,
                steps,
                Scalars.concatenate(predicates, tests),
                temporalFilters,
                Scalars.concatenate(matchTests, testsRaisedElsewhere),
                defersErrors);
    }

    public JoinChain deferErrors() {
        return new JoinChain(root, steps, predicates, temporalFilters, matchTests, true);
    }

    /** Returns the predicates that are not match tests. */
    public List<Expression> listRaisingPredicates() {
        return predicates.stream()
                .filter(predicate -> !matchTests.contains(predicate))
                .toList();
    }

    /** Returns false only if {@code expression} is never an error. An update can store one in any column but a primary key's. */
    public boolean mayBeError(Expression expression) {
        List<Integer> primaryKey = root.getNode() instanceof RelationNode.Table table
                ? table.definition().primaryKey()
                : List.of();
        return Expressions.isFallible(expression)
                || Expressions.containsNode(
                        expression,
                        part -> part instanceof ColumnReference column && !primaryKey.contains(column.index()));
    }

    /** Replaces each expression over the chain's columns. */
    public JoinChain mapExpressions(UnaryOperator<Expression> mapper) {
        return new JoinChain(
                root,
                Scalars.mapAll(steps, step -> step.mapExpressions(mapper)),
                Scalars.mapAll(predicates, mapper),
                Scalars.mapAll(
                        temporalFilters,
                        filter -> new Operator.TemporalFilter(filter.comparison(), mapper.apply(filter.bound()))),
                Scalars.mapAll(matchTests, mapper),
                defersErrors);
    }

    /** Returns the predicates and the bounds of the temporal filters. */
    public List<Expression> listFilterExpressions() {
        return Scalars.concatenate(predicates, Scalars.mapAll(temporalFilters, Operator.TemporalFilter::bound));
    }

    /** Returns whether the chain yields exactly the rows of its root. */
    public boolean isTrivial() {
        return steps.isEmpty() && predicates.isEmpty() && temporalFilters.isEmpty();
    }

    public List<Relation> getSources() {
        return Scalars.concatenate(List.of(root), Scalars.mapAll(steps, JoinStep::relation));
    }

    /** Returns whether {@code expression} is known never to be NULL on the joined rows. */
    public boolean isNonNull(Expression expression) {
        return Nullability.isNonNull(expression, reference -> {
            int source = Scalars.getSource(reference);
            JoinStep step = source == 0 ? null : steps.get(source - 1);
            Relation relation = step == null ? root : step.relation();
            return (step == null || step.kind() == JoinKind.INNER) && relation.isNonNull(Scalars.getColumn(reference));
        });
    }

    /** Returns the unique keys of the chain's rows as sets of indexes into {@code outputs}. */
    public List<List<Integer>> findUniqueKeys(List<Expression> outputs) {
        if (!steps.stream().allMatch(JoinStep::preservesUniqueness)) {
            return List.of();
        }
        List<Integer> outputColumns =
                Scalars.mapAll(outputs, output -> output instanceof ColumnReference column ? column.index() : -1);
        List<Integer> fixedColumns =
                Scalars.mapAll(ConstantEquality.listFixedColumns(predicates), ColumnReference::index);
        return root.getUniqueKeys().stream()
                .map(key -> key.stream()
                        .filter(column -> !fixedColumns.contains(column))
                        .map(outputColumns::indexOf)
                        .toList())
                .filter(key -> !key.contains(-1))
                .toList();
    }
}
