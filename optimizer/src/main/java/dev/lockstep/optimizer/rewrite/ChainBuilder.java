package dev.lockstep.optimizer.rewrite;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expressions;
import dev.lockstep.optimizer.relation.ConstantEquality;
import dev.lockstep.optimizer.relation.ErrorChecks;
import dev.lockstep.optimizer.relation.JoinChain;
import dev.lockstep.optimizer.relation.JoinStep;
import dev.lockstep.optimizer.relation.Relation;
import dev.lockstep.optimizer.relation.Relations;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.physical.Operator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Builds the {@link JoinChain} of a join order: renumbers the sources, and assigns each conjunct to a join key, a filter on
 * the joined source, a residual, a temporal filter or the chain's predicates.
 */
final class ChainBuilder {
    private final Relations relations;
    private final List<JoinOrder.Source> sources;
    private final int[] positions;

    /** The right key columns of inner joins, and the left expressions that equal them. */
    private final Map<Expression, Expression> aliases = new HashMap<>();

    private final JoinChain chain;

    /** Consumes {@code predicates}, which is the conjunct list of each INNER source. */
    ChainBuilder(
            Relations relations, List<JoinOrder.Source> sources, List<Expression> predicates, JoinOrder.Order order) {
        this.relations = relations;
        this.sources = sources;
        this.positions = new int[sources.size()];
        List<JoinStep> steps = new ArrayList<>();
        for (JoinOrder.Choice choice : order.choices()) {
            positions[choice.source()] = steps.size() + 1;
            steps.add(createStep(choice));
        }
        this.chain =
                createChain(sources.get(order.root()).relation(), steps, Scalars.mapAll(predicates, this::translate));
    }

    /** Returns a chain whose conjuncts with {@code now()} are temporal filters. */
    static JoinChain createChain(Relation root, List<JoinStep> steps, List<Expression> conjuncts) {
        Map<Boolean, List<Expression>> byClockUse =
                conjuncts.stream().distinct().collect(Collectors.partitioningBy(Expressions::containsNow));
        List<Operator.TemporalFilter> temporalFilters = requireNonNull(byClockUse.get(true)).stream()
                .flatMap(conjunct -> TemporalPredicates.solve(conjunct).stream())
                .toList();
        return new JoinChain(root, steps, requireNonNull(byClockUse.get(false)), temporalFilters);
    }

    JoinChain getChain() {
        return chain;
    }

    /** Turns an expression over the sources in their original numbering into one over the chain. */
    Expression translate(Expression expression) {
        return Scalars.mapColumns(
                expression,
                column -> aliases.getOrDefault(
                        column,
                        Scalars.createColumn(
                                positions[Scalars.getSource(column)], Scalars.getColumn(column), column.type())));
    }

    private JoinStep createStep(JoinOrder.Choice choice) {
        JoinOrder.Source source = sources.get(choice.source());
        List<JoinStep.Key> keys = new ArrayList<>();
        for (JoinOrder.Equality equality : choice.keys()) {
            source.conjuncts().removeIf(equality.conjunct()::equals);
            Expression left = translate(equality.other());
            keys.add(new JoinStep.Key(left, Scalars.localize(equality.own()), equality.nullsMatch()));
            if (source.kind() == JoinKind.INNER
                    && equality.own() instanceof ColumnReference
                    && left.type().equals(equality.own().type())) {
                aliases.putIfAbsent(equality.own(), left);
            }
        }
        boolean hasFallibleKey = keys.stream().map(JoinStep.Key::right).anyMatch(Expressions::isFallible);
        Relation relation = choice.access() == Operator.RightAccess.TABLE
                ? source.relation()
                : filterSource(choice.source(), hasFallibleKey);
        List<Expression> residual =
                source.kind() == JoinKind.INNER ? List.of() : Scalars.mapAll(source.conjuncts(), this::translate);
        boolean hasOnlyMatch = source.kind() == JoinKind.AS_OF && choice.access() != Operator.RightAccess.MULTIMAP;
        return new JoinStep(relation, hasOnlyMatch ? JoinKind.LEFT : source.kind(), keys, residual, choice.access());
    }

    /**
     * Applies the source's own conjuncts before the join; those that can fail only if they must guard a key that can. An inner
     * join's source keeps the rows in which they meet an error, and gets a check column, because such a row may have no match.
     */
    private Relation filterSource(int index, boolean hasFallibleKey) {
        JoinOrder.Source source = sources.get(index);
        List<Expression> own = source.conjuncts().stream()
                .filter(conjunct -> Scalars.refersOnlyTo(conjunct, index))
                .filter(conjunct ->
                        hasFallibleKey || Expressions.containsNow(conjunct) || !Expressions.isFallible(conjunct))
                .toList();
        source.conjuncts().removeAll(own);
        JoinChain filtered = createChain(source.relation(), List.of(), Scalars.mapAll(own, Scalars::localize));
        List<Expression> columns = source.relation().getColumns();
        Expression check = Expressions.and(
                Scalars.concatenate(filtered.predicates(), ErrorChecks.listChecks(filtered, List.of())));
        if (source.kind() != JoinKind.INNER || !filtered.mayBeError(check) || fixesKeyColumn(filtered)) {
            return relations.select(filtered, columns);
        }
        source.conjuncts().add(ErrorChecks.createCheck(Scalars.createColumn(index, columns.size(), DataType.BOOLEAN)));
        return relations.select(filtered.deferErrors(), Scalars.concatenate(columns, List.of(check)));
    }

    /** The rest of such a key counts as unique, which a row with an error in the fixed column would violate. */
    private static boolean fixesKeyColumn(JoinChain chain) {
        return ConstantEquality.listFixedColumns(chain.predicates()).stream()
                .filter(chain::mayBeError)
                .anyMatch(
                        column -> chain.root().getUniqueKeys().stream().anyMatch(key -> key.contains(column.index())));
    }
}
