package dev.lockstep.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Failure;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.When;
import dev.lockstep.expression.binding.Calls;
import dev.lockstep.expression.binding.CoercionContext;
import dev.lockstep.expression.binding.Coercions;
import dev.lockstep.expression.evaluation.ConstantFolder;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExpressionsTest {
    private static final Expression AMOUNT = new ColumnReference(0, DataType.numeric(18, 2));
    private static final Expression SCORE = new ColumnReference(1, DataType.INTEGER);
    private static final Expression NAME = new ColumnReference(2, DataType.TEXT);
    private static final Expression HUNDRED = new Literal(100, DataType.INTEGER);

    @Test
    void recognizesInfallibleCalls() {
        assertThat(List.of(
                        Calls.bind(ScalarFunction.MULTIPLY, AMOUNT, SCORE),
                        Calls.bind(ScalarFunction.DIVIDE, SCORE, HUNDRED),
                        Calls.bind(ScalarFunction.LIKE, NAME, new Literal("%a", DataType.UNKNOWN)),
                        Coercions.coerce(AMOUNT, DataType.numeric(20, 4), CoercionContext.ASSIGNMENT)))
                .noneMatch(Expressions::isFallible);
        assertThat(List.of(
                        Calls.bind(ScalarFunction.ADD, SCORE, HUNDRED),
                        Calls.bind(ScalarFunction.DIVIDE, AMOUNT, SCORE),
                        Calls.bind(ScalarFunction.LIKE, NAME, new Literal("%\\", DataType.UNKNOWN)),
                        Coercions.coerce(AMOUNT, DataType.numeric(18, 4), CoercionContext.ASSIGNMENT)))
                .allMatch(Expressions::isFallible);
    }

    @Test
    void comparisonConvertsTheConstantAndNotTheColumn() {
        assertThat(ExpressionFormatter.format(Calls.bind(ScalarFunction.EQUAL, AMOUNT, HUNDRED)))
                .isEqualTo("(#0 = 100.00)");
    }

    @Test
    void foldsGuardedErrorAfterSubstitution() {
        Expression guarded = Calls.bindCase(
                List.of(new When(Expressions.isNull(NAME), Calls.bind(ScalarFunction.DIVIDE, HUNDRED, SCORE))),
                HUNDRED);
        Expression zero = new Literal(0, DataType.INTEGER);
        assertThat(ConstantFolder.fold(
                        Expressions.substituteColumns(guarded, List.of(AMOUNT, zero, new Literal("a", DataType.TEXT)))))
                .isEqualTo(HUNDRED);
        assertThat(ConstantFolder.fold(Expressions.substituteColumns(
                        guarded, List.of(AMOUNT, zero, new Literal(null, DataType.TEXT)))))
                .isEqualTo(new Failure(ErrorCode.DIVISION_BY_ZERO, DataType.INTEGER));
    }
}
