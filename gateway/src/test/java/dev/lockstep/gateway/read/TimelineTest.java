package dev.lockstep.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.dataflow.output.OutputChecksum;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.simulation.Simulation;
import dev.lockstep.worker.output.CompletedTimestamp;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TimelineTest {
    private final Simulation simulation = new Simulation(1);
    private Timeline timeline;

    @Test
    void measuresABackfillWithItsRestartsUntilTheNextActivation() {
        simulation.addNode(new Address("gateway", 1), environment -> timeline = new Timeline(environment));
        publishFor40Seconds(1, 1);
        publishFor40Seconds(1, 2);
        assertThat(timeline.findVersionBeforeLongBackfill()).isEmpty();
        publishFor40Seconds(1, 3);
        assertThat(timeline.findVersionBeforeLongBackfill()).hasValue(1);

        publishFor40Seconds(3, 4);
        assertThat(timeline.findVersionBeforeLongBackfill()).isEmpty();
        publishFor40Seconds(4, 4);
        publishFor40Seconds(4, 4);
        assertThat(timeline.findVersionBeforeLongBackfill()).isEmpty();
    }

    private void publishFor40Seconds(long activeVersion, long latestVersion) {
        long previous = timeline.getPublishedTimestamp();
        timeline.publishTimestamp(new CompletedTimestamp(
                previous + 1,
                previous,
                activeVersion,
                1,
                OutputChecksum.UNKNOWN,
                0,
                List.of(),
                List.of(),
                0,
                latestVersion,
                OutputChecksum.UNKNOWN));
        simulation.runFor(Duration.ofSeconds(40));
    }
}
