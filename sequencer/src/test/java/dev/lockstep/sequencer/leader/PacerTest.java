package dev.lockstep.sequencer.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.transport.Address;
import dev.lockstep.transport.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

    @Test
    void lengthensOnlyTheIntervalOfStreamsWhileTheShardsAreBusy() {
        List<Pacer> pacers = new ArrayList<>();
        Simulation simulation = new Simulation(1);
        simulation.addNode(
                new Address("sequencer", 0),
                environment -> pacers.add(new Pacer(environment.getClock(), Duration.ofMillis(20), () -> 1)));
        simulation.runFor(Duration.ofSeconds(1));
        Pacer pacer = pacers.getFirst();
        pacer.recordIssue();

        Map.of(4_000, 20, 14_000, 28, 90_000, 30).forEach((meanStepMicros, expectedMillis) -> {
            pacer.setMeanStepMicros(meanStepMicros);
            assertThat(pacer.getDueMillis(true, false, false) - pacer.getLastIssueMillis())
                    .isEqualTo((long) expectedMillis);
            assertThat(pacer.getDueMillis(true, true, false) - pacer.getLastIssueMillis())
                    .isEqualTo(2);
        });
    }
}
