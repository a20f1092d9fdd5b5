package dev.lockstep.connectors.kafka;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.connectors.ConnectorCluster;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.testing.KnownBug;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The gaps of a source with {@code atomicity = record}. In SQL, {@code $t} stands for the name of the source and its table. */
@Timeout(300)
final class RecordGapTest {
    private static final ConnectorCluster CLUSTER = ConnectorCluster.getShared();
    private static final String DEBEZIUM_OPTIONS =
            "envelope = debezium, nulls_preserved = true, all_changes_delivered = true";

    private final String name = "events_" + UUID.randomUUID().toString().replace("-", "");
    private FakeBroker broker;

    @BeforeEach
    void startBroker() throws IOException {
        broker = new FakeBroker();
        execute("CREATE TABLE $t (id int PRIMARY KEY)");
    }

    @AfterEach
    void stopBroker() throws IOException {
        execute("DROP TABLE $t CASCADE");
        broker.close();
    }

    @Test
    void passesCompactedOffsetsOnlyWithinTheRetentionOfTombstones() {
        setValues(0, "{'id':1}", FakeBroker.COMPACTED, "{'id':2}");
        createSource("allow_compaction = true");
        waitForIds("1", "2");
        execute("ALTER SOURCE $t SET (security_protocol = ssl, sslrootcert = '/absent.pem')");
        waitUntil(() -> assertThat(queryStatus()).matches("(retrying|failed).*"));
        broker.setTombstoneRetention(Duration.ZERO);
        setValues(0, "{'id':1}", FakeBroker.COMPACTED, "{'id':2}", FakeBroker.COMPACTED, "{'id':3}");

        execute("ALTER SOURCE $t RESET (security_protocol, sslrootcert)");

        acceptGap("unread tombstones");
        waitForIds("1", "2", "3");
    }

    @Test
    void passesNoCompactedOffsetsBecauseTheRetentionWasRaisedLater() {
        broker.setTombstoneRetention(Duration.ZERO);
        setValues(0, "{'id':1}");
        createSource("allow_compaction = true");
        waitForIds("1");
        execute("ALTER SOURCE $t SET (security_protocol = ssl, sslrootcert = '/absent.pem')");
        waitUntil(() -> assertThat(queryStatus()).matches("(retrying|failed).*"));
        setValues(0, "{'id':1}", FakeBroker.COMPACTED, "{'id':2}");
        broker.setTombstoneRetention(Duration.ofDays(1));

        execute("ALTER SOURCE $t RESET (security_protocol, sslrootcert)");

        acceptGap("unread tombstones");
        waitForIds("1", "2");
    }

