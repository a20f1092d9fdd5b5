package dev.lockstep.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.transport.simulation.SimulatedDisk;
import dev.lockstep.transport.simulation.SimulatedNode;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The open cases in which a restarted cluster needs an operator, and the timestamp of its first commit. */
class ClusterRestartTest {
    private final TestCluster cluster = new TestCluster(1, 3);

    @BeforeEach
    void commitFirstSequence() {
        commitSequence(1);
    }

    /** A start that discards sequence 2 would be a worse bug, so sequence 3 must be accepted. */
    @Test
    @KnownBug(id = "R16", failure = "older than the state of nodes=.*--discard-after")
    void startsOnOldSequencerDirectoriesWithoutLosingATransaction() {
        Map<SimulatedNode, SimulatedDisk.Snapshot> backup = Maps.toMap(
                cluster.sequencerMachines, machine -> machine.getDisk().takeSnapshot());
        cluster.simulation.runFor(Duration.ofSeconds(1));
        commitSequence(2);

        restartOnDisks(backup);

        commitSequence(3);
    }

    @Test
    @KnownBug(id = "R16", failure = "the data directory belongs to cluster-")
    void startsWithALogNodeOnAnotherClustersDirectory() {
        TestCluster other = new TestCluster(2, 3);
        other.submitEntry(other.createEntry("producer", 1, 1, 0));

        restartOnDisks(Map.of(
                cluster.logMachines.getFirst(),
                other.logMachines.getFirst().getDisk().takeSnapshot()));

        commitSequence(2);
    }

    @Test
    void commitsAtACurrentTimestampAfterADayOfOutage() {
        Duration outage = Duration.ofDays(1);
        cluster.sequencerMachines.forEach(SimulatedNode::losePower);
        cluster.sequencerMachines.forEach(machine -> machine.jumpClock(outage));
        long restartMillis = cluster.simulation.getWallMillis() + outage.toMillis();
        cluster.sequencerMachines.forEach(SimulatedNode::start);

        long timestamp = commitSequence(2);

        assertThat(timestamp).as("the timestamp of a commit after the outage").isGreaterThan(restartMillis - 1_000);
    }

    private void restartOnDisks(Map<SimulatedNode, SimulatedDisk.Snapshot> disks) {
        cluster.simulation.getNodes().forEach(SimulatedNode::kill);
        disks.forEach((machine, disk) -> machine.getDisk().rollBack(disk));
        cluster.simulation.getNodes().forEach(SimulatedNode::start);
        cluster.simulation.runFor(Duration.ofSeconds(15));
    }

    private long commitSequence(long sequence) {
        EntryOutcome outcome = cluster.submitEntry(cluster.createEntry("producer", sequence, 1, 0));
        assertThat(outcome).isInstanceOf(EntryOutcome.Accepted.class);
        return ((EntryOutcome.Accepted) outcome).timestamp();
    }
}
