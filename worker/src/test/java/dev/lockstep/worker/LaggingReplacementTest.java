package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeShape;
import dev.lockstep.state.memory.MemoryBudget;
import dev.lockstep.transport.simulation.SimulatedNode;
import dev.lockstep.worker.coordinator.WorkerClusterStatus;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica whose heap is too small for the delta of a replacement reaches it after its peer has published it. */
class LaggingReplacementTest {
    private static final String VIEW =
            "MATERIALIZED VIEW digests AS SELECT id, repeat(md5(id::text || '%s'), 32) AS digest FROM documents";

    @Test
    void keepsTheViewThatThePeerHasReplaced(@TempDir Path directory) {
        try (MemoryBudget budget = MemoryBudget.create(256 << 20, 8 << 20, Long.MAX_VALUE, directory);
                TestCluster cluster = new TestCluster(1, 2)) {
            SimulatedNode small = cluster.getWorkers().getLast();
            cluster.restartWorker(small, WorkerConfiguration.createDefault(1, budget));
            cluster.changeCatalog("CREATE TABLE documents (id bigint PRIMARY KEY); CREATE " + VIEW.formatted("a"));
            BankClient client = cluster.getClient();
            for (long index = 0; index < 40; index++) {
                LongStream ids = LongStream.range(100 * index, 100 * (index + 1));
                cluster.waitFor(client.submitChanges((catalog, builder) -> ids.forEach(id -> builder.addChange(
                        ChangeShape.forInsert(catalog.getTable("documents").definition()), id))));
            }
            cluster.waitForState(small, WorkerClusterStatus.State.SERVING);
            small.pause();
            Runnable adoption = client.prepareReplacement("digests", "CREATE OR REPLACE " + VIEW.formatted("b"));
            cluster.runForSeconds(1);
            adoption.run();
            cluster.runForSeconds(1);
            assertThat(client.isCatalogActive()).isTrue();

            small.resume();

            cluster.runForSeconds(15);
            assertThat(client.getPublished().errors()).isEmpty();
            cluster.waitForState(small, WorkerClusterStatus.State.SERVING);
            cluster.verifyResults();
        }
    }
}
