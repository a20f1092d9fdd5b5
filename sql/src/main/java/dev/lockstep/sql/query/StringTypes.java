package dev.lockstep.sql.query;

import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import java.util.List;

/**
 * The rules that a bpchar parameter needs. Its comparison with a varchar ignores trailing spaces and that with a text does
 * not, so a statement with such a parameter must tell the two types apart exactly as PostgreSQL does.
 */
final class StringTypes {
    /** Sorts before every character of a text in which {@link #LOWEST_CHARACTER} is escaped. */
    private static final Literal TERMINATOR = new Literal("\1\1", DataType.TEXT);

    private static final Literal LOWEST_CHARACTER = new Literal("\1", DataType.TEXT);
    private static final Literal ESCAPED_LOWEST_CHARACTER = new Literal("\1\2", DataType.TEXT);

    private StringTypes() {}

    /** Prepares {@code operands} for a common type: if the first typed one is a varchar, text operands become varchar too. */
    static List<Expression> alignWithFirst(List<Expression> operands, BindingContext context) {
        if (!context.getParameterUses().hasPaddedParameter()) {
            return operands;
        }
        boolean isVarchar = operands.stream()
                .map(operand -> operand.type().kind())
                .filter(kind -> kind != TypeKind.UNKNOWN)
                .limit(1)
                .anyMatch(TypeKind.VARCHAR::equals);
        return operands.stream()
                .map(operand -> isVarchar && operand.type().equals(DataType.TEXT)
                        ? Coercions.coerce(operand, DataType.of(TypeKind.VARCHAR), CoercionContext.IMPLICIT)
                        : operand)
                .toList();
    }

    /** Gives the arguments of a scalar function the string types from which PostgreSQL derives that of its result. */
    static List<Expression> alignArguments(String functionName, List<Expression> arguments, BindingContext context) {
        return switch (functionName) {
            case "coalesce", "greatest", "least" -> alignWithFirst(arguments, context);
            case String name
            when name.equals("nullif")
                    && context.getParameterUses().hasPaddedParameter()
                    && arguments.size() == 2
                    && arguments.getFirst().type().kind() == TypeKind.VARCHAR
                    && !Coercions.containsPaddedText(arguments) ->
                List.of(
                        Coercions.coerce(arguments.getFirst(), DataType.TEXT, CoercionContext.IMPLICIT),
                        arguments.getLast());
            default -> arguments;
        };
    }

    /** Returns a text that sorts as the bpchar {@code value} does, and that ends in it with its trailing spaces. */
    static Expression encodeSortableText(Expression value) {
        Expression sortKey = Calls.bind(
                ScalarFunction.REPLACE,
                Coercions.coerce(value, DataType.TEXT, CoercionContext.IMPLICIT),
                LOWEST_CHARACTER,
                ESCAPED_LOWEST_CHARACTER);
        return Calls.bind(
                ScalarFunction.CONCATENATE,
                Calls.bind(ScalarFunction.CONCATENATE, sortKey, TERMINATOR),
                Coercions.keepPadding(value));
    }

    /** Inverts {@link #encodeSortableText}. */
    static Expression decodeSortableText(Expression text) {
        Expression start = Calls.bind(
                ScalarFunction.ADD,
                Calls.bind(ScalarFunction.STRPOS, text, TERMINATOR),
                new Literal(2L, DataType.INTEGER));
        return Coercions.coerce(
                Calls.bind(ScalarFunction.SUBSTRING, text, start), DataType.PADDED_TEXT, CoercionContext.EXPLICIT);
    }

    /** Removes the trailing spaces of a bpchar, which do not affect its order. Any other value is unchanged. */
    static Expression trimSortKey(Expression value) {
        return value.type().isPaddedText()
                        && !Expressions.getReferencedColumns(value).isEmpty()
                ? Calls.normalizeKey(value)
                : value;
    }
}
