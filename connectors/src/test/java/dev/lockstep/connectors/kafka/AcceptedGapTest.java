package dev.lockstep.connectors.kafka;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.connectors.kafka.FakeBroker.Log;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** ACCEPT GAP passes only the losses that the error has named. Partition 0 starts with the ids 0 and 1, partition 1 with 10. */
final class AcceptedGapTest extends KafkaFixture {
    private static final int COMPACTED = -1;

    private int leaderEpoch;

    @BeforeEach
    void addPartition() {
        setLogs(createLog(0, 0, 1), createLog(0, 10));
        waitForRowCount(3);
    }

    @Test
    void namesEveryRefilledPartition() {
        setLogsWhileStopped(createLog(0, 0, 2, 3), createLog(0, 11, 12));

        assertThat(waitForError("was truncated")).contains("events-0 before offset=2", "events-1 before offset=1");
        acceptGap();

        waitForIds(0, 1, 3, 10, 12);
    }

    @Test
    void reportsARefillOfAPartitionThatTheErrorHasNotNamed() {
        setLogsWhileStopped(createLog(0, 0, 2), createLog(0, 10));
        assertThat(waitForError("events-0")).doesNotContain("events-1");
        setLogs(createLog(0, 0, 2), createLog(0, 11, 12));

        acceptGap();

        assertThat(waitForError("events-1 before offset=1")).doesNotContain("events-0");
        acceptGap();
        waitForIds(0, 1, 10, 12);
    }

    @Test
    void reportsCompactionThatTheErrorHasNotNamed() {
        setLogsWhileStopped(createLog(0, 0, 2, 3, COMPACTED, 5), createLog(0, 10));
        assertThat(waitForError("was truncated")).doesNotContain("compaction");

        acceptGap();

        waitForError("events-0 lacks some of the offsets 3 to 4");
        acceptGap();
        waitForIds(0, 1, 3, 5, 10);
    }

    @Test
    void reportsThePositionThatItHasSavedAtAGap() {
        setLogsWhileStopped(createLog(0, 0, 1, 2, COMPACTED, 4), createLog(0, 10));

        waitForError("compaction may have deleted");

        assertThat(queryStatus("position")).isEqualTo("0:3,1:1");
    }

    @Test
    void reportsRecordsThatAreDeletedAfterTheErrorHasNamedOthers() {
        setLogsWhileStopped(createLog(3, 0, 1, 2, 3, 4, 5), createLog(0, 10));
        waitForError("events-0 has lost the unread offsets 2 to 2");
        setLogs(createLog(5, 0, 1, 2, 3, 4, 5), createLog(0, 10));

        acceptGap();

        waitForError("events-0 has lost the unread offsets 3 to 4");
        acceptGap();
        waitForIds(0, 1, 5, 10);
    }

    @Test
    void readsTheRecordsThatAreWrittenAfterTheErrorHasNamedATruncation() {
        setLogsWhileStopped(createLog(0, 0), createLog(0, 10));
        waitForError("events-0 has lost the applied offsets 1 to 1");
        setLogs(createLog(0, 0, 2, 3), createLog(0, 10));

        acceptGapAt("0:1");

        waitForIds(0, 1, 2, 3, 10);
    }

    @Test
    void readsTheRecordsThatRefillAPartitionWithoutALastRecord() {
        setLogsWhileStopped(createLog(0, 0, 1), createLog(2, 10, 11));
        waitForError("events-1 has lost the unread offsets 1 to 1");
        acceptGap();
        waitForIds(0, 1, 10);
        setLogsWhileStopped(createLog(0, 0, 1), createLog(0));
        waitForError("events-1 has lost the applied offsets 0 to 1");
        setLogs(createLog(0, 0, 1), createLog(0, 12, 13, 14));

        acceptGapAt("1:0");

        waitForIds(0, 1, 10, 12, 13, 14);
    }

    @Test
    void reportsARefillOfAPartitionThatWasEmptyAtItsPosition() {
        passDeletedRecord();

        setLogsWhileStopped(createLog(0, 0, 1), createLog(0, 12, 13, 14));

        assertThat(waitForError("was truncated")).contains("events-1 before offset=2");
        acceptGap();
        waitForIds(0, 1, 10, 14);
    }

    @Test
    void listsBothRejectedRecordsOfAReusedOffset() {
        execute("ALTER SOURCE $t SET (on_error = reject)");
        String record = listRecords(11).getLast();
        setLogs(
                createLog(0, 0, 1),
                new Log(
                        List.of(
                                record,
                                "first malformed record",
                                listRecords(12).getLast()),
                        0));
        waitForIds(0, 1, 10, 11);
        setLogsWhileStopped(createLog(0, 0, 1), createLog(0, 10));
        waitForError("events-1 has lost the applied offsets 1 to 2");
        setLogs(
                createLog(0, 0, 1),
                new Log(
                        List.of(
                                record,
                                "second malformed record",
                                listRecords(13).getLast()),
                        0));

        acceptGapAt("1:1");

        waitForIds(0, 1, 10, 11, 12);
        assertThat(CLUSTER.queryRows("SELECT error FROM lockstep.rejected_records WHERE source_id = "
                        + CLUSTER.getCatalog().findConnector(name).id()))
                .as("the rejections at a reused offset")
                .singleElement()
                .asString()
                .containsSubsequence("second", "an earlier record at this offset", "first");
    }

    @Test
    void repeatsNoRecordOfALogThatHasGotItsRecordsBack() {
        setLogsWhileStopped(createLog(0, 0), createLog(0, 10));
        waitForError("events-0 has lost the applied offsets 1 to 1");
        setLogs(createLog(0, 0, 1, 2), createLog(0, 10));

        acceptGap();

        waitForIds(0, 1, 2, 10);
    }

