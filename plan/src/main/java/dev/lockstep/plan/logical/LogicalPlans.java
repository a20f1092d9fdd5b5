package dev.lockstep.plan.logical;

import static java.util.Objects.requireNonNull;

import dev.lockstep.expression.Expression;
import dev.lockstep.plan.logical.LogicalPlan.Aggregate;
import dev.lockstep.plan.logical.LogicalPlan.ConstantRows;
import dev.lockstep.plan.logical.LogicalPlan.Filter;
import dev.lockstep.plan.logical.LogicalPlan.Join;
import dev.lockstep.plan.logical.LogicalPlan.Project;
import dev.lockstep.plan.logical.LogicalPlan.Recursion;
import dev.lockstep.plan.logical.LogicalPlan.TableScan;
import dev.lockstep.plan.logical.LogicalPlan.TopK;
import dev.lockstep.plan.logical.LogicalPlan.UnionAll;
import dev.lockstep.plan.logical.LogicalPlan.ViewScan;
import dev.lockstep.plan.logical.LogicalPlan.Window;
import dev.lockstep.plan.logical.LogicalPlan.WorkingTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Generic traversals of {@link LogicalPlan} graphs. Each visits a shared subplan once. */
public final class LogicalPlans {
    private LogicalPlans() {}

    /** Returns the distinct nodes of {@code root}, each after its inputs. */
    public static List<LogicalPlan> listNodes(LogicalPlan root) {
        List<LogicalPlan> nodes = new ArrayList<>();
        collectNodes(root, Collections.newSetFromMap(new IdentityHashMap<>()), nodes);
        return nodes;
    }

    private static void collectNodes(LogicalPlan node, Set<LogicalPlan> visited, List<LogicalPlan> nodes) {
        if (visited.add(node)) {
            node.getInputs().forEach(input -> collectNodes(input, visited, nodes));
            nodes.add(node);
        }
    }

    /** Returns what {@code left.equals(right)} does, which takes exponential time if subplans are shared. */
    public static boolean areEqual(LogicalPlan left, LogicalPlan right) {
        return areEqual(left, right, new IdentityHashMap<>());
    }

