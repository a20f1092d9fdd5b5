package dev.lockstep.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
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
    void appliesAnUncompressedRecordAboveTheLimitOfCompressedOnes() {
        List<String> values = new ArrayList<>(listRecords(3));
        values.set(2, values.get(2) + " ".repeat(65 << 20));

        leader.setState(new FakeBroker.State(List.of(leader, follower), 0, values));

        waitForRowCount(3);
    }
}
