package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeShape;
import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.runtime.ResourceLimits;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.worker.coordinator.WorkerClusterStatus;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One worker cannot compute a view that the others can. */
class UndersizedWorkerTest {
    private static final WorkerConfiguration UNDERSIZED = TestCluster.WORKER.withDataflow(new DataflowOptions(
            new ResourceLimits(Long.MAX_VALUE, Long.MAX_VALUE, 10), 1024, SemanticsVersion.CURRENT));

    @AutoClose
    private TestCluster cluster = new TestCluster(1, 2);

    private long nextId;

    @BeforeEach
    void createView() {
        cluster.changeCatalog("""
            CREATE TABLE a (id bigint PRIMARY KEY, k bigint NOT NULL);
            CREATE MATERIALIZED VIEW pairs AS
                SELECT a.k % 2, count(*) FROM a JOIN a AS b ON a.k = b.k AND a.id + b.id <> -1 GROUP BY 1""");
        insertRows();
    }

    @Test
    void replacesItByASpare() {
        SimulatedNode undersized = cluster.getWorkers().getFirst();

        SimulatedNode spare = replaceBySpare(undersized);

        assertThat(cluster.getReplicas(0)).hasSize(2).contains(spare);
        assertThat(cluster.getClient().getPublished().errors()).isEmpty();
        cluster.verifyResults();
    }

    @Test
    void growsWithoutIt() {
        cluster.addWorker(UNDERSIZED);
        IntStream.range(0, 2).forEach(_ -> cluster.addWorker(TestCluster.WORKER));

        writeUntil(() -> cluster.getStatus().groupCount() == 2);

        assertThat(cluster.getStatus().groupCount()).isEqualTo(2);
        assertThat(cluster.getClient().getPublished().errors()).isEmpty();
        cluster.verifyResults();
    }

    @Test
    void finishesADrainWhenItIsTheOnlySuccessor() {
        SimulatedNode peer = cluster.getWorkers().getLast();
        SimulatedNode undersized = cluster.getWorkers().getFirst();
        SimulatedNode leaving = replaceBySpare(undersized);

        drainWhileWriting(leaving);

        assertThat(cluster.getReplicas(0)).containsExactlyInAnyOrder(peer, undersized);
        assertThat(cluster.getClient().getPublished().errors()).isEmpty();
        cluster.verifyResults();
    }

    @Test
    void drainsTheLastWorkerThatComputesTheViewOnceItHasASuccessor() {
        SimulatedNode leaving = drainLastAdequateWorker();

        assertThat(cluster.getClient().getPublished().errors()).isEmpty();
        assertThat(cluster.getStatus().isDrainBlocked(leaving.getAddress())).isTrue();

        SimulatedNode successor = cluster.addWorker(TestCluster.WORKER.withSpare(true));
        drainWhileWriting(leaving);

        assertThat(cluster.getReplicas(0)).hasSize(2).contains(successor);
        assertThat(cluster.getClient().getPublished().errors()).isEmpty();
        cluster.verifyResults();
    }

    /** A surplus replica would be unavailable as a successor in other groups. */
    @Test
    void releasesASuccessorThatIsUndersizedToo() {
        SimulatedNode peer = cluster.getWorkers().getLast();
        cluster.restartWorker(cluster.getWorkers().getFirst(), UNDERSIZED);
        writeForSeconds(15);
        SimulatedNode successor = cluster.addWorker(UNDERSIZED);
        successor.setComputeDelay(Duration.ofMillis(100));
        writeUntil(() -> cluster.getReplicas(0).contains(successor));

        writeUntil(() -> cluster.getReplicas(0).size() == 2);

        assertThat(cluster.getReplicas(0)).hasSize(2).contains(peer);
        assertThat(cluster.getClient().getPublished().errors()).isEmpty();
    }

    @Test
    void suspendsNoViewForGrowthWithOneReplica() {
        restartWithOneReplica();
        SimulatedNode added = cluster.addWorker(UNDERSIZED);

        writeForSeconds(20);
        assertThat(cluster.getClient().getPublished().errors()).isEmpty();

        cluster.restartWorker(added, TestCluster.WORKER);
        cluster.waitUntil(status -> status.groupCount() == 2);
        assertThat(cluster.getClient().getPublished().errors()).isEmpty();
        cluster.verifyResults();
    }

