package dev.lockstep.optimizer.rewrite;

import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.AggregateFunction;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.SortKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Turns a join into a {@link JoinKind#AS_OF} join where the operator above it keeps only the first row in an order, as in "the
 * latest rate at or before each trade". That operator stays, and breaks ties.
 */
final class AsOfJoins {
    private AsOfJoins() {}

    /** Returns {@code topK} over an input from which it selects the same rows. */
    static LogicalPlan.TopK rewriteTopK(LogicalPlan.TopK topK, Set<LogicalPlan> barriers) {
        return topK.offset() != 0 || topK.limit() != 1
                ? topK
                : new LogicalPlan.TopK(
                        rewriteInput(topK.input(), topK.partitionKeys(), topK.ordering(), barriers),
                        topK.partitionKeys(),
                        topK.ordering(),
                        0,
                        1);
    }

    /** Returns {@code window} over an input on which the rows that satisfy {@code predicates} are the same. */
    static LogicalPlan.Window rewriteWindow(
            LogicalPlan.Window window, List<Expression> predicates, Set<LogicalPlan> barriers) {
        boolean keepsFirstRank = predicates.stream()
                .map(predicate -> RankRange.match(window, predicate))
                .anyMatch(range -> range != null && range.last() == 1);
        return keepsFirstRank
                ? new LogicalPlan.Window(
                        rewriteInput(window.input(), window.partitionKeys(), window.ordering(), barriers),
                        window.partitionKeys(),
                        window.ordering(),
                        window.calls())
                : window;
    }

    /** Returns an input on which the ordered {@code calls} of {@code aggregate} have the same results. */
    static LogicalPlan rewriteAggregateInput(
            LogicalPlan.Aggregate aggregate, List<AggregateCall> calls, Set<LogicalPlan> barriers) {
        AggregateCall call = calls.getFirst();
        if (calls.size() > 1 || !call.function().isExtremum()) {
            return aggregate.input();
        }
        SortKey key = new SortKey(call.arguments().getFirst(), call.function() == AggregateFunction.MAX, false);
        return rewriteInput(aggregate.input(), aggregate.groupKeys(), List.of(key), barriers);
    }

    private static LogicalPlan rewriteInput(
            LogicalPlan input, List<Expression> partitionKeys, List<SortKey> ordering, Set<LogicalPlan> barriers) {
        JoinGraph graph = new JoinGraph(input, barriers);
        BitSet leadingSources = new BitSet();
        partitionKeys.forEach(key -> leadingSources.or(Scalars.getSources(graph.inline(key))));
        for (SortKey key : ordering) {
            SortKey inlined = key.mapExpression(graph::inline);
            BitSet sources = Scalars.getSources(inlined.expression());
            if (sources.cardinality() == 1
                    && !sources.intersects(leadingSources)
                    && tryConvertLeaf(graph, sources.nextSetBit(0), inlined)) {
                return graph.toPlan();
            }
            leadingSources.or(sources);
        }
        return input;
    }

    /** Makes leaf {@code source} an as-of join by {@code key}, if nothing but its own condition can reject one of its rows. */
    private static boolean tryConvertLeaf(JoinGraph graph, int source, SortKey key) {
        JoinGraph.Leaf leaf = graph.getLeaves().get(source);
        Predicate<Expression> readsLeaf =
                conjunct -> Scalars.getSources(conjunct).get(source);
        List<Expression> filters =
                graph.getPredicates().stream().filter(readsLeaf).toList();
        List<Expression> condition = Scalars.concatenate(leaf.condition(), filters);
        Optional<Call> comparison = condition.stream()
                .flatMap(conjunct -> Expressions.listOrientations(conjunct).stream())
                .filter(call -> boundsSortKey(call, source, key))
                .findFirst();
        if (comparison.isEmpty()
                || !(leaf.kind() == JoinKind.INNER || (leaf.kind() == JoinKind.LEFT && filters.isEmpty()))
                || IntStream.range(0, graph.getLeaves().size())
                        .anyMatch(other -> other != source
                                && graph.getLeaves().get(other).condition().stream()
                                        .anyMatch(readsLeaf))
                || !condition.stream()
                        .allMatch(conjunct -> canIgnoreFartherRows(
                                conjunct, source, comparison.get().arguments().getFirst()))
                || !hasJoinedLeftSide(graph, source)) {
            return false;
        }
        List<Expression> conjuncts = new ArrayList<>(condition);
        conjuncts.removeIf(conjunct -> Expressions.listOrientations(conjunct).contains(comparison.get()));
        conjuncts.addFirst(comparison.get());
        if (leaf.kind() == JoinKind.INNER && !tryMoveFilters(graph, source, key, conjuncts)) {
            return false;
        }
        graph.getLeaves().set(source, new JoinGraph.Leaf(leaf.plan(), JoinKind.AS_OF, conjuncts));
        return true;
    }

    /**
     * Replaces the predicates of the inner leaf {@code source}, which {@code condition} has, by one that rejects the rows that an as-of
     * join pads. That join raises its errors at once, so a condition that can fail also gets all else that can drop a row.
     */
    private static boolean tryMoveFilters(JoinGraph graph, int source, SortKey key, List<Expression> condition) {
        Optional<Expression> matchTest = Stream.concat(
                        Stream.of(Scalars.createIsNotNull(key.expression())),
                        condition.stream().filter(conjunct -> !Expressions.isFallible(conjunct)))
                .filter(test -> JoinGraph.rejectsPaddedRows(test, source))
                .findFirst();
        List<Expression> otherPredicates = graph.getPredicates().stream()
                .filter(conjunct -> !Scalars.getSources(conjunct).get(source))
                .toList();
        if (matchTest.isEmpty()) {
            return false;
        }
        if (condition.stream().anyMatch(Expressions::isFallible)) {
            if (otherPredicates.stream().anyMatch(Expressions::containsNow)
                    || graph.getLeaves().stream().anyMatch(leaf -> !leaf.kind().hasRightColumns())) {
                return false;
            }
            condition.addAll(otherPredicates);
        }
        graph.getPredicates().retainAll(otherPredicates);
        graph.getPredicates().add(matchTest.get());
        return true;
    }

    /** Returns whether {@code comparison} bounds {@code key} on the side of its first values, by an expression over other sources. */
    private static boolean boundsSortKey(Call comparison, int source, SortKey key) {
        Expression position = comparison.arguments().getFirst();
        BitSet boundSources = Scalars.getSources(comparison.arguments().getLast());
        boolean isUpperBound =
                comparison.function() == ScalarFunction.LESS || comparison.function() == ScalarFunction.LESS_OR_EQUAL;
        return comparison.function().isOrderComparison()
                && isUpperBound == key.descending()
                && (position.equals(key.expression())
                        || (position instanceof Cast cast
                                && cast.operand().equals(key.expression())
                                && isMonotonic(cast)))
                && !boundSources.isEmpty()
                && !boundSources.get(source);
    }

    private static boolean isMonotonic(Cast cast) {
        DataType source = cast.operand().type();
        return (source.kind() == TypeKind.DATE || source.isFixedPoint())
                && !cast.type().isText()
                && cast.type().kind() != TypeKind.BOOLEAN;
    }

    /** The join does not see the errors of the rows beyond the nearest, and cannot follow {@code now()}. */
    private static boolean canIgnoreFartherRows(Expression conjunct, int source, Expression position) {
        Expression ownPart = Scalars.replace(
                conjunct,
                part -> part.equals(position)
                                || !(Scalars.getSources(part).get(source) || part instanceof Expression.Literal)
                        ? new Expression.ColumnReference(0, part.type())
                        : null);
        return !Expressions.isFallible(ownPart) && !Expressions.containsNow(conjunct);
    }

    /** Returns whether the other inner leaves can be joined first, without a cross product that the leaf would have avoided. */
    private static boolean hasJoinedLeftSide(JoinGraph graph, int source) {
        List<Integer> others = Scalars.listIndexes(graph.getLeaves().size()).stream()
                .filter(other -> other != source && graph.getLeaves().get(other).kind() == JoinKind.INNER)
                .toList();
        List<Expression> predicates = graph.getPredicates().stream()
                .filter(conjunct -> !Scalars.getSources(conjunct).get(source))
                .toList();
        return !others.isEmpty()
                && others.stream().allMatch(Conjuncts.findEquijoinedSources(predicates, others.getFirst())::get);
    }
}
