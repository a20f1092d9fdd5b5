package dev.lockstep.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.binding.Calls;
import org.junit.jupiter.api.Test;

class ScanCostTest {
    @Test
    void boundsArithmeticOnlyOnNumbersOfASmallDeclaredPrecision() {
        assertThat(hasBoundedSquare(DataType.numeric(18, 2))).isTrue();
        assertThat(hasBoundedSquare(DataType.numeric(900, 2))).isFalse();
        assertThat(hasBoundedSquare(DataType.numericWithScale(2))).isFalse();
        assertThat(hasBoundedSquare(DataType.NUMERIC)).isFalse();
    }

    private static boolean hasBoundedSquare(DataType type) {
        Expression column = new Expression.ColumnReference(0, type);
        Expression square = Calls.bind(ScalarFunction.MULTIPLY, column, column);
        return ExpressionCosts.hasBoundedScanCost(
                Calls.bind(ScalarFunction.GREATER, square, new Expression.Literal(5L, DataType.INTEGER)));
    }
}
