package dev.lockstep.connectors.postgres.source;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorTask;
import dev.lockstep.plan.catalog.CatalogConnector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class IncarnationSlotTest extends MirrorFixture {
    private static final String IDLE_SLOTS_QUERY =
            "SELECT slot_name, confirmed_flush_lsn FROM pg_replication_slots WHERE database = '$t' AND NOT active";

    @Test
    void takesASnapshotWithItsOwnSlotAndReportsThatOfTheOriginal() throws Exception {
        createTables(KEYED_TABLE, "INSERT INTO $t VALUES (1, 5)");
        createSource();
        waitForStreaming();
        CatalogConnector original = CLUSTER.getCatalog().findConnector(name);
        Map<String, String> options = new HashMap<>(original.options());
        options.put("incarnation_id", "7");
        CatalogConnector resumed = original.withOptions(options);
        disconnectSource();
        waitUntil(() -> assertThat(queryUpstream(IDLE_SLOTS_QUERY)).hasSize(1));
        String originalSlot = queryUpstream(IDLE_SLOTS_QUERY).getFirst();
        String originalSlotName = listSlots().getFirst();
        ConnectorContext context = new ConnectorContext(
                CLUSTER.getAccess(),
                resumed,
                new ConnectorContext.Status(ConnectorContext.State.STARTING, null, null, 0));

        ConnectorTask task = ConnectorTask.start(context, new PostgresSource(context), () -> {});
        try {
            assertEqualityAtMarker(101);
            assertEqualityAtMarker(102);

            assertThat(listSlots()).hasSize(2);
            assertThat(queryUpstream(IDLE_SLOTS_QUERY)).contains(originalSlot);
            assertThat(task.getStatus().lastError()).contains(originalSlotName, "retain WAL");
        } finally {
            task.stop();
        }
    }

    /** The backup has the slot, at a position before the lost transaction. */
    @Test
    void keepsRowsThatTheUpstreamHasLostAfterAPromotion() throws Exception {
        useOwnServer();
        createTables(KEYED_TABLE);
        createSource();
        waitForStreaming();
        server.saveBackup();
        server.restart();
        executeUpstream("INSERT INTO $t VALUES (1, 5)");
        waitForEquality();
        disconnectSource();
        server.restoreBackup();
        server.restart();
        executeUpstream("CREATE TABLE other ()", "SELECT pg_switch_wal()", "DROP TABLE other");
        ConnectorContext context = createPromotedContext(name);

        ConnectorTask task = ConnectorTask.start(context, new PostgresSource(context), () -> {});
        try {
            waitUntil(() -> assertThat(task.getStatus().lastError()).contains("the upstream was restored"));
        } finally {
            task.stop();
        }

        executeLocally("DROP SOURCE $t");
        waitForRows("TABLE $t", List.of("1|5"));
    }

    @Test
    void hidesTheTablesIfTheUpstreamLacksAColumnAtAPromotion() throws Exception {
        createTables(KEYED_TABLE, "INSERT INTO $t VALUES (1, 5)");
        createSource();
        waitForStreaming();
        disconnectSource();
        executeUpstream("ALTER TABLE $t RENAME amount TO cents");
        ConnectorContext context = createPromotedContext(name);
        PostgresSource source = new PostgresSource(context);

        assertThatThrownBy(source::runAttempt).hasMessageContaining("has no published column");

        assertUnavailable("TABLE $t");
        executeUpstream("ALTER TABLE $t RENAME cents TO amount");
        ConnectorTask task = ConnectorTask.start(context, source, () -> {});
        try {
            assertEqualityAtMarker(101);
        } finally {
            task.stop();
        }
    }

    /** The original has taken a snapshot after the state of this copy. */
    @Test
    void takesASnapshotIfTheOriginalHasReplacedItsSlot() throws Exception {
        createTables(KEYED_TABLE, "INSERT INTO $t VALUES (1, 5)");
        createSource();
        waitForStreaming();
        disconnectSource();
        waitUntil(() -> assertThat(queryUpstream(IDLE_SLOTS_QUERY)).hasSize(1));
        String slotName = listSlots().getFirst();
        executeUpstream(
                "SELECT pg_drop_replication_slot('%s')".formatted(slotName),
                "SELECT pg_create_logical_replication_slot('%s000', 'pgoutput')".formatted(slotName));
        ConnectorContext context = createPromotedContext(name);

        ConnectorTask task = ConnectorTask.start(context, new PostgresSource(context), () -> {});
        try {
            assertEqualityAtMarker(101);
        } finally {
            task.stop();
        }
    }

    @Test
    void dropsTheSlotOfTheOldPrimaryWithAPromotedTombstone() throws Exception {
        createTables(KEYED_TABLE);
        createSource();
        waitForStreaming();
        disconnectSource();
        String tombstoneName =
                "dropped_source_" + CLUSTER.getCatalog().findConnector(name).id();
        executeLocally("DROP SOURCE $t");
        ConnectorContext context = createPromotedContext(tombstoneName);

        ConnectorTask task = ConnectorTask.start(context, new SlotRemover(context), () -> {});
        try {
            waitUntil(() -> assertThat(CLUSTER.getCatalog().findConnector(tombstoneName))
                    .isNull());
        } finally {
            task.stop();
        }

        assertThat(listSlots()).isEmpty();
    }

    /** The gateway's own attempts cannot log in. */
    private static ConnectorContext createPromotedContext(String connectorName) {
        return CLUSTER.createPromotedContext(
                CLUSTER.getCatalog().findConnector(connectorName).withOption("user", "postgres"));
    }
}
