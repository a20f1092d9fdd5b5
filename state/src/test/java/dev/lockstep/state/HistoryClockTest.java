package dev.lockstep.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.CatchUpSteps;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryClockTest {
    private static final long HISTORY_MILLIS = 65_000;

    @ParameterizedTest
    @ValueSource(longs = {1_001, 30_001, 59_001})
    void leavesOutTheIntervalFromTheLastCatchUpStepToTheClock(long remainingMillis) {
        HistoryClock clock = new HistoryClock();
        long timestampBeforeOutage = 1_600_000;
        long timestamp = timestampBeforeOutage;
        clock.advanceTo(timestamp, 0, HISTORY_MILLIS);
        long wallMillis = timestamp + 3 * CatchUpSteps.MEAN_STEP_MILLIS + remainingMillis;
        for (int index = 0; index < 3; index++) {
            timestamp += CatchUpSteps.MEAN_STEP_MILLIS;
            clock.advanceTo(timestamp, wallMillis, HISTORY_MILLIS);
        }
        clock.advanceTo(wallMillis, 0, HISTORY_MILLIS);

        assertThat(clock.advanceTo(wallMillis + 64_000, 0, HISTORY_MILLIS)).isLessThan(timestampBeforeOutage);
        assertThat(clock.advanceTo(wallMillis + 66_000, 0, HISTORY_MILLIS)).isGreaterThan(timestampBeforeOutage);
    }
}
