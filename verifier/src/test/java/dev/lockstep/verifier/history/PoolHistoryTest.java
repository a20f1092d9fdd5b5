package dev.lockstep.verifier.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The pool "risk" publishes every second timestamp of the default pool, and serves the view "pooled". */
final class PoolHistoryTest {
    private final Findings findings = new Findings(_ -> {});
    private final PoolHistory history = new PoolHistory(findings);

    @BeforeEach
    void publishTimestamps() {
        LongStream.of(10, 20, 30, 40, 50).forEach(timestamp -> history.recordPublication("default", timestamp));
        LongStream.of(10, 30, 50).forEach(timestamp -> history.recordPublication("risk", timestamp));
        recordPlacements(5);
    }

    @ParameterizedTest
    @CsvSource({
        "pooled, 10, 30, 0",
        "pooled, 10, 50, 1",
        "pooled, 10, 20, 1",
        "pooled plain, 10, 30, 0",
        "pooled plain, 10, 50, 1",
        "plain, 10, 30, 1"
    })
    void requiresExactlyTheCommonTimestamps(
            String viewNames, long previousTimestamp, long timestamp, long expectedCount) {
        history.recordSuccession(
                new Observation.Succession("feed", previousTimestamp, timestamp), List.of(viewNames.split(" ")));
        assertThat(history.hasUncheckedEvents()).isTrue();
        recordPlacements(50);
        assertThat(history.hasUncheckedEvents()).isFalse();
        assertThat(findings.getViolationCount()).isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"20, 0", "30, 0", "50, 1"})
    void requiresTheTimestampsOfAllPoolsDuringAMove(long timestamp, long expectedCount) {
        history.recordMove("plain", 5);
        recordPlacements(50);
        history.recordSuccession(new Observation.Succession("feed", 10, timestamp), List.of("plain"));
        assertThat(findings.getViolationCount()).isEqualTo(expectedCount);
    }

    private void recordPlacements(long timestamp) {
        history.recordPlacements(
                new PoolHistory.Placements(timestamp, timestamp, Map.of("pooled", "risk", "plain", "default")));
    }
}
