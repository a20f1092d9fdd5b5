package dev.lockstep.connectors.kafka;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.lockstep.connectors.kafka.DebeziumHistory.KafkaRecord;
import dev.lockstep.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transaction n has one change of table a, at LSN 10 n, and commits at the next LSN. */
@Timeout(300)
final class DebeziumReplayTest {
    private static final TopicPartition PARTITION = new TopicPartition("p.s.a", 0);
    private static final int LAST_TRANSACTION_ID = 20;

    @Test
    void findsALostChangeInAReplayWithinTheQueue() {
        assertLostChangeIsFound(0);
    }

    @Test
    @KnownBug(id = "R205", failure = "the rows after the replay")
    void findsALostChangeInAReplayBeyondTheQueue() {
        assertLostChangeIsFound(1 << 20);
    }

    @Test
    @KnownBug(id = "R290", failure = "its truncation has no order")
    void appliesATruncationInTheFirstTransactionAfterARestart() {
        assertThat(readRecords(List.of(
                        createChange(1, "u", 0),
                        createCommit(1, 1),
                        createCommit(1, 0),
                        createChange(2, "t", 0),
                        createCommit(2, 1))))
                .isEmpty();
    }

    /** A transaction's first change can have the LSN of the previous commit, and so has a row that follows it. */
    @Test
    void appliesAnIncrementalRowAfterAChangeAtThePreviousCommitsLsn() {
        KafkaRecord change = createChange(2, "u", 0);
        try (ScriptedSource source = startSource(List.of(createChange(1, "u", 0), createCommit(1, 1)))) {
            source.addRecords(List.of(
                    new KafkaRecord(PARTITION, 1, change.key(), change.value().replace("20", "11")),
                    createIncrementalRow(PARTITION, 11),
                    createCommit(2, 1)));
            assertThatThrownBy(source::fetchAllRecords).hasMessageContaining("read.only=true");
            source.execute("ALTER SOURCE $s ACCEPT GAP");
            source.startAttempt();

            source.fetchAllRecords();

            assertThat(source.queryRows()).containsExactly("a|0|2", "a|1|5");
        }
    }

    @Test
    void appliesAnIncrementalRowOnlyAfterTheCommitBeforeIt() {
        assertThat(readRecords(List.of(
                        createChange(1, "u", 0),
                        createCommit(1, 1),
                        createIncrementalRow(new TopicPartition("p.s.a", 1), 21))))
                .containsExactly("a|0|1");
    }

    @Test
    void reportsADelayedRowWhoseKeyHasMovedToAnAddedPartition() {
        int id = findId(0, 2);
        try (ScriptedSource source = startSource(List.of(createChange(1, "u", 0), createCommit(1, 1)))) {
            source.addPartition();
            source.addRecords(List.of(
                    createSignal(2),
                    createSignal(3),
                    moveRecord(createChange(4, "u", 0), DebeziumHistory.ADDED_PARTITION, id),
                    createCommit(4, 1)));
            source.fetchAllRecords();
            source.addRecords(List.of(moveRecord(createIncrementalRow(PARTITION, 21), PARTITION, id)));

            assertThatThrownBy(source::fetchAllRecords).hasMessageContaining("has got more partitions");

            source.execute("ALTER SOURCE $s ACCEPT GAP");
            source.startAttempt();
            source.fetchAllRecords();
            assertThat(source.queryRows()).containsExactly("a|0|1", "a|%d|4".formatted(id));
        }
    }

    /** The row has the previous commit of the later change. After a restart, the source does not know that it lacks signals. */
    @Test
    void reportsADelayedRowOfTheTransactionThatMovesItsKey() {
        int id = findId(0, 2);
        try (ScriptedSource source = startSource(List.of(createChange(1, "u", 0), createCommit(1, 1)))) {
            source.addPartition();
            source.addRecords(List.of(
                    moveRecord(createChange(2, "u", 0), DebeziumHistory.ADDED_PARTITION, id), createCommit(2, 1)));
            source.fetchAllRecords();
            source.startAttempt();
            source.addRecords(List.of(moveRecord(createIncrementalRow(PARTITION, 11), PARTITION, id)));

            assertThatThrownBy(source::fetchAllRecords).hasMessageContaining("has got more partitions");

            source.execute("ALTER SOURCE $s ACCEPT GAP");
            source.startAttempt();
            source.fetchAllRecords();
            assertThat(source.queryRows()).containsExactly("a|0|1", "a|%d|2".formatted(id));
        }
    }

