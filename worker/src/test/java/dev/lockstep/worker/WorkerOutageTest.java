package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.transport.simulation.SimulatedNode;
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

    /** At these speeds, checkpoints every 30 s of the backlog would overlap, which stops a replica whose state is in runs. */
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
    void holdsInputBackWhileResponsiveWorkersStall() {
        setComputeDelay(Duration.ofSeconds(25));
        cluster.runForSeconds(24);

        assertThat(cluster.getClient().getAcknowledgedTimestamp())
                .isLessThan(cluster.simulation.getWallMillis() - 5_000);
        setComputeDelay(Duration.ZERO);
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
