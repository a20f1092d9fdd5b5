package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.change.ChangeSegmentBuilder;
import dev.lockstep.connectors.runtime.Drafts;
import dev.lockstep.plan.catalog.ConnectorTable;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of the replication slot if {@code DROP SOURCE} cannot reach it at once. */
final class DroppedSourceSlotTest extends MirrorFixture {
    @ParameterizedTest
    @ValueSource(strings = {"DROP SOURCE $t", "DROP TABLE $t CASCADE"})
    void dropsTheSlotOnceTheUpstreamIsBack(String statement) throws Exception {
        useOwnServer();
        startMirror();
        server.crash();

        String tombstoneName = dropSourceUntilFailure(statement);
        server.restart();

        assertNoSlotOutlasts(tombstoneName);
    }

    @Test
    void endsItsOwnWalsenderAfterANetworkPartition() throws Exception {
        createTables(KEYED_TABLE, "CREATE PUBLICATION $t FOR TABLE $t");
        try (PartitioningProxy proxy = new PartitioningProxy(server.getPort())) {
            createSource(getOptions(proxy.getPort(), "postgres"));
            waitForStreaming();
            proxy.startPartition();

            String tombstoneName = dropSourceUntilFailure("DROP SOURCE $t");
            proxy.endPartition();

            assertNoSlotOutlasts(tombstoneName);
        }
    }

    /** Without SELECT, the snapshot fails directly after the creation of its slot. */
    @Test
    void dropsTheSlotOfAFailedSnapshotOnceTheTombstoneHasAValidLogin() throws Exception {
        useOwnServer();
        createTables(KEYED_TABLE, "CREATE USER $t REPLICATION; CREATE PUBLICATION $t FOR TABLE $t");
        createSource(getOptions(server.getPort(), name));
        waitForState("failed", "permission denied");
        executeUpstream("ALTER USER $t NOLOGIN");
        String tombstoneName = dropSourceUntilFailure("DROP SOURCE $t");
        assertThat(listSlots()).hasSize(1);

        executeLocally("ALTER SOURCE %s SET (user = postgres)".formatted(tombstoneName));

        assertNoSlotOutlasts(tombstoneName);
    }

    @Test
    void keepsNoTombstoneOfASourceThatHasNeverLoggedIn() throws Exception {
        createTables(KEYED_TABLE);
        createSource(getOptions(server.getPort(), "absent"));
        waitForState("failed", "does not exist");
        String tombstoneName = getTombstoneName();

        executeLocally("DROP SOURCE $t");

        assertNoSlotOutlasts(tombstoneName);
    }

    @Test
    void freesTheNameAtOnceAndGivesUpTheSlotWithTheTombstone() throws Exception {
        useOwnServer();
        startMirror();
        disconnectSource();
        String tombstoneName = dropSourceUntilFailure("DROP SOURCE $t");

        createSource(getOptions());
        assertEqualityAtMarker(101);
        executeLocally("DROP SOURCE " + tombstoneName);

        assertThat(CLUSTER.getCatalog().getConnectors())
                .noneMatch(connector ->
                        connector.isTombstone() && connector.options().containsValue(name));
        assertThat(listSlots()).hasSize(2);
    }

    @Test
    void dropsTheSlotOfASourceWhoseGatewayIsDown() throws Exception {
        useOwnServer();
        startMirror();
        Thread task = findTaskThread();
        long sourceId = CLUSTER.getCatalog().findConnector(name).id();
        // The source stops once its lease names another gateway, and resumes when that lease has been still for 4 s.
        waitUntil(() -> {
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

        String tombstoneName = getTombstoneName();
        executeLocally("DROP SOURCE $t");

        assertNoSlotOutlasts(tombstoneName);
    }

    /** Returns the name of the tombstone, once it has failed to drop the slot. */
    private String dropSourceUntilFailure(String statement) {
        String tombstoneName = getTombstoneName();
        executeLocally(statement);
        waitForRows(
                "SELECT state FROM lockstep.connectors WHERE name = '%s' AND last_error LIKE 'cannot drop%%'"
                        .formatted(tombstoneName),
                List.of("dropping"));
        return tombstoneName;
    }

    private void assertNoSlotOutlasts(String tombstoneName) throws SQLException {
        waitUntil(() ->
                assertThat(CLUSTER.getCatalog().findConnector(tombstoneName)).isNull());
        assertThat(listSlots()).as("the slots after the drop").isEmpty();
    }

    private String getTombstoneName() {
        return "dropped_source_" + CLUSTER.getCatalog().findConnector(name).id();
    }

    private void startMirror() throws SQLException {
        createTables(KEYED_TABLE, "INSERT INTO $t VALUES (1, 5)");
        createSource();
        waitForStreaming();
    }

    private Thread findTaskThread() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().equals("connector-" + name))
                .findFirst()
                .orElseThrow();
    }
}
