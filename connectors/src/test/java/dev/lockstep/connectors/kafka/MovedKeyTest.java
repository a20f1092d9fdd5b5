package dev.lockstep.connectors.kafka;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.lockstep.connectors.ConnectorCluster;
import dev.lockstep.testing.KnownBug;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A row's records in two partitions, for a source with {@code atomicity = record}. In SQL, {@code $t} stands for the source and its table. */
@Timeout(300)
final class MovedKeyTest {
    private static final ConnectorCluster CLUSTER = ConnectorCluster.getShared();
    private static final String PLAIN_OPTIONS = "envelope = none";
    private static final String DEBEZIUM_OPTIONS =
            "envelope = debezium, nulls_preserved = true, all_changes_delivered = true";

    private final String name = "events_" + UUID.randomUUID().toString().replace("-", "");
    private FakeBroker broker;

    @BeforeEach
    void startBroker() throws IOException {
        broker = new FakeBroker();
        execute("CREATE TABLE $t (id int PRIMARY KEY, body text)");
    }

    @AfterEach
    void stopBroker() throws IOException {
        execute("DROP TABLE $t CASCADE");
        broker.close();
    }

    /** The records have no key, so only the order of their batches decides. The broker returns one for each partition and fetch. */
    @Test
    void appliesABacklogInTheOrderOfItsTimestamps() {
        String[] older = IntStream.rangeClosed(1, 20)
                .mapToObj(time -> "at %1$d for none {'id':%1$d,'body':'old'}".formatted(time))
                .toArray(String[]::new);
        setLogs(createLog(older), createLog("at 30 for none {'id':20,'body':'new'}"));

        createSource(PLAIN_OPTIONS);

        waitForRows("SELECT body, count(*) FROM $t GROUP BY 1", "old|19", "new|1");
    }

    /** Rows 1 and 2 move in opposite directions within one pair of batches, and row 3 shares the record key of row 1. */
    @Test
    void ordersTheRowsOfOverlappingBatches() {
        setLogs(
                createBatch(
                        "at 10 for 1 {'id':1,'body':'old'}",
                        "at 11 for 2 {'id':2,'body':'old'}",
                        "at 40 for 2 none",
                        "at 41 for 1 {'id':4,'body':'new'}"),
                createBatch(
                        "at 20 for 2 {'id':2,'body':'late'}",
                        "at 21 for 1 {'id':3,'body':'other'}",
                        "at 50 for 1 {'id':1,'body':'new'}"));

        createSource(PLAIN_OPTIONS);

        waitForRows("TABLE $t", "1|new", "3|other", "4|new");
    }

    @Test
    void ordersTheRestOfABatchAfterAMalformedRecord() {
        setLogs(
                createBatch("at 10 for 2 {'id':2,'body':'first'}", "at 40 for 1 {'id':1,'body':'new'}"),
                createBatch(
                        "at 20 for 3 junk", "at 30 for 1 {'id':1,'body':'old'}", "at 50 for 3 {'id':3,'body':'last'}"));
        createSource(PLAIN_OPTIONS);
        waitUntil(() -> assertThat(
                        CLUSTER.queryRows("SELECT state FROM lockstep.connectors WHERE name = '%s'".formatted(name)))
                .containsExactly("failed"));

        execute("ALTER SOURCE $t SET (on_error = reject)");

        waitForRows("TABLE $t", "1|new", "2|first", "3|last");
    }

    /** The insert is delayed in the key's old partition. The delete may be in the other's last batch, which a restart reads again. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, true", "false, true"})
    void ordersTheEventsOfAKeyThatMovesToAnAddedPartition(boolean isOneBatch, boolean isRestarted) {
        assertDelayedInsertIsOmitted(isOneBatch, isRestarted);
    }

    /**
     * The numbers are times in seconds. Partition 1 has the newer version of row 1 and another row. After a reconnection, it gets the rows
     * with laterTimes, and then partition 0 gets the older version.
     */
    @ParameterizedTest
    @CsvSource({"195, 193, ''", "111, 199, 198", "111, 199, 198 197"})
    void omitsAnOlderRecordAfterAReconnection(int newerTime, int otherTime, String laterTimes) {
        String record = "at %1$d000 for %2$d {'id':%2$d,'body':'%3$s'}";
        String first = record.formatted(100, 2, "");
        List<String> values =
                new ArrayList<>(List.of(record.formatted(newerTime, 1, "new"), record.formatted(otherTime, 3, "")));
        setLogs(createLog(first), createLog(values.toArray(String[]::new)));
        createSource(PLAIN_OPTIONS);
        waitForRows("SELECT count(*) FROM $t", "3");
        execute("ALTER SOURCE $t SET (unknown_fields = ignore)");
        for (String time : Splitter.on(' ').omitEmptyStrings().split(laterTimes)) {
            values.add(record.formatted(Integer.parseInt(time), Integer.parseInt(time), ""));
        }
        FakeBroker.Log newerLog = createLog(values.toArray(String[]::new));
        setLogs(createLog(first), newerLog);
        waitForRows("SELECT count(*) FROM $t", Integer.toString(values.size() + 1));

        setLogs(createLog(first, record.formatted(newerTime - 1, 1, "old"), record.formatted(200, 5, "")), newerLog);

        waitForRows("SELECT id FROM $t WHERE id = 5", "5");
        assertThat(CLUSTER.queryRows("TABLE " + name)).contains("1|new");
    }

