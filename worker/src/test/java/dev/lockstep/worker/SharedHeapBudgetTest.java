package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.state.memory.MemoryBudget;
import dev.lockstep.testing.KnownBug;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** During a rescaling, a worker's serving and pending layouts charge one heap budget. */
class SharedHeapBudgetTest {
    private static final long HEAP_LIMIT_BYTES = 5 << 20;

    /** The view's encoded delta for this many rows is charged about 90% of {@link #HEAP_LIMIT_BYTES}. */
    private static final int ROW_COUNT = 375;

    private static final int MAX_RELOAD_COUNT = 80;

    @Test
    @KnownBug(id = "R65", failure = "(?s)the views' errors during growth.*max_operator_heap=5242880")
    void suspendsNoViewThatFitsEachLayoutAlone(@TempDir Path directory) {
        try (MemoryBudget budget = MemoryBudget.create(256 << 20, HEAP_LIMIT_BYTES, Long.MAX_VALUE, directory);
                TestCluster cluster = new TestCluster(
                        1,
                        1,
                        WorkerConfiguration.createDefault(1, budget),
                        TestCluster.COORDINATOR.withReplicaCount(1))) {
            cluster.changeCatalog("""
                CREATE TABLE documents (id bigint PRIMARY KEY);
                CREATE MATERIALIZED VIEW digests AS SELECT id, repeat(md5(id::text), 128) AS digest FROM documents""");
            reloadDocuments(cluster, 3);
            assertThat(cluster.getClient().getPublished().errors())
                    .as("the views' errors with one layout")
                    .isEmpty();

            cluster.addWorker(TestCluster.WORKER).setComputeDelay(Duration.ofMillis(20));
            reloadDocuments(cluster, MAX_RELOAD_COUNT);

            assertThat(cluster.getClient().getPublished().errors())
                    .as("the views' errors during growth")
                    .isEmpty();
        }
    }

    /** Fills and truncates the table {@code reloadCount} times, or until a view has an error. */
    private static void reloadDocuments(TestCluster cluster, int reloadCount) {
        BankClient client = cluster.getClient();
        for (int count = 0;
                count < reloadCount && client.getPublished().errors().isEmpty();
                count++) {
            cluster.waitFor(client.submitChanges((catalog, builder) -> {
                TableDefinition table = catalog.getTable("documents").definition();
                for (long id = 0; id < ROW_COUNT; id++) {
                    builder.addChange(ChangeShape.forInsert(table), id);
                }
            }));
            cluster.simulation.runFor(Duration.ofMillis(100));
            cluster.waitFor(client.submitChanges((catalog, builder) -> builder.addChange(
                    ChangeShape.forTruncate(catalog.getTable("documents").definition()))));
            cluster.simulation.runFor(Duration.ofMillis(100));
        }
    }
}
