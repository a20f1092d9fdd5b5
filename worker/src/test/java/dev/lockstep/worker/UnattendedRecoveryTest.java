package dev.lockstep.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeShape;
import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.output.ViewError;
import dev.lockstep.dataflow.runtime.ResourceLimits;
import dev.lockstep.testing.KnownBug;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The open cases in which the workers do not recover without an operator. */
class UnattendedRecoveryTest {
    @Test
    @KnownBug(id = "R722", failure = "the errors after the cause is removed.*max_join_rows=8000")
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
}
