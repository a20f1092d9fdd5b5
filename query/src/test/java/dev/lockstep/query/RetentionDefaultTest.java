package dev.lockstep.query;

import static dev.lockstep.query.Scripts.runScript;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RetentionDefaultTest {
    @ParameterizedTest
    @CsvSource({
        "Asia/Tokyo, UTC",
        "Asia/Tokyo, America/New_York",
        "UTC, America/New_York",
        "America/New_York, Asia/Tokyo"
    })
    void computesTheDefaultInTheZoneOfTheRetention(String tableZone, String writerZone) {
        try (EmbeddedBackend backend = new EmbeddedBackend(1)) {
            SqlSession session = backend.openSession();
            runScript(session, """
                    SET TIME ZONE '%s';
                    CREATE TABLE t (id integer, at timestamp DEFAULT now()) WITH (retention = '4 hours', retention_column = at)""".formatted(tableZone));
            runScript(session, "SET TIME ZONE '%s'; INSERT INTO t (id) VALUES (1)".formatted(writerZone));

            String query =
                    "SELECT id FROM t WHERE at AT TIME ZONE '%s' BETWEEN now() - interval '30 minutes' AND now() + interval '90 minutes'"
                            .formatted(tableZone);
            assertThat(runScript(session, query)).containsExactly("1");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            Asia/Tokyo; now() AT TIME ZONE 'UTC'
            UTC;        date_trunc('second', now() AT TIME ZONE 'America/Los_Angeles')
            Asia/Tokyo; now() AT TIME ZONE interval '-8 hours'
            Asia/Tokyo; (now() AT TIME ZONE 'UTC') AT TIME ZONE 'UTC'
            """)
    void readsTheColumnInTheZoneThatItsDefaultNames(String tableZone, String defaultValue) {
        try (EmbeddedBackend backend = new EmbeddedBackend(1)) {
            SqlSession session = backend.openSession();
            runScript(session, """
                    SET TIME ZONE '%s';
                    CREATE TABLE created (id integer, at timestamp DEFAULT (%s)) WITH (retention = '4 hours', retention_column = at);
                    CREATE TABLE altered (id integer, at timestamp DEFAULT (%2$s));
                    ALTER TABLE altered SET (retention = '4 hours', retention_column = at)""".formatted(tableZone, defaultValue));
            runScript(session, "INSERT INTO created (id) VALUES (1); INSERT INTO altered (id) VALUES (2)");

            assertThat(runScript(session, "SELECT id FROM created; SELECT id FROM altered"))
                    .containsExactly("1", "2");
        }
    }

    @Test
    void refusesADefaultInAnotherZoneThanTheRetentions() {
        try (EmbeddedBackend backend = new EmbeddedBackend(1)) {
            SqlSession session = backend.openSession();
            runScript(session, """
                    SET TIME ZONE 'Asia/Tokyo';
                    CREATE TABLE t (id integer, at timestamp DEFAULT now()) WITH (retention = '4 hours', retention_column = at)""");
            String setDefault = "ALTER TABLE t ALTER at SET DEFAULT (now() AT TIME ZONE 'UTC');";

            assertThatThrownBy(() -> runScript(session, setDefault)).hasMessageContaining("RESET the retention");
            runScript(session, "ALTER TABLE t ALTER at SET DEFAULT (now() AT TIME ZONE 'Japan')");
            runScript(
                    session,
                    "ALTER TABLE t RESET (retention, retention_column);" + setDefault
                            + "ALTER TABLE t SET (retention = '4 hours', retention_column = at)");
            runScript(session, "INSERT INTO t (id) VALUES (1)");

            assertThat(runScript(session, "SELECT id FROM t")).containsExactly("1");
        }
    }
}
