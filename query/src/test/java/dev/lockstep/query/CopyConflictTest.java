package dev.lockstep.query;

import static dev.lockstep.query.Scripts.findOutcome;
import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction that copies rows destroys none that its copy has not seen. */
final class CopyConflictTest {
    @AutoClose
    private final EmbeddedBackend backend = new EmbeddedBackend(3);

    private final SqlSession block = backend.openSession();
    private final SqlSession other = backend.openSession();

    static List<Arguments> listRemovals() {
        return Lists.cartesianProduct(
                        List.of("", "PRIMARY KEY"),
                        List.of(
                                "INSERT INTO archive SELECT * FROM events",
                                "CREATE TABLE copy AS SELECT * FROM upper_view"),
                        List.of(
                                "DELETE FROM events WHERE id < 10",
                                "UPDATE events SET amount = 0 WHERE id IN (1, 2, 3)",
                                "TRUNCATE events",
                                "DROP TABLE events CASCADE",
                                "DROP MATERIALIZED VIEW lower_view CASCADE; ALTER TABLE events DROP COLUMN amount"))
                .stream()
                .map(values -> Arguments.of(values.toArray()))
                .toList();
    }

    static List<Arguments> listUpserts() {
        return Lists.transform(
                List.of("VALUES (1, 0), (2, 0), (3, 0)", "SELECT id, 0 FROM generate_series(1, 3) AS ids (id)"),
                rows -> Arguments.of(
                        "PRIMARY KEY",
                        "INSERT INTO archive SELECT * FROM events",
                        "INSERT INTO events %s ON CONFLICT (id) DO UPDATE SET amount = excluded.amount"
                                .formatted(rows)));
    }

    @ParameterizedTest
    @MethodSource({"listRemovals", "listUpserts"})
    void conflictsWithWritesThatTheCopyLacks(String key, String copy, String removal) {
        createTables(key);
        for (String write : List.of(
                "INSERT INTO events VALUES (3, 30)",
                "UPDATE events SET amount = amount + 1 WHERE id = 1",
                "DELETE FROM events WHERE id = 2; INSERT INTO events VALUES (3, 20)")) {
            for (int writeIndex = 1; writeIndex <= 3; writeIndex++) {
                List<String> statements = List.of("BEGIN; SELECT count(*) FROM events", copy, removal, "COMMIT");
                runScript(block, String.join(";", statements.subList(0, writeIndex)));
                runScript(other, write);
                var expectedRows = runScript(other, "SELECT * FROM events ORDER BY id");

                assertThat(findOutcome(block, String.join(";", statements.subList(writeIndex, 4))))
                        .as("%s before statement %d", write, writeIndex)
                        .isEqualTo("40001");

                assertThat(runScript(other, "SELECT * FROM events ORDER BY id")).isEqualTo(expectedRows);
                runScript(block, "ROLLBACK");
                runScript(other, "TRUNCATE events; INSERT INTO events VALUES (1, 10), (2, 20)");
            }
        }
        assertThat(findOutcome(block, "BEGIN; %s; %s; COMMIT".formatted(copy, removal)))
                .isEqualTo("ok");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "PRIMARY KEY"})
    void archivesOldRowsWhileNewOnesAreWritten(String key) {
        createTables(key);
        runScript(block, "BEGIN; INSERT INTO archive SELECT * FROM events WHERE id < 10");
        runScript(other, "INSERT INTO events VALUES (10, 0)");
        runScript(block, "DELETE FROM events WHERE id < 10");
        runScript(other, "INSERT INTO events VALUES (11, 0)");

        assertThat(findOutcome(block, "COMMIT")).isEqualTo("ok");
        assertThat(runScript(other, "SELECT id FROM archive ORDER BY id")).containsExactly("1", "2");
        assertThat(runScript(other, "SELECT id FROM events ORDER BY id")).containsExactly("10", "11");
    }

    @ParameterizedTest
    @CsvSource({"3 days, 1 day, 40001", "3 days, 4 days, ok"})
    void expiresNoRowThatTheCopyLacks(String oldPeriod, String newPeriod, String expectedOutcome) {
        String retention = "ALTER TABLE events SET (retention = '%s', retention_column = at)";
        runScript(other, "CREATE TABLE events (at timestamptz); CREATE TABLE archive (at timestamptz)");
        runScript(other, retention.formatted(oldPeriod));
        runScript(block, "BEGIN; INSERT INTO archive VALUES (now()); INSERT INTO archive TABLE events");
        runScript(other, "INSERT INTO events VALUES (now() - interval '2 days')");

        assertThat(findOutcome(block, retention.formatted(newPeriod) + "; COMMIT"))
                .isEqualTo(expectedOutcome);
        assertThat(runScript(other, "TABLE events")).hasSize(1);
    }

    private void createTables(String key) {
        runScript(other, """
                CREATE TABLE events (id integer %s, amount integer);
                CREATE TABLE archive (id integer, amount integer);
                CREATE MATERIALIZED VIEW lower_view AS SELECT * FROM events;
                CREATE MATERIALIZED VIEW upper_view AS SELECT * FROM lower_view""".formatted(key));
        runScript(other, "INSERT INTO events VALUES (1, 10), (2, 20)");
    }
}
