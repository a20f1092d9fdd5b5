package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.lockstep.sequencer.NodeDescriptor;
import dev.lockstep.sequencer.NodeRole;
import dev.lockstep.sequencer.SequencerClient;
import dev.lockstep.transport.Address;
import dev.lockstep.transport.rpc.Messenger;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.worker.coordinator.WriteCapacity;
import dev.lockstep.worker.status.ReplicaStatus.Phase;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log buffers input while a replica group is down, but not while the workers are merely slow. */
class WorkerOutageTest {
    private static final long MAX_DELAY_MILLIS = 1_000;

    @AutoClose
    private final TestCluster cluster = new TestCluster(1, 4);

    @Test
    void acknowledgesInputThroughoutAnOutageOfAllWorkersAndTheirCatchUp() {
        cluster.getWorkers().forEach(SimulatedNode::kill);
        checkAcknowledgments(300);
        cluster.getWorkers().forEach(SimulatedNode::start);
        checkAcknowledgments(30);

        checkResultsAreFresh();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void acknowledgesInputWhileOneGroupIsPaused(int computeDelayMillis) {
        List<SimulatedNode> replicas = cluster.getReplicas(1);
        List<SimulatedNode> paused = List.of(
                replicas.getFirst(), replicas.getLast(), cluster.getReplicas(0).getLast());
        setComputeDelay(Duration.ofMillis(computeDelayMillis));
        paused.forEach(SimulatedNode::pause);
        checkAcknowledgments(70);
        paused.forEach(SimulatedNode::resume);
        checkAcknowledgments(40);

        checkResultsAreFresh();
    }

    @Test
    void recoversFromASecondOutageWithinTheBacklog() {
        cluster.getWorkers().forEach(SimulatedNode::kill);
        long startTimestamp = cluster.simulation.getWallMillis();
        cluster.runForSeconds(100);
        long endTimestamp = cluster.simulation.getWallMillis();
        setComputeDelay(Duration.ofMillis(10));
        cluster.getWorkers().forEach(SimulatedNode::start);

        cluster.simulation.runUntil(
                () -> cluster.getClient().getPublishedTimestamp() > startTimestamp + 50_000, TestCluster.TIMEOUT);

        assertThat(cluster.getClient().getPublishedTimestamp()).isLessThan(endTimestamp);
        cluster.getWorkers().forEach(SimulatedNode::kill);
        cluster.getWorkers().forEach(SimulatedNode::start);
        checkAcknowledgments(30);
        checkResultsAreFresh();
    }

    /** At these speeds the checkpoints of the backlog overlap, so replicas miss confirmations. */
    @ParameterizedTest
    @ValueSource(ints = {800, 1_000})
    void computesALongBacklogWithOneRestore(int computeDelayMicros) {
        WorkerConfiguration worker = TestCluster.WORKER.withStorage(new StorageOptions(1, Long.MAX_VALUE));
        try (TestCluster offloading = new TestCluster(computeDelayMicros, 4, worker, TestCluster.COORDINATOR)) {
            offloading.changeCatalog(
                    "CREATE MATERIALIZED VIEW peaks AS SELECT branch, max(balance) AS peak FROM accounts GROUP BY branch");
            offloading.runForSeconds(12);
            offloading.getWorkers().forEach(SimulatedNode::kill);
            offloading.runForSeconds(400);
            offloading
                    .getWorkers()
                    .forEach(node -> node.setComputeDelay(Duration.ofNanos(computeDelayMicros * 1_000L)));
            offloading.getWorkers().forEach(SimulatedNode::start);

            assertThat(offloading.observePhases(offloading.getWorkers().getFirst(), Duration.ofSeconds(40)))
                    .containsOnlyOnce(Phase.RUNNING)
                    .doesNotContain(Phase.STALE);
            offloading.verifyResults();
        }
    }

    @Test
    void checkpointsWithinTheBacklog() {
        long outageEndTimestamp = startComputingBacklog();

        cluster.waitUntil(status -> status.checkpointTimestamp() > outageEndTimestamp - 200_000);

        assertThat(cluster.getClient().getPublishedTimestamp()).isLessThan(outageEndTimestamp);
        cluster.getWorkers().forEach(node -> cluster.restartWorker(node, TestCluster.WORKER));
        cluster.verifyResults();
    }

    @Test
    void acknowledgesInputUnderALeaderThatIsElectedWithinTheBacklog() {
        long outageEndTimestamp = startComputingBacklog();

        restartSequencer();

        checkAcknowledgments(24);
        assertThat(cluster.getClient().getPublishedTimestamp()).isLessThan(outageEndTimestamp);
        cluster.verifyResults();
    }

    @Test
    void sharesHalfOfTheHeadroomAmongAllGatewaysAndLeadersOfAnOutage() {
        long headroomBytes = pollCapacity(0).getHeadroomBytes();
        cluster.runForSeconds(2);
        cluster.getWorkers().forEach(SimulatedNode::kill);
        cluster.runForSeconds(3);

        assertThat(pollCapacity(headroomBytes / 8).outageShareBytes()).isEqualTo(headroomBytes / 2 - headroomBytes / 8);
        cluster.runForSeconds(1);
        restartSequencer();
        cluster.simulation.addNode(
                new Address("added", 1),
                environment -> new SequencerClient(
                        new Messenger(environment),
                        TestCluster.SEQUENCER.members(),
                        new NodeDescriptor("added", NodeRole.GATEWAY, "", "added")));
        cluster.runForSeconds(3);

        assertThat(pollCapacity(0).outageShareBytes()).isEqualTo((headroomBytes / 2 - headroomBytes / 8) / 2);
        cluster.getWorkers().forEach(SimulatedNode::start);
        cluster.runForSeconds(15);
        assertThat(pollCapacity(0).outageShareBytes()).isNull();
    }

    private WriteCapacity pollCapacity(long admittedBytes) {
        return cluster.waitFor(cluster.getClient().getWorkers().getCoordinator().getWriteCapacity(admittedBytes));
    }

    private void restartSequencer() {
        SimulatedNode sequencer = Iterables.getFirst(cluster.simulation.getNodes(), null);
        sequencer.kill();
        sequencer.start();
        cluster.runForSeconds(4);
    }

    /** Returns the time at which the outage has ended. */
    private long startComputingBacklog() {
        cluster.getWorkers().forEach(SimulatedNode::kill);
        cluster.runForSeconds(300);
        setComputeDelay(Duration.ofMillis(20));
        cluster.getWorkers().forEach(SimulatedNode::start);
        long endTimestamp = cluster.simulation.getWallMillis();
        cluster.runForSeconds(5);
        return endTimestamp;
    }

    @Test
    void holdsInputBackWhileResponsiveWorkersStall() {
        cluster.getWorkers().forEach(node -> node.setFixedComputeDelay(Duration.ofSeconds(25)));
        cluster.runForSeconds(24);

        assertThat(cluster.getClient().getAcknowledgedTimestamp())
                .isLessThan(cluster.simulation.getWallMillis() - 5_000);
        cluster.getWorkers().forEach(node -> node.setFixedComputeDelay(Duration.ZERO));
        cluster.verifyResults();
    }

    private void setComputeDelay(Duration delay) {
        cluster.getWorkers().forEach(node -> node.setComputeDelay(delay));
    }

    private void checkAcknowledgments(int durationSeconds) {
        for (int second = 0; second < durationSeconds; second += 2) {
            cluster.runForSeconds(2);
            assertThat(cluster.getClient().getAcknowledgedTimestamp())
                    .as("the acknowledged timestamp at second=%d", second)
                    .isGreaterThan(cluster.simulation.getWallMillis() - MAX_DELAY_MILLIS);
        }
    }

    private void checkResultsAreFresh() {
        assertThat(cluster.getClient().getPublishedTimestamp())
                .isGreaterThan(cluster.simulation.getWallMillis() - MAX_DELAY_MILLIS);
        cluster.verifyResults();
    }
}
