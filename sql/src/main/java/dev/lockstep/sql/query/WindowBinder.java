package dev.lockstep.sql.query;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.plan.logical.WindowCall;
import dev.lockstep.plan.logical.WindowFrame;
import dev.lockstep.plan.logical.WindowFunction;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.decorrelation.Plans;
import dev.lockstep.sql.query.QueryLevel.WindowOrder;
import dev.lockstep.sql.syntax.ExpressionSyntax.FunctionCall;
import dev.lockstep.sql.syntax.ExpressionSyntax.WindowSyntax;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds one window function call to an expression over the variables of primitive {@link WindowFunction}s. */
final class WindowBinder {
    /** The least and the greatest number of arguments of each function that is not an aggregate. */
    private static final Map<String, Range<Integer>> ARGUMENT_COUNTS = ImmutableMap.<String, Range<Integer>>builder()
            .putAll(Maps.toMap(
                    List.of("row_number", "rank", "dense_rank", "percent_rank", "cume_dist"), _ -> Range.singleton(0)))
            .putAll(Maps.toMap(List.of("ntile", "first_value", "last_value"), _ -> Range.singleton(1)))
            .putAll(Maps.toMap(List.of("lag", "lead"), _ -> Range.closed(1, 3)))
            .put("nth_value", Range.singleton(2))
            .buildOrThrow();

    private static final Literal ONE = Plans.createBigint(1);

    private final Scope scope;
    private final FunctionCall call;
    private final WindowOrder order;
    private final WindowFrame frame;

    WindowBinder(Scope scope, FunctionCall call, WindowSyntax reference) {
        scope.level().getClause().checkAllowsWindows();
        WindowSyntax window = mergeBaseWindow(reference, scope.level());
        FrameBinder frameBinder = new FrameBinder(scope, scope.bindOrdering(window.ordering()), window.frame());
        this.scope = scope;
        this.call = call;
        this.frame = frameBinder.getFrame();
        this.order = new WindowOrder(
                window.partitionKeys().stream().map(scope::bindTyped).toList(), frameBinder.getOrdering());
    }

    static boolean isWindowFunction(String name) {
        return ARGUMENT_COUNTS.containsKey(name);
    }

    /** Returns {@code window} with the clauses of the named window that it extends. */
    static WindowSyntax mergeBaseWindow(WindowSyntax window, QueryLevel level) {
        if (window.baseName() == null) {
            return window;
        }
        WindowSyntax base = level.getNamedWindows().get(window.baseName());
        if (base == null) {
            throw LockstepException.format(
                    ErrorCode.UNDEFINED_OBJECT, "window \"%s\" does not exist", window.baseName());
        } else if (window.partitionKeys().isEmpty() && window.ordering().isEmpty() && window.frame() == null) {
            return base;
        } else if (!window.partitionKeys().isEmpty()
                || base.frame() != null
                || (!window.ordering().isEmpty() && !base.ordering().isEmpty())) {
            throw LockstepException.format(
                    ErrorCode.WINDOWING_ERROR, "cannot override a clause of window \"%s\"", window.baseName());
        }
        return new WindowSyntax(
                null, base.partitionKeys(), Plans.concatenate(base.ordering(), window.ordering()), window.frame());
    }

    Expression bind() {
        if (call.distinct() || !call.ordering().isEmpty()) {
            throw SqlErrors.createUnsupported(
                    "DISTINCT, WITHIN GROUP or ORDER BY in the arguments of a window function");
        }
        if (Aggregates.isAggregate(call.name())) {
            Expression filter = call.filter() == null ? null : scope.bindCondition(call.filter());
            return new Aggregates(
                            call,
                            Aggregates.bindArguments(call, scope),
                            filter,
                            (function, arguments, type) ->
                                    createCall(WindowFunction.valueOf(function.name()), arguments, frame, type))
                    .expand();
        }
        Range<Integer> argumentCounts = ARGUMENT_COUNTS.get(call.name());
        if (argumentCounts == null || !argumentCounts.contains(call.arguments().size())) {
            throw LockstepException.format(
                    ErrorCode.UNDEFINED_FUNCTION,
                    "window function %s with %d arguments does not exist",
                    call.name(),
                    call.arguments().size());
        } else if (call.filter() != null) {
            throw SqlErrors.createUnsupported("FILTER on a window function that is not an aggregate");
        }
        return expandFunction(scope.bindAll(call.arguments()));
    }

