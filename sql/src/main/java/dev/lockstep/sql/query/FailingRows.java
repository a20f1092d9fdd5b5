package dev.lockstep.sql.query;

import dev.lockstep.expression.Expression;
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
import dev.lockstep.plan.logical.LogicalPlan.TopK;
import dev.lockstep.plan.logical.LogicalPlan.UnionAll;
import dev.lockstep.plan.logical.LogicalPlan.Window;
import dev.lockstep.plan.logical.LogicalPlans;
import dev.lockstep.sql.SqlLimits;
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.decorrelation.Variables;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Withholds the input rows on which the uncorrelated operators of a subquery would fail, as long as no outer row reaches the subquery:
 *
 * <pre>input = (rows that do not fail) UNION ALL ((rows that fail) SEMI JOIN reachingRows)</pre>
 *
 * <p>Once a row reaches it, every input is complete, so the subquery has exactly its usual rows and errors. Join keys and bounds of
 * {@code now()} keep their form, and the semi join stores only the failing rows.
 */
final class FailingRows {
    /** The input of a union that this class has built, and the condition under which a row of it is withheld. */
    private record Split(LogicalPlan rows, Expression fails) {}

    private final BindingContext context;
    private final LogicalPlan reachingRows;
    private final IdentityHashMap<LogicalPlan, LogicalPlan> rewrittenNodes = new IdentityHashMap<>();
    private final IdentityHashMap<LogicalPlan, Split> splitsByUnion = new IdentityHashMap<>();

    private FailingRows(BindingContext context, LogicalPlan reachingRows) {
        this.context = context;
        this.reachingRows = reachingRows;
    }

    static boolean isApplicable(LogicalPlan subquery, BindingContext context) {
        return withholdRows(subquery, Plans.SINGLE_ROW, context) != subquery;
    }

    /** Returns {@code subquery} itself if {@code reachingRows} is correlated, because each input would be copied for each binding. */
    static LogicalPlan withholdRows(LogicalPlan subquery, LogicalPlan reachingRows, BindingContext context) {
        if (!context.withholdsFailingRows() || !Variables.collect(reachingRows).isEmpty()) {
            return subquery;
        }
        LogicalPlan count = new Aggregate(reachingRows, List.of(), List.of(AggregateCall.countRows()));
        Expression isPositive =
                Calls.bind(ScalarFunction.GREATER, Plans.getColumns(count).getFirst(), Plans.createBigint(0));
        return new FailingRows(context, new Filter(count, isPositive)).rewriteNode(subquery);
    }

    private LogicalPlan rewriteNode(LogicalPlan node) {
        // The reaching rows may be those of an enclosing recursion, which an inner one cannot read.
        if (node instanceof LogicalPlan.Recursion || (context.breaksSharedTies(node) && !context.isOutOfScope(node))) {
            return node;
        }
        LogicalPlan rewritten = rewrittenNodes.get(node);
        if (rewritten == null) {
            List<LogicalPlan> inputs = new ArrayList<>(node.getInputs());
            inputs.replaceAll(this::rewriteNode);
            rewritten = LogicalPlans.replaceInputs(node, inputs);
            List<Expression> values = listRaisedValues(node);
            if (!values.isEmpty() && Variables.collect(node).isEmpty()) {
                rewritten = restrictInputs(rewritten, values);
            }
            rewrittenNodes.put(node, rewritten);
        }
        return rewritten;
    }

    /** Returns the expressions whose errors {@code node} raises instead of passing them on as values. */
    private static List<Expression> listRaisedValues(LogicalPlan node) {
        return switch (node) {
            case Filter filter -> Expressions.splitConjuncts(filter.predicate());
            case Join join -> Expressions.splitConjuncts(join.condition());
            case Aggregate aggregate -> aggregate.groupKeys();
            case TopK topK -> topK.partitionKeys();
            case Window window -> window.partitionKeys();
            default -> List.of();
        };
    }

    /** Restricts each input of {@code node} by the parts of {@code values} that read only that input. */
    private LogicalPlan restrictInputs(LogicalPlan node, List<Expression> values) {
        List<LogicalPlan> inputs = new ArrayList<>();
        int columnCount = 0;
        for (LogicalPlan input : node.getInputs()) {
            int startIndex = columnCount;
            columnCount += input.getColumnCount();
            Set<Expression> parts = new LinkedHashSet<>();
            for (Expression value : values) {
                collectParts(value, startIndex, columnCount, parts);
            }
            inputs.add(parts.isEmpty() ? input : restrictRows(input, List.copyOf(parts)));
        }
        return LogicalPlans.replaceInputs(node, inputs);
    }

    /** Collects the largest parts without {@code now()} over the columns from {@code startIndex} up to {@code endIndex}. A test for errors handles its own. */
    private static void collectParts(Expression value, int startIndex, int endIndex, Set<Expression> parts) {
        BitSet columns = Expressions.getReferencedColumns(value);
        if (columns.get(startIndex, endIndex).isEmpty() || Plans.containsErrorTest(value)) {
            return;
        }
        if (columns.nextSetBit(0) >= startIndex && columns.length() <= endIndex && !Expressions.containsNow(value)) {
            parts.add(Expressions.remapColumns(value, index -> index - startIndex));
        } else {
            value.getChildren().forEach(operand -> collectParts(operand, startIndex, endIndex, parts));
        }
    }

    /** Splits the rows below all projections, filters and joins, which the planner therefore still merges and reorders. */
    private LogicalPlan restrictRows(LogicalPlan rows, List<Expression> values) {
        if (rows instanceof Project project) {
            return restrictInputs(
                    rows,
                    values.stream()
                            .map(value -> SqlLimits.checkExpressionSize(
                                    Expressions.substituteColumns(value, project.expressions())))
                            .toList());
        } else if (rows instanceof Filter || rows instanceof Join) {
            return restrictInputs(rows, values);
        }
        Expression fails = Expressions.or(values.stream()
                .filter(Expressions::isFallible)
                .map(Plans::testError)
                .toList());
        return fails.equals(Expressions.FALSE) ? rows : splitRows(rows, fails);
    }

    /** Replaces an earlier split of the same input, because nested splits would double the branches with each join. */
    private LogicalPlan splitRows(LogicalPlan rows, Expression fails) {
        Split earlier = splitsByUnion.get(rows);
        if (earlier != null) {
            return splitRows(earlier.rows(), Expressions.or(List.of(earlier.fails(), fails)));
        }
        LogicalPlan union = new UnionAll(List.of(
                new Filter(rows, Expressions.not(fails)),
                new Join(JoinKind.SEMI, new Filter(rows, fails), reachingRows, Expressions.TRUE)));
        splitsByUnion.put(union, new Split(rows, fails));
        return union;
    }
}
