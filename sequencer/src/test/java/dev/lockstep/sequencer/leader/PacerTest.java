package dev.lockstep.sequencer.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.transport.Address;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacerTest {
    @Test
    void reachesTheClockIfEachCommitIsSlowerThanTheSmallestStep() {
        Duration commitDuration = Duration.ofSeconds(3);
        Simulation simulation = new Simulation(1);
        List<Pacer> pacers = new ArrayList<>();
        simulation.addNode(
                new Address("sequencer", 0),
                environment -> pacers.add(new Pacer(environment.getClock(), Duration.ofMillis(20), () -> 1)));
        long timestamp = simulation.getWallMillis();
        simulation.runFor(Duration.ofSeconds(10));
        Pacer pacer = pacers.getFirst();

        for (int count = 0; count < 10; count++) {
            timestamp = pacer.chooseTimestamp(timestamp, simulation.getWallMillis(), commitDuration.toMillis());
            pacer.recordIssue();
            simulation.runFor(commitDuration);
            pacer.recordCommit(timestamp, 0, false);
        }

        assertThat(simulation.getWallMillis() - timestamp).isEqualTo(commitDuration.toMillis());
    }
}
