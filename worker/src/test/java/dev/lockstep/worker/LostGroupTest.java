package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.transport.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All replicas of one group lose their state. A rollback of the other groups would change their generation. */
class LostGroupTest {
    private static final long SMALL_BUFFER_BYTES = 20_000;
    private static final long LARGE_BUFFER_BYTES = 100_000_000;

    @ParameterizedTest
    @CsvSource({
        "3, 2, " + LARGE_BUFFER_BYTES,
        "3, 2, " + SMALL_BUFFER_BYTES,
        "3, 1, " + SMALL_BUFFER_BYTES,
        "13, 1, " + LARGE_BUFFER_BYTES
    })
    void replaysWithoutARollback(int groupCount, int replicaCount, long exchangeBytes) {
        try (TestCluster cluster = createCluster(groupCount, replicaCount, exchangeBytes)) {
            cluster.runForSeconds(5);
            SimulatedNode survivor = cluster.getReplicas(0).getFirst();
            List<Long> generations = cluster.getGenerations(survivor);

            restartGroup(cluster, 1);
            restartGroup(cluster, 2);

            assertThat(cluster.getGenerations(survivor)).isEqualTo(generations);
            assertThat(cluster.getClient().getMaxStallMillis()).isLessThan(3_000);
            cluster.verifyResults();
        }
    }

    @Test
    void replaysOnSparesWithoutARollback() {
        try (TestCluster cluster = createCluster(2, 2, SMALL_BUFFER_BYTES)) {
            cluster.addWorker(TestCluster.WORKER.withSpare(true));
            cluster.runForSeconds(5);
            SimulatedNode survivor = cluster.getReplicas(0).getFirst();
            List<Long> generations = cluster.getGenerations(survivor);

            cluster.getReplicas(1).forEach(SimulatedNode::kill);
            cluster.runForSeconds(15);

            cluster.verifyResults();
            assertThat(cluster.getGenerations(survivor)).containsAll(generations);
        }
    }

    @Test
    void rollsBackIfTheMessagesFitNeitherHeapNorDisk() {
        try (TestCluster cluster = createCluster(3, 2, SMALL_BUFFER_BYTES)) {
            cluster.getReplicas(0).forEach(node -> node.getDisk().setCapacityBytes(0));
            cluster.runForSeconds(5);
            SimulatedNode survivor = cluster.getReplicas(0).getFirst();
            List<Long> generations = cluster.getGenerations(survivor);

            restartGroup(cluster, 1);

            assertThat(cluster.getGenerations(survivor)).doesNotContainAnyElementsOf(generations);
            assertThat(cluster.getClient().getMaxStallMillis()).isLessThan(3_000);
            cluster.verifyResults();
        }
    }

    @Test
    void deletesSpooledMessagesAtEachCheckpoint() {
        try (TestCluster cluster = createCluster(2, 1, SMALL_BUFFER_BYTES)) {
            long earlyBytes = measureMaxDiskBytes(cluster, 10);
            assertThat(earlyBytes).isGreaterThan(SMALL_BUFFER_BYTES);
            assertThat(measureMaxDiskBytes(cluster, 30)).isLessThan(2 * earlyBytes);
        }
    }

    private static long measureMaxDiskBytes(TestCluster cluster, int durationSeconds) {
        long maxBytes = 0;
        for (int second = 0; second < durationSeconds; second++) {
            cluster.runForSeconds(1);
            maxBytes =
                    Math.max(maxBytes, cluster.getWorkers().getFirst().getDisk().getUsedBytes());
        }
        return maxBytes;
    }

    private static TestCluster createCluster(int groupCount, int replicaCount, long exchangeBytes) {
        return new TestCluster(
                5,
                groupCount * replicaCount,
                TestCluster.WORKER.withBufferBytes(exchangeBytes, LARGE_BUFFER_BYTES),
                TestCluster.COORDINATOR.withReplicaCount(replicaCount));
    }

    private static void restartGroup(TestCluster cluster, int groupIndex) {
        List<SimulatedNode> replicas = cluster.getReplicas(groupIndex);
        replicas.forEach(SimulatedNode::kill);
        replicas.forEach(SimulatedNode::start);
        cluster.runForSeconds(5);
    }
}
