package dev.lockstep.connectors.kafka;

import static dev.lockstep.connectors.ConnectorCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.connectors.kafka.DebeziumHistory.KafkaRecord;
import dev.lockstep.connectors.kafka.DebeziumHistory.LaterSnapshot;
import dev.lockstep.connectors.kafka.DebeziumHistory.Variant;
import dev.lockstep.connectors.runtime.ConnectorException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(300)
final class TransactionAssemblerTest {
    private static final int INTERLEAVING_COUNT = 3;
    private static final int PLAIN_SEED_COUNT = 8;
    /** Ends a run in which an accepted gap returns. */
    private static final int MAX_GAP_COUNT = 10;

    private static final String SNAPSHOT_GAP = "is of a new snapshot";
    private static final String LATE_ROW_GAP = "has got more partitions";
    private static final String CHUNK_GAP = "its chunk is omitted";
    private static final String LOST_POSITION_GAP = "has lost its position";

    private static final String EARLY_ROW_GAP = "without a closing signal";

    static Stream<Arguments> listSeeds() {
        return IntStream.range(0, Integer.getInteger("lockstep.seedCount", 24))
                .boxed()
                .flatMap(seed -> Stream.of(Arguments.of(seed, false), Arguments.of(seed, true)));
    }

    /** Every visible state is an upstream commit, and neither the gaps nor the last rows depend on the order of the fetches. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void appliesOneLogEquallyInAnyInterleaving(int seed, boolean hasSignals) {
        Random random = new Random(seed);
        LaterSnapshot laterSnapshot = LaterSnapshot.values()[seed % LaterSnapshot.values().length];
        Variant variant = seed < PLAIN_SEED_COUNT
                ? Variant.NONE
                : Variant.values()[1 + (seed + seed / 4) % (Variant.values().length - 1)];
        DebeziumHistory history = new DebeziumHistory(random, laterSnapshot, variant, hasSignals);
        for (int index = 0; index < INTERLEAVING_COUNT; index++) {
            // The first run finds the whole log, and the last one commits each change as a part.
            try (ScriptedSource source = new ScriptedSource(index == INTERLEAVING_COUNT - 1 ? 0 : Long.MAX_VALUE)) {
                List<String> gaps = readHistory(history, source, random, index == 0 ? history.records.size() : 8);

                if (!hasSignals) {
                    gaps.removeAll(List.of(EARLY_ROW_GAP));
                }
                // Only the repeated batch has late rows, and only in some orders.
                if (variant == Variant.ADDED_PARTITION) {
                    gaps.removeAll(List.of(LATE_ROW_GAP));
                }
                // A later truncation can make the chunk outdated first.
                if (variant == Variant.TRUNCATED_CHUNK) {
                    gaps.removeAll(List.of(CHUNK_GAP));
                }
                if (variant == Variant.LOST_POSITION) {
                    assertThat(gaps.removeFirst()).isEqualTo(LOST_POSITION_GAP);
                }
                assertThat(gaps).isEqualTo(laterSnapshot == LaterSnapshot.NONE ? List.of() : List.of(SNAPSHOT_GAP));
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
    void keepsThePartOfADroppedSourceWhoseOffsetsItContinues() {
        DebeziumHistory history = new DebeziumHistory(new Random(1), LaterSnapshot.NONE);
        List<KafkaRecord> rows = history.records.stream()
                .filter(record -> record.value().contains("\"snapshot\":\"true\""))
                .limit(1)
                .toList();
        KafkaRecord first = rows.getFirst();
        String lastValue = first.value().replace("\"true\"", "\"last\"").replaceFirst("\"id\":\\d+", "\"id\":100");
        try (ScriptedSource source = new ScriptedSource(Long.MAX_VALUE)) {
            source.addRecords(rows);
            source.startAttempt();
            source.fetchAllRecords();
            source.execute("DROP SOURCE $s");
            source.createSource();
            source.execute("ALTER SOURCE $s SET (snapshot_delivered = true, start_offsets = 'p.s.a/0:1')");
            source.addRecords(
                    List.of(new KafkaRecord(first.partition(), first.timeMillis(), "{\"id\":100}", lastValue)));
            source.startAttempt();

            assertThatThrownBy(source::fetchAllRecords).hasMessageContaining("has rows");

            source.execute("ALTER SOURCE $s ACCEPT GAP");
            source.startAttempt();
            source.fetchAllRecords();
            assertThat(source.queryRows()).hasSize(2);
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

    /** Delivers up to batchSize records at a time, confirms and accepts as the manual says, and returns the kinds of the gaps. */
    private static List<String> readHistory(
            DebeziumHistory history, ScriptedSource source, Random random, int batchSize) {
        int deliveredCount = 0;
        List<String> gaps = new ArrayList<>();
        boolean isConfirmed = false;
        source.startAttempt();
        while (deliveredCount < history.records.size() || !isConfirmed || source.hasUnreadRecords()) {
            int nextCount = deliveredCount == 0 || random.nextInt(6) == 0 ? deliveredCount + batchSize : deliveredCount;
            // The repeated batch is delayed until the source has read all before it.
            if (deliveredCount < history.repetitionIndex
                    || (deliveredCount == history.repetitionIndex && source.hasUnreadRecords())) {
                nextCount = Math.min(nextCount, history.repetitionIndex);
            }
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
                String kind = Stream.of(SNAPSHOT_GAP, LATE_ROW_GAP, LOST_POSITION_GAP, CHUNK_GAP, EARLY_ROW_GAP)
                        .filter(gap.toString()::contains)
                        .findFirst()
                        .orElseThrow(() -> gap);
                assertThat(source.queryRows()).isNull();
                assertThat(gaps)
                        .filteredOn(earlier -> earlier.equals(EARLY_ROW_GAP) == kind.equals(EARLY_ROW_GAP))
                        .hasSizeLessThan(MAX_GAP_COUNT);
                gaps.add(kind);
                if (kind.equals(SNAPSHOT_GAP)) {
                    deliveredCount = deliverRecords(history, source, deliveredCount, history.deliveredCounts.getLast());
                }
                source.execute("ALTER SOURCE $s ACCEPT GAP");
                source.startAttempt();
            }
            List<String> rows = source.getSequence() == sequence ? null : source.queryRows();
            if (rows != null) {
                assertThat(rows).isIn(history.consistentContents);
            }
        }
        source.fetchAllRecords();
        return gaps;
    }

    private static int deliverRecords(DebeziumHistory history, ScriptedSource source, int startIndex, int endIndex) {
        int clampedIndex = Math.clamp(endIndex, startIndex, history.records.size());
        if (clampedIndex > history.addedPartitionIndex
                && !source.partitions.contains(DebeziumHistory.ADDED_PARTITION)) {
            source.addPartition();
        }
        source.addRecords(history.records.subList(startIndex, clampedIndex));
        return clampedIndex;
    }
}
