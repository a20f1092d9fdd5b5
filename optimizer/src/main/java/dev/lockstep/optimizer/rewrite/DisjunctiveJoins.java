package dev.lockstep.optimizer.rewrite;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Or;
import dev.lockstep.expression.Expressions;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Splits a join whose only equalities are under an OR into one join for each disjunct. A pair belongs to the first disjunct
 * that it satisfies, and a left row has no match if it has none for any disjunct.
 *
 * <p>One disjunct can hide the error of another. If any can fail, only their conjuncts that cannot fail assign the pairs to
 * the branches, and each branch evaluates the whole disjunction.
 */
final class DisjunctiveJoins {
    private static final int MAX_DISJUNCT_COUNT = 8;

    /** Each branch plans all leaves again, which several splits in one query compound. */
    private int remainingBranchCount = 32;

    /**
     * Returns a plan with the rows of {@code graph} in which one disjunction is split, or null if it has none to split.
     *
     * @param leafSharer runs before a split, and makes all copies of each leaf of {@code graph} yield the same rows
     */
    @Nullable
    LogicalPlan trySplit(JoinGraph graph, Runnable leafSharer) {
        for (int source = 0;
                remainingBranchCount > 0 && source < graph.getLeaves().size();
                source++) {
            List<Expression> conjuncts = graph.getConjuncts(source);
            for (Expression conjunct : conjuncts) {
                if (conjunct instanceof Or disjunction && suppliesKeys(disjunction, conjuncts, source)) {
                    leafSharer.run();
                    List<LogicalPlan> branches =
                            Scalars.mapAll(splitDisjunction(graph, source, disjunction), JoinGraph::toPlan);
                    remainingBranchCount -= branches.size();
                    return branches.size() == 1 ? branches.getFirst() : new LogicalPlan.UnionAll(branches);
                }
            }
        }
        return null;
    }

    /** A key that can fail would raise its error even for a pair that another disjunct accepts. */
    private static boolean suppliesKeys(Or disjunction, List<Expression> conjuncts, int source) {
        if (disjunction.operands().size() > MAX_DISJUNCT_COUNT
                || !Scalars.getSources(disjunction).get(source)) {
            return false;
        }
        List<Expression> equalities = disjunction.operands().stream()
                .flatMap(disjunct -> Conjuncts.split(disjunct).stream())
                .filter(Conjuncts::isEquijoin)
                .toList();
        return !Conjuncts.findEquijoinedSources(conjuncts, source)
                        .equals(Conjuncts.findEquijoinedSources(Scalars.concatenate(conjuncts, equalities), source))
                && equalities.stream().noneMatch(Expressions::isFallible)
                && conjuncts.stream()
                        .noneMatch(conjunct -> Expressions.containsNow(conjunct)
                                && Scalars.getSources(conjunct).cardinality() > 1);
    }

    private static List<JoinGraph> splitDisjunction(JoinGraph graph, int source, Or disjunction) {
        JoinGraph.Leaf leaf = graph.getLeaves().get(source);
        List<Expression> disjuncts = Scalars.mapAll(disjunction.operands(), DisjunctiveJoins::removeFallibleConjuncts);
        List<Expression> rest = new ArrayList<>(leaf.condition());
        rest.removeIf(disjunction::equals);
        if (Expressions.isFallible(disjunction)) {
            // In this form it is not split again.
            rest.add(Scalars.createIsTrue(
                    Expressions.or(Scalars.mapAll(disjunction.operands(), DisjunctiveJoins::guardDisjunct))));
        }
        List<JoinGraph> branches = new ArrayList<>();
        for (int index = 0; index < disjuncts.size() && leaf.kind() != JoinKind.ANTI; index++) {
            JoinGraph branch = graph.copy();
            List<Expression> earlier = disjuncts.subList(0, index);
            if (leaf.kind() == JoinKind.SEMI) {
                replaceLeaf(branch, source, JoinKind.SEMI, rest, disjuncts.get(index), earlier);
            } else {
                branch.getLeaves().set(source, new JoinGraph.Leaf(leaf.plan(), JoinKind.INNER, List.of()));
                branch.getPredicates().removeIf(disjunction::equals);
                branch.getPredicates().addAll(Scalars.concatenate(rest, List.of(disjuncts.get(index))));
                branch.getPredicates().addAll(Scalars.mapAll(earlier, Scalars::createIsNotTrue));
            }
            branches.add(branch);
        }
        // An as-of join is split as a left join; the operator above it still selects the nearest match.
        if (leaf.kind() != JoinKind.INNER && leaf.kind() != JoinKind.SEMI) {
            JoinGraph unmatched = graph.padLeaf(source);
            replaceLeaf(
                    unmatched,
                    source,
                    JoinKind.ANTI,
                    rest,
                    disjuncts.getFirst(),
                    disjuncts.subList(1, disjuncts.size()));
            branches.add(unmatched);
        }
        return branches;
    }

    /** As in a filter, a conjunct that is NULL hides the errors of the others, so that a pair fails only by a disjunct whose keys match. */
    private static Expression guardDisjunct(Expression disjunct) {
        return Expressions.isFallible(disjunct)
                ? Expressions.rejectNullConjuncts(Expressions.and(Conjuncts.split(disjunct)))
                : disjunct;
    }

    private static Expression removeFallibleConjuncts(Expression disjunct) {
        return Expressions.isFallible(disjunct)
                ? Expressions.and(Conjuncts.split(disjunct).stream()
                        .filter(conjunct -> !Expressions.isFallible(conjunct))
                        .toList())
                : disjunct;
    }

    /** Joins leaf {@code source} on {@code disjunct}, and adds an anti join with a copy of it for each of {@code excluded}. */
    private static void replaceLeaf(
            JoinGraph graph,
            int source,
            JoinKind kind,
            List<Expression> rest,
            Expression disjunct,
            List<Expression> excluded) {
        List<JoinGraph.Leaf> leaves = graph.getLeaves();
        LogicalPlan plan = leaves.get(source).plan();
        leaves.set(source, new JoinGraph.Leaf(plan, kind, Scalars.concatenate(rest, List.of(disjunct))));
        for (Expression other : excluded) {
            Expression condition = JoinGraph.moveColumns(
                    Expressions.and(Scalars.concatenate(rest, List.of(other))),
                    source,
                    leaves.size(),
                    IntUnaryOperator.identity());
            leaves.add(new JoinGraph.Leaf(plan, JoinKind.ANTI, List.of(condition)));
        }
    }
}
