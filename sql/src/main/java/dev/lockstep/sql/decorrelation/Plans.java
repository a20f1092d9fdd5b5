package dev.lockstep.sql.decorrelation;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Case;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.plan.logical.AggregateCall;
import dev.lockstep.plan.logical.AggregateFunction;
import dev.lockstep.plan.logical.LogicalPlan;
import dev.lockstep.plan.logical.LogicalPlan.Aggregate;
import dev.lockstep.plan.logical.LogicalPlan.ConstantRows;
import dev.lockstep.plan.logical.LogicalPlan.Filter;
import dev.lockstep.plan.logical.LogicalPlan.Project;
import dev.lockstep.plan.logical.LogicalPlan.TopK;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Constructors for the plan fragments that binding and decorrelation share. */
public final class Plans {
    /** One row without columns: the input of a SELECT without FROM. */
    public static final LogicalPlan SINGLE_ROW = new ConstantRows(List.of(List.of()), List.of());

    private Plans() {}

    public static Literal createBigint(long value) {
        return new Literal(value, DataType.BIGINT);
    }

    /** Returns {@code value} where {@code condition} is true, and NULL elsewhere. */
    public static Expression restrict(Expression condition, Expression value) {
        return new Case(List.of(new When(condition, value)), new Literal(null, value.type()), value.type());
    }

    /** Returns the predicate that {@code value} is an error. */
    public static Expression testError(Expression value) {
        return new Call(ScalarFunction.IS_ERROR, List.of(value), DataType.BOOLEAN);
    }

    public static boolean containsErrorTest(Expression expression) {
        return Expressions.containsNode(
                expression, node -> node instanceof Call call && call.function() == ScalarFunction.IS_ERROR);
    }

    /** Returns a mutable list of references to all columns of {@code plan}. */
    public static List<Expression> getColumns(LogicalPlan plan) {
        List<Expression> columns = new ArrayList<>();
        plan.getColumnTypes().forEach(type -> columns.add(new ColumnReference(columns.size(), type)));
        return columns;
    }

    /** Returns references to the columns of {@code plan} from {@code start} up to {@code end}, exclusive. */
    public static List<Expression> getColumns(LogicalPlan plan, int start, int end) {
        return List.copyOf(getColumns(plan).subList(start, end));
    }

    /** Returns a projection, or {@code input} if it would change nothing. */
    public static LogicalPlan project(LogicalPlan input, List<Expression> expressions) {
        return expressions.equals(getColumns(input)) ? input : new Project(input, List.copyOf(expressions));
    }

    public static LogicalPlan appendColumns(LogicalPlan input, List<Expression> expressions) {
        return project(input, concatenate(getColumns(input), expressions));
    }

    public static LogicalPlan keepLeadingColumns(LogicalPlan input, int columnCount) {
        return project(input, getColumns(input, 0, columnCount));
    }

    public static LogicalPlan filter(LogicalPlan input, List<Expression> conjuncts) {
        return conjuncts.isEmpty() ? input : new Filter(input, Expressions.and(conjuncts));
    }

    /**
     * Groups by SQL equality and returns the keys followed by the calls' results. Where equal values can look different,
     * as 1.0 and 1.00 do, the group shows one of its own values rather than the normalized one.
     */
    public static LogicalPlan group(LogicalPlan input, List<Expression> keys, List<AggregateCall> calls) {
        List<Expression> normalizedKeys = normalizeKeys(keys);
        List<AggregateCall> allCalls = new ArrayList<>(calls);
        List<Expression> outputs = new ArrayList<>();
        for (int index = 0; index < keys.size(); index++) {
            Expression key = keys.get(index);
            Expression output = new ColumnReference(index, key.type());
            int nextColumn = keys.size() + allCalls.size();
            if (key.type().isFloatingPoint()) {
                allCalls.add(AggregateCall.of(AggregateFunction.COUNT, markUnlessNegativeZero(key), DataType.BIGINT));
                output = restoreNegativeZero(output, new ColumnReference(nextColumn, DataType.BIGINT));
            } else if (!key.equals(normalizedKeys.get(index))) {
                allCalls.add(AggregateCall.of(AggregateFunction.MIN, key, key.type()));
                output = new ColumnReference(nextColumn, key.type());
            }
            outputs.add(output);
        }
        LogicalPlan aggregate = new Aggregate(input, normalizedKeys, List.copyOf(allCalls));
        return project(aggregate, concatenate(outputs, getColumns(aggregate, keys.size(), keys.size() + calls.size())));
    }

    /** Returns a value that is NULL exactly where the floating-point {@code value} is NULL or -0. */
    public static Expression markUnlessNegativeZero(Expression value) {
        Expression differs =
                new Call(ScalarFunction.NOT_EQUAL, List.of(value, new Literal(-0.0, value.type())), DataType.BOOLEAN);
        return restrict(differs, Expressions.TRUE);
    }

    /** Negates a group's {@code result}, which is then 0 or NULL, if {@link #markUnlessNegativeZero} marked no row. */
    public static Expression restoreNegativeZero(Expression result, Expression markCount) {
        return Calls.bindCase(
                List.of(new When(
                        Calls.bind(ScalarFunction.EQUAL, markCount, createBigint(0)),
                        Calls.bind(ScalarFunction.NEGATE, result))),
                result);
    }

    /** Removes duplicate rows by SQL equality. */
    public static LogicalPlan distinct(LogicalPlan input) {
        return input.getColumnCount() == 0
                ? new TopK(input, List.of(), List.of(), 0, 1)
                : group(input, getColumns(input), List.of());
    }

    /** Returns the other operand of each conjunct of {@code predicate} that has the form {@code operand = value}. */
    public static Stream<Expression> findEquatedValues(Expression predicate, Expression operand) {
        return Expressions.splitConjuncts(predicate).stream()
                .filter(conjunct -> conjunct instanceof Call call
                        && call.function() == ScalarFunction.EQUAL
                        && call.arguments().contains(operand))
                .map(equality ->
                        equality.getChildren().get(1 - equality.getChildren().indexOf(operand)));
    }

    public static List<Expression> normalizeKeys(List<Expression> keys) {
        return keys.stream().map(Calls::normalizeKey).toList();
    }

    public static <T> List<T> concatenate(List<? extends T> first, List<? extends T> second) {
        return Stream.<T>concat(first.stream(), second.stream()).toList();
    }

    /** Returns conditions that pair up identical values: NULL matches NULL, and 1.0 does not match 1.00. */
    public static List<Expression> matchIdentical(List<Expression> left, List<Expression> right) {
        return IntStream.range(0, left.size())
                .<Expression>mapToObj(index -> new Call(
                        ScalarFunction.IS_NOT_DISTINCT_FROM,
                        List.of(left.get(index), right.get(index)),
                        DataType.BOOLEAN))
                .toList();
    }
}
