package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.transport.simulation.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** During a rescaling, a worker's serving and pending layouts share one buffer for feed history. */
class SharedHistoryBufferTest {
    private static final long BUFFER_BYTES = 32 << 20;
    private static final long CHUNK_BYTES = 4 << 20;

    /** A replica that writes no checkpoints fills its share before it uploads, and exceeds it by about one chunk. */
    @Test
    void keepsTheUnsavedHistoryOfBothLayoutsWithinTheBuffer() {
        WorkerConfiguration configuration =
                TestCluster.WORKER.withBufferBytes(TestCluster.WORKER.exchangeRetentionBytes(), BUFFER_BYTES);
        try (TestCluster cluster = new TestCluster(
                1, 2, configuration, TestCluster.COORDINATOR.withCheckpointInterval(Duration.ofSeconds(30)))) {
            cluster.changeCatalog("""
                CREATE TABLE documents (id bigint PRIMARY KEY);
                CREATE MATERIALIZED VIEW digests AS SELECT id, repeat(md5(id::text), 128) AS digest FROM documents""");
            cluster.addWorker(configuration);
            SimulatedNode slow = cluster.addWorker(configuration);
            slow.setComputeDelay(Duration.ofMillis(20));
            cluster.waitUntil(status -> status.pendingGroupCount() != null);

            long maxUnsavedBytes = 0;
            for (int count = 0; count < 60; count++) {
                insertDocuments(cluster, count * 256L, 256);
                cluster.simulation.runFor(Duration.ofMillis(300));
                for (SimulatedNode worker : cluster.getWorkers()) {
                    maxUnsavedBytes = Math.max(maxUnsavedBytes, cluster.getUnsavedHistoryBytes(worker));
                }
            }

            assertThat(cluster.getStatus().pendingGroupCount()).isEqualTo(2);
            assertThat(maxUnsavedBytes).isBetween(BUFFER_BYTES / 2, BUFFER_BYTES + CHUNK_BYTES);
            slow.setComputeDelay(Duration.ofNanos(100_000));
            cluster.waitUntil(status -> status.groupCount() == 2);
            cluster.verifyResults();
        }
    }

    private static void insertDocuments(TestCluster cluster, long firstId, int rowCount) {
        cluster.waitFor(cluster.getClient().submitChanges((catalog, builder) -> {
            TableDefinition table = catalog.getTable("documents").definition();
            for (long id = firstId; id < firstId + rowCount; id++) {
                builder.addChange(ChangeShape.forInsert(table), id);
            }
        }));
    }
}
