package dev.lockstep.connectors.kafka;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.connectors.kafka.DebeziumHistory.KafkaRecord;
import dev.lockstep.connectors.kafka.DebeziumHistory.LaterSnapshot;
import dev.lockstep.connectors.runtime.ConnectorException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(300)
final class TransactionAssemblerTest {
    private static final int INTERLEAVING_COUNT = 3;

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("lockstep.seedCount", 8));
    }

    /** Every visible state is an upstream commit, and neither the gaps nor the last rows depend on the order of the fetches. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void appliesOneLogEquallyInAnyInterleaving(int seed) {
        Random random = new Random(seed);
        LaterSnapshot laterSnapshot = LaterSnapshot.values()[seed % LaterSnapshot.values().length];
        DebeziumHistory history = new DebeziumHistory(random, laterSnapshot);
        for (int index = 0; index < INTERLEAVING_COUNT; index++) {
            // The first run finds the whole log, and the last one commits each change as a part.
            try (ScriptedSource source = new ScriptedSource(index == INTERLEAVING_COUNT - 1 ? 0 : Long.MAX_VALUE)) {
                int gapCount = readHistory(history, source, random, index == 0 ? history.records.size() : 8);

                assertThat(gapCount).isEqualTo(laterSnapshot == LaterSnapshot.NONE ? 0 : 1);
                assertThat(source.queryRows()).isEqualTo(history.listExpectedRows());
            }
        }
    }

    @Test
    void hidesTheTablesBeforeTheFirstConnection() {
        try (ScriptedSource source = new ScriptedSource(Long.MAX_VALUE)) {
            assertThat(source.queryRows()).isNull();

            source.execute("DROP SOURCE $s");

            waitUntil(() -> assertThat(source.queryRows()).isEmpty());
        }
    }

    @Test
    void releasesCompleteTablesAfterAGapInTheAttemptOfTheSnapshot() {
        DebeziumHistory history = new DebeziumHistory(new Random(1), LaterSnapshot.BLOCKING);
        int deliveredCount = history.deliveredCounts.getFirst();
        try (ScriptedSource source = new ScriptedSource(Long.MAX_VALUE)) {
            source.execute("ALTER SOURCE $s SET (snapshot_delivered = true)");
            source.addRecords(history.records.subList(0, deliveredCount));
            source.startAttempt();
            source.fetchAllRecords();
            assertThat(source.queryRows()).isNotNull();
            source.addRecords(history.records.subList(deliveredCount, history.records.size()));
            assertThatThrownBy(source::fetchAllRecords).hasMessageContaining("is of a new snapshot");

            source.execute("DROP SOURCE $s");

            waitUntil(() -> assertThat(source.queryRows()).isIn(history.consistentContents));
        }
    }

    @Test
    void replacesThePartOfADroppedSource() {
        DebeziumHistory history = new DebeziumHistory(new Random(1), LaterSnapshot.NONE);
        try (ScriptedSource source = new ScriptedSource(Long.MAX_VALUE)) {
            source.addRecords(new DebeziumHistory(new Random(2), LaterSnapshot.NONE).records);
            source.startAttempt();
            source.fetchAllRecords();
            source.execute("DROP SOURCE $s");
            source.createSource();
            source.addRecords(history.records);
            source.execute("ALTER SOURCE $s SET (snapshot_delivered = true)");

            source.startAttempt();
            source.fetchAllRecords();

            assertThat(source.queryRows()).isEqualTo(history.listExpectedRows());
        }
    }

    @Test
    void reportsRowsThatPrecedeTheFirstSnapshot() {
        DebeziumHistory history = new DebeziumHistory(new Random(1), LaterSnapshot.NONE);
        try (ScriptedSource source = new ScriptedSource(Long.MAX_VALUE, "INSERT INTO $s_b VALUES (100, 0)")) {
            source.execute("ALTER SOURCE $s SET (snapshot_delivered = true)");
            source.addRecords(history.records);
            source.startAttempt();

            assertThatThrownBy(source::fetchAllRecords).hasMessageContaining("_b\" has rows");
        }
    }

    @Test
    void stopsAtAnotherKeyAfterTheFirstRecord() {
        List<KafkaRecord> records = new DebeziumHistory(new Random(1), LaterSnapshot.NONE).records;
        KafkaRecord first = records.getFirst();
        records.add(
                1, new KafkaRecord(first.partition(), first.timeMillis(), "{\"id\":1,\"amount\":0}", first.value()));
        try (ScriptedSource source = new ScriptedSource(Long.MAX_VALUE)) {
            source.addRecords(records);
            source.startAttempt();

            assertThatThrownBy(source::fetchAllRecords).hasMessageContaining("which are not the primary key");
        }
    }

    /** Delivers up to batchSize records at a time, confirms and accepts as the manual says, and returns the number of gaps. */
    private static int readHistory(DebeziumHistory history, ScriptedSource source, Random random, int batchSize) {
        int deliveredCount = 0;
        int gapCount = 0;
        boolean isConfirmed = false;
        source.startAttempt();
        while (deliveredCount < history.records.size() || !isConfirmed || source.hasUnreadRecords()) {
            int nextCount = deliveredCount == 0 || random.nextInt(6) == 0 ? deliveredCount + batchSize : deliveredCount;
            deliveredCount = deliverRecords(history, source, deliveredCount, nextCount);
            if (!isConfirmed && deliveredCount >= history.deliveredCounts.getFirst() && random.nextInt(4) == 0) {
                source.execute("ALTER SOURCE $s SET (snapshot_delivered = true)");
                isConfirmed = true;
                source.startAttempt();
            } else if (random.nextInt(40) == 0) {
                source.startAttempt();
            }
            long sequence = source.getSequence();
            try {
                source.fetchRecords(
                        source.partitions.get(random.nextInt(source.partitions.size())), 1 + random.nextInt(4));
            } catch (ConnectorException gap) {
                assertThat(gap).hasMessageContaining("is of a new snapshot");
                assertThat(source.queryRows()).isNull();
                assertThat(++gapCount).isOne();
                deliveredCount = deliverRecords(history, source, deliveredCount, history.deliveredCounts.getLast());
                source.execute("ALTER SOURCE $s ACCEPT GAP");
                source.startAttempt();
            }
            List<String> rows = source.getSequence() == sequence ? null : source.queryRows();
            if (rows != null) {
                assertThat(rows).isIn(history.consistentContents);
            }
        }
        source.fetchAllRecords();
        return gapCount;
    }

    private static int deliverRecords(DebeziumHistory history, ScriptedSource source, int startIndex, int endIndex) {
        int clampedIndex = Math.clamp(endIndex, startIndex, history.records.size());
        source.addRecords(history.records.subList(startIndex, clampedIndex));
        return clampedIndex;
    }
}
