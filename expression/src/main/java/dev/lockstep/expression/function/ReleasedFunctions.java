package dev.lockstep.expression.function;

import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.released.ReleasedIntervalParser;
import dev.lockstep.expression.released.ReleasedPatterns;
import dev.lockstep.expression.released.ReleasedTemplates;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The log stores an UPDATE or DELETE as expressions, whose replay must have the original outcome. For a write of release 0.1.0, this
 * class selects that release's implementation of the functions that gave other values for ordinary arguments.
 */
public final class ReleasedFunctions {
    /** The name of a constant is the first argument of a call of {@link ScalarFunction#RELEASED}. */
    private enum Implementation {
        MATCH(ReleasedPatterns.class, "containsMatch"),
        MATCH_IGNORING_CASE(ReleasedPatterns.class, "containsMatchIgnoringCase"),
        REPLACE_FIRST(ReleasedPatterns.class, "replaceFirstMatch"),
        REPLACE_WITH_FLAGS(ReleasedPatterns.class, "replaceMatches"),
        FORMAT_TIMESTAMP(ReleasedTemplates.class, "formatTimestamp"),
        PARSE_DATE(ReleasedTemplates.class, "parseDate"),
        PARSE_TIMESTAMP(ReleasedTemplates.class, "parseTimestamp"),
        PARSE_INTERVAL(ReleasedIntervalParser.class, "parseInterval");

        private final Class<?> declaringClass;
        private final String methodName;

        Implementation(Class<?> declaringClass, String methodName) {
            this.declaringClass = declaringClass;
            this.methodName = methodName;
        }
    }

    private ReleasedFunctions() {}

    /** Returns {@code expression} with the functions of release 0.1.0. */
    public static Expression substituteCalls(Expression expression) {
        return Expressions.transform(expression, node -> {
            Implementation implementation = findImplementation(node);
            if (implementation == null) {
                return node;
            }
            Stream<Expression> name = Stream.of(new Literal(implementation.name(), DataType.TEXT));
            return new Call(
                    ScalarFunction.RELEASED,
                    Stream.concat(name, node.getChildren().stream()).toList(),
                    node.type());
        });
    }

    static Invocation lowerCall(Call call) {
        List<Expression> arguments = call.arguments();
        Implementation implementation =
                Implementation.valueOf(Objects.toString(((Literal) arguments.getFirst()).value()));
        return Invocation.create(
                        implementation.declaringClass,
                        implementation.methodName,
                        call.type(),
                        arguments.subList(1, arguments.size()))
                .withFallible(true);
    }

    private static @Nullable Implementation findImplementation(Expression node) {
        if (node instanceof Cast cast
                && cast.operand().type().isText()
                && cast.type().kind() == TypeKind.INTERVAL) {
            return Implementation.PARSE_INTERVAL;
        }
        if (!(node instanceof Call call)) {
            return null;
        }
        int argumentCount = call.arguments().size();
        return switch (call.function()) {
            case REGEXP_LIKE -> Implementation.MATCH;
            case REGEXP_ILIKE -> Implementation.MATCH_IGNORING_CASE;
            case REGEXP_REPLACE ->
                argumentCount == 3 ? Implementation.REPLACE_FIRST : Implementation.REPLACE_WITH_FLAGS;
            case TO_CHAR -> isTimestamp(call.arguments().getFirst()) ? Implementation.FORMAT_TIMESTAMP : null;
            case TO_DATE -> Implementation.PARSE_DATE;
            case TO_TIMESTAMP -> argumentCount == 2 ? Implementation.PARSE_TIMESTAMP : null;
            default -> null;
        };
    }

    private static boolean isTimestamp(Expression expression) {
        return expression.type().kind() == TypeKind.TIMESTAMP
                || expression.type().kind() == TypeKind.TIMESTAMPTZ;
    }
}
