package dev.lockstep.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.connectors.kafka.DebeziumHistory.KafkaRecord;
import dev.lockstep.connectors.kafka.DebeziumHistory.LaterSnapshot;
import dev.lockstep.testing.KnownBug;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The availability of a Debezium source's tables if no record marks the end of its snapshot. */
final class SnapshotEndTest {
    private static final String CONFIRMATION = "ALTER SOURCE $s SET (snapshot_delivered = true)";

    private final DebeziumHistory history = new DebeziumHistory(new Random(4096), LaterSnapshot.NONE);
    private final List<KafkaRecord> unmarkedRecords = history.records.stream()
            .map(record -> withMarker(record, "last\\w*", "true"))
            .toList();

    @Test
    void staysUnavailableWithoutAGap() {
        try (ScriptedSource source = new ScriptedSource(Long.MAX_VALUE)) {
            source.execute(CONFIRMATION);
            source.addRecords(unmarkedRecords);
            source.startAttempt();
            source.fetchAllRecords();

            assertThat(source.queryRows()).isNull();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void endsAtTheFirstTransactionOnlyAfterAGapWithLostRecords(boolean hasLostRecords) {
        int rowCount = (int) unmarkedRecords.stream()
                .takeWhile(record -> record.value().contains("\"op\":\"r\""))
                .count();
        try (ScriptedSource source = new ScriptedSource(Long.MAX_VALUE, "INSERT INTO $s_b VALUES (100, 0)")) {
            source.execute(CONFIRMATION);
            source.addRecords(unmarkedRecords.subList(0, rowCount));
            source.startAttempt();
            assertThatThrownBy(source::fetchAllRecords).hasMessageContaining("has rows");
            source.execute("ALTER SOURCE $s ACCEPT GAP");
            source.startAttempt(hasLostRecords);
            source.startAttempt();
            source.fetchAllRecords();
            assertThat(source.queryRows()).isNull();

            source.addRecords(unmarkedRecords.subList(rowCount, unmarkedRecords.size()));
            source.fetchAllRecords();

            if (hasLostRecords) {
                assertThat(source.queryRows()).containsAll(history.listExpectedRows());
            } else {
                assertThat(source.queryRows()).isNull();
            }
        }
    }

    @Test
    @KnownBug(id = "R1074", failure = "the rows after the confirmation")
    void endsAtTheConfirmationIfATableHasOneRow() {
        KafkaRecord ofA = unmarkedRecords.getFirst();
        KafkaRecord ofB = unmarkedRecords.stream()
                .filter(record -> record.partition().topic().equals("p.s.b"))
                .findFirst()
                .orElseThrow();
        try (ScriptedSource source = new ScriptedSource(Long.MAX_VALUE)) {
            source.execute(CONFIRMATION);
            source.addRecords(
                    List.of(withMarker(ofA, "true", "first"), withMarker(ofB, "true", "last_in_data_collection")));
            source.startAttempt();
            source.fetchAllRecords();

            assertThat(source.queryRows()).as("the rows after the confirmation").hasSize(2);
        }
    }

    private static KafkaRecord withMarker(KafkaRecord record, String pattern, String marker) {
        String value = record.value().replaceFirst("(\"snapshot\":)\"%s\"".formatted(pattern), "$1\"" + marker + "\"");
        return new KafkaRecord(record.partition(), record.timeMillis(), record.key(), value);
    }
}