    /** The producer still uses two partitions, although the row's key would now have the partition of the later change. */
    @Test
    void appliesADelayedRowWhileNoKeyHasMoved() {
        int rowId = findId(0, 1);
        int changedId = findId(1, 1);
        try (ScriptedSource source = startSource(List.of(createChange(1, "u", 0), createCommit(1, 1)))) {
            source.addPartition();
            source.addRecords(List.of(
                    createSignal(2),
                    createSignal(3),
                    moveRecord(createChange(4, "u", 0), new TopicPartition("p.s.a", 1), changedId),
                    createCommit(4, 1)));
            source.fetchAllRecords();
            source.addRecords(List.of(moveRecord(createIncrementalRow(PARTITION, 21), PARTITION, rowId)));

            source.fetchAllRecords();

            assertThat(source.queryRows())
                    .containsExactlyInAnyOrder("a|0|1", "a|%d|5".formatted(rowId), "a|%d|4".formatted(changedId));
        }
    }

    /** The row has the amount of a transaction that Debezium has yet to stream. */
    @Test
    void showsNoIncrementalRowThatIsNewerThanTheStream() {
        List<String> rows = readRecords(List.of(
                createChange(1, "u", 0),
                createCommit(1, 1),
                moveRecord(createIncrementalRow(PARTITION, 11), PARTITION, 0)));

        assertThat(requireNonNullElse(rows, List.<String>of()))
                .as("the rows before the transaction")
                .doesNotContain("a|0|5");
    }

    /** The transaction around the chunk is the snapshot's request, an empty one, or one of the source's tables. */
    @ParameterizedTest
    @ValueSource(strings = {"request", "empty", "change"})
    void hidesTheTablesUntilTheStreamHasReachedAChunkWithoutSignals(String transactionKind) {
        try (ScriptedSource source = startSource(List.of(createChange(1, "u", 0), createCommit(1, 1)))) {
            source.addRecords(List.of(createIncrementalRow(PARTITION, 11)));
            source.addRecords(
                    switch (transactionKind) {
                        case "request" -> List.of(createSignal(2));
                        case "empty" -> List.of(createCommit(2, 0));
                        default -> List.of(createChange(2, "u", 0), createCommit(2, 1));
                    });

            assertThatThrownBy(source::fetchAllRecords).hasMessageContaining("read.only=true");

            source.addRecords(
                    List.of(createIncrementalRow(PARTITION, 21), createChange(3, "u", 0), createCommit(3, 1)));
            source.execute("ALTER SOURCE $s ACCEPT GAP");
            source.startAttempt();
            source.fetchRecords(DebeziumHistory.TRANSACTION_PARTITION, Integer.MAX_VALUE);
            source.partitions.forEach(partition -> source.fetchRecords(partition, 2));
            assertThat(source.queryRows()).isNull();
            source.fetchAllRecords();
            assertThat(source.queryRows()).containsExactly("a|0|3", "a|1|5");
            source.addRecords(List.of(createIncrementalRow(PARTITION, 31), createSignal(4)));
            assertThatThrownBy(source::fetchAllRecords).hasMessageContaining("read.only=true");
        }
    }

    /** Debezium has restarted within the second chunk, and passes its signal. */
    @Test
    void appliesAChunkWhoseSignalARestartHasOmitted() {
        assertThat(readRecords(List.of(
                        createChange(1, "u", 0),
                        createCommit(1, 1),
                        createSignal(2),
                        createIncrementalRow(PARTITION, 21),
                        createSignal(3),
                        createSignal(4),
                        moveRecord(createIncrementalRow(PARTITION, 41), PARTITION, 2),
                        createCommit(5, 0))))
                .containsExactly("a|0|1", "a|1|5", "a|2|5");
    }

    /** Transactions 2 and 3 each change one row of a table that the source omits, as the signals of a chunk do. */
    @Test
    @KnownBug(id = "W991", failure = "the rows before the transaction")
    void showsNoEarlyRowBetweenSingleChangesOfAnOmittedTable() {
        List<String> rows = readRecords(List.of(
                createChange(1, "u", 0),
                createCommit(1, 1),
                createSignal(2),
                moveRecord(createIncrementalRow(PARTITION, 21), PARTITION, 0),
                createSignal(3)));

        assertThat(requireNonNullElse(rows, List.<String>of()))
                .as("the rows before the transaction")
                .doesNotContain("a|0|5");
    }

    @Test
    void omitsAChunkThatFollowsATruncationButNotTheNextSnapshot() {
        try (ScriptedSource source = startSource(List.of(createChange(1, "u", 0), createCommit(1, 1)))) {
            source.addRecords(List.of(
                    createSignal(2),
                    createChange(3, "t", 0),
                    createCommit(3, 1),
                    createIncrementalRow(PARTITION, 31),
                    createSignal(4)));

            assertThatThrownBy(source::fetchAllRecords).hasMessageContaining("its chunk is omitted");

            source.execute("ALTER SOURCE $s ACCEPT GAP");
            source.startAttempt();
            source.fetchAllRecords();
            assertThat(source.queryRows()).isEmpty();
            source.addRecords(List.of(
                    createChange(5, "u", 0),
                    createCommit(5, 1),
                    createSignal(6),
                    createIncrementalRow(PARTITION, 61),
                    createSignal(7)));
            source.fetchAllRecords();
            assertThat(source.queryRows()).containsExactly("a|0|5", "a|1|5");
        }
    }

