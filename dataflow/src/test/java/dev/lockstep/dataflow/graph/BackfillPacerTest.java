package dev.lockstep.dataflow.graph;

import static dev.lockstep.dataflow.ShardConfiguration.DEFAULT_BACKFILL_ROWS_PER_STEP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.testing.KnownBug;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BackfillPacerTest {
    @Test
    void keepsStepsShortWhenExpensiveRowsFollowCheapOnes() {
        verifyStepsAreShort(new ExpensiveCalls(4, 4));
    }

    @Test
    @KnownBug(id = "R63", failure = "the longest step")
    void keepsStepsShortWhenLargeValuesFollowSmallOnes() {
        verifyStepsAreShort(new ExpensiveCalls(0, 0));
    }

    @Test
    void takesLargeStepsWithManyCheapTextCalls() {
        BackfillPacer pacer = new BackfillPacer(DEFAULT_BACKFILL_ROWS_PER_STEP, new ExpensiveCalls(20, 0), true, false);

        for (int count = 0; count < 10; count++) {
            pacer.addMeasurement(pacer.getRowCount(), 1_000L * pacer.getRowCount());
        }

        assertThat(pacer.getRowCount()).isEqualTo(8_192);
    }

    /** Each step has 20 ms of live work, which leaves 5 ms of the target for rows of 60 microseconds. */
    @Test
    void growsFromOneRowBesideLiveWorkBelowTheTarget() {
        BackfillPacer pacer = new BackfillPacer(DEFAULT_BACKFILL_ROWS_PER_STEP, new ExpensiveCalls(1, 1), false, false);

        for (int count = 0; count < 50; count++) {
            pacer.addMeasurement(pacer.getRowCount(), 20_000_000 + 60_000L * pacer.getRowCount());
        }

        assertThat(pacer.getRowCount()).isBetween(80, 90);
    }

    /** Each step revalues the rows that have been read, at 200 ns each. */
    @Test
    void finishesInPoolWhoseLiveWorkGrowsToSeconds() {
        BackfillPacer pacer = new BackfillPacer(DEFAULT_BACKFILL_ROWS_PER_STEP, new ExpensiveCalls(0, 0), false, true);
        long readCount = 0;
        for (int count = 0; count < 100; count++) {
            int rowCount = pacer.getRowCount();
            pacer.addMeasurement(rowCount, 200 * readCount + 500L * rowCount);
            readCount += rowCount;
        }
        assertThat(readCount).isGreaterThan(10_000_000);
    }

    /** 500,000 rows take 100 ns each, and the next 60,000 take 200 microseconds, which the {@link WorkLimiter} allows. */
    private static void verifyStepsAreShort(ExpensiveCalls calls) {
        BackfillPacer pacer = new BackfillPacer(DEFAULT_BACKFILL_ROWS_PER_STEP, calls, true, false);
        long maxStepNanos = 0;
        for (int index = 0; index < 560_000; ) {
            int rowCount = pacer.getRowCount();
            long cheapCount = Math.clamp(500_000 - index, 0, rowCount);
            long stepNanos = 100 * cheapCount + 200_000 * (rowCount - cheapCount);
            pacer.addMeasurement(rowCount, stepNanos);
            maxStepNanos = Math.max(maxStepNanos, stepNanos);
            index += rowCount;
        }

        assertThat(Duration.ofNanos(maxStepNanos)).as("the longest step").isLessThan(Duration.ofSeconds(1));
    }
}
