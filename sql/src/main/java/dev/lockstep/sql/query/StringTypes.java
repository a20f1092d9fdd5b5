package dev.lockstep.sql.query;

import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expressions;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import java.util.List;

/**
 * The rules that a bpchar parameter needs. Its comparison with a varchar ignores trailing spaces and that with a text does
 * not, so a statement with such a parameter must tell the two types apart exactly as PostgreSQL does.
 */
final class StringTypes {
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

    /** Removes the trailing spaces of a bpchar, which do not affect its order. Any other value is unchanged. */
    static Expression trimSortKey(Expression value) {
        return value.type().isPaddedText()
                        && !Expressions.getReferencedColumns(value).isEmpty()
                ? Calls.normalizeKey(value)
                : value;
    }
}