    /** Debezium has missed transaction 2. Its first transaction afterward changes only a table that the source omits. */
    @Test
    @KnownBug(id = "L929", failure = "the failure after the lost position")
    void reportsALostPositionBeforeATransactionOnOtherTables() {
        KafkaRecord commit = createCommit(3, 1);
        try (ScriptedSource source = startSource(List.of(createChange(1, "u", 0), createCommit(1, 1)))) {
            source.addRecords(List.of(
                    new KafkaRecord(commit.partition(), 1, null, commit.value().replace("s.a", "s.other")),
                    createChange(4, "u", 0),
                    createCommit(4, 1)));

            assertThat(catchThrowable(source::fetchAllRecords))
                    .as("the failure after the lost position")
                    .isNotNull();
        }
    }

    /**
     * The table has the result of transaction 2. The replay of transactions 1 and 2 is read before or after the original of 3, and
     * start_offsets omit the repeated change of 2.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesNoReplayOfTheTransactionsBeforeStartOffsets(boolean isOriginalApplied) {
        KafkaRecord repeated = moveRecord(createChange(1, "u", 0), PARTITION, 1);
        try (ScriptedSource source = new ScriptedSource(Long.MAX_VALUE, "INSERT INTO $s_a VALUES (0, 2), (1, 7)")) {
            source.execute("ALTER SOURCE $s SET (snapshot_delivered = true, start_offsets = 'p.s.a/0:0')");
            source.addRecords(List.of(createChange(3, "u", 0), createCommit(3, 1)));
            source.startAttempt();
            if (isOriginalApplied) {
                source.fetchAllRecords();
            }
            source.addRecords(List.of(
                    new KafkaRecord(new TopicPartition("p.s.a", 1), 2, repeated.key(), repeated.value()),
                    createCommit(1, 1),
                    createCommit(2, 1)));
            List.of(3, 4).forEach(id -> source.addRecords(List.of(createChange(id, "u", 0), createCommit(id, 1))));

            source.fetchAllRecords();

            assertThat(source.queryRows()).containsExactly("a|0|4", "a|1|7");
        }
    }

    /** The first source has applied transactions 1 to 3, and passed changeCount changes and commitCount commits of their replay. */
    @ParameterizedTest
    @CsvSource({"0, 1", "1, 0", "1, 1", "2, 1", "1, 3", "3, 1"})
    void continuesAtStartOffsetsWithinAReplay(int changeCount, int commitCount) {
        try (ScriptedSource source = startSource(List.of(createChange(1, "u", 0), createCommit(1, 1)))) {
            List.of(2, 3).forEach(id -> source.addRecords(List.of(createChange(id, "u", 0), createCommit(id, 1))));
            source.fetchAllRecords();
            List.of(1, 2, 3, 4)
                    .forEach(id -> source.addRecords(List.of(createChange(id, "u", 0), createCommit(id, 1))));
            source.fetchRecords(PARTITION, changeCount);
            source.fetchRecords(DebeziumHistory.TRANSACTION_PARTITION, commitCount);
            source.fetchRecords(PARTITION, 0);

            source.recreateAtPosition();

            // The source first reads the record before each offset.
            for (int index = 0; index < 5; index++) {
                source.partitions.forEach(partition -> source.fetchRecords(partition, 1));
                assertThat(source.queryRows()).isIn(null, List.of("a|0|3"), List.of("a|0|4"));
            }
            assertThat(source.queryRows()).containsExactly("a|0|4");
        }
    }

    @Test
    void showsNoEarlierRowsAfterStartOffsetsThatPrecedeTheDrop() {
        try (ScriptedSource source = startSource(List.of(createChange(1, "u", 0), createCommit(1, 1)))) {
            recreateAtOutdatedPosition(source);

            for (int index = 0; index < 4; index++) {
                source.partitions.forEach(partition -> source.fetchRecords(partition, 1));
                assertThat(source.queryRows()).as("the rows of the new source").isIn(null, List.of("a|0|3"));
            }
            assertThat(source.queryRows()).containsExactly("a|0|3");
        }
    }

    @Test
    @KnownBug(id = "W1563", failure = "the rows after the second drop")
    void showsNoEarlierRowsAfterTheDropOfASourceThatRepeatsTransactions() {
        try (ScriptedSource source = startSource(List.of(createChange(1, "u", 0), createCommit(1, 1)))) {
            recreateAtOutdatedPosition(source);
            source.partitions.forEach(partition ->
                    source.fetchRecords(partition, partition.equals(DebeziumHistory.TRANSACTION_PARTITION) ? 2 : 3));

            source.execute("DROP SOURCE $s");
            waitUntil(() -> assertThat(source.queryRows()).isNotNull());

            assertThat(source.queryRows()).as("the rows after the second drop").containsExactly("a|0|3");
        }
    }

