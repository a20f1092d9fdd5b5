package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeShape;
import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.dataflow.runtime.ResourceLimits;
import dev.lockstep.testing.KnownBug;
import dev.lockstep.transport.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The open cases in which the workers do not recover without an operator. */
class UnattendedRecoveryTest {
    @Test
    @KnownBug(id = "R16", failure = "the errors after the cause is removed.*max_join_rows=8000")
    void resumesASuspendedViewAfterItsCauseIsRemoved() {
        WorkerConfiguration limited = TestCluster.WORKER.withDataflow(new DataflowOptions(
                new ResourceLimits(Long.MAX_VALUE, Long.MAX_VALUE, 8_000), 32, SemanticsVersion.CURRENT));
        try (TestCluster cluster = new TestCluster(1, 2, limited, TestCluster.COORDINATOR)) {
            BankClient client = cluster.getClient();
            client.stopTraffic();
            cluster.changeCatalog("""
                CREATE TABLE a (id bigint PRIMARY KEY, k bigint NOT NULL);
                CREATE MATERIALIZED VIEW pairs AS SELECT count(*) FROM a JOIN a AS b ON a.k = b.k AND a.id + b.id <> -1""");
            cluster.waitFor(client.submitChanges((catalog, builder) -> {
                ChangeShape insert = ChangeShape.forInsert(catalog.getTable("a").definition());
                LongStream.range(0, 200).forEach(id -> builder.addChange(insert, id, 0));
            }));
            cluster.runForSeconds(2);
            assertThat(client.getPublished().errors()).hasSize(1);

            cluster.waitFor(client.submitChanges((catalog, builder) -> builder.addChange(
                    ChangeShape.forTruncate(catalog.getTable("a").definition()))));
            cluster.runForSeconds(30);

            assertThat(client.getPublished().errors())
                    .as("the errors after the cause is removed")
                    .extracting(ViewError::getMessage)
                    .isEmpty();
        }
    }

    /** Each loss discards the work of all other workers, so a rescaling that keeps losing workers never ends. */
    @Test
    @KnownBug(id = "H22", failure = "the generations of a healthy worker after the loss")
    void continuesARescalingThatLosesOneReplica() {
        try (TestCluster cluster = new TestCluster(1, 2)) {
            List<SimulatedNode> added = Stream.generate(() -> cluster.addWorker(TestCluster.WORKER))
                    .limit(2)
                    .toList();
            added.forEach(node -> node.setComputeDelay(Duration.ofSeconds(30)));
            SimulatedNode healthy = cluster.getWorkers().getFirst();
            cluster.runForSeconds(1);
            cluster.simulation.runUntil(() -> cluster.getGenerations(healthy).size() == 2, TestCluster.TIMEOUT);
            long pendingGeneration =
                    cluster.getGenerations(healthy).stream().max(Long::compare).orElseThrow();
            cluster.runForSeconds(1);
            assertThat(cluster.getStatus().groupCount()).isEqualTo(1);

            cluster.addWorker(TestCluster.WORKER);
            added.getFirst().kill();
            added.getLast().setComputeDelay(Duration.ZERO);
            cluster.waitUntil(status -> status.groupCount() == 2);

            assertThat(cluster.getGenerations(healthy))
                    .as("the generations of a healthy worker after the loss")
                    .contains(pendingGeneration);
        }
    }
}
