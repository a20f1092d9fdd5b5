package dev.lockstep.dataflow.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.dataflow.ShardConfiguration;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BackfillPacerTest {
    /** 500,000 rows take 100 ns each, and the next 60,000 take 200 microseconds for 4 calls, which the {@link WorkLimiter} allows. */
    @Test
    void keepsStepsShortWhenExpensiveRowsFollowCheapOnes() {
        BackfillPacer pacer = new BackfillPacer(ShardConfiguration.of(0, 1).backfillRowsPerStep(), 4, true);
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
