package dev.lockstep.optimizer.prejoin;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.optimizer.prejoin.MergedTables.TableColumn;
import dev.lockstep.optimizer.relation.JoinChain;
import dev.lockstep.optimizer.relation.JoinStep;
import dev.lockstep.optimizer.relation.Relation;
import dev.lockstep.optimizer.relation.RelationNode;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.logical.JoinKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Replaces several table lookups of one chain by one lookup of {@link MergedTables}.
 *
 * @param anchor the source whose step becomes that lookup; it precedes or is one of {@code dimensions}
 * @param dimensions the sources that the merged relation holds as if by LEFT joins
 */
record ChainRewrite(RelationNode.Chained target, int anchor, List<Integer> dimensions) {
    JoinStep getStep(int source) {
        return target.chain().steps().get(source - 1);
    }

    boolean isAnchorADimension() {
        return dimensions.contains(anchor);
    }

    /** Returns the columns of the replaced sources that the chain refers to. */
    List<TableColumn> listUsedColumns() {
        List<Expression> expressions = new ArrayList<>(target.listOutputExpressions());
        expressions.addAll(target.chain().listFilterExpressions());
        listKeptSources().forEach(source -> expressions.addAll(getStep(source).getChainExpressions()));
        return Stream.concat(Stream.of(anchor), dimensions.stream())
                .flatMap(source -> Scalars.getColumns(expressions, source).stream()
                        .map(column -> new TableColumn(getStep(source).relation(), column)))
                .toList();
    }

    /** Returns the target over {@code merged}, in which the column that {@code markers} gives is NULL if a table has no row. */
    RelationNode.Chained apply(MergedTables merged, Function<Relation, TableColumn> markers) {
        List<Integer> keptSources = listKeptSources();
        List<Integer> order = Stream.concat(Stream.of(0, anchor), keptSources.stream())
                .sorted()
                .toList();
        int mergedSource = order.indexOf(anchor);
        UnaryOperator<Expression> translate = expression -> Scalars.mapColumns(expression, column -> {
            int source = Scalars.getSource(column);
            return source == 0 || keptSources.contains(source)
                    ? Scalars.createColumn(order.indexOf(source), Scalars.getColumn(column), column.type())
                    : merged.referTo(
                            new TableColumn(getStep(source).relation(), Scalars.getColumn(column)), mergedSource);
        });
        List<JoinStep> steps = Scalars.mapAll(
                order.subList(1, order.size()),
                source -> source != anchor
                        ? getStep(source)
                        : merged.createStep(
                                isAnchorADimension()
                                        ? JoinKind.LEFT
                                        : getStep(anchor).kind(),
                                getStep(anchor).getLeftKeys()));
        List<Expression> matchTests = dimensions.stream()
                .map(this::getStep)
                .filter(step -> step.kind() != JoinKind.LEFT)
                .map(step -> createMatchTest(step.kind(), merged.referTo(markers.apply(step.relation()), mergedSource)))
                .toList();
        JoinChain chain =
                target.chain().withSteps(steps).mapExpressions(translate).addMatchTests(matchTests);
        return target.rebuild(chain, translate);
    }

    private static Expression createMatchTest(JoinKind kind, Expression marker) {
        return kind == JoinKind.ANTI ? Expressions.isNull(marker) : Scalars.createIsNotNull(marker);
    }

    private List<Integer> listKeptSources() {
        return IntStream.rangeClosed(1, target.chain().steps().size())
                .filter(source -> source != anchor && !dimensions.contains(source))
                .boxed()
                .toList();
    }
}