    private static boolean areEqual(
            LogicalPlan left, LogicalPlan right, IdentityHashMap<LogicalPlan, Set<LogicalPlan>> comparedPairs) {
        // A pair that has differed has ended the comparison.
        if (left == right
                || !comparedPairs
                        .computeIfAbsent(left, _ -> Collections.newSetFromMap(new IdentityHashMap<>(2)))
                        .add(right)) {
            return true;
        }
        List<LogicalPlan> leftInputs = left.getInputs();
        List<LogicalPlan> rightInputs = right.getInputs();
        if (leftInputs.size() != rightInputs.size() || !left.equals(replaceInputs(right, leftInputs))) {
            return false;
        }
        for (int index = 0; index < leftInputs.size(); index++) {
            if (!areEqual(leftInputs.get(index), rightInputs.get(index), comparedPairs)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the ids of the tables and materialized views that {@code root} scans, in ascending order. */
    public static SortedSet<Integer> getScannedRelationIds(LogicalPlan root) {
        SortedSet<Integer> relationIds = new TreeSet<>();
        for (LogicalPlan node : listNodes(root)) {
            if (node instanceof TableScan scan) {
                relationIds.add(scan.tableId());
            } else if (node instanceof ViewScan scan) {
                relationIds.add(scan.viewId());
            }
        }
        return relationIds;
    }

    /** Rebuilds {@code root} bottom-up, passing each node to {@code rewriter} after its inputs were rewritten. */
    public static LogicalPlan transform(LogicalPlan root, UnaryOperator<LogicalPlan> rewriter) {
        IdentityHashMap<LogicalPlan, LogicalPlan> rewritten = new IdentityHashMap<>();
        for (LogicalPlan node : listNodes(root)) {
            List<LogicalPlan> inputs = node.getInputs().stream()
                    .map(input -> requireNonNull(rewritten.get(input)))
                    .toList();
            rewritten.put(node, rewriter.apply(replaceInputs(node, inputs)));
        }
        return requireNonNull(rewritten.get(root));
    }

    /** Returns {@code node} over other inputs, or {@code node} itself if they are the same objects. */
    public static LogicalPlan replaceInputs(LogicalPlan node, List<LogicalPlan> inputs) {
        return areSameObjects(node.getInputs(), inputs) ? node : rebuildNode(node, inputs, UnaryOperator.identity());
    }

    private static boolean areSameObjects(List<LogicalPlan> left, List<LogicalPlan> right) {
        return IntStream.range(0, left.size()).allMatch(index -> left.get(index) == right.get(index));
    }

    /** Returns the expressions of {@code node} itself, without those of its inputs. */
    public static List<Expression> getExpressions(LogicalPlan node) {
        List<Expression> expressions = new ArrayList<>();
        rebuildNode(node, node.getInputs(), expression -> {
            expressions.add(expression);
            return expression;
        });
        return expressions;
    }

    /**
     * Returns {@code node} with each of its own expressions replaced by the result of {@code mapper}, or {@code node} itself if none
     * changes. A copy of a shared subplan would be planned separately, and could break ties differently.
     */
    public static LogicalPlan mapExpressions(LogicalPlan node, UnaryOperator<Expression> mapper) {
        LogicalPlan rebuilt = rebuildNode(node, node.getInputs(), mapper);
        return getExpressions(rebuilt).equals(getExpressions(node)) ? node : rebuilt;
    }

    private static LogicalPlan rebuildNode(
            LogicalPlan node, List<LogicalPlan> inputs, UnaryOperator<Expression> mapper) {
        return switch (node) {
            case TableScan _, ViewScan _, ConstantRows _, WorkingTable _ -> node;
            case Recursion recursion ->
                new Recursion(inputs.getFirst(), inputs.getLast(), recursion.isDistinct(), recursion.keyColumns());
            case Project project -> new Project(inputs.getFirst(), mapAll(project.expressions(), mapper));
            case Filter filter -> new Filter(inputs.getFirst(), mapper.apply(filter.predicate()));
            case Join join ->
                new Join(join.kind(), inputs.getFirst(), inputs.getLast(), mapper.apply(join.condition()));
            case Aggregate aggregate ->
                new Aggregate(
                        inputs.getFirst(),
                        mapAll(aggregate.groupKeys(), mapper),
                        mapAll(aggregate.calls(), call -> call.mapExpressions(mapper)));
            case UnionAll _ -> new UnionAll(inputs);
            case TopK topK ->
                new TopK(
                        inputs.getFirst(),
                        mapAll(topK.partitionKeys(), mapper),
                        mapAll(topK.ordering(), key -> key.mapExpression(mapper)),
                        topK.offset(),
                        topK.limit());
            case Window window ->
                new Window(
                        inputs.getFirst(),
                        mapAll(window.partitionKeys(), mapper),
                        mapAll(window.ordering(), key -> key.mapExpression(mapper)),
                        mapAll(window.calls(), call -> call.mapExpressions(mapper)));
        };
    }

    private static <T> List<T> mapAll(List<T> elements, UnaryOperator<T> mapper) {
        return elements.stream().map(mapper).toList();
    }

    /** Returns whether the root of {@code node} chooses among tied rows, by the columns that are read of it. */
    public static boolean breaksTies(LogicalPlan node) {
        return node instanceof LogicalPlan.TopK || node instanceof LogicalPlan.Window;
    }

    /** Returns true only if the input of {@code topK} derives from so few constant rows that it drops none. */
    public static boolean keepsAllRows(LogicalPlan.TopK topK) {
        LogicalPlan source = topK.input();
        while (source instanceof LogicalPlan.Project || source instanceof LogicalPlan.Filter) {
            source = source.getInputs().getFirst();
        }
        return topK.offset() == 0
                && source instanceof LogicalPlan.ConstantRows constant
                && constant.rows().size() <= topK.limit();
    }
}
