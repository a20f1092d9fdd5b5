package dev.lockstep.sql.query;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.expression.binding.LenientBinding;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.ExpressionSyntax.AllColumns;
import dev.lockstep.sql.syntax.ExpressionSyntax.CaseSyntax;
import dev.lockstep.sql.syntax.ExpressionSyntax.ColumnName;
import dev.lockstep.sql.syntax.ExpressionSyntax.FunctionCall;
import dev.lockstep.sql.syntax.ExpressionSyntax.ScalarSubquery;
import dev.lockstep.sql.syntax.ExpressionSyntax.TypeCast;
import java.util.List;
import java.util.Set;

/**
 * Decides which output columns have a declared precision or length. An expression such as {@code max(amount)} has the bounds of its
 * operand, but to SQL it is a plain numeric, and a table that is created from it must not round to them. The stored views of earlier
 * releases keep those bounds, and so their plans.
 */
final class TypeModifiers {
    private static final Set<String> SELECTING_FUNCTIONS = Set.of("coalesce", "greatest", "least");

    private TypeModifiers() {}

    /** Returns {@code value}, which was bound from {@code syntax}, with the modifiers that PostgreSQL gives it. */
    static Expression restrictToDeclared(Expression value, ExpressionSyntax syntax) {
        return value.type().precision() == DataType.UNSPECIFIED || passesModifiers(syntax, value.type())
                ? value
                : removeModifiers(value);
    }

    /** Like {@link Coercions#unify}, but a NULL of unknown type leaves the result without modifiers. */
    static List<Expression> unifyColumn(List<Expression> values, String construct) {
        List<Expression> unified = Coercions.unify(values, construct);
        DataType type = unified.getFirst().type();
        return values.stream().allMatch(value -> value.type().equals(type))
                ? unified
                : unified.stream().map(TypeModifiers::removeModifiers).toList();
    }

    private static boolean passesModifiers(ExpressionSyntax syntax, DataType type) {
        return switch (syntax) {
            case ColumnName _, AllColumns _, ScalarSubquery _ -> true;
            case TypeCast cast -> !cast.type().modifiers().isEmpty();
            case CaseSyntax conditional ->
                passesModifiers(conditional.otherwise(), type)
                        && conditional.branches().stream().allMatch(branch -> passesModifiers(branch.result(), type));
            case FunctionCall call
            when call.name().equals("nullif") ->
                !type.isText() && passesModifiers(call.arguments().getFirst(), type);
            case FunctionCall call ->
                SELECTING_FUNCTIONS.contains(call.name())
                        && call.arguments().stream().allMatch(argument -> passesModifiers(argument, type));
            default -> false;
        };
    }

    private static Expression removeModifiers(Expression value) {
        DataType type = value.type();
        if (type.precision() == DataType.UNSPECIFIED || LenientBinding.keepsComputedBounds()) {
            return value;
        }
        return Coercions.coerce(
                value, type.isText() ? type.withoutModifiers() : type.removeBounds(), CoercionContext.IMPLICIT);
    }
}