    /** Debezium restarts after the first of two updates, and gives both the number 1. */
    @Test
    void continuesAtStartOffsetsWithinARenumberedTransaction() {
        KafkaRecord change = createChange(2, "u", 0);
        KafkaRecord commit = createCommit(2, 1);
        try (ScriptedSource source = startSource(List.of(createChange(1, "u", 0), createCommit(1, 1)))) {
            source.addRecords(List.of(
                    new KafkaRecord(PARTITION, 2, change.key(), change.value().replace("\"lsn\":20", "\"lsn\":19")),
                    new KafkaRecord(
                            commit.partition(), 3, null, createCommit(1, 0).value())));
            source.fetchAllRecords();
            source.recreateAtPosition();
            source.addRecords(List.of(
                    moveRecord(new KafkaRecord(PARTITION, 4, null, change.value()), PARTITION, 2),
                    new KafkaRecord(commit.partition(), 4, null, commit.value())));

            source.fetchAllRecords();

            assertThat(source.queryRows()).containsExactly("a|0|2", "a|2|2");
        }
    }

    /** Debezium restarts between two updates of one row, and then uses an added partition, or another old one. */
    @ParameterizedTest
    @CsvSource({"0, 2", "2, 0", "1, 0"})
    void ordersTheChangesOfAMovedKeyInTheFirstTransactionAfterARestart(int firstIndex, int secondIndex) {
        KafkaRecord change = createChange(2, "u", 0);
        KafkaRecord commit = createCommit(2, 1);
        String firstValue = change.value().replace("\"lsn\":20", "\"lsn\":19").replace("\"amount\":2", "\"amount\":9");
        try (ScriptedSource source = startSource(List.of(createChange(1, "u", 0), createCommit(1, 1)))) {
            source.addPartition();
            source.addRecords(List.of(
                    new KafkaRecord(new TopicPartition("p.s.a", firstIndex), 2, change.key(), firstValue),
                    new KafkaRecord(
                            commit.partition(), 3, null, createCommit(1, 0).value()),
                    new KafkaRecord(new TopicPartition("p.s.a", secondIndex), 4, change.key(), change.value()),
                    new KafkaRecord(commit.partition(), 4, null, commit.value())));

            source.fetchAllRecords();

            assertThat(source.queryRows()).containsExactly("a|0|2");
        }
    }