    @Test
    @KnownBug(id = "W932", failure = "the later record of row 0")
    void findsALaterRecordAfterAnyNumberOfOtherRows() {
        RowVersions versions = new RowVersions();
        for (int id = 0; id <= RowVersions.MAX_ROW_COUNT; id++) {
            versions.addVersion(List.of(Integer.toString(id)), new RowVersions.Version(1, 20, 0, new BitSet()));
        }

        assertThat(versions.findOpenColumns(List.of("0"), new RowVersions.Version(0, 10, 0, new BitSet())))
                .as("the later record of row 0")
                .isNotNull();
    }

    @Test
    void takesAnUnchangedValueFromAnEarlierEventOfAnotherPartition() {
        execute("ALTER TABLE $t ADD amount int");
        String event = "at %d for none {'op':'%s','after':{'id':%d,'body':'%s','amount':%1$d}}";
        setLogs(
                createBatch(
                        event.formatted(10, "r", 2, "other"),
                        event.formatted(40, "u", 1, "__debezium_unavailable_value")),
                createBatch(event.formatted(20, "c", 1, "first"), event.formatted(30, "u", 1, "second")));

        createSource(DEBEZIUM_OPTIONS + ", replica_identity_confirmed = true");

        waitForRows("SELECT id FROM $t", "1", "2");
        waitUntil(() -> assertThat(
                        CLUSTER.queryRows("SELECT position FROM lockstep.connectors WHERE name = '%s'".formatted(name)))
                .containsExactly("0:2,1:2"));
        waitForRows("TABLE $t", "1|second|40", "2|other|10");
    }

    /** The upstream table has no key. Its row 1 becomes row 2 after an update in the same millisecond. */
    @Test
    void ordersDebeziumsEventsWithoutAKeyByTheirOwnTimes() {
        setLogs(
                createBatch(
                        "at 5 for none {'op':'c','after':{'id':1,'body':'a'},'ts_us':1}",
                        "at 10 for none {'op':'u','before':{'id':1},'after':{'id':2,'body':'b'},'ts_us':3}"),
                createBatch(
                        "at 10 for none {'op':'u','before':{'id':1},'after':{'id':1,'body':'b'},'ts_us':2}",
                        "at 11 for none {'op':'c','after':{'id':3,'body':'c'},'ts_us':4}"));

        createSource(DEBEZIUM_OPTIONS);

        waitForRows("TABLE $t", "2|b", "3|c");
    }

    private void assertDelayedInsertIsOmitted(boolean isOneBatch, boolean isRestarted) {
        String insert = "at %d for none {'op':'c','after':{'id':%d,'body':''}}";
        setLogs(createLog(insert.formatted(5, 0)));
        createSource(DEBEZIUM_OPTIONS);
        waitForRows("SELECT id FROM $t", "0");
        String[] added = {"at 20 for none {'op':'d','before':{'id':1}}", insert.formatted(30, 2)};
        FakeBroker.Log addedLog = isOneBatch ? createBatch(added) : createLog(added);
        setLogs(createLog(insert.formatted(5, 0)), addedLog);
        waitForRows("SELECT id FROM $t", "0", "2");
        if (isRestarted) {
            execute("ALTER SOURCE $t SET (unknown_fields = ignore)");
        }

        setLogs(createLog(insert.formatted(5, 0), insert.formatted(10, 1), insert.formatted(40, 3)), addedLog);

        waitUntil(() -> assertThat(CLUSTER.queryRows("SELECT id FROM " + name)).contains("3"));
        assertThat(CLUSTER.queryRows("SELECT id FROM " + name))
                .as("the rows after both partitions")
                .doesNotContain("1");
    }

    private void setLogs(FakeBroker.Log... logs) {
        broker.setState(new FakeBroker.State(List.of(broker), List.of(logs), 0));
    }

    private static FakeBroker.Log createLog(String... values) {
        return new FakeBroker.Log(
                Arrays.stream(values).map(value -> value.replace('\'', '"')).toList(), 0);
    }

    private static FakeBroker.Log createBatch(String... values) {
        return new FakeBroker.Log(createLog(values).values(), 0, 0, 0, true);
    }

    private void createSource(String options) {
        execute(
                "CREATE SOURCE $t FROM kafka INTO $t WITH (bootstrap_servers = '127.0.0.1:%d', topic = %s, format = json, atomicity = record, %s)"
                        .formatted(broker.getPort(), FakeBroker.TOPIC, options));
    }

    private void waitForRows(String query, String... expectedRows) {
        waitUntil(
                () -> assertThat(CLUSTER.queryRows(query.replace("$t", name))).containsExactlyInAnyOrder(expectedRows));
    }

    private void execute(String script) {
        CLUSTER.execute(script.replace("$t", name));
    }
}
