package dev.lockstep.optimizer.relation;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.physical.Operator;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A left-deep join with the conjuncts that filter its result. The root is source 0 and step i adds source i + 1; see
 * {@link Scalars} for the column indexes. Chains with equal prefixes therefore have equal expressions over them.
 *
 * @param matchTests the predicates that test whether a lookup found a row; they never fail
 * @param defersErrors whether the chain serves a family of views, so that a row for which a predicate fails must reach
 *     the sink, which knows the one view that depends on it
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

    public JoinChain addMatchTests(List<Expression> tests) {
        return new JoinChain(
                root,
                steps,
                Scalars.concatenate(predicates, tests),
                temporalFilters,
                Scalars.concatenate(matchTests, tests),
                defersErrors);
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
