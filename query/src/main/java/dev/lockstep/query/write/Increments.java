package dev.lockstep.query.write;

import dev.lockstep.core.DataType;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.ScalarFunction;
import dev.lockstep.sql.statement.Statement.Assignment;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Recognizes assignments of the form {@code c = c + constant} and {@code c = c - constant}. */
final class Increments {
    private Increments() {}

    /** Returns the amount that the assignment adds, if the column's type certainly holds it without rounding. */
    static @Nullable BigDecimal findAddend(Assignment assignment) {
        DataType type = assignment.value().type();
        Expression sum = assignment.value() instanceof Cast cast ? cast.operand() : assignment.value();
        if (!type.isFixedPoint()
                || !(sum instanceof Call call)
                || (call.function() != ScalarFunction.ADD && call.function() != ScalarFunction.SUBTRACT)
                || !isExactColumn(call.arguments().getFirst(), assignment.columnIndex())
                || !(call.arguments().getLast() instanceof Literal literal)
                || !(literal.value() instanceof Long || literal.value() instanceof BigDecimal)) {
            return null;
        }
        BigDecimal amount = new BigDecimal(literal.value().toString()).stripTrailingZeros();
        if (amount.scale() > Math.max(0, type.scale())
                || amount.precision() - amount.scale() > getIntegerDigits(type)) {
            return null;
        }
        return call.function() == ScalarFunction.ADD ? amount : amount.negate();
    }

    /** Returns whether the operand is the column, possibly under a cast that widens it. */
    private static boolean isExactColumn(Expression operand, int columnIndex) {
        if (operand instanceof Cast(Expression source, DataType type)) {
            boolean isWidening = type.equals(DataType.NUMERIC)
                    || (type.kind() == TypeKind.BIGINT && source.type().isInteger())
                    || (type.kind() == TypeKind.NUMERIC
                            && type.precision() == DataType.UNSPECIFIED
                            && type.scale() >= source.type().scale());
            return isWidening && isExactColumn(source, columnIndex);
        }
        return operand instanceof ColumnReference column && column.index() == columnIndex;
    }

    /** Returns the number of digits before the decimal point that every value of the type may have. */
    private static int getIntegerDigits(DataType type) {
        return switch (type.kind()) {
            case SMALLINT -> 4;
            case INTEGER -> 9;
            case BIGINT -> 18;
            default -> type.precision() - type.scale();
        };
    }
}
