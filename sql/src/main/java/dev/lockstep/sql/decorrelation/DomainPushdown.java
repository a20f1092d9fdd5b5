package dev.lockstep.sql.decorrelation;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Coalesce;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.plan.logical.AggregateFunction;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.logical.LogicalPlan;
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
import dev.lockstep.plan.logical.LogicalPlans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Evaluates a correlated subplan for all bindings of its variables at once, after Neumann and Kemper's "Unnesting
 * Arbitrary Queries". The domain holds each binding once.
 *
 * <p>Invariant: a rewritten node has the node's columns followed by one column per variable, and for each binding in
 * the domain it has exactly the rows that the node has under that binding. It may also have rows for other bindings,
 * which the final join with the outer query discards.
 */
final class DomainPushdown {
    private final Correlation correlation;
    private final LogicalPlan domain;
    private final int variableCount;
    private final boolean isGuarded;
    private final IdentityHashMap<LogicalPlan, LogicalPlan> rewrittenNodes = new IdentityHashMap<>();

    DomainPushdown(Correlation correlation, LogicalPlan domain, boolean isGuarded) {
        this.isGuarded = isGuarded;
        this.correlation = correlation;
        this.domain = domain;
        this.variableCount = domain.getColumnCount();
    }

    /** Rewrites the step of a recursion, given its rewritten working table. */
    static LogicalPlan rewriteStep(
            LogicalPlan step, List<ColumnReference> variables, LogicalPlan domain, LogicalPlan workingTable) {
        DomainPushdown pushdown = new DomainPushdown(Correlation.ofStep(step, variables), domain, false);
        // The working tables of inner recursions are rewritten by other instances.
        LogicalPlans.listNodes(step).stream()
                .filter(WorkingTable.class::isInstance)
                .forEach(node -> pushdown.rewrittenNodes.put(node, workingTable));
        return pushdown.rewrite(step);
    }

    LogicalPlan rewrite(LogicalPlan node) {
        LogicalPlan rewritten = rewrittenNodes.get(node);
        if (rewritten == null) {
            rewritten = correlation.isCorrelated(node)
                    ? rewriteCorrelated(node)
                    : new Join(JoinKind.INNER, node, domain, Expressions.TRUE);
            rewrittenNodes.put(node, rewritten);
        }
        return rewritten;
    }

    /** Rewrites an aggregate, except that a binding without input rows gets no row even if there are no group keys. */
    LogicalPlan rewriteNonemptyGroups(Aggregate aggregate) {
        Aggregate bound = (Aggregate) bindToRewrittenInput(aggregate);
        List<Expression> keys = Plans.concatenate(bound.groupKeys(), getBindingColumns(bound.input()));
        return moveBindingsLast(
                new Aggregate(bound.input(), keys, bound.calls()),
                bound.groupKeys().size());
    }

    /**
     * Joins {@code outer} with the result of a global aggregate under each row's {@code bindings}. An absent group
     * yields the results for an empty input.
     */
    LogicalPlan joinGlobalAggregate(LogicalPlan outer, List<Expression> bindings, Aggregate aggregate) {
        LogicalPlan joined = joinOnBindings(JoinKind.LEFT, outer, bindings, rewriteNonemptyGroups(aggregate));
        List<Expression> columns = Plans.getColumns(joined);
        int firstResultIndex = outer.getColumnCount();
        for (int index = 0; index < aggregate.calls().size(); index++) {
            if (aggregate.calls().get(index).function() == AggregateFunction.COUNT) {
                Expression count = columns.get(firstResultIndex + index);
                columns.set(
                        firstResultIndex + index, new Coalesce(List.of(count, Plans.createBigint(0)), DataType.BIGINT));
            }
        }
        return Plans.project(joined, columns);
    }

