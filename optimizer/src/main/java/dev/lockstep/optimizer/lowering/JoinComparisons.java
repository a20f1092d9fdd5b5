package dev.lockstep.optimizer.lowering;

import dev.lockstep.expression.Cardinality;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expressions;
import dev.lockstep.optimizer.relation.JoinChain;
import dev.lockstep.optimizer.relation.JoinStep;
import dev.lockstep.optimizer.relation.Relation;
import dev.lockstep.optimizer.relation.RelationNode;
import dev.lockstep.optimizer.relation.Scalars;
import dev.lockstep.plan.physical.Operator;
import dev.lockstep.plan.physical.PhysicalNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Makes a join output the results of the comparisons between its sides, instead of their operands. An update of a threshold, a
 * rate or a business date then changes only the output rows whose results change, and the join finds those in a sorted index.
 */
final class JoinComparisons {
    private JoinComparisons() {}

    /**
     * Returns the comparisons between the sources of {@code branch} and that of {@code step}, or none if a key is unlikely to have
     * enough left rows to repay storing them for a sorted index.
     */
    static List<Expression> findComparisons(Branch branch, JoinStep step) {
        Set<Expression> comparisons = new LinkedHashSet<>();
        if (mayHaveLargeGroups(branch, step)) {
            for (ChainRequest request : branch.requests()) {
                request.listExpressions()
                        .forEach(expression -> collectComparisons(expression, branch.level() + 1, step, comparisons));
            }
        }
        return List.copyOf(comparisons);
    }

    /** Rebuilds the join of {@code joined} with {@code comparisons}, and without the output columns that only they read. */
    static Branch addComparisons(Branch joined, List<Expression> comparisons) {
        RowStream stream = joined.stream();
        Operator.Join join = (Operator.Join) stream.node().operator();
        List<PhysicalNode> inputs = stream.builder().getInputs(stream.node());
        int leftCount = inputs.getFirst().valueTypes().size();
        int inputCount = leftCount + inputs.getLast().valueTypes().size();
        UnaryOperator<Expression> toInputColumns =
                expression -> Expressions.remapColumns(expression, join.outputColumns()::get);

        Set<Expression> computed = new LinkedHashSet<>();
        SortedSet<Integer> outputs = new TreeSet<>(Scalars.concatenate(
                join.leftKeys(), inputs.getFirst().distribution().columns()));
        ChainRequest.Needs needs = new ChainRequest.Needs();
        joined.requests().forEach(request -> request.collectNeeds(joined.level(), false, needs));
        for (Deque<Expression> parts = new ArrayDeque<>(needs.keys()); !parts.isEmpty(); ) {
            Expression part = parts.remove();
            if (comparisons.contains(part) && stream.canBind(part)) {
                computed.add(part);
            } else if (stream.canBind(part) && !Expressions.containsNode(part, comparisons::contains)) {
                outputs.addAll(Scalars.getColumns(List.of(toInputColumns.apply(stream.bind(part))), 0));
            } else {
                parts.addAll(part.getChildren());
            }
        }
        List<Integer> keptColumns = List.copyOf(outputs);
        IntStream.range(inputCount, inputCount + computed.size()).forEach(column -> outputs.add(column));
        List<Expression> listed =
                new ArrayList<>(Scalars.mapAll(computed, part -> toInputColumns.apply(stream.bind(part))));
        if (listed.isEmpty()) {
            listed.addAll(Expressions.splitConjuncts(join.residual()));
        }
        PhysicalNode node = stream.builder()
                .add(
                        new Operator.Join(
                                join.kind(),
                                join.leftKeys(),
                                join.rightKeys(),
                                join.residual(),
                                List.copyOf(outputs),
                                join.rightAccess(),
                                listed),
                        inputs);
        return joined.withStream(moveBindings(
                        stream,
                        node,
                        column -> keptColumns.indexOf(join.outputColumns().get(column)))
                .addBindings(
                        List.copyOf(computed),
                        Scalars.createColumns(0, node.valueTypes()).subList(keptColumns.size(), outputs.size())));
    }

    /** Returns the stream of {@code node}, to whose columns {@code mapping} maps those of {@code stream}; -1 drops a column. */
    private static RowStream moveBindings(RowStream stream, PhysicalNode node, IntUnaryOperator mapping) {
        Map<Expression, Expression> bindings = new LinkedHashMap<>();
        stream.bindings().forEach((value, bound) -> {
            if (Expressions.getReferencedColumns(bound).stream().map(mapping).allMatch(column -> column >= 0)) {
                bindings.put(value, Expressions.remapColumns(bound, mapping));
            }
        });
        return new RowStream(stream.builder(), node, bindings, stream.measures(), List.of(), List.of());
    }

    private static boolean mayHaveLargeGroups(Branch branch, JoinStep step) {
        if (step.access() == Operator.RightAccess.MULTIMAP) {
            return true;
        }
        JoinChain chain = branch.requests().getFirst().getChain();
        JoinChain prefix = new JoinChain(chain.root(), chain.steps().subList(0, branch.level()), List.of(), List.of());
        if (step.access() == Operator.RightAccess.EXTENSION
                || !prefix.findUniqueKeys(step.getLeftKeys()).isEmpty()) {
            return false;
        }
        if (!isDimension(step.relation())
                || step.getLeftKeys().stream()
                        .allMatch(key -> Scalars.getSources(key).isEmpty())) {
            return true;
        }
        // Rows without a key are usually a growing history. Appended, they move to runs; sorted, they would stay in
        // memory.
        return step.getLeftKeys().stream().noneMatch(Cardinality::isHigh)
                && !chain.root().getUniqueKeys().isEmpty();
    }

    /** Returns whether the rows of {@code relation} are those of a table, which unlike an aggregate's do not change with the facts. */
    private static boolean isDimension(Relation relation) {
        return relation.getNode() instanceof RelationNode.Selection selection
                ? isDimension(selection.chain().root())
                : relation.getNode() instanceof RelationNode.Table || relation.getNode() instanceof RelationNode.Input;
    }

    /** An equality with a dimension usually compares codes, by which the left rows are summed anyway. */
    private static void collectComparisons(
            Expression expression, int source, JoinStep step, Set<Expression> comparisons) {
        if (expression instanceof Call call
                && ((isDimension(step.relation()) && !step.keys().isEmpty())
                        ? call.function().isOrderComparison()
                        : call.function().isComparison())
                && Scalars.getSources(call).length() == source + 1
                && !Scalars.refersOnlyTo(call, source)) {
            comparisons.add(call);
        } else {
            expression.getChildren().forEach(child -> collectComparisons(child, source, step, comparisons));
        }
    }
}
