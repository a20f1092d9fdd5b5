package dev.lockstep.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two starts from one copy of the disks. The second discards the history of the first. */
class RestoredHistoryTest {
    private static final long LAST_TIMESTAMP = 1_800_000_000_001L;

    private static List<Long> listTimestamps(long epochId, long wallMillis) {
        ClusterHistory history = ClusterHistory.EMPTY.withEpoch(epochId, LAST_TIMESTAMP);
        List<Long> timestamps = new ArrayList<>();
        for (long latest = LAST_TIMESTAMP; history.isCatchingUp(); timestamps.add(latest)) {
            latest = history.chooseTimestamp(latest, latest + 1, wallMillis);
            history = history.withTimestamp(latest, 1);
        }
        return timestamps;
    }

    @Test
    @KnownBug(id = "W24", failure = "the discarded timestamps that are issued again")
    void issuesNoStepOfTheDiscardedHistoryAfterALongOutage() {
        long wallMillis = LAST_TIMESTAMP + Duration.ofDays(7).toMillis();
        List<Long> discarded = listTimestamps(1, wallMillis);

        discarded.retainAll(listTimestamps(2, wallMillis + 600_000));

        assertThat(discarded)
                .as("the discarded timestamps that are issued again")
                .isEmpty();
    }

    @Test
    @KnownBug(id = "W24", failure = "the discarded timestamps that are issued again")
    void issuesNoTimestampOfTheDiscardedHistoryIfTheClocksAreSetBack() {
        assertThat(listTimestamps(2, LAST_TIMESTAMP + 5_000))
                .as("the discarded timestamps that are issued again")
                .doesNotContainAnyElementsOf(listTimestamps(1, LAST_TIMESTAMP + 5_000));
    }
}
