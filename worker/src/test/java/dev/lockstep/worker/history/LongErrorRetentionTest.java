package dev.lockstep.worker.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.worker.topology.HistoryHold;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A cursor within a view's error needs the deltas since the error's start, which the gateways hold. */
class LongErrorRetentionTest {
    private static final int VIEW_ID = 1;
    private static final long ERROR_TIMESTAMP = 1_000;

    /** Tests the policy alone, because a simulated cluster needs thousands of timestamps for an hour of service time. */
    @Test
    @KnownBug(id = "R4", failure = "the first deltas of an error of 70 minutes are retained")
    void retainsTheHeldDeltasOfAnErrorOfOverAnHour() {
        RetentionPolicy policy =
                RetentionPolicy.of(Catalog.EMPTY, List.of(new HistoryHold(Set.of(VIEW_ID), ERROR_TIMESTAMP - 1)));
        assertThat(policy.isRetained(
                        VIEW_ID, ERROR_TIMESTAMP, Duration.ofMinutes(50).toMillis()))
                .isTrue();

        assertThat(policy.isRetained(
                        VIEW_ID, ERROR_TIMESTAMP, Duration.ofMinutes(70).toMillis()))
                .as("the first deltas of an error of 70 minutes are retained")
                .isTrue();
    }
}
