package dev.lockstep.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class AlteredTableTest extends KafkaFixture {
    /** The supervisor restarts the source up to 500 ms after each statement, so the earlier attempt usually reads the record. */
    @Test
    void appliesARecordWithTheDefaultOfItsTimestamp() {
        execute("ALTER TABLE $t ADD COLUMN revision int DEFAULT 1");
        List<String> expectedRows = new ArrayList<>(List.of("0|1", "1|1"));
        for (int id = 2; id < 8; id++) {
            execute("ALTER TABLE $t ALTER COLUMN revision SET DEFAULT " + id);
            FakeBroker.State state = new FakeBroker.State(List.of(leader, follower), 0, listRecords(id + 1));
            leader.setState(state);
            follower.setState(state);
            waitForRowCount(id + 1);
            expectedRows.add(id + "|" + id);
        }

        assertThat(CLUSTER.queryRows("TABLE " + name)).containsExactlyInAnyOrderElementsOf(expectedRows);
    }
}
