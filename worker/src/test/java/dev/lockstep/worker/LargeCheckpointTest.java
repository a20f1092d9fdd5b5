package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeShape;
import dev.lockstep.log.LogClient;
import dev.lockstep.state.memory.MemoryBudget;
import dev.lockstep.worker.coordinator.WorkerClusterStatus;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checkpoint parts and manifests above {@link LogClient#MAX_BLOB_BYTES}. */
class LargeCheckpointTest {
    @Test
    void restoresRowThatExceedsABlob() {
        try (TestCluster cluster =
                new TestCluster(1, 1, TestCluster.WORKER, TestCluster.COORDINATOR.withReplicaCount(1))) {
            String columns = IntStream.range(0, 17)
                    .mapToObj(index -> "repeat(chr(%d), length) AS c%d".formatted('a' + index, index))
                    .collect(Collectors.joining(", "));
            cluster.changeCatalog("""
                    CREATE TABLE lengths (length int PRIMARY KEY);
                    CREATE MATERIALIZED VIEW wide AS SELECT %s FROM lengths""".formatted(columns));
            cluster.waitFor(cluster.getClient()
                    .submitChanges((catalog, builder) -> builder.addChange(
                            ChangeShape.forInsert(catalog.getTable("lengths").definition()), 4_000_000)));

            restoreAfterTwoCheckpoints(cluster);
        }
    }

    /** The manifest has each shard's copy of the catalog. */
    @Test
    void restoresManifestThatExceedsABlob() {
        WorkerConfiguration worker = WorkerConfiguration.createDefault(12, MemoryBudget.createUnlimited());
        try (TestCluster cluster = new TestCluster(2, 1, worker, TestCluster.COORDINATOR.withReplicaCount(1))) {
            Random random = new Random(1);
            for (int index = 0; index < 5; index++) {
                String text = new String(random.ints(1_000_000, 'a', 'z').toArray(), 0, 1_000_000);
                cluster.changeCatalog("CREATE VIEW long_%d AS SELECT '%s'".formatted(index, text));
            }

            restoreAfterTwoCheckpoints(cluster);
        }
    }

    /** The second checkpoint is an increment, which must keep the blobs of the first. */
    private static void restoreAfterTwoCheckpoints(TestCluster cluster) {
        for (int count = 0; count < 2; count++) {
            cluster.runForSeconds(1);
            long timestamp = cluster.getClient().getPublishedTimestamp();
            cluster.waitUntil(status -> status.checkpointTimestamp() > timestamp);
        }
        cluster.restartWorker(cluster.getWorkers().getFirst(), TestCluster.WORKER);
        cluster.waitForState(cluster.getWorkers().getFirst(), WorkerClusterStatus.State.SERVING);

        cluster.verifyResults();
        assertThat(cluster.getClient().getPublished().errors()).isEmpty();
    }
}
