package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeShape;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.worker.coordinator.CoordinatorConfiguration;
import dev.lockstep.worker.coordinator.WorkerClusterStatus.State;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A rescaling from one group to two loses workers, or takes several times its progress timeout of 20 s. */
class InterruptedRescalingTest {
    private static final CoordinatorConfiguration COORDINATOR = new CoordinatorConfiguration(
            2, 0, Duration.ofSeconds(5), Duration.ofSeconds(3), Duration.ofSeconds(10), Duration.ofSeconds(2));

    private static final Duration NORMAL_DELAY = Duration.ofNanos(100_000);

    @AutoClose
    private final TestCluster cluster = new TestCluster(1, 2, TestCluster.WORKER, COORDINATOR);

    private final SimulatedNode healthy = cluster.getWorkers().getFirst();
    private List<SimulatedNode> added = List.of();

    @Test
    void continuesAfterTheLossOfAReplicaThatHasASuccessor() {
        long generation = startGrowth(Duration.ofSeconds(1));

        cluster.addWorker(TestCluster.WORKER);
        added.getFirst().kill();
        added.getLast().setComputeDelay(NORMAL_DELAY);

        verifyGrowth(generation);
    }

    @Test
    void continuesAfterTheRestartOfAReplica() {
        long generation = startGrowth(Duration.ofSeconds(1));
        added.getFirst().setComputeDelay(NORMAL_DELAY);
        added.getLast().setComputeDelay(Duration.ofMillis(40));
        cluster.runForSeconds(6);
        assertThat(cluster.getStatus().groupCount()).isEqualTo(1);

        cluster.restartWorker(added.getFirst(), TestCluster.WORKER);
        cluster.runForSeconds(4);
        added.getLast().setComputeDelay(NORMAL_DELAY);

        verifyGrowth(generation);
    }

    @Test
    void keepsTwoReplicasIfALostWorkerHasNoSuccessor() {
        startGrowth(Duration.ofSeconds(1));

        added.getFirst().kill();
        added.getLast().setComputeDelay(NORMAL_DELAY);
        cluster.waitUntil(status -> status.pendingGroupCount() == null);

        assertThat(cluster.getStatus().groupCount()).isEqualTo(1);
    }

    @Test
    void finishesAlthoughOneWorkerIsLostInEveryAttempt() {
        startGrowth(Duration.ofSeconds(1));
        added.getLast().setComputeDelay(NORMAL_DELAY);
        added.getFirst().kill();
        cluster.waitUntil(status -> status.pendingGroupCount() == null);
        added.getFirst().start();
        cluster.waitUntil(status -> status.pendingGroupCount() != null);

        added.getFirst().kill();
        cluster.waitUntil(status -> status.pendingGroupCount() == null);

        assertThat(cluster.getStatus().groupCount()).isEqualTo(2);
        cluster.verifyResults();
    }

    @Test
    void continuesWhileTheRestoreAndTheReplayMakeProgress() {
        createLargeTable();
        long timestamp = cluster.getClient().getPublishedTimestamp();
        cluster.waitUntil(status -> status.checkpointTimestamp() > timestamp);
        long generation = startGrowth(Duration.ofSeconds(2));

        cluster.runForSeconds(41);
        added.forEach(node -> node.setComputeDelay(Duration.ofMillis(6)));
        cluster.runForSeconds(40);
        assertThat(cluster.getStatus().groupCount()).isEqualTo(1);
        added.forEach(node -> node.setComputeDelay(NORMAL_DELAY));

        verifyGrowth(generation);
    }

    /** The restarted worker must restore the same checkpoint as its peer in the pending layout, and the newest in the serving one. */
    @Test
    void takesCheckpointsDuringAnAttempt() {
        long generation = startGrowth(Duration.ofSeconds(1));
        long timestamp = cluster.getClient().getPublishedTimestamp();

        cluster.waitUntil(status -> status.checkpointTimestamp() > timestamp);

        assertThat(cluster.getGenerations(healthy)).hasSize(2).endsWith(generation);
        cluster.restartWorker(cluster.getWorkers().get(1), TestCluster.WORKER);
        added.forEach(node -> node.setComputeDelay(NORMAL_DELAY));
        verifyGrowth(generation);
    }

    @Test
    void restoresAfterTheSwitchWithoutACheckpointOfTheNewLayout() {
        startGrowth(Duration.ofSeconds(1));
        long timestamp = cluster.getClient().getPublishedTimestamp();
        cluster.waitUntil(status -> status.checkpointTimestamp() > timestamp);
        added.forEach(node -> node.setComputeDelay(NORMAL_DELAY));
        cluster.waitUntil(status -> status.groupCount() == 2);

        cluster.getWorkers().forEach(worker -> cluster.restartWorker(worker, TestCluster.WORKER));

        cluster.verifyResults();
    }

    @Test
    void abandonsAnAttemptThatMakesNoProgress() {
        long generation = startGrowth(Duration.ofMinutes(10));

        cluster.waitUntil(_ -> !cluster.getGenerations(healthy).contains(generation));

        assertThat(cluster.getStatus().groupCount()).isEqualTo(1);
    }

    @Test
    @KnownBug(id = "H22b", failure = "the group count after 50 s")
    void finishesWithWorkersThatAreSlowerThanTheInput() {
        startGrowth(Duration.ofMillis(100));

        cluster.runForSeconds(50);

        assertThat(cluster.getStatus().groupCount())
                .as("the group count after 50 s")
                .isEqualTo(2);
    }

    /** Creates a table whose checkpoint has over 20 parts. */
    private void createLargeTable() {
        cluster.changeCatalog("CREATE TABLE wide (id bigint PRIMARY KEY, a bigint, b bigint, c bigint)");
        Random random = new Random(1);
        for (int count = 0; count < 40; count++) {
            cluster.waitFor(cluster.getClient().submitChanges((catalog, builder) -> {
                ChangeShape insert =
                        ChangeShape.forInsert(catalog.getTable("wide").definition());
                for (int row = 0; row < 20_000; row++) {
                    builder.addChange(insert, random.longs(4, 0, 1L << 60).toArray());
                }
            }));
        }
    }

    /** Adds two workers whose tasks take {@code computeDelay}, and returns the generation of the pending layout. */
    private long startGrowth(Duration computeDelay) {
        added = Stream.generate(() -> cluster.addWorker(TestCluster.WORKER))
                .limit(2)
                .toList();
        added.forEach(node -> node.setComputeDelay(computeDelay));
        cluster.simulation.runUntil(() -> cluster.getGenerations(healthy).size() == 2, TestCluster.TIMEOUT);
        return cluster.getGenerations(healthy).getLast();
    }

    private void verifyGrowth(long expectedGeneration) {
        cluster.waitUntil(status -> status.groupCount() == 2);
        assertThat(cluster.getGenerations(healthy)).contains(expectedGeneration);
        cluster.waitUntil(status -> status.workers().stream()
                        .filter(worker -> worker.state() == State.SERVING)
                        .count()
                == 4);
        cluster.verifyResults();
    }
}
