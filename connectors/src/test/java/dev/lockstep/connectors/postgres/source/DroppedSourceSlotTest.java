package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Stopwatch;
import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorException;
import dev.lockstep.connectors.runtime.Drafts;
import dev.lockstep.plan.catalog.ConnectorTable;
import dev.lockstep.testing.KnownBug;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of the replication slot if {@code DROP SOURCE} cannot reach it at once. */
final class DroppedSourceSlotTest extends MirrorFixture {
    private static final String ADVANCE_SLOT =
            "SELECT pg_replication_slot_advance(slot_name, pg_current_wal_flush_lsn()) FROM pg_replication_slots";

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
        // This shortens the retry's wait, and does not apply to the running walsender.
        executeUpstream("ALTER DATABASE $t SET wal_sender_timeout = '1s'");

        assertThatThrownBy(() -> createSuccessor().releaseResources(true))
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
            waitUntil(() -> assertThat(isAwaitingRetry(task)).isTrue());
            proxy.endPartition();

            task.join();
            assertThat(listSlots()).isEmpty();
        }
    }

    @Test
    void dropsTheSlotOfASourceThatCouldNotLogIn() throws Exception {
        Thread task = dropSourceWithoutLogin();

        executeUpstream("ALTER USER $t LOGIN");
        task.join();

        assertThat(listSlots()).as("the slots after the drop").isEmpty();
    }

    /** The statements stand for the original of this cluster, which has advanced the slot or begun another snapshot. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                ADVANCE_SLOT,
                "SELECT pg_create_logical_replication_slot(slot_name || '000000', 'pgoutput') FROM pg_replication_slots"
            })
    void keepsAnInactiveSlotThatAnotherClusterHasUsed(String statement) throws Exception {
        Thread task = dropSourceWithoutLogin();
        executeUpstream("INSERT INTO $t VALUES (1, 5)");
        waitUntil(() -> assertThat(listSlotSessions()).isEmpty());
        executeUpstream(statement);
        List<String> slots = listSlots();

        executeUpstream("ALTER USER $t LOGIN");
        task.join();

        assertThat(listSlots()).isNotEmpty().isEqualTo(slots);
    }

    /** The successor stands for the dropped source of a copy of the cluster. */
    @Test
    @KnownBug(id = "R88", failure = "the slots of the disconnected original")
    void keepsTheSlotOfADisconnectedOriginal() throws Exception {
        startMirror();
        PostgresSource copy = createSuccessor();
        disconnectSource();
        waitUntil(() -> assertThat(listSlotSessions()).isEmpty());

        copy.releaseResources(true);

        assertThat(listSlots()).as("the slots of the disconnected original").hasSize(1);
    }

    /** The dropped source stands for that of a copy, whose original has been disconnected since the copy was taken. */
    @Test
    @KnownBug(id = "R88", failure = "the slots of the unchanged original")
    void keepsASlotThatTheOriginalHasNotAdvanced() throws Exception {
        Thread task = dropSourceWithoutLogin();

        executeUpstream("ALTER USER $t LOGIN");
        task.join();

        assertThat(listSlots()).as("the slots of the unchanged original").hasSize(1);
    }

    /** The advance stands for that of a history which a restore of this cluster has discarded. */
    @Test
    @KnownBug(id = "R88", failure = "the slots of the discarded history")
    void dropsASlotThatADiscardedHistoryHasAdvanced() throws Exception {
        Thread task = dropSourceWithoutLogin();
        executeUpstream("INSERT INTO $t VALUES (1, 5)");
        waitUntil(() -> assertThat(listSlotSessions()).isEmpty());
        executeUpstream(ADVANCE_SLOT);

        executeUpstream("ALTER USER $t LOGIN");
        task.join();

        assertThat(listSlots()).as("the slots of the discarded history").isEmpty();
    }

    @Test
    void outwaitsTheWalsenderOfAnEarlierDefinition() throws Exception {
        createTables(
                KEYED_TABLE, "CREATE PUBLICATION $t FOR TABLE $t", "ALTER DATABASE $t SET wal_sender_timeout = '10s'");
        try (PartitioningProxy proxy = new PartitioningProxy(server.getPort())) {
            createSource(getOptions(proxy.getPort(), "postgres"));
            waitForStreaming();
            PostgresSource successor = createSuccessor();
            Thread task = findTaskThread();
            proxy.startPartition();
            executeLocally("ALTER SOURCE $t SET (user = absent)");
            task.join();
            proxy.endPartition();

            successor.releaseResources(true);

            assertThat(listSlots()).isEmpty();
        }
    }

    @Test
    @KnownBug(id = "R43", failure = "the slots after the drop")
    void dropsTheSlotOfASourceWhoseGatewayIsDown() throws Exception {
        useOwnServer();
        startMirror();
        Thread task = findTaskThread();
        long sourceId = CLUSTER.getCatalog().findConnector(name).id();
        // The source stops once its lease names another gateway, and resumes when that lease has been still for 4 s.
        Stopwatch leaseAge = Stopwatch.createUnstarted();
        waitUntil(() -> {
            leaseAge.reset().start();
            ChangeSegmentBuilder builder = new ChangeSegmentBuilder();
            long timestamp = CLUSTER.getAccess().gateway().getPublishedTimestamp();
            Drafts.insertRow(
                    CLUSTER.getAccess().createDraft(ConnectorTable.STATUS, builder),
                    sourceId,
                    name,
                    "stopped gateway",
                    timestamp,
                    "running",
                    null,
                    null,
                    0L);
            CLUSTER.getAccess()
                    .gateway()
                    .beginTransaction()
                    .commit(builder.buildChunk())
                    .join();
            assertThat(task.isAlive()).isFalse();
        });

        executeLocally("DROP SOURCE $t");
        assumeTrue(leaseAge.elapsed().toSeconds() < 3, "the lease may have expired before the drop");

        waitForRows("SELECT id FROM lockstep.connectors WHERE name = '$t'", List.of());
        assertThat(listSlots()).as("the slots after the drop").isEmpty();
    }

    /** Returns the thread of a dropped source whose first attempt to drop its slot has failed. */
    private Thread dropSourceWithoutLogin() throws SQLException {
        useOwnServer();
        createTables(KEYED_TABLE, """
                CREATE USER $t REPLICATION; GRANT SELECT ON $t TO $t; CREATE PUBLICATION $t FOR TABLE $t""");
        createSource(getOptions(server.getPort(), name));
        waitForStreaming();
        Thread task = findTaskThread();
        executeUpstream("ALTER USER $t NOLOGIN");

        executeLocally("DROP SOURCE $t");
        waitUntil(() -> assertThat(!task.isAlive() || isAwaitingRetry(task)).isTrue());
        return task;
    }

    /** Returns another instance of the source, which has run no attempt. */
    private PostgresSource createSuccessor() {
        return new PostgresSource(new ConnectorContext(
                CLUSTER.getAccess(),
                CLUSTER.getCatalog().findConnector(name),
                new ConnectorContext.Status(ConnectorContext.State.STARTING, null, null, 0)));
    }

    private static boolean isAwaitingRetry(Thread task) {
        return Arrays.stream(task.getStackTrace())
                .anyMatch(frame -> frame.getMethodName().equals("sleepUninterruptibly"));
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
