package dev.lockstep.expression.function;

import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.released.ReleasedCasts;
import dev.lockstep.expression.released.ReleasedDateTimes;
import dev.lockstep.expression.released.ReleasedDecimals;
import dev.lockstep.expression.released.ReleasedFields;
import dev.lockstep.expression.released.ReleasedLike;
import dev.lockstep.expression.released.ReleasedPatterns;
import dev.lockstep.expression.released.ReleasedStrings;
import dev.lockstep.expression.released.ReleasedTemplates;
import dev.lockstep.expression.value.FixedPoint;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The log stores an UPDATE or DELETE as expressions, whose replay must have the original outcome. For a write of release 0.1.0, this
 * class selects that release's implementation of every function and cast whose value or error code has changed since.
 */
public final class ReleasedFunctions {
    /** The first argument of a call of {@link ScalarFunction#RELEASED} is this, or the name of the replaced function. */
    private static final String CAST_NAME = "CAST";

    private static final Map<ScalarFunction, List<Overload>> OVERLOADS = FunctionRegistry.collectOverloads(
            ReleasedDateTimes.class,
            ReleasedDecimals.class,
            ReleasedFields.class,
            ReleasedLike.class,
            ReleasedPatterns.class,
            ReleasedStrings.class,
            ReleasedTemplates.class);

    private ReleasedFunctions() {}

    /** Returns {@code expression} with the functions of release 0.1.0. */
    public static Expression substituteCalls(Expression expression) {
        return Expressions.transform(expression, node -> {
            if (findInvocation(node).isEmpty()) {
                return node;
            }
            String name = node instanceof Call call ? call.function().name() : CAST_NAME;
            return new Call(
                    ScalarFunction.RELEASED,
                    Stream.concat(Stream.of(new Literal(name, DataType.TEXT)), node.getChildren().stream())
                            .toList(),
                    node.type());
        });
    }

    static Invocation lowerCall(Call call) {
        String name = Objects.toString(((Literal) call.arguments().getFirst()).value());
        List<Expression> operands = call.arguments().subList(1, call.arguments().size());
        Expression replaced = name.equals(CAST_NAME)
                ? new Cast(operands.getFirst(), call.type())
                : new Call(ScalarFunction.valueOf(name), operands, call.type());
        return findInvocation(replaced).orElseThrow().withFallible(true);
    }

    private static Optional<Invocation> findInvocation(Expression node) {
        return switch (node) {
            case Call call -> findFunction(call);
            case Cast cast -> findCast(cast.operand(), cast.type());
            default -> Optional.empty();
        };
    }

    private static Optional<Invocation> findFunction(Call call) {
        if (FixedPointLowering.isCheckedProduct(call)) {
            return Optional.of(Invocation.create(FixedPoint.class, "multiply", call.type(), call.arguments()));
        }
        List<TypeKind> kinds = FunctionRegistry.getArgumentKinds(call);
        return OVERLOADS.getOrDefault(call.function(), List.of()).stream()
                .filter(overload -> overload.parameters().equals(kinds))
                .findFirst()
                .map(overload ->
                        new Invocation(overload.method(), call.arguments(), List.of(), call.type(), true, true));
    }

    private static Optional<Invocation> findCast(Expression operand, DataType target) {
        DataType source = operand.type();
        if (source.isText() && !target.isText()) {
            return Optional.of(Invocation.create(ReleasedCasts.class, "parseText", target, List.of(operand), target));
        }
        return target.kind() == TypeKind.REAL && !source.isFloatingPoint()
                ? Optional.of(Invocation.create(ReleasedCasts.class, "convertDecimalToReal", target, List.of(operand)))
                : Optional.empty();
    }
}
