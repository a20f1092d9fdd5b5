package dev.lockstep.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.client.LockstepClient;
import dev.lockstep.dataflow.control.SemanticsVersion;
import dev.lockstep.dataflow.runtime.ResourceLimits;
import dev.lockstep.worker.DataflowOptions;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DdlDuringBackfillTest {
    /** At one row for each timestamp, the backfill takes far longer than the timeout. */
    @Test
    @Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void completesUnrelatedStatementsBeforeTheBackfill() throws IOException {
        TestCluster cluster =
                new TestCluster(new DataflowOptions(ResourceLimits.SUPERVISED, 1, SemanticsVersion.CURRENT));
        LockstepClient client = cluster.administrator;
        client.execute("""
                CREATE TABLE large (id int PRIMARY KEY); CREATE TABLE small (id int);
                CREATE MATERIALIZED VIEW obsolete AS SELECT count(*) FROM small;
                CREATE USER reader PASSWORD 'password'; GRANT SELECT ON small TO reader""");
        client.execute("INSERT INTO large SELECT generate_series(1, 100000)");
        int otherPort = cluster.servers.getLast().getClientPort();
        try (LockstepClient creator = TestCluster.connect(Gateway.SUPERUSER_NAME, TestCluster.PASSWORD, otherPort);
                LockstepClient reader = TestCluster.connect("reader", "password", otherPort)) {
            assertThat(reader.query("TABLE small").getRowCount()).isZero();
            CompletableFuture<Void> creation = CompletableFuture.runAsync(
                    () -> creator.execute("CREATE MATERIALIZED VIEW slow AS SELECT sum(id) FROM large"),
                    Thread::startVirtualThread);
            TestCluster.waitUntil(
                    () -> cluster.gateways.getFirst().getCachedCatalog().findRelation("slow") != null);

            client.execute("REVOKE SELECT ON small FROM reader");
            assertThatThrownBy(() -> reader.query("TABLE small")).hasMessageContaining("reader");
            client.execute("CREATE TABLE added (id int PRIMARY KEY)");
            client.execute("INSERT INTO added VALUES (1)");
            client.execute("CREATE VIEW plain AS SELECT sum(id) FROM added; INSERT INTO added VALUES (2)");
            assertThat(client.query("TABLE plain").getValue(0, 0)).isEqualTo(3L);
            client.execute("DROP MATERIALIZED VIEW obsolete");
            client.execute("DROP TABLE added CASCADE");

            assertThat(creation).isNotDone();
            client.execute("DROP MATERIALIZED VIEW slow");
            assertThatThrownBy(creation::join).hasMessageContaining("dropped by another session");
        }
    }
}