    /** Joins {@code outer} with a rewritten node on {@code bindings}, and drops the node's binding columns. */
    LogicalPlan joinOnBindings(JoinKind kind, LogicalPlan outer, List<Expression> bindings, LogicalPlan rewritten) {
        LogicalPlan join = new Join(kind, outer, rewritten, matchBindings(outer, bindings, rewritten));
        return kind.hasRightColumns() ? Plans.keepLeadingColumns(join, join.getColumnCount() - variableCount) : join;
    }

    /** Returns the condition that joins {@code outer} with a rewritten node on {@code bindings}. */
    Expression matchBindings(LogicalPlan outer, List<Expression> bindings, LogicalPlan rewritten) {
        return Expressions.and(Plans.matchIdentical(
                bindings, getBindingColumns(new Join(JoinKind.INNER, outer, rewritten, Expressions.TRUE))));
    }

    List<Expression> getBindingColumns(LogicalPlan rewritten) {
        int columnCount = rewritten.getColumnCount();
        return Plans.getColumns(rewritten, columnCount - variableCount, columnCount);
    }

    private LogicalPlan rewriteCorrelated(LogicalPlan node) {
        return switch (node) {
            case Project _ -> {
                Project bound = (Project) bindToRewrittenInput(node);
                yield new Project(
                        bound.input(), Plans.concatenate(bound.expressions(), getBindingColumns(bound.input())));
            }
            case Filter filter -> rewriteFilter(filter);
            case Join join -> rewriteJoin(join);
            case Aggregate aggregate ->
                aggregate.groupKeys().isEmpty()
                        ? moveBindingsLast(joinGlobalAggregate(domain, Plans.getColumns(domain), aggregate), 0)
                        : rewriteNonemptyGroups(aggregate);
            case UnionAll union ->
                new UnionAll(union.inputs().stream().map(this::rewrite).toList());
            case TopK _ -> {
                TopK bound = (TopK) bindToRewrittenInput(node);
                List<Expression> keys = Plans.concatenate(bound.partitionKeys(), getBindingColumns(bound.input()));
                yield new TopK(bound.input(), keys, bound.ordering(), bound.offset(), bound.limit());
            }
            case Window window -> {
                Window bound = (Window) bindToRewrittenInput(node);
                List<Expression> keys = Plans.concatenate(bound.partitionKeys(), getBindingColumns(bound.input()));
                yield moveBindingsLast(
                        new Window(bound.input(), keys, bound.ordering(), bound.calls()),
                        window.input().getColumnCount());
            }
            case Recursion recursion -> rewriteRecursion(recursion);
            case TableScan _, ViewScan _, ConstantRows _, WorkingTable _ ->
                throw new IllegalStateException("leaf=" + node + " is correlated");
        };
    }

    /** All bindings iterate together, as further columns of the working table. */
    private LogicalPlan rewriteRecursion(Recursion recursion) {
        LogicalPlan workingTable =
                new WorkingTable(Plans.concatenate(recursion.step().getColumnTypes(), domain.getColumnTypes()));
        List<Integer> bindingColumns = IntStream.range(
                        recursion.getColumnCount(), recursion.getColumnCount() + variableCount)
                .boxed()
                .toList();
        return new Recursion(
                rewrite(recursion.seed()),
                rewriteStep(recursion.step(), correlation.getVariables(), domain, workingTable),
                recursion.isDistinct(),
                Plans.concatenate(recursion.keyColumns(), bindingColumns));
    }

    /** Returns a unary node over its rewritten input, with the variables replaced by that input's binding columns. */
    private LogicalPlan bindToRewrittenInput(LogicalPlan node) {
        return bindToInput(node, rewrite(node.getInputs().getFirst()));
    }

    private LogicalPlan bindToInput(LogicalPlan node, LogicalPlan input) {
        List<Expression> bindings = getBindingColumns(input);
        return LogicalPlans.mapExpressions(
                LogicalPlans.replaceInputs(node, List.of(input)),
                expression -> correlation.substitute(expression, bindings, IntUnaryOperator.identity()));
    }