    @Test
    void keepsNoUnchangedValueAfterAnAcceptedCompaction() {
        execute("ALTER TABLE $t ADD COLUMN body text");
        setValues(
                0,
                "{'op':'c','after':{'id':1,'body':'old'}}",
                FakeBroker.COMPACTED,
                "{'op':'u','after':{'id':1,'body':'__debezium_unavailable_value'}}",
                "{'op':'c','after':{'id':2,'body':'new'}}");
        createSource(DEBEZIUM_OPTIONS);

        acceptGap("compaction may have deleted");

        waitUntil(() -> assertThat(CLUSTER.queryRows("SELECT id FROM " + name)).hasSize(2));
        assertThatThrownBy(() -> CLUSTER.queryRows("SELECT body FROM " + name))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNREPRESENTABLE_SOURCE_VALUE);
    }

    @Test
    void passesNoCompactedOffsetsForRowsOfUnknownAge() {
        execute("INSERT INTO $t VALUES (1)");
        setValues(0, "{'id':1}", FakeBroker.COMPACTED, "{'id':2}");

        createSource("allow_compaction = true, start_offsets = '0:1'");

        acceptGap("unread tombstones");
        waitForIds("1", "2");
    }

    @Test
    void deletesAtDebeziumsTombstoneIfCompactionIsAllowed() {
        setValues(
                0,
                formatEvent("c", 1, 10),
                FakeBroker.COMPACTED,
                FakeBroker.TOMBSTONE_PREFIX + "{'id':1}",
                formatEvent("c", 2, 20));

        createSource(DEBEZIUM_OPTIONS + ", allow_compaction = true");

        waitForIds("2");
    }

    /** Row 1 was deleted after the key's type had changed, and its tombstone has been removed. */
    @ParameterizedTest
    @ValueSource(strings = {"{'id':'2'}", "{'schema':{'type':'struct'},'payload':{'id':2}}"})
    void reportsAChangedKeyEncodingInACompactedTopicOnce(String changedKey) {
        setValues(
                0,
                "at 1 for {'id':1} " + formatEvent("c", 1, 10),
                FakeBroker.COMPACTED,
                "at 2 for " + changedKey + " " + formatEvent("c", 2, 20),
                "at 3 for {'id':3} " + formatEvent("c", 3, 30));

        createSource(DEBEZIUM_OPTIONS + ", allow_compaction = true");

        acceptGap("has another schema");
        waitForIds("1", "2", "3");
    }

    /** As above, but no record has the changed encoding any more. */
    @Test
    @KnownBug(id = "W1325", failure = "the state after the removed tombstone")
    void restoresNoRowOfAnEarlierKeyEncoding() {
        setValues(0, "at 1 for {'id':1} " + formatEvent("c", 1, 10), FakeBroker.COMPACTED, FakeBroker.MARKER);

        createSource(DEBEZIUM_OPTIONS + ", allow_compaction = true");

        String query =
                "SELECT state FROM lockstep.connectors WHERE name = '%s' AND (state = 'failed' OR position = '0:3')"
                        .formatted(name);
        waitUntil(() -> assertThat(CLUSTER.queryRows(query)).isNotEmpty());
        assertThat(queryStatus()).as("the state after the removed tombstone").startsWith("failed");
    }

    @Test
    void stopsAtADefaultThatBeginsToFail() {
        Instant endTime = Instant.now().plusSeconds(2);
        execute("ALTER TABLE $t ADD n int NOT NULL DEFAULT 0, ALTER n SET DEFAULT CASE WHEN now() < '%s' THEN 1 END"
                .formatted(endTime));
        setValues(0, "{'id':1}");
        createSource("on_error = stop");
        waitUntil(() -> assertThat(Instant.now()).isAfter(endTime.plusMillis(1)));

        setValues(0, "{'id':1}", "{'id':2}");

        waitUntil(() -> assertThat(queryStatus()).startsWith("failed").contains("column \"n\""));
    }

    @Test
    void keepsNoUnchangedValueAfterCompactedRecords() {
        execute("ALTER TABLE $t ADD COLUMN body text");
        String insert = "{'op':'c','after':{'id':%d,'body':'old'}}";
        String update = "{'op':'u','after':{'id':%d,'body':'__debezium_unavailable_value'}}";
        List<String> values = new ArrayList<>(
                List.of(insert.formatted(1), FakeBroker.COMPACTED, update.formatted(1), insert.formatted(2)));
        setValues(0, values.toArray(String[]::new));
        createSource(DEBEZIUM_OPTIONS + ", allow_compaction = true");
        waitUntil(() -> assertThat(CLUSTER.queryRows("SELECT id FROM " + name)).hasSize(2));
        values.addAll(List.of(update.formatted(2), insert.formatted(3)));
        setValues(0, values.toArray(String[]::new));

        waitUntil(() -> assertThat(CLUSTER.queryRows("SELECT body FROM %s WHERE id > 1".formatted(name)))
                .containsExactly("old", "old"));
        assertThatThrownBy(() -> CLUSTER.queryRows("SELECT body FROM %s WHERE id = 1".formatted(name)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNREPRESENTABLE_SOURCE_VALUE);
    }

    @Test
    void reportsDebeziumsRecordsThatWereDeletedBeforeTheFirstStart() {
        setValues(1, formatEvent("r", 1, 10), formatEvent("r", 2, 10));

        createSource(DEBEZIUM_OPTIONS);

        acceptGap("unread records were deleted");
        waitForIds("2");
    }

    @Test
    void reportsASecondSnapshotOnce() {
        setValues(
                0, formatEvent("r", 1, 10), formatEvent("r", 2, 20), formatEvent("r", 1, 10), formatEvent("r", 3, 20));

        createSource(DEBEZIUM_OPTIONS);

        acceptGap("offset=1 is of a new snapshot");
        waitForIds("1", "2", "3");
    }

    @Test
    void reportsAFirstSnapshotAfterAChange() {
        setValues(0, formatEvent("c", 1, 10), formatEvent("r", 2, 20));

        createSource(DEBEZIUM_OPTIONS);

        acceptGap("offset=1 is of a new snapshot");
        waitForIds("1", "2");
    }

    @Test
    void reportsAFirstSnapshotForATableWithRows() {
        execute("INSERT INTO $t VALUES (1)");
        setValues(0, formatEvent("r", 2, 20));

        createSource(DEBEZIUM_OPTIONS);

        acceptGap("offset=0 is of a new snapshot");
        waitForIds("1", "2");
    }

    @Test
    void takesOverATruncatedTableThatADroppedSourceHasLeftPartial() {
        DebeziumHistory history = new DebeziumHistory(new Random(1), DebeziumHistory.LaterSnapshot.NONE);
        try (ScriptedSource former = new ScriptedSource(Long.MAX_VALUE)) {
            former.addRecords(history.records);
            former.startAttempt();
            former.fetchAllRecords();
            former.execute(
                    "DROP SOURCE $s; DROP TABLE %1$s; ALTER TABLE $s_a RENAME TO %1$s; CREATE TABLE $s_a (id int)"
                            .formatted(name));
        }
        execute("TRUNCATE $t");
        assertThatThrownBy(() -> CLUSTER.queryRows("TABLE " + name))
                .hasFieldOrPropertyWithValue("code", ErrorCode.SOURCE_UNAVAILABLE);
        setValues(0, formatEvent("r", 1, 10).replace("'id':1", "'id':1,'amount':5"));

        createSource(DEBEZIUM_OPTIONS);

        waitForIds("1|5");
    }

    /** Another partition's change can be read before the snapshot. */
    @Test
    void appliesASnapshotThatPrecedesTheAppliedChangesAndAnIncrementalOne() {
        setValues(
                0,
                formatEvent("c", 1, 20),
                formatEvent("r", 2, 10),
                formatEvent("r", 3, 30).replace("'lsn'", "'snapshot':'incremental','lsn'"));

        createSource(DEBEZIUM_OPTIONS);

        waitForIds("1", "2", "3");
    }

    /** The event's time equals its LSN. */
    private static String formatEvent(String operation, int id, int lsn) {
        return "{'op':'%1$s','after':{'id':%2$d},'ts_ms':%3$d,'source':{'lsn':%3$d}}".formatted(operation, id, lsn);
    }

    private void setValues(int firstOffset, String... values) {
        setLogs(createLog(firstOffset, values));
    }

    private void setLogs(FakeBroker.Log... logs) {
        broker.setState(new FakeBroker.State(List.of(broker), List.of(logs), 0));
    }

    private static FakeBroker.Log createLog(int firstOffset, String... values) {
        return new FakeBroker.Log(
                Arrays.stream(values).map(value -> value.replace('\'', '"')).toList(), firstOffset);
    }

    private void createSource(String options) {
        execute(
                "CREATE SOURCE $t FROM kafka INTO $t WITH (bootstrap_servers = '127.0.0.1:%d', topic = %s, format = json, atomicity = record, %s)"
                        .formatted(broker.getPort(), FakeBroker.TOPIC, options));
    }

    private void acceptGap(String expectedError) {
        waitUntil(() -> assertThat(queryStatus()).startsWith("failed").contains(expectedError, "ACCEPT GAP"));
        execute("ALTER SOURCE $t ACCEPT GAP");
    }

    private void waitForIds(String... expectedIds) {
        waitUntil(() -> assertThat(CLUSTER.queryRows("TABLE " + name))
                .as(this::queryStatus)
                .containsExactlyInAnyOrder(expectedIds));
    }

    private String queryStatus() {
        return String.join(
                "",
                CLUSTER.queryRows(
                        "SELECT state, last_error FROM lockstep.connectors WHERE name = '%s'".formatted(name)));
    }

    private void execute(String script) {
        CLUSTER.execute(script.replace("$t", name));
    }
}
