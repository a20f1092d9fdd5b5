package dev.lockstep.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.lockstep.transport.simulation.SimulatedDisk;
import dev.lockstep.transport.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestoredDisksTest {
    private final TestCluster cluster = new TestCluster(1, 3);
    private final SimulatedNode clientMachine = cluster.simulation.getNodes().stream()
            .filter(node -> node.getAddress().host().equals("client"))
            .findFirst()
            .orElseThrow();
    private long copiedTimestamp;

    /** Copies the disks of machines, commits more, and restarts the machines on the copies. */
    private void restoreOldDisks(List<SimulatedNode> machines) {
        cluster.submitEntry(cluster.createEntry("producer", 1, 1, 0));
        copiedTimestamp = cluster.getLeader().getLatestTimestamp();
        List<SimulatedDisk.Snapshot> copies = machines.stream()
                .map(machine -> machine.getDisk().takeSnapshot())
                .toList();
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.submitEntry(cluster.createEntry("producer", 2, 1, 0));
        machines.forEach(SimulatedNode::kill);
        IntStream.range(0, machines.size())
                .forEach(index -> machines.get(index).getDisk().rollBack(copies.get(index)));
        machines.forEach(SimulatedNode::start);
    }

    private void assertHalts(String message) {
        assertThatThrownBy(() -> cluster.simulation.runFor(Duration.ofSeconds(10)))
                .hasStackTraceContaining(message);
    }

    private List<SimulatedNode> getServerMachines() {
        return Stream.concat(cluster.sequencerMachines.stream(), cluster.logMachines.stream())
                .toList();
    }

    @Test
    void refusesToLeadWhenALogNodeHasNewerBlobs() {
        restoreOldDisks(cluster.sequencerMachines);
        clientMachine.kill();
        cluster.logMachines.forEach(SimulatedNode::kill);
        cluster.simulation.runFor(Duration.ofSeconds(20));
        assertThat(cluster.sequencers.values()).noneMatch(SequencerNode::isLeader);

        cluster.logMachines.forEach(SimulatedNode::start);

        assertHalts("--discard-after " + copiedTimestamp);
    }

    @Test
    void refusesToLeadWhenARunningNodeHasSeenLaterTimestamps() {
        restoreOldDisks(getServerMachines());

        assertHalts("older than the state of nodes=[client:0]");
    }

    @Test
    void haltsANodeOfTheDiscardedHistoryThatReturnsLaterAndIgnoresItsInput() {
        InputEntry entry = cluster.createEntry("stale", 1, 1, 0);
        restoreOldDisks(getServerMachines());
        CompletableFuture<?> submission = cluster.client.submit(List.of(entry), 0);
        clientMachine.pause();
        cluster.simulation.runFor(Duration.ofSeconds(5));

        clientMachine.resume();

        assertHalts("belongs to another cluster or a discarded history");
        assertThat(submission).isNotDone();
    }

    @Test
    void discardsTheLaterTransactionsWhenTheOperatorSaysSo() {
        restoreOldDisks(cluster.sequencerMachines);
        long lostTimestamp = cluster.records.getLast().timestamp();
        cluster.sequencers.values().forEach(sequencer -> sequencer.setDiscardAfterTimestamp(copiedTimestamp));
        for (SimulatedNode machine : Iterables.concat(cluster.logMachines, List.of(clientMachine))) {
            machine.kill();
            machine.start();
        }
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(cluster.submitEntry(cluster.createEntry("producer", 2, 1, 0)))
                .isInstanceOf(EntryOutcome.Accepted.class);
        assertThat(cluster.client.getHistory().isForeign(lostTimestamp)).isTrue();
        assertThat(cluster.client.getHistory().isForeign(copiedTimestamp)).isFalse();
        assertThat(cluster.client.getHistory().incarnationId()).isNotZero();
    }

    @Test
    void beginsAnIncarnationOnRequestAlthoughNoNodeHasNewerState() {
        List<SimulatedNode> machines = cluster.simulation.getNodes();
        cluster.isReportingProgress = false;
        cluster.simulation.runFor(Duration.ofMinutes(1));
        long timestamp = cluster.getLeader().getLatestTimestamp();
        machines.forEach(SimulatedNode::kill);
        machines.forEach(SimulatedNode::start);

        cluster.sequencers.values().forEach(sequencer -> sequencer.setDiscardAfterTimestamp(timestamp));
        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(cluster.client.getHistory().incarnationId()).isNotZero();
    }

    @Test
    void haltsALogNodeOfTheDiscardedHistoryHoweverLateItReturns() {
        SimulatedNode late = cluster.logMachines.getLast();
        List<SimulatedNode> restored =
                getServerMachines().stream().filter(machine -> machine != late).toList();
        Map<SimulatedNode, SimulatedDisk.Snapshot> copies =
                Maps.toMap(restored, machine -> machine.getDisk().takeSnapshot());
        cluster.simulation.runFor(Duration.ofSeconds(15));
        cluster.submitEntry(cluster.createEntry("producer", 1, 1, 0));
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.simulation.getNodes().forEach(SimulatedNode::kill);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        copies.forEach((machine, copy) -> machine.getDisk().rollBack(copy));
        restored.forEach(SimulatedNode::start);
        clientMachine.start();
        cluster.simulation.runFor(Duration.ofSeconds(40));

        late.start();

        assertHalts("belongs to another cluster or a discarded history");
    }

    /** The sequencer with the unusual directory takes each position, so it is also elected. */
    @ParameterizedTest
    @CsvSource({
        "ORIGINAL, COPIED, false",
        "UNKNOWN, ORIGINAL, false",
        "UNKNOWN, UNKNOWN, false",
        "COPIED, ORIGINAL, true",
        "UNKNOWN, COPIED, true"
    })
    void beginsAnIncarnationOnlyOnCopiedDirectories(
            DirectoryOrigin majority, DirectoryOrigin minority, boolean isCopy) {
        for (SimulatedNode minorityMachine : cluster.sequencerMachines) {
            cluster.simulation.runFor(Duration.ofSeconds(5));
            ClusterHistory previous = cluster.client.getHistory();
            cluster.sequencerMachines.forEach(SimulatedNode::kill);
            cluster.sequencerMachines.forEach(SimulatedNode::start);
            cluster.sequencers.forEach((address, sequencer) -> {
                var _ = sequencer.setDirectoryOrigin(
                        address.equals(minorityMachine.getAddress()) ? minority : majority);
            });
            cluster.simulation.runFor(Duration.ofSeconds(10));
            ClusterHistory history = cluster.client.getHistory();
            assertThat(history.getEpochId()).isNotEqualTo(previous.getEpochId());
            assertThat(history.incarnationId()).isEqualTo(isCopy ? history.getEpochId() : previous.incarnationId());
        }
    }
}
