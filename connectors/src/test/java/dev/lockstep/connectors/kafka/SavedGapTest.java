package dev.lockstep.connectors.kafka;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.connectors.runtime.ConnectorContext;
import dev.lockstep.connectors.source.SourceState;
import dev.lockstep.connectors.source.SourceWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SavedGapTest extends KafkaFixture {
    @Test
    void noticesARefillOfAPartitionThatWasIdleSinceAnAcceptedGap() {
        setRecords(listRecords(1));
        waitForState("failed");
        execute("ALTER SOURCE $t ACCEPT GAP");
        waitUntil(() -> assertThat(CLUSTER.queryRows("""
                        SELECT value FROM lockstep.source_positions p JOIN lockstep.connectors c ON id = source_id
                        WHERE c.name = '%s' AND state = 'running' AND p.name = 'fingerprint of 0'""".formatted(name))).isNotEmpty());

        setRecords(listRecords(3).subList(2, 3));
        execute("ALTER SOURCE $t RETRY");

        waitForState("failed");
    }

    @Test
    void savesNoGapUnderAnOutdatedRevision() {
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

    private void setRecords(List<String> values) {
        leader.setState(new FakeBroker.State(List.of(leader, follower), 0, values));
    }
}
