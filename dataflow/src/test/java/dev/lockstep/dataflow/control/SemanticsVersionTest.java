package dev.lockstep.dataflow.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.plan.logical.WindowCall;
import dev.lockstep.plan.logical.WindowFrame;
import dev.lockstep.plan.logical.WindowFunction;
import dev.lockstep.plan.physical.Operator;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SemanticsVersionTest {
    private static final Expression COLUMN = new ColumnReference(0, DataType.BIGINT);

    @Test
    void affectsAWindowWhoseOffsetWasReplacedByAColumn() {
        SemanticsVersion previous = new SemanticsVersion(2, SemanticsVersion.CURRENT.platform());

        assertThat(SemanticsVersion.CURRENT.affectsOperator(previous, createWindow(COLUMN)))
                .isTrue();
        assertThat(SemanticsVersion.CURRENT.affectsOperator(previous, createWindow(new Literal(1L, DataType.BIGINT))))
                .isFalse();
    }

    private static Operator createWindow(Expression offset) {
        WindowCall call =
                new WindowCall(WindowFunction.NTH_VALUE, List.of(COLUMN, offset), WindowFrame.DEFAULT, DataType.BIGINT);
        return new Operator.Window(List.of(0), List.of(), List.of(call));
    }
}
