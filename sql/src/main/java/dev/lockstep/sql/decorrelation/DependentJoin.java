package dev.lockstep.sql.decorrelation;

import static java.util.Objects.requireNonNull;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Coalesce;
import dev.lockstep.expression.Expressions;
import dev.lockstep.plan.logical.AggregateFunction;
import dev.lockstep.plan.logical.JoinKind;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.Aggregate;
import dev.lockstep.plan.logical.LogicalPlan.Join;
import dev.lockstep.plan.logical.LogicalPlan.Project;
import dev.lockstep.plan.logical.LogicalPlan.TopK;
import java.util.List;
import java.util.Map;

/**
 * A join whose right side is evaluated for each row of the left side, expressed with ordinary joins. Filters and
 * projections over an uncorrelated input become the join's condition and output; every other shape goes through
 * {@link DomainPushdown}.
 */
public final class DependentJoin {
    private final LogicalPlan outer;
    private final LogicalPlan domainSource;
    private final Map<Expression, Integer> positions;
    private final LogicalPlan subplan;
    private final Correlation correlation;
    private final List<Expression> bindings;
    private final DomainPushdown pushdown;

    /** The outer column of each variable. The bindings may be other columns with the same values. */
    private final List<Expression> variableColumns;

    private final boolean isGuarded;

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
        this.domainSource = domainSource;
        this.positions = positions;
        this.subplan = KeyFilterPushdown.rewrite(subplan);
        this.correlation = new Correlation(this.subplan, positions::containsKey);
        List<Integer> indexes = correlation.getVariables().stream()
                .map(variable -> requireNonNull(positions.get(variable)))
                .toList();
        this.variableColumns =
                indexes.stream().map(Plans.getColumns(outer)::get).toList();
        LogicalPlan source =
                indexes.stream().allMatch(index -> index < domainSource.getColumnCount()) ? domainSource : outer;
        Domain domain = selectsFirstRow(subplan) && !correlation.canFail()
                ? Domain.ofJoinSide(source, variableColumns)
                : Domain.of(source, variableColumns);
        this.isGuarded = false;
        this.bindings = domain.bindings();
        this.pushdown = new DomainPushdown(correlation, domain.rows(), false);
    }

    /** Returns whether {@code plan} is a single extremum or a first row, for which a binding that is not needed costs little. */
    private static boolean selectsFirstRow(LogicalPlan plan) {
        return switch (plan) {
            case Project project -> selectsFirstRow(project.input());
            case TopK topK -> topK.limit() == 1;
            case Aggregate aggregate ->
                aggregate.calls().size() == 1
                        && (aggregate.calls().getFirst().function() == AggregateFunction.MIN
                                || aggregate.calls().getFirst().function() == AggregateFunction.MAX);
            default -> false;
        };
    }

    private DependentJoin(DependentJoin original, Expression guard, LogicalPlan guardedRows) {
        this.outer = original.outer;
        this.domainSource = guardedRows;
        this.positions = original.positions;
        this.subplan = original.subplan;
        this.correlation = original.correlation;
        this.variableColumns = original.variableColumns;
        this.isGuarded = true;
        this.bindings = variableColumns.stream()
                .map(binding -> Plans.restrict(guard, binding))
                .toList();
        this.pushdown = new DomainPushdown(correlation, new Aggregate(domainSource, variableColumns, List.of()), true);
    }

    /**
     * Returns a join whose {@link #joinValue} and {@link #markExistence} evaluate the subplan only for the outer rows that satisfy
     * {@code guard}. The result for the other rows is arbitrary.
     *
     * @param guardedRows exactly those rows, with at least the leading columns that hold the bindings
     */
    public DependentJoin restrictTo(Expression guard, LogicalPlan guardedRows) {
        return new DependentJoin(this, guard, guardedRows);
    }

    /** Returns the outer rows with the column of a subplan that has at most one row. */
    public LogicalPlan joinValue() {
        return pushdown.joinOnBindings(JoinKind.LEFT, outer, bindings, pushdown.rewrite(subplan));
    }

    /** Returns the join of any kind but FULL, with the columns that an ordinary join of that kind has. */
    public LogicalPlan join(JoinKind kind) {
        return switch (kind) {
            case INNER -> joinInner(subplan);
            case SEMI, ANTI -> joinExistence(kind);
            case LEFT -> joinRows(kind, subplan);
            case FULL, AS_OF -> throw new IllegalArgumentException("a dependent join cannot have kind=" + kind);
        };
    }

    /** Returns the outer rows with one more column that tells whether the subplan has a row. */
    public LogicalPlan markExistence() {
        return isGuarded ? joinMarks() : new DependentJoin(outer, domainSource, positions, reduceSubplan()).joinMarks();
    }

    private LogicalPlan joinMarks() {
        LogicalPlan joined;
        if (bindings.isEmpty()) {
            LogicalPlan mark = new TopK(new Project(subplan, List.of(Expressions.TRUE)), List.of(), List.of(), 0, 1);
            joined = new Join(JoinKind.LEFT, outer, mark, Expressions.TRUE);
        } else {
            LogicalPlan rewritten = pushdown.rewrite(subplan);
            LogicalPlan matches = new Aggregate(rewritten, pushdown.getBindingColumns(rewritten), List.of());
            LogicalPlan marks =
                    new Project(matches, Plans.concatenate(List.of(Expressions.TRUE), Plans.getColumns(matches)));
            joined = pushdown.joinOnBindings(JoinKind.LEFT, outer, bindings, marks);
        }
        List<Expression> columns = Plans.getColumns(joined);
        columns.add(new Coalesce(List.of(columns.removeLast(), Expressions.FALSE), DataType.BOOLEAN));
        return new Project(joined, columns);
    }

    /** Returns a plan that has a row under the same bindings as the subplan, and possibly fewer rows. */
    private LogicalPlan reduceSubplan() {
        Selection selection = Selection.extract(subplan, correlation);
        Selection reduced =
                correlation.isCorrelated(selection.input()) ? selection : selection.reduceToExtremum(correlation);
        return reduced.input() == selection.input() ? subplan : Plans.filter(reduced.input(), reduced.conjuncts());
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
        return joinRows(JoinKind.INNER, node);
    }

    private LogicalPlan joinRows(JoinKind kind, LogicalPlan node) {
        Selection selection = Selection.extract(node, correlation);
        if (correlation.isCorrelated(selection.input())
                || (kind == JoinKind.LEFT && !selection.outputs().stream().allMatch(Variables::isInputColumn))) {
            return pushdown.joinOnBindings(kind, outer, bindings, pushdown.rewrite(node));
        }
        return projectOutputs(joinSelection(kind, selection), selection.outputs());
    }

    private LogicalPlan joinExistence(JoinKind kind) {
        Selection selection = Selection.extract(subplan, correlation);
        if (!correlation.isCorrelated(selection.input())) {
            return joinSelection(kind, selection.reduceToExtremum(correlation));
        } else if (selection.rejectsEmptyAggregate()) {
            return new DependentJoin(outer, domainSource, positions, selection.input())
                    .joinNonemptyGroups(kind, bindToJoin(Expressions.and(selection.conjuncts())));
        }
        return pushdown.joinOnBindings(kind, outer, bindings, pushdown.rewrite(subplan));
    }

    /** Joins with the subplan, which is a global aggregate, under the bindings for which it has input rows. */
    private LogicalPlan joinNonemptyGroups(JoinKind kind, Expression condition) {
        LogicalPlan groups = pushdown.rewriteNonemptyGroups((Aggregate) subplan);
        return new Join(
                kind, outer, groups, Expressions.and(pushdown.matchBindings(outer, bindings, groups), condition));
    }

    private LogicalPlan joinSelection(JoinKind kind, Selection selection) {
        return new Join(kind, outer, selection.input(), bindToJoin(Expressions.and(selection.conjuncts())));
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
