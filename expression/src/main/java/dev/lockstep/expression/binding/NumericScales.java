package dev.lockstep.expression.binding;

import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.expression.value.TemporalField;
import java.util.List;
import java.util.function.IntBinaryOperator;

/** Derives the static scale of a numeric result wherever PostgreSQL's scale does not depend on the values. */
final class NumericScales {
    /** Beyond this scale the unscaled values are large anyway, so a static scale gains nothing. */
    private static final int MAX_STATIC_SCALE = 200;

    private NumericScales() {}

    static DataType deriveResultType(ScalarFunction function, List<Expression> arguments) {
        long scale = switch (function) {
            case ADD, SUBTRACT, MODULO, NEGATE, ABS -> combineScales(arguments, Math::max);
            case MULTIPLY -> combineScales(arguments, Integer::sum);
            case CEIL, FLOOR, SIGN, DIV -> 0;
            case ROUND, TRUNC -> arguments.size() == 1 ? 0 : getRoundingScale(arguments.getLast());
            case EXTRACT ->
                getFieldScale(arguments.getFirst(), arguments.getLast().type());
            default -> DataType.UNSPECIFIED;
        };
        return scale > MAX_STATIC_SCALE ? DataType.NUMERIC : DataType.numericWithScale((int) scale);
    }

    private static int combineScales(List<Expression> arguments, IntBinaryOperator operator) {
        int scale = 0;
        for (Expression argument : arguments) {
            if (!argument.type().isFixedPoint()) {
                return DataType.UNSPECIFIED;
            }
            scale = operator.applyAsInt(scale, argument.type().scale());
        }
        return scale;
    }

    private static long getRoundingScale(Expression digitCount) {
        return digitCount instanceof Literal(Long value, DataType _) ? Math.max(0, value) : DataType.UNSPECIFIED;
    }

    private static int getFieldScale(Expression fieldName, DataType sourceType) {
        if (!(fieldName instanceof Literal(String name, DataType _))) {
            return DataType.UNSPECIFIED;
        }
        return switch (TemporalField.getByName(name)) {
            case EPOCH -> sourceType.kind() == TypeKind.DATE ? 0 : 6;
            case JULIAN -> DataType.UNSPECIFIED;
            case SECOND -> 6;
            case MILLISECOND -> 3;
            default -> 0;
        };
    }
}