    private Expression expandFunction(List<Expression> arguments) {
        if (Set.of("ntile", "nth_value").contains(call.name()) && evaluateInteger(arguments.getLast()) == null) {
            return new Literal(
                    null,
                    arguments.size() == 1
                            ? DataType.INTEGER
                            : Coercions.resolveUnknown(arguments.getFirst()).type());
        }
        return switch (call.name()) {
            case "row_number" -> createRank(WindowFunction.ROW_NUMBER);
            case "rank" -> createRank(WindowFunction.RANK);
            case "dense_rank" -> createRank(WindowFunction.DENSE_RANK);
            case "percent_rank" ->
                divideAsDouble(
                        subtract(createRank(WindowFunction.RANK), ONE),
                        Calls.bind(ScalarFunction.GREATEST, subtract(countRows(WindowFrame.PARTITION), ONE), ONE));
            case "cume_dist" -> divideAsDouble(countRows(WindowFrame.DEFAULT), countRows(WindowFrame.PARTITION));
            case "ntile" -> expandNtile(evaluatePositive(arguments.getFirst()));
            case "first_value" -> selectValue(WindowFunction.FIRST_VALUE, arguments.getFirst(), List.of());
            case "last_value" -> selectValue(WindowFunction.LAST_VALUE, arguments.getFirst(), List.of());
            case "nth_value" ->
                selectValue(
                        WindowFunction.NTH_VALUE, arguments.getFirst(), List.of(evaluatePositive(arguments.getLast())));
            default -> expandShift(arguments);
        };
    }

    /** The first {@code rowCount % bucketCount} buckets hold one row more than the others. */
    private Expression expandNtile(Expression bucketCount) {
        Expression rowIndex = subtract(createRank(WindowFunction.ROW_NUMBER), ONE);
        Expression smallSize = Calls.bind(ScalarFunction.DIVIDE, countRows(WindowFrame.PARTITION), bucketCount);
        Expression largeCount = Calls.bind(ScalarFunction.MODULO, countRows(WindowFrame.PARTITION), bucketCount);
        Expression indexAmongLarge =
                Calls.bind(ScalarFunction.DIVIDE, rowIndex, Calls.bind(ScalarFunction.ADD, smallSize, ONE));
        Expression bucketIndex = Calls.bindCase(
                List.of(new When(Calls.bind(ScalarFunction.LESS, indexAmongLarge, largeCount), indexAmongLarge)),
                Calls.bind(ScalarFunction.DIVIDE, subtract(rowIndex, largeCount), smallSize));
        return Coercions.coerce(
                Calls.bind(ScalarFunction.ADD, bucketIndex, ONE), DataType.INTEGER, CoercionContext.ASSIGNMENT);
    }

    private Expression expandShift(List<Expression> arguments) {
        List<Expression> values = Coercions.unify(
                StringTypes.alignWithFirst(
                        List.of(
                                arguments.getFirst(),
                                arguments.size() == 3 ? arguments.getLast() : Constants.createUntyped(null)),
                        scope.context()),
                call.name());
        DataType type = values.getFirst().type();
        Long offset = arguments.size() == 1 ? Long.valueOf(1) : evaluateInteger(arguments.get(1));
        if (offset == null) {
            return new Literal(null, type);
        }
        WindowFunction function = call.name().equals("lag") == (offset >= 0) ? WindowFunction.LAG : WindowFunction.LEAD;
        return createCall(
                function,
                List.of(values.getFirst(), Plans.createBigint(Math.abs(offset)), values.getLast()),
                WindowFrame.DEFAULT,
                type);
    }

    private Expression selectValue(WindowFunction function, Expression argument, List<Expression> otherArguments) {
        Expression value = Coercions.resolveUnknown(argument);
        return createCall(function, Plans.concatenate(List.of(value), otherArguments), frame, value.type());
    }

    private @Nullable Long evaluateInteger(Expression argument) {
        return scope.context()
                .evaluateBigint(
                        Coercions.coerce(argument, DataType.INTEGER, CoercionContext.IMPLICIT),
                        "argument of " + call.name());
    }

    private Expression evaluatePositive(Expression argument) {
        Long value = evaluateInteger(argument);
        if (value == null || value <= 0) {
            throw LockstepException.format(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "argument of %s must be greater than zero, not %s",
                    call.name(),
                    value);
        }
        return Plans.createBigint(value);
    }

    private Expression createRank(WindowFunction function) {
        return createCall(function, List.of(), WindowFrame.DEFAULT, DataType.BIGINT);
    }

    private Expression countRows(WindowFrame countedFrame) {
        return createCall(WindowFunction.COUNT, List.of(), countedFrame, DataType.BIGINT);
    }

    private Expression createCall(
            WindowFunction function, List<Expression> arguments, WindowFrame callFrame, DataType type) {
        return scope.level()
                .getWindows()
                .computeIfAbsent(order, _ -> new LinkedHashMap<>())
                .computeIfAbsent(
                        new WindowCall(function, arguments, callFrame, type),
                        _ -> scope.context().createVariable(new VariableDefinition.WindowResult(scope.level()), type));
    }

    private static Expression subtract(Expression left, Expression right) {
        return Calls.bind(ScalarFunction.SUBTRACT, left, right);
    }

    private static Expression divideAsDouble(Expression dividend, Expression divisor) {
        return Calls.bind(
                ScalarFunction.DIVIDE, Coercions.coerce(dividend, DataType.DOUBLE, CoercionContext.IMPLICIT), divisor);
    }
}