    @Test
    void repeatsNoRecordOfALogThatASlowBrokerHasGotBack() {
        setLogsWhileStopped(createLog(0, 0), createLog(0, 10));
        waitForError("events-0 has lost the applied offsets 1 to 1");
        setLogs(createLog(0, 0, 1, 2), createLog(0, 10));
        leader.setFetchDelay(Duration.ofSeconds(6));

        acceptGap();

        waitForIds(0, 1, 2, 10);
    }

    @Test
    void repeatsNoDeletedRecordThatReturnsAfterItWasReportedLost() {
        passDeletedRecord();
        setLogsWhileStopped(createLog(0, 0, 1), createLog(0));
        waitForError("events-1 has lost the applied offsets 0 to 1");
        setLogs(createLog(0, 0, 1), createLog(0, 10, 11, 12));
        acceptGap();
        waitForError("ACCEPT GAP AT '1:0'");
        acceptGapAt("1:2");
        waitForIds(0, 1, 10, 12);
    }

    @Test
    void repeatsNoRecordThatReturnsAfterTheGapWasAccepted() {
        setLogsWhileStopped(createLog(0, 0), createLog(0, 10));
        waitForError("events-0 has lost the applied offsets 1 to 1");
        acceptGap();
        waitForError("lowers no position");
        setLogs(createLog(0, 0, 1, 2), createLog(0, 10));
        waitForIds(0, 1, 2, 10);
    }

    @Test
    void refusesOffsetsOutsideTheGap() {
        setLogsWhileStopped(createLog(0, 0), createLog(0, 10));
        waitForError("events-0 has lost the applied offsets 1 to 1");
        assertThatThrownBy(() -> acceptGapAt("first")).hasMessageContaining("partition:offset");
        acceptGapAt("0:1,1:0");
        waitForError("events-1, which has no gap");
        acceptGapAt("7:0");
        waitForError("events-7, which does not exist");
    }

    @Test
    void savesAndAcceptsAGapWithADistantReplica() {
        follower.setResponseDelay(Duration.ofMillis(600));
        setLogsWhileStopped(createLog(3, 0, 1, 2, 3), createLog(0, 10));
        waitForError("events-0 has lost the unread offsets 2 to 2");
        acceptGap();
        waitForIds(0, 1, 3, 10);
    }

    /** A controller that was restored too reuses leader epochs, and a producer may repeat its timestamps. */
    @ParameterizedTest
    @CsvSource({"1, 0", "0, 99999999999999", "0, 0"})
    void reportsARefillOfDeletedOffsetsUnderALaterLeader(int recordEpoch, long timestamp) {
        passDeletedRecord();

        leaderEpoch++;
        setLogsWhileStopped(
                createLog(0, 0, 1), new Log(createLog(0, 12, 13, 14).values(), 0, recordEpoch, timestamp, false));

        assertThat(waitForError("was truncated")).contains("events-1 before offset=2");
    }

    @Test
    void leavesThePartitionsThatOneErrorCannotNameToTheNext() {
        List<Log> logs = new ArrayList<>(List.of(createLog(0, 0, 1), createLog(0, 10)));
        logs.addAll(Collections.nCopies(78, createLog(1, 20)));
        setLogsWhileStopped(logs.toArray(Log[]::new));
        assertThat(waitForError("events-2 has lost"))
                .doesNotContain("events-79")
                .endsWith("ACCEPT GAP");

        acceptGap();

        waitForError("events-79 has lost the unread offsets 0 to 0");
        acceptGap();
        waitForIds(0, 1, 10);
    }

    /** Takes partition 1 to offset 2, without a record before it. */
    private void passDeletedRecord() {
        setLogsWhileStopped(createLog(0, 0, 1), createLog(2, 10, 11));
        waitForError("events-1 has lost the unread offsets 1 to 1");
        acceptGap();
        waitUntil(() -> assertThat(queryStatus("state, position")).isEqualTo("running|0:2,1:2"));
    }

    private Log createLog(int firstOffset, int... ids) {
        return new Log(
                Arrays.stream(ids)
                        .mapToObj(id -> id == COMPACTED
                                ? FakeBroker.COMPACTED
                                : listRecords(id + 1).getLast())
                        .toList(),
                firstOffset);
    }

    private void setLogs(Log... logs) {
        FakeBroker.State state = new FakeBroker.State(List.of(leader, follower), List.of(logs), leaderEpoch);
        leader.setState(state);
        follower.setState(state);
    }

    private void setLogsWhileStopped(Log... logs) {
        stopSource();
        setLogs(logs);
        execute("ALTER SOURCE $t RESET (security_protocol, sslrootcert)");
    }

    private void acceptGap() {
        execute("ALTER SOURCE $t ACCEPT GAP");
    }

    private void acceptGapAt(String offsets) {
        execute("ALTER SOURCE $t ACCEPT GAP AT '%s'".formatted(offsets));
    }

    private String waitForError(String expectedText) {
        waitUntil(() -> assertThat(queryStatus("last_error")).contains(expectedText));
        return queryStatus("last_error");
    }

    private String queryStatus(String column) {
        return CLUSTER.queryRows("SELECT %s FROM lockstep.connectors WHERE name = '%s'".formatted(column, name))
                .getFirst();
    }

    private List<String> queryIds() {
        return CLUSTER.queryRows("SELECT id FROM %s ORDER BY id".formatted(name));
    }

    private void waitForIds(int... expectedIds) {
        waitUntil(() -> assertThat(queryIds())
                .isEqualTo(
                        Arrays.stream(expectedIds).mapToObj(Integer::toString).toList()));
    }
}
