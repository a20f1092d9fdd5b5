package dev.lockstep.optimizer.rewrite;

import dev.lockstep.expression.Cardinality;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.value.WordComparator;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * Turns a semi or anti join on a range into an as-of join with the distinct positions. That finds one row of the range, where the
 * semi join would count all of them.
 */
final class RangeExistence {
    private RangeExistence() {}

    /** Rewrites the leaves of {@code graph} that have such a condition. */
    static void convertLeaves(JoinGraph graph) {
        for (int source = 0; source < graph.getLeaves().size(); source++) {
            if (!graph.getLeaves().get(source).kind().hasRightColumns()) {
                convertLeaf(graph, source);
            }
        }
    }

    private static void convertLeaf(JoinGraph graph, int source) {
        JoinGraph.Leaf leaf = graph.getLeaves().get(source);
        List<Expression> filters = new ArrayList<>();
        List<Expression> equalities = new ArrayList<>();
        List<Expression> bounds = new ArrayList<>();
        for (Expression conjunct : leaf.condition()) {
            Optional<Call> comparison = Expressions.listOrientations(conjunct).stream()
                    .filter(call -> comparesOwnColumn(call, source))
                    .findFirst();
            if (Expressions.containsNow(conjunct)) {
                return;
            } else if (Scalars.refersOnlyTo(conjunct, source) && !Expressions.isFallible(conjunct)) {
                filters.add(Scalars.localize(conjunct));
            } else if (comparison.isPresent()) {
                (comparison.get().function().isOrderComparison() ? bounds : equalities).add(comparison.get());
            } else {
                return;
            }
        }
        if (bounds.size() < 2 || Scalars.getColumns(bounds, source).size() > 1) {
            return;
        }
        List<Expression> conjuncts = Scalars.concatenate(bounds, equalities);
        List<Integer> columns = Scalars.getColumns(conjuncts, source);
        LogicalPlan positions = new LogicalPlan.Aggregate(
                new LogicalPlan.Filter(leaf.plan(), Expressions.and(filters)),
                Scalars.mapAll(columns, Scalars.createColumns(0, leaf.plan().getColumnTypes())::get),
                List.of());
        List<Expression> condition = new ArrayList<>(Scalars.mapAll(
                conjuncts, conjunct -> JoinGraph.moveColumns(conjunct, source, source, columns::indexOf)));
        graph.getLeaves().set(source, new JoinGraph.Leaf(positions, JoinKind.AS_OF, condition));
        Expression isUnmatched =
                Expressions.isNull(condition.getFirst().getChildren().getFirst());
        graph.getPredicates().add(leaf.kind() == JoinKind.ANTI ? isUnmatched : Expressions.not(isUnmatched));
    }

    /** A key with many values is unlikely to have enough rows in a range to repay the further operator. */
    private static boolean comparesOwnColumn(Call call, int source) {
        BitSet otherSources = Scalars.getSources(call.arguments().getLast());
        return call.arguments().getFirst() instanceof ColumnReference column
                && Scalars.getSource(column) == source
                && WordComparator.forType(column.type()).isEqualityIdentity()
                && (call.function().isOrderComparison()
                        || (call.function() == ScalarFunction.EQUAL && !Cardinality.isHigh(column)))
                && !otherSources.isEmpty()
                && !otherSources.get(source);
    }
}
