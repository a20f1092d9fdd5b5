package dev.lockstep.connectors.kafka;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The source bootstraps from a leader that never learns that its follower has succeeded it. */
final class DeposedLeaderTest extends KafkaFixture {
    @Test
    void movesToTheNewLeader() {
        electNewLeader(3);

        waitForRowCount(3);
    }

    @Test
    void findsNoGapInTheShorterLogOfTheOldLeader() {
        electNewLeader(3);
        bootstrapFrom(follower);
        waitForRowCount(3);

        int connectionCount = leader.getConnectionCount();
        bootstrapFrom(leader);
        waitUntil(() -> assertThat(leader.getConnectionCount()).isGreaterThan(connectionCount));
        electNewLeader(4);

        waitForRowCount(4);
    }

    @Test
    void claimsNoFreshnessWhileAReplicaDoesNotAnswer() throws IOException {
        follower.close();

        waitForState("lagging");
    }

    @Test
    void reportsBrokersThatKeepDisagreeing() {
        follower.setState(new FakeBroker.State(List.of(leader, follower), 1, listRecords(2)));

        waitForState("retrying");
    }

    /** Each fetch returns one record, so a watermark between fetches would take 200 s. */
    @Test
    void readsABacklogWhileItWaitsForADistantReplica() {
        follower.setResponseDelay(Duration.ofMillis(400));
        leader.setState(new FakeBroker.State(List.of(leader, follower), 0, listRecords(500)));
        waitForRowCount(500);
    }

    private void electNewLeader(int recordCount) {
        follower.setState(new FakeBroker.State(List.of(follower), 1, listRecords(recordCount)));
    }

    private void bootstrapFrom(FakeBroker broker) {
        execute("ALTER SOURCE $t SET (bootstrap_servers = '127.0.0.1:%d')".formatted(broker.getPort()));
    }
}