    /** Transaction 2 is repeated with the added partition. The END record of transaction 4, which follows that move, is lost. */
    @Test
    void passesAReplayInAnAddedPartitionButNoUncountedChange() {
        int id = findId(0, 2);
        List<KafkaRecord> moved = IntStream.rangeClosed(2, 4)
                .mapToObj(number -> moveRecord(createChange(number, "u", 0), DebeziumHistory.ADDED_PARTITION, id))
                .toList();
        try (ScriptedSource source = startSource(List.of(createChange(1, "u", 0), createCommit(1, 1)))) {
            source.addRecords(List.of(moveRecord(createChange(2, "u", 0), PARTITION, id), createCommit(2, 1)));
            source.fetchAllRecords();
            source.addPartition();
            source.addRecords(List.of(moved.get(0), createCommit(2, 1), moved.get(1), createCommit(3, 1)));
            source.addRecords(List.of(createChange(5, "u", 0), createCommit(5, 1)));

            source.fetchAllRecords();

            assertThat(source.queryRows()).containsExactly("a|0|5", "a|%d|3".formatted(id));
            source.addRecords(List.of(moved.get(2)));
            assertThatThrownBy(source::fetchAllRecords).hasMessageContaining("has counted");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void appliesTheChangesThatARestartWithinAKeyUpdateHasShifted(int originalCount) {
        assertShiftedChangesAreApplied(originalCount, 1);
    }

    @Test
    @KnownBug(id = "H1566", failure = "has counted")
    void appliesShiftedChangesInSeveralPartitions() {
        assertShiftedChangesAreApplied(2, 2);
    }

    /** The row's key has moved from partition 1 to 0 before the source was created, and a replay there repeats its first update. */
    @Test
    void appliesNoOlderOriginalOfAMovedKey() {
        KafkaRecord change = createChange(2, "u", 0);
        KafkaRecord commit = createCommit(2, 2);
        String firstValue = change.value().replace("\"lsn\":20", "\"lsn\":19").replace("\"amount\":2", "\"amount\":9");
        try (ScriptedSource source = startSource(List.of(createChange(1, "u", 0), createCommit(1, 1)))) {
            source.addRecords(List.of(
                    new KafkaRecord(new TopicPartition("p.s.a", 1), 1, change.key(), firstValue),
                    new KafkaRecord(PARTITION, 1, change.key(), firstValue),
                    new KafkaRecord(PARTITION, 1, change.key(), change.value().replace("order\":1", "order\":2")),
                    new KafkaRecord(commit.partition(), 1, null, commit.value().replace("count\":1", "count\":2"))));

            assertThatThrownBy(source::fetchAllRecords).hasMessageContaining("has counted");

            source.execute("ALTER SOURCE $s ACCEPT GAP");
            source.startAttempt();
            source.fetchAllRecords();
            assertThat(source.queryRows()).containsExactly("a|0|2");
        }
    }

    /**
     * Key 0 becomes 1, and then 2. Debezium sends originalCount of these four changes, and resumes after the first update with the number of its
     * delete.
     */
    private static void assertShiftedChangesAreApplied(int originalCount, int partitionCount) {
        List<KafkaRecord> records = new ArrayList<>();
        for (int index = 0; index < originalCount + 2; index++) {
            int changeIndex = index < originalCount ? index : index - originalCount + 2;
            boolean isDelete = changeIndex % 2 == 0;
            KafkaRecord change = moveRecord(
                    createChange(2, isDelete ? "d" : "c", 0),
                    new TopicPartition("p.s.a", (changeIndex + 1) / 2 % partitionCount),
                    (changeIndex + 1) / 2);
            String value = markKeyUpdate(change, isDelete)
                    .replace("\"lsn\":20", "\"lsn\":" + (12 + changeIndex / 2))
                    .replace("order\":1", "order\":" + (index < originalCount ? changeIndex + 1 : changeIndex));
            records.add(new KafkaRecord(change.partition(), 1, change.key(), value));
        }
        KafkaRecord commit = createCommit(2, 3);
        records.add(new KafkaRecord(commit.partition(), 1, null, commit.value().replace("count\":1", "count\":3")));
        try (ScriptedSource source = new ScriptedSource(Long.MAX_VALUE)) {
            source.partitions.removeIf(partition -> partition.partition() >= partitionCount);
            source.execute("ALTER SOURCE $s SET (snapshot_delivered = true)");
            source.addRecords(List.of(createChange(1, "u", 0), createCommit(1, 1)));
            source.addRecords(records);
            source.startAttempt();

            source.fetchAllRecords();

            assertThat(source.queryRows()).containsExactly("a|2|2");
        }
    }

    /** The table has the result of transaction 2. The offsets lie before the repeated change of 1, and after its commit. */
    @Test
    @KnownBug(id = "R1245", failure = "has counted")
    void continuesAtStartOffsetsWithoutACommitWithinAReplay() {
        try (ScriptedSource source = new ScriptedSource(Long.MAX_VALUE, "INSERT INTO $s_a VALUES (0, 2)")) {
            source.execute("ALTER SOURCE $s SET (snapshot_delivered = true, start_offsets = 'p.s.a/0:0')");
            source.addRecords(List.of(createChange(1, "u", 0)));
            List.of(2, 3).forEach(id -> source.addRecords(List.of(createChange(id, "u", 0), createCommit(id, 1))));
            source.startAttempt();

            source.fetchAllRecords();

            assertThat(source.queryRows()).containsExactly("a|0|3");
        }
    }

    /** Of the two copies of the first change, the one in the added partition can be applied first. */
    @Test
    void passesTheOriginalOfAChangeThatAnAddedPartitionHasRepeated() {
        int id = findId(0, 2);
        KafkaRecord change = createChange(2, "u", 0);
        try (ScriptedSource source = startSource(List.of(createChange(1, "u", 0), createCommit(1, 1)))) {
            source.addPartition();
            source.addRecords(List.of(moveRecord(change, DebeziumHistory.ADDED_PARTITION, id), createCommit(2, 1)));
            source.fetchAllRecords();
            source.addRecords(List.of(moveRecord(change, PARTITION, id), createChange(3, "u", 0), createCommit(3, 1)));

            source.fetchAllRecords();

            assertThat(source.queryRows()).containsExactly("a|0|3", "a|%d|2".formatted(id));
        }
    }

    @Test
    void reportsAKeyUpdateWithoutItsInsert() {
        KafkaRecord delete = createChange(2, "d", 0);
        try (ScriptedSource source = startSource(List.of(createChange(1, "u", 0), createCommit(1, 1)))) {
            source.addRecords(List.of(
                    new KafkaRecord(PARTITION, 1, delete.key(), markKeyUpdate(delete, true)),
                    createCommit(2, 1),
                    createChange(3, "c", 0),
                    createCommit(3, 1)));

            assertThatThrownBy(source::fetchAllRecords).hasMessageContaining("omitted the row with the new key");

            source.execute("ALTER SOURCE $s ACCEPT GAP");
            source.startAttempt();
            source.fetchAllRecords();
            assertThat(source.queryRows()).containsExactly("a|0|3");
        }
    }

    /** Returns the value of change as the delete or the insert of a key update. */
    private static String markKeyUpdate(KafkaRecord change, boolean isDelete) {
        String header = isDelete ? SourceRecord.NEW_KEY_HEADER : SourceRecord.OLD_KEY_HEADER;
        return change.value().replace("\"after\"", "\"%s\":1,\"%s\"".formatted(header, isDelete ? "before" : "after"));
    }

    @Test
    void refusesTheCommitOfAPositionWithAnotherTopicOrOffset() {
        try (ScriptedSource source = startSource(List.of(createChange(1, "u", 0), createCommit(1, 1)))) {
            String position = source.getPosition();
            source.execute("DROP SOURCE $s");
            String creation = """
                    CREATE SOURCE $s FROM kafka INTO $s_a, $s_b WITH (bootstrap_servers = '127.0.0.1:1', format = json, envelope = debezium,
                        topic = 'p.s.a, %s', transaction_topic = 'p.transaction', all_changes_delivered = true, start_offsets = '%s')""";

            assertThatThrownBy(() -> source.execute(creation.formatted("p.s.c", position)))
                    .hasMessageContaining("omit that item");
            assertThatThrownBy(() -> source.execute(creation.formatted("p.s.c", "p.s.c/0:0," + position)))
                    .hasMessageContaining("omit that item");
        }
    }

    /** The first blocking snapshot of table a lacks its last row. It follows a loss of records, or precedes a snapshot of table b. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void endsAnInterruptedBlockingSnapshotOnlyWithAnotherOfItsTable(boolean followsLoss) {
        try (ScriptedSource source = startSource(List.of(createChange(1, "u", 0), createCommit(1, 1)))) {
            if (followsLoss) {
                acceptSnapshot(source, "b", 1, "true", true);
            }
            acceptSnapshot(source, "a", followsLoss ? 2 : 1, "true", false);
            if (!followsLoss) {
                acceptSnapshot(source, "b", 2, "last", false);
            }
            source.addRecords(List.of(createCommitAt(3)));
            source.fetchAllRecords();
            assertThat(source.queryRows()).isNull();

            acceptSnapshot(source, "a", 3, "last", false);

            assertThat(source.queryRows()).containsExactly("a|0|1", "a|1|5", "b|1|5");
        }
    }

    /** Delivers a snapshot of one row after transactionId, which is also its time. With hasLostRecords, the gap counts as a loss. */
    private static void acceptSnapshot(
            ScriptedSource source, String table, int transactionId, String marker, boolean hasLostRecords) {
        KafkaRecord row = createIncrementalRow(new TopicPartition("p.s." + table, 0), 10L * transactionId + 1);
        String value = row.value().replace("incremental", marker).replace("\"a\"", "\"%s\"".formatted(table));
        source.addRecords(List.of(new KafkaRecord(row.partition(), transactionId, row.key(), value)));
        assertThatThrownBy(source::fetchAllRecords).hasMessageContaining("is of a new snapshot");
        source.execute("ALTER SOURCE $s ACCEPT GAP");
        source.startAttempt(hasLostRecords);
        source.fetchAllRecords();
    }

    private static KafkaRecord createCommitAt(int transactionId) {
        KafkaRecord commit = createCommit(transactionId, 0);
        return new KafkaRecord(commit.partition(), transactionId, null, commit.value());
    }

    @Test
    void reportsALostPositionAfterStartOffsets() {
        KafkaRecord change = createChange(3, "u", 0);
        try (ScriptedSource source = startSource(List.of(createChange(1, "u", 0), createCommit(1, 1)))) {
            source.recreateAtPosition();
            source.addRecords(List.of(
                    new KafkaRecord(PARTITION, 1, change.key(), change.value().replace("\\\"21\\\"", "null")),
                    createCommit(3, 1)));

            assertThatThrownBy(source::fetchAllRecords).hasMessageContaining("has lost its position");

            assertThat(source.getPosition()).doesNotContain("commit");
        }
    }

    /** The END record of transaction 2 is sent before the snapshot's rows, and reaches Kafka after them. */
    @ParameterizedTest
    @ValueSource(longs = {2, 3})
    void reportsABlockingSnapshotOnceIfAnEarlierCommitIsDelayed(long commitRecordMillis) {
        KafkaRecord row = createIncrementalRow(PARTITION, 21);
        KafkaRecord commit = createCommit(2, 1);
        String value = row.value();
        try (ScriptedSource source = startSource(List.of(createChange(1, "u", 0), createCommit(1, 1)))) {
            source.addRecords(List.of(
                    createChange(2, "u", 0),
                    new KafkaRecord(PARTITION, 3, row.key(), value.replace("incremental", "first")),
                    moveRecord(
                            new KafkaRecord(PARTITION, 4, null, value.replace("incremental", "last")), PARTITION, 2)));
            assertThatThrownBy(source::fetchAllRecords).hasMessageContaining("is of a new snapshot");
            source.addRecords(List.of(new KafkaRecord(commit.partition(), commitRecordMillis, null, commit.value())));
            source.execute("ALTER SOURCE $s ACCEPT GAP");
            source.startAttempt();

            source.fetchAllRecords();

            assertThat(source.queryRows()).containsExactly("a|0|2", "a|1|5", "a|2|5");
        }
    }

    @Test
    void reportsAChangeWhoseCommitPrecedesStartOffsets() {
        try (ScriptedSource source = new ScriptedSource(Long.MAX_VALUE)) {
            source.execute("ALTER SOURCE $s SET (snapshot_delivered = true, start_offsets = 'p.s.a/0:0')");
            source.addRecords(List.of(createChange(2, "u", 0), createChange(3, "u", 0), createCommit(3, 1)));
            source.startAttempt();

            assertThatThrownBy(source::fetchAllRecords).hasMessageContaining("has counted");
        }
    }

    @Test
    void appliesAChunkIfTheSourceCopiesTheSignalTableIntoAWiderOne() {
        try (ScriptedSource source =
                new ScriptedSource(Long.MAX_VALUE, "ALTER TABLE $s_b ADD type text, ADD data text")) {
            source.execute("ALTER SOURCE $s SET (snapshot_delivered = true, local_columns = 'type, data')");
            source.addRecords(
                    List.of(createChange(1, "u", 0), createCommit(1, 1), createIncrementalRow(PARTITION, 21)));
            for (int id : List.of(2, 3)) {
                KafkaRecord change = createChange(id, "u", 0);
                KafkaRecord commit = createCommit(id, 1);
                source.addRecords(List.of(
                        new KafkaRecord(
                                new TopicPartition("p.s.b", 0),
                                1,
                                change.key(),
                                change.value().replace("\"a\"", "\"b\"")),
                        new KafkaRecord(
                                commit.partition(), 1, null, commit.value().replace("s.a", "s.b"))));
            }
            source.startAttempt();

            source.fetchAllRecords();

            source.execute("ALTER TABLE $s_b DROP type, DROP data");
            assertThat(source.queryRows()).containsExactly("a|0|1", "a|1|5", "b|0|3");
        }
    }

    /** The opening signal precedes the first transaction that the source examines, as it can after an upgrade. */
    @Test
    void appliesAChunkWhoseOpeningSignalPrecedesStartOffsets() {
        try (ScriptedSource source = new ScriptedSource(Long.MAX_VALUE)) {
            source.execute("ALTER SOURCE $s SET (snapshot_delivered = true, start_offsets = 'p.s.a/0:0')");
            source.addRecords(List.of(
                    createChange(2, "u", 0), createCommit(2, 1), createIncrementalRow(PARTITION, 21), createSignal(3)));
            source.startAttempt();

            source.fetchAllRecords();

            assertThat(source.queryRows()).containsExactly("a|0|2", "a|1|5");
        }
    }

    /** Debezium restarts after the second of four updates of one row, and numbers the others from 1. */
    @ParameterizedTest
    @CsvSource({"2, 0", "2, 1", "4, 0", "4, 1"})
    void ordersTheChangesWithoutAKeyInTheFirstTransactionAfterARestart(int changeCount, int lastPartitionIndex) {
        KafkaRecord first =
                new KafkaRecord(PARTITION, 1, null, createChange(1, "u", 0).value());
        try (ScriptedSource source = startSource(List.of(first, createCommit(1, 1)))) {
            List<KafkaRecord> records = new ArrayList<>();
            for (int index = 1; index <= changeCount; index++) {
                String value = createChange(2, "u", 0)
                        .value()
                        .replace("\"amount\":2", "\"amount\":" + (10 + index))
                        .replace("\"lsn\":20", "\"lsn\":" + (10 + index))
                        .replace("order\":1", "order\":" + (2 - index % 2));
                records.add(new KafkaRecord(
                        new TopicPartition("p.s.a", (index + lastPartitionIndex) % 2),
                        index <= 2 ? 2 : 4,
                        null,
                        value));
            }
            KafkaRecord commit = createCommit(2, changeCount - 2);
            records.add(new KafkaRecord(
                    commit.partition(), 3, null, createCommit(1, 0).value()));
            records.add(
                    new KafkaRecord(commit.partition(), 4, null, commit.value().replace("count\":1", "count\":2")));
            source.addRecords(records);

            source.fetchAllRecords();

            assertThat(source.queryRows()).containsExactly("a|0|" + (10 + changeCount));
        }
    }

    /** Returns an id to which the default partitioner gives oldIndex of two partitions, and newIndex of three. */
    private static int findId(int oldIndex, int newIndex) {
        return IntStream.range(1, 1000)
                .filter(id -> {
                    int hash = Utils.toPositive(Utils.murmur2(("{\"id\":" + id + "}").getBytes(UTF_8)));
                    return hash % 2 == oldIndex && hash % 3 == newIndex;
                })
                .findFirst()
                .orElseThrow();
    }

    private static KafkaRecord moveRecord(KafkaRecord record, TopicPartition partition, int id) {
        return new KafkaRecord(
                partition,
                record.timeMillis(),
                "{\"id\":%d}".formatted(id),
                record.value().replaceFirst("\"after\":\\{\"id\":\\d", "\"after\":{\"id\":" + id));
    }

    private static KafkaRecord createIncrementalRow(TopicPartition partition, long lsn) {
        return new KafkaRecord(partition, 1, "{\"id\":1}", """
                {"op":"r","after":{"id":1,"amount":5},
                 "source":{"connector":"postgresql","schema":"s","table":"a","snapshot":"incremental","sequence":"[\\"%1$d\\",\\"%1$d\\"]"}}""".formatted(lsn));
    }

    /** The first delivery lacks the change of transaction 2. */
    private static void assertLostChangeIsFound(int keyPaddingBytes) {
        List<KafkaRecord> records = new ArrayList<>();
        for (int id = 1; id <= LAST_TRANSACTION_ID; id++) {
            if (id != 2) {
                records.add(createChange(id, "u", keyPaddingBytes));
            }
            records.add(createCommit(id, 1));
        }
        for (int id = 2; id <= LAST_TRANSACTION_ID; id++) {
            records.addAll(List.of(createChange(id, "u", 0), createCommit(id, 1)));
        }

        assertThat(readRecords(records)).as("the rows after the replay").containsExactly("a|0|" + LAST_TRANSACTION_ID);
    }

    /** Applies the first transaction, then the other records, and returns the rows. */
    private static List<String> readRecords(List<KafkaRecord> records) {
        try (ScriptedSource source = startSource(records.subList(0, 2))) {
            source.addRecords(records.subList(2, records.size()));
            for (int index = 0; index < LAST_TRANSACTION_ID; index++) {
                source.fetchAllRecords();
            }
            return source.queryRows();
        }
    }

    /** The first source applies transactions 2 and 3 between the read of its position and its drop. */
    private static void recreateAtOutdatedPosition(ScriptedSource source) {
        String position = source.getPosition();
        List.of(2, 3).forEach(id -> source.addRecords(List.of(createChange(id, "u", 0), createCommit(id, 1))));
        source.fetchAllRecords();
        source.execute("DROP SOURCE $s");
        source.createSource();
        List.of(1, 2, 3).forEach(id -> source.addRecords(List.of(createChange(id, "u", 0), createCommit(id, 1))));
        source.execute("ALTER SOURCE $s SET (snapshot_delivered = true, start_offsets = '%s')".formatted(position));
        source.startAttempt();
    }

    private static ScriptedSource startSource(List<KafkaRecord> firstTransaction) {
        ScriptedSource source = new ScriptedSource(Long.MAX_VALUE);
        source.execute("ALTER SOURCE $s SET (snapshot_delivered = true)");
        source.addRecords(firstTransaction);
        source.startAttempt();
        source.fetchAllRecords();
        assertThat(source.queryRows()).containsExactly("a|0|1");
        return source;
    }

    private static KafkaRecord createChange(int transactionId, String operation, int keyPaddingBytes) {
        return new KafkaRecord(
                PARTITION, 1, operation.equals("t") ? null : "{\"id\":0}" + " ".repeat(keyPaddingBytes), """
                {"op":"%1$s","after":{"id":0,"amount":%2$d},"transaction":{"id":"%2$d:%2$d0","data_collection_order":1},
                 "source":{"connector":"postgresql","schema":"s","table":"a","lsn":%2$d0,"sequence":"[\\"%3$d1\\",\\"%2$d0\\"]"}}""".formatted(
                                operation, transactionId, transactionId - 1));
    }

    /** Returns the END record of a transaction that changes one row of the signal table. */
    private static KafkaRecord createSignal(int transactionId) {
        KafkaRecord commit = createCommit(transactionId, 1);
        return new KafkaRecord(commit.partition(), 1, null, commit.value().replace("s.a", "s.signals"));
    }

    private static KafkaRecord createCommit(int transactionId, int changeCount) {
        return new KafkaRecord(
                DebeziumHistory.TRANSACTION_PARTITION,
                1,
                null,
                "{\"status\":\"END\",\"id\":\"%1$d:%1$d1\",\"ts_ms\":%1$d,\"event_count\":%2$d,\"data_collections\":[%3$s]}"
                        .formatted(
                                transactionId,
                                changeCount,
                                changeCount == 0 ? "" : "{\"data_collection\":\"s.a\",\"event_count\":1}"));
    }
}
