package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeShape;
import dev.lockstep.core.TableDefinition;
import dev.lockstep.state.memory.MemoryBudget;
import dev.lockstep.testing.KnownBug;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** During a rescaling, a worker's serving and pending layouts charge one heap budget. */
class SharedHeapBudgetTest {
    private static final long HEAP_LIMIT_BYTES = 10 << 20;

    /** The view's encoded delta for this many rows is charged about 95% of {@link #HEAP_LIMIT_BYTES}. */
    private static final int ROW_COUNT = 790;

    private static final int MAX_RELOAD_COUNT = 40;

    @TempDir
    private Path directory;

    @Test
    void suspendsNoViewThatFitsEachLayoutAlone() {
        runGrowth((cluster, _) -> {
            assertThat(cluster.getClient().getPublished().errors())
                    .as("the views' errors during growth")
                    .isEmpty();
            cluster.getWorkers().getLast().setComputeDelay(Duration.ofNanos(100_000));
            cluster.waitUntil(status -> status.groupCount() == 2);
            cluster.verifyResults();
        });
    }

    /** The delta takes about 90% of a smaller limit, and the pending layout starts during the reloads. */
    @Test
    void suspendsNoViewWhileThePendingLayoutStarts() {
        runWithView(5 << 20, 375, cluster -> {
            cluster.addWorker(TestCluster.WORKER).setComputeDelay(Duration.ofMillis(20));
            reloadDocuments(cluster, 375, 80);

            assertThat(cluster.getClient().getPublished().errors())
                    .as("the views' errors during growth")
                    .isEmpty();
        });
    }

    @Test
    @KnownBug(id = "H22b", failure = "the generations after the reloads")
    void keepsThePendingLayout() {
        runGrowth((cluster, generation) -> assertThat(
                        cluster.getGenerations(cluster.getWorkers().getFirst()))
                .as("the generations after the reloads")
                .contains(generation));
    }

    /** Adds a slow worker while the table is reloaded, and then passes the cluster and its first pending generation to {@code check}. */
    private void runGrowth(BiConsumer<TestCluster, Long> check) {
        runWithView(HEAP_LIMIT_BYTES, ROW_COUNT, cluster -> {
            cluster.addWorker(TestCluster.WORKER).setComputeDelay(Duration.ofMillis(20));
            cluster.waitUntil(status -> status.pendingGroupCount() != null);
            cluster.runForSeconds(1);
            long generation =
                    cluster.getGenerations(cluster.getWorkers().getFirst()).getLast();
            reloadDocuments(cluster, ROW_COUNT, MAX_RELOAD_COUNT);

            check.accept(cluster, generation);
        });
    }

    /** Passes {@code scenario} a cluster of one worker, whose view has taken reloads of {@code rowCount} rows without an error. */
    private void runWithView(long heapLimitBytes, int rowCount, Consumer<TestCluster> scenario) {
        try (MemoryBudget budget = MemoryBudget.create(256 << 20, heapLimitBytes, Long.MAX_VALUE, directory);
                TestCluster cluster = new TestCluster(
                        1,
                        1,
                        WorkerConfiguration.createDefault(1, budget),
                        TestCluster.COORDINATOR.withReplicaCount(1))) {
            cluster.changeCatalog("""
                CREATE TABLE documents (id bigint PRIMARY KEY);
                CREATE MATERIALIZED VIEW digests AS SELECT id, repeat(md5(id::text), 128) AS digest FROM documents""");
            reloadDocuments(cluster, rowCount, 3);
            assertThat(cluster.getClient().getPublished().errors())
                    .as("the views' errors with one layout")
                    .isEmpty();

            scenario.accept(cluster);
        }
    }

    /** Fills and truncates the table {@code reloadCount} times, or until a view has an error. */
    private static void reloadDocuments(TestCluster cluster, int rowCount, int reloadCount) {
        BankClient client = cluster.getClient();
        for (int count = 0;
                count < reloadCount && client.getPublished().errors().isEmpty();
                count++) {
            cluster.waitFor(client.submitChanges((catalog, builder) -> {
                TableDefinition table = catalog.getTable("documents").definition();
                for (long id = 0; id < rowCount; id++) {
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