    /** A filter that equates every variable with a value of its own rows computes the bindings without the domain, unless
     * the rows of other bindings could raise an error. */
    private LogicalPlan rewriteFilter(Filter filter) {
        List<Expression> conjuncts = Expressions.splitConjuncts(filter.predicate());
        List<Expression> bindings = correlation.getVariables().stream()
                .flatMap(variable -> Plans.findEquatedValues(filter.predicate(), variable)
                        .filter(value ->
                                Variables.isInputColumn(value) && value.type().equals(variable.type()))
                        .limit(1))
                .toList();
        if (correlation.isCorrelated(filter.input())
                || bindings.size() < variableCount
                || correlation.canFail()
                || (isGuarded && hasFallibleFilter(filter.input()))) {
            return bindToRewrittenInput(filter);
        }
        List<Expression> boundConjuncts = conjuncts.stream()
                .map(conjunct ->
                        simplifySelfEquality(correlation.substitute(conjunct, bindings, IntUnaryOperator.identity())))
                .toList();
        return Plans.appendColumns(Plans.filter(filter.input(), boundConjuncts), bindings);
    }

    private static boolean hasFallibleFilter(LogicalPlan plan) {
        return LogicalPlans.listNodes(plan).stream()
                .anyMatch(node -> node instanceof Filter filter
                        && Expressions.isFallible(filter.predicate())
                        && !Plans.containsErrorTest(filter.predicate()));
    }

    private static Expression simplifySelfEquality(Expression conjunct) {
        if (conjunct instanceof Call call
                && call.function() == ScalarFunction.EQUAL
                && call.arguments().getFirst().equals(call.arguments().getLast())) {
            return Expressions.not(
                    Calls.bind(ScalarFunction.IS_NULL, call.arguments().getFirst()));
        }
        return conjunct;
    }

    private LogicalPlan rewriteJoin(Join join) {
        boolean bindsRight = correlation.isCorrelated(join.right()) || join.kind() == JoinKind.FULL;
        boolean bindsLeft = !bindsRight || correlation.isCorrelated(join.left()) || join.kind() != JoinKind.INNER;
        LogicalPlan left = bindsLeft ? rewrite(join.left()) : join.left();
        LogicalPlan right = bindsRight ? rewrite(join.right()) : join.right();
        LogicalPlan product = new Join(JoinKind.INNER, left, right, Expressions.TRUE);
        int leftCount = join.left().getColumnCount();
        int rightStart = left.getColumnCount();

        List<Expression> bindings = getBindingColumns(bindsLeft ? left : product);
        List<Expression> conjuncts = new ArrayList<>();
        conjuncts.add(correlation.substitute(
                join.condition(), bindings, index -> index < leftCount ? index : index - leftCount + rightStart));
        if (bindsLeft && bindsRight) {
            conjuncts.addAll(Plans.matchIdentical(bindings, getBindingColumns(product)));
        }
        LogicalPlan rewritten = new Join(join.kind(), left, right, Expressions.and(conjuncts));
        if (!join.kind().hasRightColumns()) {
            return rewritten;
        }
        List<Expression> columns = Plans.concatenate(
                Plans.getColumns(product, 0, leftCount),
                Plans.getColumns(product, rightStart, rightStart + join.right().getColumnCount()));
        boolean isFull = join.kind() == JoinKind.FULL;
        return Plans.project(
                rewritten,
                Plans.concatenate(columns, isFull ? coalescePairs(bindings, getBindingColumns(product)) : bindings));
    }

    private static List<Expression> coalescePairs(List<Expression> left, List<Expression> right) {
        return IntStream.range(0, left.size())
                .<Expression>mapToObj(index -> new Coalesce(
                        List.of(left.get(index), right.get(index)),
                        left.get(index).type()))
                .toList();
    }

    private LogicalPlan moveBindingsLast(LogicalPlan plan, int firstBindingIndex) {
        List<Expression> columns = Plans.getColumns(plan);
        Collections.rotate(columns.subList(firstBindingIndex, columns.size()), -variableCount);
        return Plans.project(plan, columns);
    }
}
