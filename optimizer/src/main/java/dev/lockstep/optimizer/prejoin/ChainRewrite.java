package dev.lockstep.optimizer.prejoin;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.optimizer.prejoin.MergedTables.TableColumn;
import dev.lockstep.optimizer.relation.ErrorChecks;
import dev.lockstep.optimizer.relation.JoinChain;
import dev.lockstep.optimizer.relation.JoinStep;
import dev.lockstep.optimizer.relation.Relation;
import dev.lockstep.optimizer.relation.RelationNode;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.physical.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Replaces the lookups of dimensions in one chain by one lookup of the table that is extended by them.
 *
 * @param owner the source that is the table. If it is a step, the new lookup replaces it; if it is the root, follows it.
 * @param dimensions the sources that the extended table holds as if by LEFT joins
 */
record ChainRewrite(RelationNode.Aggregation target, int owner, List<Integer> dimensions) {
    /** Returns the columns of the replaced sources that the chain refers to. */
    List<TableColumn> listUsedColumns() {
        List<Expression> expressions = new ArrayList<>(target.listOutputExpressions());
        expressions.addAll(target.chain().listFilterExpressions());
        listSources(false).forEach(source -> expressions.addAll(getStep(source).getChainExpressions()));
        return listSources(true).stream()
                .flatMap(source -> Scalars.getColumns(expressions, source).stream()
                        .map(column -> new TableColumn(getStep(source).relation(), column)))
                .toList();
    }

    /** Returns the target over {@code extended}, in which the column that {@code markers} gives is NULL if a table has no row. */
    RelationNode.Chained apply(MergedTables extended, Function<Relation, TableColumn> markers) {
        List<Integer> keptSources = listSources(false);
        int newSource =
                1 + (int) keptSources.stream().filter(source -> source < owner).count();
        UnaryOperator<Expression> translate = expression -> Scalars.mapColumns(expression, column -> {
            int source = Scalars.getSource(column);
            int position = keptSources.indexOf(source) + 1;
            return source == 0 || position > 0
                    ? Scalars.createColumn(
                            position < newSource ? position : position + 1, Scalars.getColumn(column), column.type())
                    : extended.referTo(
                            new TableColumn(getStep(source).relation(), Scalars.getColumn(column)), newSource);
        });
        List<JoinStep> steps = new ArrayList<>(Scalars.mapAll(keptSources, this::getStep));
        steps.add(newSource - 1, createStep(extended));
        List<JoinStep> tested = dimensions.stream()
                .map(this::getStep)
                .filter(step -> step.kind() != JoinKind.LEFT)
                .toList();
        List<Expression> matchTests = Scalars.mapAll(
                tested,
                step -> createMatchTest(step.kind(), extended.referTo(markers.apply(step.relation()), newSource)));
        JoinChain chain = target.chain().withSteps(steps).mapExpressions(translate);
        return target.rebuild(
                chain.addMatchTests(
                        matchTests, tested.stream().allMatch(this::raisesKeyError) ? matchTests : List.of()),
                translate);
    }

    /** Returns whether the target fails without a match test if the step's key, or the lookup of its owner, is an error. */
    private boolean raisesKeyError(JoinStep step) {
        return ErrorChecks.reachesAny(
                target.chain(),
                step.getLeftKeys().getFirst(),
                Scalars.concatenate(target.chain().predicates(), target.listGroupKeys()));
    }

    private JoinStep createStep(MergedTables extended) {
        if (owner != 0) {
            return extended.createStep(getStep(owner).kind(), getStep(owner).getLeftKeys());
        }
        JoinStep lookup = extended.createStep(
                JoinKind.INNER, MergedTables.of(target.chain().root()).getKeys());
        return new JoinStep(lookup.relation(), lookup.kind(), lookup.keys(), List.of(), Operator.RightAccess.EXTENSION);
    }

    private static Expression createMatchTest(JoinKind kind, Expression marker) {
        return kind == JoinKind.ANTI ? Expressions.isNull(marker) : Scalars.createIsNotNull(marker);
    }

    private JoinStep getStep(int source) {
        return target.chain().steps().get(source - 1);
    }

    private List<Integer> listSources(boolean areReplaced) {
        return IntStream.rangeClosed(1, target.chain().steps().size())
                .filter(source -> (source == owner || dimensions.contains(source)) == areReplaced)
                .boxed()
                .toList();
    }
}
