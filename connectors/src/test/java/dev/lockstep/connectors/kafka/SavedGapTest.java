package dev.lockstep.connectors.kafka;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.runtime.ConnectorTask;
import dev.lockstep.connectors.source.SourceState;
import dev.lockstep.connectors.source.SourceWriter;
import dev.lockstep.plan.catalog.CatalogConnector;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SavedGapTest extends KafkaFixture {
    @Test
    void noticesARefillOfAPartitionThatWasIdleSinceAnAcceptedGap() {
        setRecords(listRecords(1));
        waitForState("failed");
        execute("ALTER SOURCE $t ACCEPT GAP AT '0:1'");
        waitForPosition("fingerprint of 0");

        setRecords(listRecords(3).subList(2, 3));
        execute("ALTER SOURCE $t RETRY");

        waitForState("failed");
    }

    @Test
    void verifiesATransactionMarkerBeforeItsPosition() {
        setRecords(List.of(FakeBroker.MARKER));
        waitForState("failed");
        execute("ALTER SOURCE $t ACCEPT GAP AT '0:1'");
        waitForPosition("fingerprint of 0");
        // The same marker is no gap.
        execute("ALTER SOURCE $t RETRY");
        setRecords(List.of(FakeBroker.MARKER, listRecords(3).getLast()));
        waitForRowCount(3);
    }

    @Test
    void noticesARefillOfAPartitionThatEndedInATransactionMarker() {
        setRecords(List.of(FakeBroker.MARKER));
        waitForState("failed");
        execute("ALTER SOURCE $t ACCEPT GAP AT '0:1'");
        waitForPosition("fingerprint of 0");

        setRecords(listRecords(3).subList(2, 3));
        execute("ALTER SOURCE $t RETRY");

        waitForState("failed");
    }

    @Test
    void noticesARefillThatIsTrimmedToItsPositionAfterARecordedDeletion() {
        leader.setState(new FakeBroker.State(List.of(leader, follower), 0, listRecords(2), 2));
        waitForPosition("deleted offset of 0");
        stopSource();
        leader.clearGroupOffsets();

        leader.setState(new FakeBroker.State(
                List.of(leader, follower), 0, listRecords(5).subList(2, 5), 2));
        execute("ALTER SOURCE $t RESET (security_protocol, sslrootcert)");

        waitUntil(() -> assertThat(CLUSTER.queryRows("""
                        SELECT 1 FROM lockstep.connectors WHERE name = '%1$s' AND state = 'failed'
                        UNION ALL SELECT 1 FROM %1$s WHERE id = 4""".formatted(name))).isNotEmpty());
        assertThat(CLUSTER.queryRows("TABLE " + name))
                .as("the source must not continue after the unread records")
                .hasSize(2);
    }

    @Test
    void continuesAfterARecordedDeletionWhileTheBrokerHasItsGroupOffset() {
        leader.setState(new FakeBroker.State(List.of(leader, follower), 0, listRecords(2), 2));
        waitForPosition("deleted offset of 0");
        stopSource();
        leader.setState(new FakeBroker.State(List.of(leader, follower), 0, listRecords(3), 2));
        execute("ALTER SOURCE $t RESET (security_protocol, sslrootcert)");
        waitForRowCount(3);
    }

    @Test
    void continuesInAnotherIncarnationAfterARecordedDeletion() {
        leader.setState(new FakeBroker.State(List.of(leader, follower), 0, listRecords(2), 2));
        waitForPosition("deleted offset of 0");
        // A source writes only at the catalog's revision, which stopSource raises.
        CatalogConnector resumed = CLUSTER.getCatalog()
                .findConnector(name)
                .withOption(CatalogConnector.INCARNATION_ID, "7")
                .withNextRevision(CatalogConnector.Request.RETRY.getOptionName());
        stopSource();
        leader.setState(new FakeBroker.State(List.of(leader, follower), 0, listRecords(3), 2));
        ConnectorContext context = new ConnectorContext(
                CLUSTER.getAccess(),
                resumed,
                new ConnectorContext.Status(ConnectorContext.State.STARTING, null, null, 0));

        ConnectorTask task = ConnectorTask.start(context, new KafkaSource(context), () -> {});
        try {
            waitForRowCount(3);
        } finally {
            task.stop();
        }
    }

    @Test
    void comparesADeletedLastRecordThatSharesItsBatchWithTheNextOne() {
        leader.setState(new FakeBroker.State(List.of(leader, follower), 0, listRecords(2), 2));
        waitForPosition("deleted offset of 0");
        leader.setState(new FakeBroker.State(
                List.of(leader, follower),
                List.of(new FakeBroker.Log(listRecords(5).subList(2, 5), 2, 0, 0, true)),
                0));

        execute("ALTER SOURCE $t RETRY");

        waitUntil(() -> assertThat(CLUSTER.queryRows(
                        "SELECT last_error FROM lockstep.connectors WHERE name = '%s'".formatted(name)))
                .singleElement()
                .asString()
                .contains("was truncated"));
    }

    @Test
    void reportsRecordsThatAreDeletedBeforeALosslessGapIsAccepted() {
        setRecords(listRecords(1));
        waitForState("failed");
        leader.setState(new FakeBroker.State(List.of(leader, follower), 0, listRecords(5), 4));

        execute("ALTER SOURCE $t ACCEPT GAP AT '0:1'");

        waitUntil(() -> assertThat(CLUSTER.queryRows(
                        "SELECT last_error FROM lockstep.connectors WHERE name = '%s'".formatted(name)))
                .singleElement()
                .asString()
                .contains("has lost the unread offsets 1 to 3"));
        execute("ALTER SOURCE $t ACCEPT GAP");
        waitForRowCount(3);
    }

    @Test
    void savesNoGapUnderAnOutdatedRevision() {
        // A running source would take the writer's sequence number first.
        stopSource();
        ConnectorContext outdated = new ConnectorContext(
                CLUSTER.getAccess(),
                CLUSTER.getCatalog().findConnector(name),
                new ConnectorContext.Status(ConnectorContext.State.STARTING, null, null, 0));
        execute("ALTER SOURCE $t ACCEPT GAP");

        try (SourceWriter writer = SourceWriter.open(outdated)) {
            SourceState state = new SourceState(outdated, writer);
            assertThatThrownBy(() -> {
                        throw state.saveGap("records are missing");
                    })
                    .hasMessageContaining("was altered");
        }
    }

    private void waitForPosition(String positionName) {
        waitUntil(() ->
                assertThat(CLUSTER.queryRows("""
                        SELECT value FROM lockstep.source_positions p JOIN lockstep.connectors c ON id = source_id
                        WHERE c.name = '%s' AND state = 'running' AND p.name = '%s'""".formatted(name, positionName))).isNotEmpty());
    }

    private void setRecords(List<String> values) {
        leader.setState(new FakeBroker.State(List.of(leader, follower), 0, values));
    }
}
