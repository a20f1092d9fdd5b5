package dev.lockstep.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.simulation.SimulatedDisk;
import dev.lockstep.transport.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Some nodes start on, or keep running with, the state of another cluster or of a discarded history. */
class MixedHistoriesTest {
    private static final String OTHER_HISTORY = "another cluster or a discarded history";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void haltsASequencerOfADiscardedHistoryAndKeepsTheRestoredOne(boolean hasKeptRunning) {
        TestCluster cluster = new TestCluster(1, 5, 3);
        List<SimulatedNode> machines = cluster.simulation.getNodes();
        commitSequence(cluster, 1);
        Map<SimulatedNode, SimulatedDisk.Snapshot> backup = copyDisks(machines);
        restartMachines(cluster, machines);
        for (int sequence = 2; sequence < 6; sequence++) {
            commitSequence(cluster, sequence);
            restartMachines(cluster, List.of(cluster.getLeaderMachine()));
        }
        SimulatedNode discarded = cluster.sequencerMachines.getLast();
        List<SimulatedNode> restored =
                machines.stream().filter(machine -> machine != discarded).toList();
        if (hasKeptRunning) {
            discarded.pause();
        } else {
            discarded.kill();
        }
        restoreDisks(backup, restored);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        commitSequence(cluster, 2);

        restored.forEach(SimulatedNode::kill);
        restored.forEach(SimulatedNode::start);
        if (hasKeptRunning) {
            discarded.resume();
        } else {
            discarded.start();
        }

        assertHalts(cluster, "this sequencer's log belongs to " + OTHER_HISTORY);
        discarded.kill();
        commitSequence(cluster, 3);
    }

    @Test
    void haltsASequencerOnTheDirectoryOfAClusterWithTheSameAddresses() {
        TestCluster cluster = new TestCluster(1, 3);
        TestCluster other = new TestCluster(2, 3);
        restartMachines(other, other.sequencerMachines);
        commitSequence(cluster, 1);

        startOnForeignDisk(cluster, cluster.sequencerMachines.getFirst(), other.sequencerMachines.getFirst());
    }

    @Test
    void haltsASequencerOnTheDirectoryOfAClusterWithOtherAddresses() {
        TestCluster cluster = new TestCluster(1, 3);
        TestCluster other = new TestCluster(2, 3);
        SimulatedNode successor = other.sequencerMachines.getFirst();
        for (SimulatedNode dead : other.sequencerMachines) {
            dead.kill();
            successor = other.addSequencer(
                    new Address("other", dead.getAddress().port()), dead.getAddress(), other.client.getSequencers());
            other.simulation.runFor(Duration.ofSeconds(5));
        }
        commitSequence(cluster, 1);

        startOnForeignDisk(cluster, cluster.sequencerMachines.getFirst(), successor);
    }

    @Test
    void haltsOnlyTheLogNodeThatIsOnAnotherClustersDirectory() {
        TestCluster cluster = new TestCluster(1, 3);
        TestCluster other = new TestCluster(2, 3);
        other.simulation.runFor(Duration.ofSeconds(10));
        commitSequence(other, 1);
        commitSequence(cluster, 1);
        SimulatedNode misplaced = cluster.logMachines.getFirst();
        cluster.simulation.getNodes().forEach(SimulatedNode::kill);
        misplaced.getDisk().rollBack(other.logMachines.getFirst().getDisk().takeSnapshot());

        cluster.simulation.getNodes().forEach(SimulatedNode::start);

        assertHalts(cluster, "the data directory belongs to cluster-");
        misplaced.kill();
        commitSequence(cluster, 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesToLeadFromTheShortLogOfTheOnlySequencerThatKeptRunning(boolean wasLeader) {
        TestCluster cluster = new TestCluster(1, 3);
        SimulatedNode survivor = wasLeader
                ? cluster.getLeaderMachine()
                : cluster.getFollowerMachines().getFirst();
        List<SimulatedNode> others = cluster.sequencerMachines.stream()
                .filter(machine -> machine != survivor)
                .toList();
        survivor.pause();
        cluster.simulation.runFor(Duration.ofSeconds(5));
        commitSequence(cluster, 1);
        others.forEach(SimulatedNode::kill);
        others.forEach(machine -> machine.getDisk().wipe());
        cluster.simulation.runFor(Duration.ofMillis(100));

        others.forEach(SimulatedNode::start);
        survivor.resume();

        assertHalts(cluster, "--discard-after");
    }

    @Test
    void takesTheNewestLogAfterARefusedStartOnOldDisks() {
        TestCluster cluster = new TestCluster(1, 3);
        Map<SimulatedNode, SimulatedDisk.Snapshot> backup = copyDisks(cluster.sequencerMachines);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        commitSequence(cluster, 1);
        SimulatedNode leader = cluster.getLeaderMachine();
        cluster.sequencerMachines.forEach(SimulatedNode::kill);
        SimulatedDisk.Snapshot newest = leader.getDisk().takeSnapshot();
        restoreDisks(backup, cluster.sequencerMachines);
        assertHalts(cluster, "--discard-after");

        cluster.sequencerMachines.forEach(SimulatedNode::kill);
        leader.getDisk().rollBack(newest);
        cluster.sequencerMachines.forEach(SimulatedNode::start);

        commitSequence(cluster, 2);
    }

    /** The cluster must serve again once the machine has its own disk back. */
    private static void startOnForeignDisk(TestCluster cluster, SimulatedNode machine, SimulatedNode foreign) {
        cluster.sequencerMachines.forEach(SimulatedNode::kill);
        SimulatedDisk.Snapshot own = machine.getDisk().takeSnapshot();
        machine.getDisk().rollBack(foreign.getDisk().takeSnapshot());
        cluster.sequencerMachines.forEach(SimulatedNode::start);
        assertHalts(cluster, "this sequencer's log belongs to another cluster");

        machine.kill();
        machine.getDisk().rollBack(own);
        machine.start();
        commitSequence(cluster, 2);
    }

    private static void commitSequence(TestCluster cluster, long sequence) {
        assertThat(cluster.submitEntry(cluster.createEntry("producer", sequence, 1, 0)))
                .isInstanceOf(EntryOutcome.Accepted.class);
    }

    private static Map<SimulatedNode, SimulatedDisk.Snapshot> copyDisks(List<SimulatedNode> machines) {
        return Maps.toMap(machines, machine -> machine.getDisk().takeSnapshot());
    }

    private static void restoreDisks(Map<SimulatedNode, SimulatedDisk.Snapshot> backup, List<SimulatedNode> machines) {
        machines.forEach(SimulatedNode::kill);
        machines.forEach(machine -> machine.getDisk().rollBack(backup.get(machine)));
        machines.forEach(SimulatedNode::start);
    }

    private static void restartMachines(TestCluster cluster, List<SimulatedNode> machines) {
        machines.forEach(SimulatedNode::kill);
        machines.forEach(SimulatedNode::start);
        cluster.simulation.runFor(Duration.ofSeconds(3));
    }

    private static void assertHalts(TestCluster cluster, String message) {
        assertThatThrownBy(() -> cluster.simulation.runFor(Duration.ofSeconds(15)))
                .hasStackTraceContaining(message);
    }
}