    @Test
    void growsWithoutItWithOneReplica() {
        restartWithOneReplica();
        SimulatedNode undersized = cluster.addWorker(UNDERSIZED);
        cluster.addWorker(TestCluster.WORKER);

        writeForSeconds(30);

        assertThat(cluster.getStatus().groupCount()).isEqualTo(2);
        assertThat(cluster.getStatus().findWorker(undersized.getAddress()).state())
                .isEqualTo(WorkerClusterStatus.State.SPARE);
        assertThat(cluster.getClient().getPublished().errors()).isEmpty();
        cluster.verifyResults();
    }

    @Test
    @KnownBug(id = "H22a", failure = "the group count with one replica")
    void growsOntoItWithOneReplica() {
        restartWithOneReplica();
        cluster.addWorker(UNDERSIZED);

        writeForSeconds(30);

        assertThat(cluster.getStatus().groupCount())
                .as("the group count with one replica")
                .isEqualTo(2);
    }

    @Test
    @KnownBug(id = "H22a", failure = "(?s)the state of the last adequate worker.*DRAINING")
    void drainsTheLastWorkerThatComputesTheViewWithoutASuccessor() {
        SimulatedNode leaving = drainLastAdequateWorker();

        assertThat(cluster.getStatus().findWorker(leaving.getAddress()).state())
                .as("the state of the last adequate worker")
                .isEqualTo(WorkerClusterStatus.State.DRAINED);
    }

    @Test
    @KnownBug(id = "H22a", failure = "the samples in which the undersized worker serves")
    void keepsTwoReplicasWithoutASpare() {
        SimulatedNode undersized = cluster.getWorkers().getFirst();
        cluster.restartWorker(undersized, UNDERSIZED);
        int servingCount = 0;
        for (int count = 0; count < 400; count++) {
            insertRows();
            servingCount +=
                    cluster.getStatus().findWorker(undersized.getAddress()).state() == WorkerClusterStatus.State.SERVING
                            ? 1
                            : 0;
        }
        cluster.restartWorker(undersized, TestCluster.WORKER);
        cluster.waitForState(undersized, WorkerClusterStatus.State.SERVING);
        assertThat(servingCount)
                .as("the samples in which the undersized worker serves")
                .isGreaterThan(360);
    }

    private void restartWithOneReplica() {
        cluster.close();
        cluster = new TestCluster(1, 1, TestCluster.WORKER, TestCluster.COORDINATOR.withReplicaCount(1));
        createView();
    }

    /** Starts the drain of a worker whose peer and successor are undersized, and returns it after 30 s of writes. */
    private SimulatedNode drainLastAdequateWorker() {
        SimulatedNode second = cluster.getWorkers().getLast();
        SimulatedNode leaving = replaceBySpare(cluster.getWorkers().getFirst());
        cluster.restartWorker(second, UNDERSIZED);
        writeForSeconds(15);
        cluster.waitFor(cluster.getClient().getWorkers().getCoordinator().setDraining(leaving.getAddress(), true));
        writeForSeconds(30);
        return leaving;
    }

    /** Restarts {@code worker} with low limits, and returns the spare that has replaced it. */
    private SimulatedNode replaceBySpare(SimulatedNode worker) {
        SimulatedNode spare = cluster.addWorker(TestCluster.WORKER.withSpare(true));
        cluster.restartWorker(worker, UNDERSIZED);
        writeUntil(() -> !cluster.getReplicas(0).contains(worker));
        return spare;
    }

    private void drainWhileWriting(SimulatedNode leaving) {
        cluster.waitFor(cluster.getClient().getWorkers().getCoordinator().setDraining(leaving.getAddress(), true));
        writeUntil(() -> !cluster.getReplicas(0).contains(leaving));
        assertThat(cluster.getStatus().findWorker(leaving.getAddress()).state())
                .isEqualTo(WorkerClusterStatus.State.DRAINED);
    }

    private void writeForSeconds(int seconds) {
        long endTimestamp = cluster.getClient().getPublishedTimestamp() + seconds * 1_000L;
        while (cluster.getClient().getPublishedTimestamp() < endTimestamp) {
            insertRows();
            cluster.simulation.runFor(Duration.ofMillis(30));
        }
    }

    private void writeUntil(BooleanSupplier condition) {
        for (int count = 0; count < 2_000 && !condition.getAsBoolean(); count++) {
            insertRows();
        }
    }

    /** Inserts 10 rows with one join key. */
    private void insertRows() {
        cluster.waitFor(cluster.getClient().submitChanges((catalog, builder) -> {
            for (int index = 0; index < 10; index++, nextId++) {
                builder.addChange(ChangeShape.forInsert(catalog.getTable("a").definition()), nextId, nextId / 10);
            }
        }));
    }
}
