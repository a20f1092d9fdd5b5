package dev.lockstep.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.TextWords;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.expression.text.TextInput;
import org.junit.jupiter.api.Test;

final class LeapDayInputTest {
    private static final String LEAP_DAY = "0001-02-29 BC";

    private final ValuePool pool = new ValuePool();

    @Test
    void parsesTheLeapDayOfAYearBeforeTheCommonEra() {
        assertThat(TextInput.parse(LEAP_DAY, DataType.DATE, pool))
                .isEqualTo(TextInput.parse("0001-03-01 BC", DataType.DATE, pool) - 1);
    }

    /** The logged writes of earlier releases have casts without an input check. */
    @Test
    void keepsTheOutcomeOfAnUncheckedCast() {
        Evaluator cast = Evaluator.create(new Cast(new ColumnReference(0, DataType.TEXT), DataType.DATE), pool);

        assertThat(cast.evaluate(new long[] {TextWords.fromString(LEAP_DAY, pool)}))
                .isEqualTo(Words.fromError(ErrorCode.DATETIME_OUT_OF_RANGE));
    }
}
