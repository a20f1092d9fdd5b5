package dev.lockstep.sql.query;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.AggregateFunction;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.Aggregate;
import dev.lockstep.plan.logical.LogicalPlan.UnionAll;
import dev.lockstep.plan.logical.LogicalPlan.Window;
import dev.lockstep.plan.logical.WindowCall;
import dev.lockstep.plan.logical.WindowFrame;
import dev.lockstep.plan.logical.WindowFunction;
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.syntax.QuerySyntax.SetOperation;
import dev.lockstep.sql.syntax.QuerySyntax.SetOperator;
import java.util.List;
import java.util.stream.IntStream;

/** Expresses UNION, INTERSECT and EXCEPT with {@link UnionAll} and {@link Aggregate}. */
final class SetOperations {
    private static final Literal ONE = new Literal(1L, DataType.INTEGER);
    private static final Literal ZERO = new Literal(0L, DataType.INTEGER);

    private SetOperations() {}

    /** Returns for each column its left and its right value, converted to their common type. */
    static List<List<Expression>> unifyColumns(
            SetOperation operation, BoundQuery left, BoundQuery right, BindingContext context) {
        if (left.names().size() != right.names().size()) {
            throw LockstepException.format(
                    ErrorCode.SYNTAX_ERROR, "each %s query must have the same number of columns", operation.operator());
        }
        return IntStream.range(0, left.names().size())
                .mapToObj(index -> TypeModifiers.unifyColumn(
                        StringTypes.alignWithFirst(
                                List.of(
                                        left.outputs().get(index),
                                        right.outputs().get(index)),
                                context),
                        operation.operator().name()))
                .toList();
    }

    static BoundQuery combine(SetOperation operation, BoundQuery left, BoundQuery right, BindingContext context) {
        List<List<Expression>> pairs = unifyColumns(operation, left, right, context);
        LogicalPlan leftPlan =
                Plans.project(left.plan(), pairs.stream().map(List::getFirst).toList());
        LogicalPlan rightPlan =
                Plans.project(right.plan(), pairs.stream().map(List::getLast).toList());
        return BoundQuery.of(combinePlans(operation, leftPlan, rightPlan), left.names());
    }

    private static LogicalPlan combinePlans(SetOperation operation, LogicalPlan left, LogicalPlan right) {
        if (operation.operator() == SetOperator.UNION) {
            LogicalPlan leftRows = !operation.isAll() && isDistinctUnion(left)
                    ? left.getInputs().getFirst()
                    : left;
            List<LogicalPlan> leftInputs = leftRows instanceof UnionAll union ? union.inputs() : List.of(leftRows);
            LogicalPlan union = new UnionAll(Plans.concatenate(leftInputs, List.of(right)));
            return operation.isAll() ? union : Plans.distinct(union);
        }
        boolean isIntersection = operation.operator() == SetOperator.INTERSECT;
        LogicalPlan rows = operation.isAll()
                ? selectByPresence(numberDuplicates(left), numberDuplicates(right), isIntersection)
                : selectByPresence(left, right, isIntersection);
        return Plans.keepLeadingColumns(rows, left.getColumnCount());
    }

    /** In a chain of UNIONs only the last one needs to remove duplicates. */
    private static boolean isDistinctUnion(LogicalPlan plan) {
        return plan instanceof Aggregate aggregate
                && aggregate.input() instanceof UnionAll union
                && aggregate.calls().isEmpty()
                && !aggregate.groupKeys().isEmpty()
                && aggregate.groupKeys().equals(Plans.getColumns(union));
    }

    /** Makes the k-th copy of a row distinct from the others, which reduces an ALL operation to the plain one. */
    private static LogicalPlan numberDuplicates(LogicalPlan input) {
        WindowCall rowNumber =
                new WindowCall(WindowFunction.ROW_NUMBER, List.of(), WindowFrame.DEFAULT, DataType.BIGINT);
        return new Window(input, Plans.normalizeKeys(Plans.getColumns(input)), List.of(), List.of(rowNumber));
    }

    /** Returns the distinct rows of {@code left} that are in {@code right}, or those that are not; then two counts. */
    private static LogicalPlan selectByPresence(LogicalPlan left, LogicalPlan right, boolean isPresentInRight) {
        int columnCount = left.getColumnCount();
        LogicalPlan tagged = new UnionAll(
                List.of(Plans.appendColumns(left, List.of(ONE, ZERO)), Plans.appendColumns(right, List.of(ZERO, ONE))));
        List<AggregateCall> counts = Plans.getColumns(tagged, columnCount, columnCount + 2).stream()
                .map(tag -> AggregateCall.of(AggregateFunction.SUM, tag, DataType.BIGINT))
                .toList();
        LogicalPlan groups = Plans.group(tagged, Plans.getColumns(tagged, 0, columnCount), counts);
        List<Expression> columns = Plans.getColumns(groups);
        return Plans.filter(
                groups,
                List.of(
                        Calls.bind(ScalarFunction.GREATER, columns.get(columnCount), ZERO),
                        Calls.bind(
                                isPresentInRight ? ScalarFunction.GREATER : ScalarFunction.EQUAL,
                                columns.getLast(),
                                ZERO)));
    }
}
