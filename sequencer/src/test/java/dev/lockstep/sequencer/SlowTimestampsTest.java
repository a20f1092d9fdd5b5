package dev.lockstep.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.transport.Address;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Writes commit although consecutive timestamps are further apart than the smallest catch-up step. */
class SlowTimestampsTest {
    @Test
    void commitsWithALongTimestampInterval() {
        TestCluster cluster = new TestCluster(1, 3, 3, Duration.ofMillis(2_500));

        checkCommits(cluster);
    }

    @Test
    void refusesATimestampIntervalThatReachesTheWriteTimeout() {
        SequencerConfiguration configuration =
                SequencerConfiguration.createDefault(List.of(new Address("sequencer", 0)));
        Duration maxInterval = Duration.ofMillis(29_999);

        assertThat(configuration.withTimestampInterval(maxInterval).timestampInterval())
                .isEqualTo(maxInterval);
        for (Duration interval : List.of(Duration.ofSeconds(30), Duration.ofMinutes(1))) {
            assertThatThrownBy(() -> configuration.withTimestampInterval(interval))
                    .isInstanceOf(IllegalArgumentException.class)
                    .hasMessageContaining("timestampInterval=%s must be below the write timeout", interval);
        }
    }

    private static void checkCommits(TestCluster cluster) {
        cluster.simulation.runFor(Duration.ofSeconds(20));
        for (int sequence = 1; sequence <= 3; sequence++) {
            InputEntry entry = cluster.createEntry("producer", sequence, 1, 0);
            assertThat(cluster.waitFor(cluster.client.submit(List.of(entry), 0)))
                    .singleElement()
                    .isInstanceOf(EntryOutcome.Accepted.class);
        }
    }
}
