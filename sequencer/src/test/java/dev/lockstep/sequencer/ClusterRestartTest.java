package dev.lockstep.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.transport.simulation.SimulatedDisk;
import dev.lockstep.transport.simulation.SimulatedNode;
import java.time.Duration;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The open cases in which a restarted cluster needs an operator, and the timestamp of its first commit. */
class ClusterRestartTest {
    private final TestCluster cluster = new TestCluster(1, 3);

    @BeforeEach
    void commitFirstSequence() {
        commitSequence(1);
    }

    /** A start that discards sequence 2 would be a worse bug, so sequence 3 must be accepted. */
    @Test
    @KnownBug(id = "R720", failure = "older than the state of nodes=.*--discard-after")
    void startsOnOldSequencerDirectoriesWithoutLosingATransaction() {
        Map<SimulatedNode, SimulatedDisk.Snapshot> backup = Maps.toMap(
                cluster.sequencerMachines, machine -> machine.getDisk().takeSnapshot());
        cluster.simulation.runFor(Duration.ofSeconds(1));
        commitSequence(2);

        restartOnDisks(backup);

        commitSequence(3);
    }

    @Test
    @KnownBug(id = "R720", failure = "the data directory belongs to cluster-")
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

    /** The delays cover one interval between snapshots, so that in some runs a snapshot directly follows the restart. */
    @ParameterizedTest
    @MethodSource("listRestartDelays")
    void catchesUpASlightlyLaggingMemberAfterARestart(Duration delay) {
        cluster.simulation.runFor(delay);
        SimulatedNode lagging = cluster.sequencerMachines.getFirst();
        lagging.kill();
        // The first commits of a term are stored at once, so the second start folds entries that the lagging member
        // lacks.
        for (int restart = 0; restart < 2; restart++) {
            int recordCount = cluster.records.size();
            cluster.waitUntil(() -> cluster.records.size() >= recordCount + 1);
            cluster.sequencerMachines.forEach(SimulatedNode::kill);
            cluster.sequencerMachines.forEach(SimulatedNode::start);
            cluster.waitUntil(() -> cluster.sequencerMachines.stream().skip(1).allMatch(this::isCaughtUp));
            lagging.pause();
        }
        cluster.simulation.runFor(Duration.ofSeconds(3));
        lagging.resume();

        cluster.simulation.runFor(Duration.ofSeconds(2));
        assertThat(cluster.sequencerMachines).allMatch(this::isCaughtUp);
        commitSequence(2);
    }

    static Stream<Duration> listRestartDelays() {
        return LongStream.range(0, 34).mapToObj(index -> Duration.ofMillis(300 * index));
    }

    private boolean isCaughtUp(SimulatedNode machine) {
        return cluster.sequencers.get(machine.getAddress()).isCaughtUp();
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
