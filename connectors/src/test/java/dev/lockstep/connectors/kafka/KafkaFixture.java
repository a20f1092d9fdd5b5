package dev.lockstep.connectors.kafka;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.connectors.ConnectorCluster;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** A source of two records from two fake brokers. In SQL, {@code $t} stands for the name of the source and its table. */
@Timeout(300)
abstract class KafkaFixture {
    static final ConnectorCluster CLUSTER = ConnectorCluster.getShared();

    final String name = "events_" + UUID.randomUUID().toString().replace("-", "");
    FakeBroker leader;
    FakeBroker follower;

    @BeforeEach
    void startSource() throws IOException {
        leader = new FakeBroker();
        follower = new FakeBroker();
        FakeBroker.State state = new FakeBroker.State(List.of(leader, follower), 0, listRecords(2));
        leader.setState(state);
        follower.setState(state);
        execute("CREATE TABLE $t (id int)");
        execute("CREATE SOURCE $t FROM kafka INTO $t WITH (bootstrap_servers = '127.0.0.1:%d', topic = %s)"
                .formatted(leader.getPort(), FakeBroker.TOPIC));
        waitForRowCount(2);
    }

    @AfterEach
    void stopBrokers() throws IOException {
        execute("DROP TABLE $t CASCADE");
        leader.close();
        follower.close();
    }

    void waitForState(String expectedState) {
        waitUntil(() -> assertThat(
                        CLUSTER.queryRows("SELECT state FROM lockstep.connectors WHERE name = '%s'".formatted(name)))
                .containsExactly(expectedState));
    }

    /** Makes every attempt fail before it connects or writes. */
    void stopSource() {
        execute("ALTER SOURCE $t SET (security_protocol = ssl, sslrootcert = '/absent.pem')");
        waitUntil(() -> assertThat(
                        CLUSTER.queryRows("SELECT state FROM lockstep.connectors WHERE name = '%s'".formatted(name)))
                .containsAnyOf("retrying", "failed"));
    }

    List<String> listRecords(int recordCount) {
        return IntStream.range(0, recordCount)
                .mapToObj(id ->
                        "{\"changes\":[{\"op\":\"insert\",\"table\":\"%s\",\"row\":{\"id\":%d}}]}".formatted(name, id))
                .toList();
    }

    void waitForRowCount(int expectedCount) {
        waitUntil(() -> assertThat(CLUSTER.queryRows("TABLE " + name))
                .hasSize(expectedCount)
                .doesNotHaveDuplicates());
    }

    void execute(String script) {
        CLUSTER.execute(script.replace("$t", name));
    }
}
