package dev.lockstep.sql.decorrelation;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Coalesce;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.Aggregate;
import dev.lockstep.plan.logical.LogicalPlan.Filter;
import dev.lockstep.plan.logical.LogicalPlan.Join;
import dev.lockstep.plan.logical.LogicalPlan.Project;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.sql.SqlLimits;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A join whose right side is evaluated for each row of the left side, expressed with ordinary joins. Filters and
 * projections over an uncorrelated input become the join's condition and output; every other shape goes through
 * {@link DomainPushdown}.
 */
public final class DependentJoin {
    private final LogicalPlan outer;
    private final LogicalPlan subplan;
    private final Correlation correlation;
    private final List<Expression> bindings;
    private final DomainPushdown pushdown;

    /** The rows of {@code input} that satisfy {@code conjuncts}, projected to {@code outputs}. */
    private record Selection(LogicalPlan input, List<Expression> conjuncts, List<Expression> outputs) {}

    /**
     * Prepares a join of {@code outer} with {@code subplan}.
     *
     * @param domainSource a plan with the leading columns of {@code outer} and at least its rows, such as {@code outer}
     *     before earlier dependent joins; it supplies the bindings when it has all of them
     * @param positions the column of {@code outer} for each variable that it provides
     */
    public DependentJoin(
            LogicalPlan outer, LogicalPlan domainSource, Map<Expression, Integer> positions, LogicalPlan subplan) {
        this.outer = outer;
        this.subplan = subplan;
        this.correlation = new Correlation(subplan, positions::containsKey);
        List<Integer> indexes = correlation.getVariables().stream()
                .map(variable -> requireNonNull(positions.get(variable)))
                .toList();
        this.bindings = indexes.stream().map(Plans.getColumns(outer)::get).toList();
        boolean hasAllBindings = indexes.stream().allMatch(index -> index < domainSource.getColumnCount());
        this.pushdown = new DomainPushdown(
                correlation, new Aggregate(hasAllBindings ? domainSource : outer, bindings, List.of()));
    }

    public boolean isCorrelated() {
        return !bindings.isEmpty();
    }

    /** Returns the join of any kind but FULL, with the columns that an ordinary join of that kind has. */
    public LogicalPlan join(JoinKind kind) {
        return kind == JoinKind.INNER ? joinInner(subplan) : joinNode(kind, subplan);
    }

    /** Returns the outer rows with one more column that tells whether the subplan has a row. */
    public LogicalPlan markExistence() {
        if (!isCorrelated()) {
            LogicalPlan count = new Aggregate(subplan, List.of(), List.of(AggregateCall.countRows()));
            Expression exists =
                    Calls.bind(ScalarFunction.GREATER, Plans.getColumns(count).getFirst(), Plans.createBigint(0));
            return new Join(JoinKind.INNER, outer, new Project(count, List.of(exists)), Expressions.TRUE);
        }
        LogicalPlan rewritten = pushdown.rewrite(subplan);
        LogicalPlan matches = new Aggregate(rewritten, pushdown.getBindingColumns(rewritten), List.of());
        LogicalPlan marks =
                new Project(matches, Plans.concatenate(List.of(Expressions.TRUE), Plans.getColumns(matches)));
        LogicalPlan joined = pushdown.joinOnBindings(JoinKind.LEFT, outer, bindings, marks);
        List<Expression> columns = Plans.getColumns(joined);
        columns.add(new Coalesce(List.of(columns.removeLast(), Expressions.FALSE), DataType.BOOLEAN));
        return new Project(joined, columns);
    }

    /** Projections run after the join, so that they see the outer row and the results of an empty aggregate. */
    private LogicalPlan joinInner(LogicalPlan node) {
        if (node == Plans.SINGLE_ROW) {
            return outer;
        } else if (correlation.isCorrelated(node) && node instanceof Project project) {
            return projectOutputs(joinInner(project.input()), project.expressions());
        } else if (correlation.isCorrelated(node)
                && node instanceof Aggregate aggregate
                && aggregate.groupKeys().isEmpty()) {
            return pushdown.joinGlobalAggregate(outer, bindings, aggregate);
        }
        return joinNode(JoinKind.INNER, node);
    }

    private LogicalPlan joinNode(JoinKind kind, LogicalPlan node) {
        Selection selection = extractSelection(node);
        if (selection == null
                || (kind == JoinKind.LEFT && !selection.outputs().stream().allMatch(Variables::isInputColumn))) {
            return pushdown.joinOnBindings(kind, outer, bindings, pushdown.rewrite(node));
        }
        LogicalPlan join = new Join(kind, outer, selection.input(), bindToJoin(Expressions.and(selection.conjuncts())));
        return kind.hasRightColumns() ? projectOutputs(join, selection.outputs()) : join;
    }

    private @Nullable Selection extractSelection(LogicalPlan node) {
        if (!correlation.isCorrelated(node)) {
            return new Selection(node, List.of(), Plans.getColumns(node));
        }
        Selection below = node instanceof Project || node instanceof Filter
                ? extractSelection(node.getInputs().getFirst())
                : null;
        if (below == null) {
            return null;
        }
        List<Expression> expressions = LogicalPlans.getExpressions(node).stream()
                .map(expression -> SqlLimits.checkExpressionSize(Variables.replaceReferences(
                        expression,
                        reference -> Variables.isVariable(reference)
                                ? reference
                                : below.outputs().get(reference.index()))))
                .toList();
        return node instanceof Project
                ? new Selection(below.input(), below.conjuncts(), expressions)
                : new Selection(below.input(), Plans.concatenate(below.conjuncts(), expressions), below.outputs());
    }

    private LogicalPlan projectOutputs(LogicalPlan join, List<Expression> outputs) {
        return Plans.project(
                join,
                Plans.concatenate(
                        Plans.getColumns(outer),
                        outputs.stream().map(this::bindToJoin).toList()));
    }

    private Expression bindToJoin(Expression expression) {
        int outerColumnCount = outer.getColumnCount();
        return correlation.substitute(expression, bindings, index -> index + outerColumnCount);
    }
}
