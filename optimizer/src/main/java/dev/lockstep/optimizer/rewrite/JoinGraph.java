package dev.lockstep.optimizer.rewrite;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.evaluation.ConstantFolder;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlans;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * A maximal tree of projections, filters and joins, flattened into its leaves and its conjuncts. Leaf i is source i in
 * the column numbering of {@link Scalars}. The right operand of a LEFT, SEMI or ANTI join is one leaf that keeps its ON
 * condition; it can be joined as soon as the sources of that condition are.
 */
final class JoinGraph {
    /** {@code condition} is mutable, and empty for an INNER leaf. */
    record Leaf(LogicalPlan plan, JoinKind kind, List<Expression> condition) {}

    private final Set<LogicalPlan> barriers;
    private final List<Leaf> leaves = new ArrayList<>();
    private final List<Expression> predicates = new ArrayList<>();
    private final List<Expression> columns;

    JoinGraph(LogicalPlan plan, Set<LogicalPlan> barriers) {
        this.barriers = barriers;
        this.columns = flatten(plan);
    }

    private JoinGraph(JoinGraph original, UnaryOperator<Expression> mapper) {
        this.barriers = original.barriers;
        this.columns = Scalars.mapAll(original.columns, mapper);
        predicates.addAll(Scalars.mapAll(original.predicates, mapper));
        for (Leaf leaf : original.leaves) {
            leaves.add(new Leaf(leaf.plan(), leaf.kind(), new ArrayList<>(Scalars.mapAll(leaf.condition(), mapper))));
        }
    }

    JoinGraph copy() {
        return new JoinGraph(this, UnaryOperator.identity());
    }

    /** Returns a copy in whose expressions {@code mapper} has replaced each column. */
    private JoinGraph mapColumns(Function<ColumnReference, Expression> mapper) {
        return new JoinGraph(this, expression -> Scalars.mapColumns(expression, mapper));
    }

    /** Returns a copy in which {@code merged} replaces leaf {@code first} and the later leaf {@code second}, whose columns {@code mapping} moves. */
    JoinGraph mergeLeaves(int first, int second, Leaf merged, IntUnaryOperator mapping) {
        JoinGraph moved = new JoinGraph(this, expression -> moveColumns(expression, second, first, mapping));
        moved.leaves.set(first, merged);
        moved.leaves.remove(second);
        return moved.mapColumns(column -> Scalars.getSource(column) > second
                ? Scalars.createColumn(Scalars.getSource(column) - 1, Scalars.getColumn(column), column.type())
                : column);
    }

    /** Replaces each column of {@code source} by the column of {@code target} that {@code mapping} gives. */
    static Expression moveColumns(Expression expression, int source, int target, IntUnaryOperator mapping) {
        return Scalars.mapColumns(
                expression,
                column -> Scalars.getSource(column) == source
                        ? Scalars.createColumn(target, mapping.applyAsInt(Scalars.getColumn(column)), column.type())
                        : column);
    }

    /** Returns a plan that flattens to this graph. */
    LogicalPlan toPlan() {
        List<Integer> sources = Scalars.listIndexes(leaves.size()).stream()
                .sorted(Comparator.comparing(source -> leaves.get(source).kind() != JoinKind.INNER))
                .collect(Collectors.toCollection(ArrayList::new));
        int[] offsets = new int[leaves.size()];
        UnaryOperator<Expression> toPositions = expression -> Scalars.mapColumns(
                expression,
                column -> new ColumnReference(
                        offsets[Scalars.getSource(column)] + Scalars.getColumn(column), column.type()));
        LogicalPlan plan = leaves.get(sources.removeFirst()).plan();
        while (!sources.isEmpty()) {
            Integer next = sources.stream()
                    .filter(source -> isReady(source, sources))
                    .findFirst()
                    .orElseThrow();
            sources.remove(/* element */ next);
            Leaf leaf = leaves.get(next);
            offsets[next] = plan.getColumnCount();
            plan = new LogicalPlan.Join(
                    leaf.kind(), plan, leaf.plan(), toPositions.apply(Expressions.and(leaf.condition())));
        }
        return new LogicalPlan.Project(
                new LogicalPlan.Filter(plan, toPositions.apply(Expressions.and(predicates))),
                Scalars.mapAll(columns, toPositions));
    }

    private boolean isReady(int source, List<Integer> pendingSources) {
        return leaves.get(source).condition().stream()
                .flatMapToInt(conjunct -> Scalars.getSources(conjunct).stream())
                .allMatch(other -> other == source || !pendingSources.contains(other));
    }

    /** Returns the mutable conjuncts that can join leaf {@code source}: the predicates if it is INNER, otherwise its condition. */
    List<Expression> getConjuncts(int source) {
        return leaves.get(source).kind() == JoinKind.INNER
                ? predicates
                : leaves.get(source).condition();
    }

    List<Leaf> getLeaves() {
        return leaves;
    }

    /** Returns the mutable conjuncts that filter the joined rows. */
    List<Expression> getPredicates() {
        return predicates;
    }

