package dev.lockstep.optimizer.rewrite;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Or;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.optimizer.relation.ConstantEquality;
import dev.lockstep.optimizer.relation.Scalars;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/** Splits predicates into conjuncts, and derives conjuncts that they imply. */
final class Conjuncts {
    private Conjuncts() {}

    /** Splits {@code predicate}, turning {@code (a AND b) OR (a AND c)} into {@code a} and {@code b OR c}. */
    static List<Expression> split(Expression predicate) {
        List<Expression> conjuncts = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
            if (conjunct instanceof Or disjunction) {
                conjuncts.addAll(factorDisjunction(disjunction));
            } else if (conjunct instanceof Call outer
                    && outer.function() == ScalarFunction.NOT
                    && outer.arguments().getFirst() instanceof Call inner
                    && inner.function() == ScalarFunction.NOT) {
                conjuncts.addAll(split(inner.arguments().getFirst()));
            } else {
                conjuncts.add(conjunct);
            }
        }
        return conjuncts;
    }

    /** Returns whether {@code conjunct} equates expressions over two disjoint, nonempty sets of sources. */
    static boolean isEquijoin(Expression conjunct) {
        if (!(conjunct instanceof Call call) || !JoinOrder.isEquality(call.function())) {
            return false;
        }
        BitSet left = Scalars.getSources(call.arguments().getFirst());
        BitSet right = Scalars.getSources(call.arguments().getLast());
        return !left.isEmpty() && !right.isEmpty() && !left.intersects(right);
    }

    /** Returns {@code source} and the sources that chains of equalities among {@code conjuncts} connect with it. */
    static BitSet findEquijoinedSources(List<Expression> conjuncts, int source) {
        List<BitSet> edges = conjuncts.stream()
                .filter(Conjuncts::isEquijoin)
                .map(Scalars::getSources)
                .toList();
        BitSet reached = new BitSet();
        reached.set(source);
        for (int oldCount = 0; oldCount < reached.cardinality(); ) {
            oldCount = reached.cardinality();
            edges.stream().filter(reached::intersects).forEach(reached::or);
        }
        return reached;
    }

    private static List<Expression> factorDisjunction(Or disjunction) {
        List<List<Expression>> alternatives = Scalars.mapAll(disjunction.operands(), Expressions::splitConjuncts);
        List<Expression> common = new ArrayList<>(alternatives.getFirst());
        alternatives.forEach(common::retainAll);
        if (common.isEmpty()) {
            return List.of(disjunction);
        }
        List<Expression> remainders = Scalars.mapAll(
                alternatives,
                alternative -> Expressions.and(alternative.stream()
                        .filter(conjunct -> !common.contains(conjunct))
                        .toList()));
        return remainders.contains(Expressions.TRUE)
                ? common
                : Scalars.concatenate(common, List.of(Expressions.or(remainders)));
    }

    /** Adds {@code b = 5} for each {@code a = 5} and {@code a = b} with {@code isTarget(b)}, so that a join of two key lookups reads two rows. */
    static void propagateConstants(List<Expression> conjuncts, Predicate<ColumnReference> isTarget) {
        for (int index = 0; index < conjuncts.size(); index++) {
            ConstantEquality known = ConstantEquality.match(conjuncts.get(index));
            if (known != null) {
                for (ColumnReference column : findEqualColumns(known.column(), conjuncts)) {
                    if (isTarget.test(column)
                            && !ConstantEquality.listFixedColumns(conjuncts).contains(column)) {
                        conjuncts.add(Scalars.mapColumns(conjuncts.get(index), _ -> column));
                    }
                }
            }
        }
    }

    private static List<ColumnReference> findEqualColumns(ColumnReference column, List<Expression> conjuncts) {
        return conjuncts.stream()
                .filter(conjunct -> conjunct instanceof Call call
                        && call.function() == ScalarFunction.EQUAL
                        && call.arguments().contains(column))
                .flatMap(conjunct -> conjunct.getChildren().stream())
                .filter(operand ->
                        operand instanceof ColumnReference && operand.type().equals(column.type()))
                .map(ColumnReference.class::cast)
                .toList();
    }
}
