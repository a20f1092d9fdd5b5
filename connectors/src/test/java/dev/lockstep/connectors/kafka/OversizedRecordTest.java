package dev.lockstep.connectors.kafka;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class OversizedRecordTest extends KafkaFixture {
    @Test
    void rejectsAnOversizedRecordAndAppliesTheRestOfItsBatch() {
        execute("ALTER SOURCE $t SET (on_error = reject)");
        List<String> values = new ArrayList<>(listRecords(5));
        values.set(2, FakeBroker.OVERSIZED);

        leader.setState(new FakeBroker.State(List.of(leader, follower), 0, values));

        waitForRowCount(4);
        assertThat(CLUSTER.queryRows("TABLE " + name)).containsExactlyInAnyOrder("0", "1", "3", "4");
    }

    @Test
    void rejectsARecordWithAChangeThatExceedsASegment() {
        execute("DROP SOURCE $t");
        execute("DROP TABLE $t");
        List<String> columns =
                IntStream.range(0, 8).mapToObj(index -> "part_" + index).toList();
        execute("CREATE TABLE $t (id int, %s text)".formatted(String.join(" text, ", columns)));
        String members = columns.stream()
                .map(column -> "\"%s\":\"%s\",".formatted(column, column.repeat(675_000)))
                .collect(Collectors.joining());
        List<String> values = new ArrayList<>(listRecords(4));
        values.set(2, values.get(2).replace("\"id\"", members + "\"id\""));
        leader.setState(new FakeBroker.State(List.of(leader, follower), 0, values));

        execute(
                "CREATE SOURCE $t FROM kafka INTO $t WITH (bootstrap_servers = '127.0.0.1:%d', topic = %s, on_error = reject)"
                        .formatted(leader.getPort(), FakeBroker.TOPIC));

        waitUntil(
                () -> assertThat(CLUSTER.queryRows("SELECT id FROM " + name)).containsExactlyInAnyOrder("0", "1", "3"));
    }

    @Test
    void appliesAnUncompressedRecordAboveTheLimitOfCompressedOnes() {
        List<String> values = new ArrayList<>(listRecords(3));
        values.set(2, values.get(2) + " ".repeat(65 << 20));

        leader.setState(new FakeBroker.State(List.of(leader, follower), 0, values));

        waitForRowCount(3);
    }
}
