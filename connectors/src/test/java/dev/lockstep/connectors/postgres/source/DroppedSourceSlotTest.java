package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.testing.KnownBug;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What becomes of the replication slot if {@code DROP SOURCE} cannot reach it at once. */
final class DroppedSourceSlotTest extends MirrorFixture {
    @Test
    void dropsTheSlotOnceTheUpstreamIsBack() throws Exception {
        useOwnServer();
        startMirror();
        Thread task = findTaskThread();
        server.crash();
        waitForState("retrying", "");

        executeLocally("DROP SOURCE $t");
        waitUntil(() -> assertThat(CLUSTER.queryRows("SELECT name FROM lockstep.connectors"))
                .doesNotContain(name));
        server.restart();

        task.join();
        assertThat(listSlots()).isEmpty();
    }

    /** A dropped source of a copy of the cluster may reach the upstream late, while the original streams from the same slot. */
    @Test
    void keepsASlotThatIsInUseAtARetry() throws Exception {
        startMirror();
        List<String> sessions = listSlotSessions();
        ConnectorContext copy = new ConnectorContext(
                CLUSTER.getAccess(),
                CLUSTER.getCatalog().findConnector(name),
                new ConnectorContext.Status(ConnectorContext.State.STARTING, null, null, 0));

        assertThatThrownBy(() -> new PostgresSource(copy).releaseResources(true))
                .isInstanceOfSatisfying(
                        ConnectorException.class,
                        failure -> assertThat(failure.isTransient()).isFalse())
                .hasMessageContaining("in use");
        assertThat(listSlotSessions()).hasSize(1).isEqualTo(sessions);
    }

    @Test
    void endsItsOwnWalsenderAfterANetworkPartition() throws Exception {
        createTables(KEYED_TABLE, "CREATE PUBLICATION $t FOR TABLE $t");
        try (PartitioningProxy proxy = new PartitioningProxy(server.getPort())) {
            createSource(getOptions(proxy.getPort(), "postgres"));
            waitForStreaming();
            Thread task = findTaskThread();
            proxy.startPartition();
            waitForState("retrying", "");

            executeLocally("DROP SOURCE $t");
            waitUntil(() -> assertThat(task.getStackTrace())
                    .anyMatch(frame -> frame.getMethodName().equals("sleepUninterruptibly")));
            proxy.endPartition();

            task.join();
            assertThat(listSlots()).isEmpty();
        }
    }

    @Test
    @KnownBug(id = "R43", failure = "the slots after the drop")
    void dropsTheSlotOfASourceThatCouldNotLogIn() throws Exception {
        useOwnServer();
        createTables(KEYED_TABLE, """
                CREATE USER $t REPLICATION; GRANT SELECT ON $t TO $t; CREATE PUBLICATION $t FOR TABLE $t""");
        createSource(getOptions(server.getPort(), name));
        waitForStreaming();
        Thread task = findTaskThread();
        executeUpstream("ALTER USER $t NOLOGIN");

        executeLocally("DROP SOURCE $t");
        task.join();
        executeUpstream("ALTER USER $t LOGIN");

        assertThat(listSlots()).as("the slots after the drop").isEmpty();
    }

    private void startMirror() throws SQLException {
        createTables(KEYED_TABLE, "INSERT INTO $t VALUES (1, 5)");
        createSource();
        waitForStreaming();
    }

    private List<String> listSlotSessions() throws SQLException {
        return queryUpstream("SELECT active_pid FROM pg_replication_slots WHERE database = '$t' AND active");
    }

    /** Returns the thread of the source, which ends after its last attempt to drop the slot. */
    private Thread findTaskThread() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().equals("connector-" + name))
                .findFirst()
                .orElseThrow();
    }
}
