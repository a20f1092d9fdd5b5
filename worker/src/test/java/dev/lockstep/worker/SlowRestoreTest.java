package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.lockstep.transport.Environment;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.worker.coordinator.WorkerClusterStatus.State;
import dev.lockstep.worker.status.ReplicaStatus;
import dev.lockstep.worker.status.ReplicaStatus.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A restore takes far longer than the neighbors can retain its exchange messages on the heap. */
class SlowRestoreTest {

    @AutoClose
    private final TestCluster cluster =
            new TestCluster(1, 4, TestCluster.WORKER.withBufferBytes(20_000, 100_000_000), TestCluster.COORDINATOR);

    private final SimulatedNode restarted = cluster.getReplicas(0).getLast();
    private final List<SimulatedNode> neighbors = cluster.getReplicas(1);
    private final List<Runnable> suspendedTasks = new ArrayList<>();
    private boolean isSuspended = true;

    @Test
    void catchesUpFromMessagesOnTheDisksOfNeighbors() {
        startSlowRestore();
        long leasedBytes = neighbors.getFirst().getDisk().getUsedBytes();
        resumeRestore();

        assertThat(cluster.observePhases(restarted, Duration.ofSeconds(15)))
                .containsExactly(Phase.RESTORING, Phase.RUNNING);
        cluster.waitForState(restarted, State.SERVING);
        // Only the messages after the newest checkpoint remain, and directly after its commit those are few.
        long checkpointTimestamp = cluster.getStatus().checkpointTimestamp();
        cluster.waitUntil(status -> status.checkpointTimestamp() > checkpointTimestamp);
        assertThat(neighbors).allMatch(node -> node.getDisk().getUsedBytes() < leasedBytes / 10);
        verifyRestartedReplica();
    }

    @Test
    void restoresAgainIfMessagesAreCorruptOnAllDisks() {
        startSlowRestore();
        // Either neighbor supplies what the other has lost, so all of their few files must be corrupt.
        for (int flipCount = 0; flipCount < 500; flipCount++) {
            neighbors.forEach(
                    node -> assertThat(node.getDisk().corruptRandomFile()).isTrue());
        }
        restarted.setComputeDelay(Duration.ofMillis(3));
        resumeRestore();

        assertThat(cluster.observePhases(restarted, Duration.ofSeconds(15)))
                .containsSubsequence(Phase.RUNNING, Phase.RESTORING, Phase.RUNNING);
        cluster.waitForState(restarted, State.SERVING);
        verifyRestartedReplica();
    }

    @Test
    void endsWithTheNewestCheckpoint() {
        cluster.waitUntil(status -> status.checkpointTimestamp() > 0);
        startSlowRestore();
        long checkpointTimestamp = cluster.getStatus().checkpointTimestamp();

        resumeRestore();

        assertThat(cluster.observePhases(restarted, Duration.ofSeconds(5)))
                .containsExactly(Phase.RESTORING, Phase.RUNNING);
        ReplicaStatus replica =
                cluster.getProcess(restarted).getStatus().replicas().getFirst();
        assertThat(replica.completedTimestamp() - replica.readableWindowMillis())
                .isGreaterThanOrEqualTo(checkpointTimestamp);
        verifyRestartedReplica();
    }

    @Test
    void deletesFilesOfEarlierProcess() {
        startSlowRestore();
        SimulatedNode neighbor = neighbors.getLast();
        assertThat(neighbor.getDisk().getUsedBytes()).isPositive();

        cluster.restartWorker(neighbor, TestCluster.WORKER);
        cluster.runForSeconds(3);

        assertThat(neighbor.getDisk().getUsedBytes()).isZero();
    }

    private void startSlowRestore() {
        restarted.kill();
        cluster.setWorkerDecorator(this::suspendComputeTasks);
        restarted.start();
        cluster.runForSeconds(3);
        cluster.setWorkerDecorator(UnaryOperator.identity());
        assertThat(cluster.observePhases(restarted, Duration.ofSeconds(12))).containsExactly(Phase.RESTORING);
    }

    private Environment suspendComputeTasks(Environment environment) {
        return Reflection.newProxy(Environment.class, (_, method, arguments) -> {
            Object result = method.invoke(environment, arguments);
            if (!method.getName().equals("createComputeExecutor")) {
                return result;
            }
            Executor executor = (Executor) result;
            return (Executor) task -> {
                if (isSuspended) {
                    suspendedTasks.add(() -> executor.execute(task));
                } else {
                    executor.execute(task);
                }
            };
        });
    }

    private void resumeRestore() {
        isSuspended = false;
        suspendedTasks.forEach(Runnable::run);
    }

    private void verifyRestartedReplica() {
        cluster.getReplicas(0).getFirst().kill();
        cluster.runForSeconds(2);
        cluster.verifyResults();
    }
}