    /**
     * Makes each LEFT join whose condition can fail an inner join if a predicate rejects its padded rows. That predicate then
     * also guards the condition.
     */
    void reduceOuterJoins() {
        for (int index = leaves.size() - 1; index >= 0; index--) {
            Leaf leaf = leaves.get(index);
            if (leaf.kind() == JoinKind.LEFT
                    && leaf.condition().stream().anyMatch(Expressions::isFallible)
                    && hasPredicateAgainstPadding(index)) {
                predicates.addAll(leaf.condition());
                leaves.set(index, new Leaf(leaf.plan(), JoinKind.INNER, new ArrayList<>()));
            }
        }
    }

    private boolean hasPredicateAgainstPadding(int source) {
        return predicates.stream().anyMatch(predicate -> rejectsPaddedRows(predicate, source));
    }

    /** Returns whether {@code predicate} is false or NULL for each row in which all columns of {@code source} are NULL. */
    static boolean rejectsPaddedRows(Expression predicate, int source) {
        return Scalars.getSources(predicate).get(source)
                && ConstantFolder.fold(padColumns(predicate, source)) instanceof Literal result
                && !result.equals(Expressions.TRUE);
    }

    private static Expression padColumns(Expression expression, int source) {
        return Scalars.mapColumns(
                expression, column -> Scalars.getSource(column) == source ? new Literal(null, column.type()) : column);
    }

    /**
     * Returns a copy in which all columns of {@code source} are NULL. An as-of join that reads one may lose the comparison that defines
     * its positions, so it becomes a left join; the operator above it still selects the nearest match.
     */
    JoinGraph padLeaf(int source) {
        JoinGraph padded = new JoinGraph(this, expression -> padColumns(expression, source));
        for (int index = 0; index < leaves.size(); index++) {
            Leaf leaf = padded.leaves.get(index);
            if (leaf.kind() == JoinKind.AS_OF
                    && !leaf.condition().equals(leaves.get(index).condition())) {
                padded.leaves.set(index, new Leaf(leaf.plan(), JoinKind.LEFT, leaf.condition()));
            }
        }
        return padded;
    }

    /** Returns whether the leaf that has {@code column} evaluates an expression that can fail. */
    boolean isInFallibleLeaf(ColumnReference column) {
        return LogicalPlans.listNodes(leaves.get(Scalars.getSource(column)).plan()).stream()
                .flatMap(node -> LogicalPlans.getExpressions(node).stream())
                .anyMatch(Expressions::isFallible);
    }

    /** Turns an expression over the plan's output into one over the leaves. */
    Expression inline(Expression expression) {
        return Expressions.substituteColumns(expression, columns);
    }

    private List<Expression> flatten(LogicalPlan plan) {
        if (plan instanceof LogicalPlan.Join join && !barriers.contains(plan)) {
            return flattenJoin(join);
        }
        if (isUnaryInlinable(plan)) {
            return flattenUnary(plan, flatten(plan.getInputs().getFirst()), predicates);
        }
        return addLeaf(new Leaf(plan, JoinKind.INNER, new ArrayList<>()));
    }

    private boolean isUnaryInlinable(LogicalPlan plan) {
        return (plan instanceof LogicalPlan.Project || plan instanceof LogicalPlan.Filter) && !barriers.contains(plan);
    }

    private static List<Expression> flattenUnary(
            LogicalPlan plan, List<Expression> inputColumns, List<Expression> conjuncts) {
        if (plan instanceof LogicalPlan.Filter filter) {
            conjuncts.addAll(Conjuncts.split(Expressions.substituteColumns(filter.predicate(), inputColumns)));
            return inputColumns;
        }
        return Scalars.mapAll(
                LogicalPlans.getExpressions(plan),
                expression -> Expressions.substituteColumns(expression, inputColumns));
    }

    private List<Expression> flattenJoin(LogicalPlan.Join join) {
        List<Expression> left = flatten(join.left());
        boolean isInner = join.kind() == JoinKind.INNER;
        List<Expression> conjuncts = isInner ? predicates : new ArrayList<>();
        List<Expression> right =
                isInner ? flatten(join.right()) : flattenOptionalSide(join.right(), join.kind(), conjuncts);
        List<Expression> both = Scalars.concatenate(left, right);
        conjuncts.addAll(Conjuncts.split(Expressions.substituteColumns(join.condition(), both)));
        return join.kind().hasRightColumns() ? both : left;
    }

    /** Merges filters into the ON condition. A computed column of a LEFT join stays below the padding with NULLs. */
    private List<Expression> flattenOptionalSide(LogicalPlan plan, JoinKind kind, List<Expression> condition) {
        boolean computesColumns = plan instanceof LogicalPlan.Project project
                && !project.expressions().stream().allMatch(ColumnReference.class::isInstance);
        if (isUnaryInlinable(plan) && !(kind.hasRightColumns() && computesColumns) && !hasJoinBelow(plan)) {
            return flattenUnary(plan, flattenOptionalSide(plan.getInputs().getFirst(), kind, condition), condition);
        }
        return addLeaf(new Leaf(plan, kind, condition));
    }

    private boolean hasJoinBelow(LogicalPlan plan) {
        return isUnaryInlinable(plan) ? hasJoinBelow(plan.getInputs().getFirst()) : plan instanceof LogicalPlan.Join;
    }

    private List<Expression> addLeaf(Leaf leaf) {
        leaves.add(leaf);
        return Scalars.createColumns(leaves.size() - 1, leaf.plan().getColumnTypes());
    }
}
