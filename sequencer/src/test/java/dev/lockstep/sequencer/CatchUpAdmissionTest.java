package dev.lockstep.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.CatalogDifference;
import dev.lockstep.transport.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Input and catalog changes wait for the last step of a catch-up, and need no workers to reach it. */
class CatchUpAdmissionTest {
    private final TestCluster cluster = new TestCluster(1, 3);

    /** Two starts from one copy of the disks therefore have the same rows at each step that they share. */
    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true", "false, true"})
    void commitsNothingInTheStepsAfterARestart(boolean isReportingProgress, boolean isCatalogChange) {
        InputEntry entry = cluster.createEntry("producer", 1, 1, 0);
        Duration outage = Duration.ofHours(6);
        cluster.sequencerMachines.forEach(SimulatedNode::losePower);
        cluster.sequencerMachines.forEach(machine -> machine.jumpClock(outage));
        cluster.isReportingProgress = isReportingProgress;
        long restartMillis = cluster.simulation.getWallMillis() + outage.toMillis();
        cluster.sequencerMachines.forEach(SimulatedNode::start);

        long timestamp = isCatalogChange ? commitCatalogChange() : commitEntry(entry);

        assertThat(timestamp).isGreaterThan(restartMillis);
    }

    @Test
    void commitsAtACurrentTimestampAfterALongStallOfTheWorkers() {
        cluster.isReportingProgress = false;
        cluster.simulation.runFor(Duration.ofSeconds(1));
        Duration stall = Duration.ofHours(1);
        cluster.sequencerMachines.forEach(machine -> machine.jumpClock(stall));
        cluster.simulation.runFor(Duration.ofSeconds(1));
        long submitMillis = cluster.simulation.getWallMillis() + stall.toMillis();

        assertThat(commitEntry(cluster.createEntry("producer", 1, 1, 0))).isGreaterThan(submitMillis - 2_000);
    }

    private long commitEntry(InputEntry entry) {
        List<EntryOutcome> outcomes = cluster.waitFor(cluster.client.submit(List.of(entry), 0));
        return ((EntryOutcome.Accepted) outcomes.getFirst()).timestamp();
    }

    private long commitCatalogChange() {
        byte[] difference = new CatalogDifference(new TreeMap<>(Map.of("key", new byte[1]))).encode();
        return cluster.waitFor(cluster.client.compareAndSetCatalog(0, difference, false))
                .orElseThrow();
    }
}
