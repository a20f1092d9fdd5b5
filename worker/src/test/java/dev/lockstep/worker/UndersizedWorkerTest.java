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
        SimulatedNode spare = cluster.addWorker(TestCluster.WORKER.withSpare(true));
        cluster.restartWorker(undersized, UNDERSIZED);

        writeUntil(() -> !cluster.getReplicas(0).contains(undersized));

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
    void suspendsNoViewForGrowthWithOneReplica() {
        cluster.close();
        cluster = new TestCluster(1, 1, TestCluster.WORKER, TestCluster.COORDINATOR.withReplicaCount(1));
        createView();
        SimulatedNode added = cluster.addWorker(UNDERSIZED);

        long endTimestamp = cluster.getClient().getPublishedTimestamp() + 20_000;
        while (cluster.getClient().getPublishedTimestamp() < endTimestamp) {
            insertRows();
            cluster.simulation.runFor(Duration.ofMillis(30));
        }
        assertThat(cluster.getClient().getPublished().errors()).isEmpty();

        cluster.restartWorker(added, TestCluster.WORKER);
        cluster.waitUntil(status -> status.groupCount() == 2);
        assertThat(cluster.getClient().getPublished().errors()).isEmpty();
        cluster.verifyResults();
    }

    @Test
    @KnownBug(id = "H22", failure = "the samples in which the undersized worker serves")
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
